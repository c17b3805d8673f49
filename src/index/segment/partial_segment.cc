#include "index/segment/partial_segment.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <set>

namespace lockstep::index {
namespace {

constexpr size_t kBlockBytes = 16 << 10;
// A request to an object store takes about as long as the transfer of this many bytes.
constexpr size_t kRequestCostBytes = 1 << 20;

size_t CountBlocks(size_t size_bytes) { return (size_bytes + kBlockBytes - 1) / kBlockBytes; }

std::span<const std::byte> GetBlock(std::span<const std::byte> vectors, size_t block) {
  return vectors.subspan(block * kBlockBytes,
                         std::min(kBlockBytes, vectors.size() - (block * kBlockBytes)));
}

uint64_t ComputeChecksum(std::span<const std::byte> block) {
  return XXH3_64bits(block.data(), block.size());
}

bool IsRowMetadata(SectionKind kind) {
  // The list directory has the cell of each row.
  if (kind == SectionKind::kFormat1QuantizerHash || kind == SectionKind::kIvfQuantizerHash ||
      kind == SectionKind::kIvfLists) {
    return true;
  }
  return kind != SectionKind::kVectors &&
         (kind < SectionKind::kExactCenter || kind >= SectionKind::kFirstAttribute);
}

}  // namespace

size_t GetVectorChecksumBytes(size_t vector_size_bytes) {
  return CountBlocks(vector_size_bytes) * sizeof(uint64_t);
}

void ComputeVectorChecksums(std::span<const std::byte> vectors, std::span<std::byte> section) {
  for (size_t block = 0; block < CountBlocks(vectors.size()); ++block) {
    const uint64_t checksum = ComputeChecksum(GetBlock(vectors, block));
    std::memcpy(&section[block * sizeof(checksum)], &checksum, sizeof(checksum));
  }
}

absl::StatusOr<PartialSegment> PartialSegment::Open(RangeFiller fill_range, uint64_t size_bytes) {
  PartialSegment partial;
  partial.fill_range_ = std::move(fill_range);
  LOCKSTEP_ASSIGN_OR_RETURN(partial.buffer_, PageBuffer::Allocate(size_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const SegmentFile file,
      SegmentFile::LoadSections(partial.buffer_.GetBytes(), partial.fill_range_, IsRowMetadata));
  LOCKSTEP_ASSIGN_OR_RETURN(partial.segment_, Segment::OpenRows(file));
  LOCKSTEP_ASSIGN_OR_RETURN(partial.vectors_, file.GetArray<std::byte>(SectionKind::kVectors));
  if (file.HasSection(SectionKind::kVectorChecksums)) {
    LOCKSTEP_ASSIGN_OR_RETURN(partial.checksums_,
                              file.GetArray<uint64_t>(SectionKind::kVectorChecksums,
                                                      CountBlocks(partial.vectors_.size())));
  }
  return partial;
}

absl::Status PartialSegment::LoadVectors(std::span<const uint32_t> rows) {
  if (checksums_.empty() || rows.size() * kRequestCostBytes > vectors_.size()) {
    const auto is_vectors = [](SectionKind kind) { return kind == SectionKind::kVectors; };
    return SegmentFile::LoadSections(buffer_.GetBytes(), fill_range_, is_vectors).status();
  }
  std::set<size_t> blocks;
  for (const uint32_t row : rows) {
    const std::span<const std::byte> vector = segment_->GetVectorBytes(row);
    const size_t offset = vector.data() - vectors_.data();
    for (size_t block = offset / kBlockBytes; block < CountBlocks(offset + vector.size()); ++block)
      blocks.insert(block);
  }
  for (const size_t block : blocks) {
    const std::span<const std::byte> bytes = GetBlock(vectors_, block);
    const size_t offset = bytes.data() - buffer_.GetBytes().data();
    LOCKSTEP_RETURN_IF_ERROR(fill_range_(offset, buffer_.GetBytes().subspan(offset, bytes.size())));
    if (ComputeChecksum(bytes) != checksums_[block]) {
      return MakeDataLoss("the checksum of block {} of the vectors does not match", block);
    }
  }
  return absl::OkStatus();
}

}  // namespace lockstep::index
