#include "index/segment/partial_segment.h"

#include <sys/mman.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <set>

namespace lockstep::index {
namespace {

constexpr size_t kPageBytes = 4096;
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

// The list directory has the cell of each row.
bool IsIdOrCellSection(SectionKind kind) {
  using enum SectionKind;
  return kind == kIds || kind == kRowsById || kind == kVectorChecksums ||
         kind == kFormat1QuantizerHash || kind == kIvfQuantizerHash || kind == kIvfLists;
}

bool IsRowMetadata(SectionKind kind) {
  return IsIdOrCellSection(kind) ||
         (kind != SectionKind::kVectors &&
          (kind < SectionKind::kExactCenter || kind >= SectionKind::kFirstAttribute));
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
  LOCKSTEP_RETURN_IF_ERROR(
      partial.OpenSections(std::move(fill_range), size_bytes, /*has_columns=*/true));
  return partial;
}

absl::StatusOr<PartialSegment> PartialSegment::OpenWithoutColumns(RangeFiller fill_range,
                                                                  uint64_t size_bytes) {
  PartialSegment partial;
  LOCKSTEP_RETURN_IF_ERROR(
      partial.OpenSections(std::move(fill_range), size_bytes, /*has_columns=*/false));
  return partial;
}

absl::Status PartialSegment::OpenSections(RangeFiller fill_range, uint64_t size_bytes,
                                          bool has_columns) {
  fill_range_ = std::move(fill_range);
  LOCKSTEP_ASSIGN_OR_RETURN(buffer_, PageBuffer::Allocate(size_bytes));
  // Each short read would otherwise take a huge page.
  madvise(buffer_.GetBytes().data(), size_bytes, MADV_NOHUGEPAGE);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const SegmentFile file,
      SegmentFile::LoadSections(buffer_.GetBytes(), fill_range_,
                                has_columns ? IsRowMetadata : IsIdOrCellSection));
  LOCKSTEP_ASSIGN_OR_RETURN(
      segment_, has_columns ? Segment::OpenRows(file) : Segment::OpenWithoutColumns(file));
  LOCKSTEP_ASSIGN_OR_RETURN(vectors_, file.GetArray<std::byte>(SectionKind::kVectors));
  if (file.HasSection(SectionKind::kVectorChecksums)) {
    LOCKSTEP_ASSIGN_OR_RETURN(checksums_, file.GetArray<uint64_t>(SectionKind::kVectorChecksums,
                                                                  CountBlocks(vectors_.size())));
  }
  return absl::OkStatus();
}

absl::Status PartialSegment::LoadVectors(std::span<const uint32_t> rows) {
  if (checksums_.empty() || rows.size() * kRequestCostBytes > vectors_.size())
    return LoadAllVectors();
  std::set<size_t> blocks;
  for (const uint32_t row : rows) {
    const std::span<const std::byte> vector = segment_->GetVectorBytes(row);
    const size_t offset = vector.data() - vectors_.data();
    for (size_t block = offset / kBlockBytes; block < CountBlocks(offset + vector.size()); ++block)
      blocks.insert(block);
  }
  for (const size_t block : blocks) LOCKSTEP_RETURN_IF_ERROR(LoadBlocks(block, block + 1));
  return absl::OkStatus();
}

absl::Status PartialSegment::ComputeMissingChecksums() {
  if (!checksums_.empty()) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(LoadAllVectors());
  computed_checksums_.resize(CountBlocks(vectors_.size()));
  ComputeVectorChecksums(vectors_, std::as_writable_bytes(std::span(computed_checksums_)));
  checksums_ = computed_checksums_;
  ReleaseVectors();
  return absl::OkStatus();
}

absl::Status PartialSegment::LoadVectorRange(size_t first_row, size_t row_count) {
  if (row_count == 0) return absl::OkStatus();
  LOCKSTEP_CHECK(!checksums_.empty());
  const size_t row_bytes = segment_->GetVectorBytes(0).size();
  return LoadBlocks(first_row * row_bytes / kBlockBytes,
                    CountBlocks((first_row + row_count) * row_bytes));
}

void PartialSegment::ReleaseVectors() {
  // The first and the last page may hold other sections.
  const size_t offset = vectors_.data() - buffer_.GetBytes().data();
  const size_t begin = offset + -offset % kPageBytes;
  const size_t end = (offset + vectors_.size()) / kPageBytes * kPageBytes;
  if (begin < end) madvise(&buffer_.GetBytes()[begin], end - begin, MADV_DONTNEED);
}

absl::Status PartialSegment::LoadAllVectors() {
  const auto is_vectors = [](SectionKind kind) { return kind == SectionKind::kVectors; };
  return SegmentFile::LoadSections(buffer_.GetBytes(), fill_range_, is_vectors).status();
}

absl::Status PartialSegment::LoadBlocks(size_t first_block, size_t end_block) {
  const size_t begin = first_block * kBlockBytes;
  const size_t size_bytes = std::min(end_block * kBlockBytes, vectors_.size()) - begin;
  const size_t offset = vectors_.data() - buffer_.GetBytes().data() + begin;
  LOCKSTEP_RETURN_IF_ERROR(fill_range_(offset, buffer_.GetBytes().subspan(offset, size_bytes)));
  for (size_t block = first_block; block < end_block; ++block) {
    if (ComputeChecksum(GetBlock(vectors_, block)) != checksums_[block]) {
      return MakeDataLoss("the checksum of block {} of the vectors of shard {} does not match",
                          block, segment_->GetShard());
    }
  }
  return absl::OkStatus();
}

}  // namespace lockstep::index
