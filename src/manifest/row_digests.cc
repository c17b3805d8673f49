#include "manifest/row_digests.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <Eigen/Core>
#include <algorithm>
#include <map>

#include "common/digest.h"
#include "common/parallel.h"
#include "manifest/byte_view.h"
#include "manifest/stored_shard.h"

namespace lockstep::manifest {
namespace {

using VectorDigest = Eigen::Matrix<Eigen::bfloat16, 8, 1>;

constexpr size_t kHashSize = 4;
constexpr std::string_view kZeroHash("\0\0\0\0", kHashSize);
constexpr size_t kChecksumSize = 2;
// A request to an object store takes about as long as the transfer of this many bytes.
constexpr size_t kRequestCostBytes = 1 << 20;
// Each read may have to load a segment.
constexpr size_t kMaxConcurrentReadCount = 4;

std::string GetDigestsKey(const internal::BlobReference& blob) {
  return std::string(kRowDigestsPrefix) + blob.digest();
}

std::string HashValue(std::string_view value) {
  return std::string(value.empty() ? kZeroHash
                                   : ViewBytes(ComputeBinaryDigest(value)).substr(0, kHashSize));
}

std::string ComputeChecksum(uint64_t id, std::string_view digests) {
  const uint64_t hash = XXH3_64bits_withSeed(digests.data(), digests.size(), id);
  return std::string(ViewBytes(std::span(&hash, 1)).substr(0, kChecksumSize));
}

// Copies the `rows` of `digests`, which are all in the layer `blob`. Fails with DATA_LOSS if its
// object is missing or corrupt.
absl::Status ReadStoredRows(store::Store& store, const internal::BlobReference& blob,
                            uint64_t layer_row_count, std::span<const uint32_t> rows,
                            std::span<const uint64_t> ids, const RowLocations& locations,
                            RowDigests& digests) {
  const size_t row_size = digests.GetRowSize();
  const bool reads_all = rows.size() * kRequestCostBytes > layer_row_count * row_size;
  std::string bytes;
  for (const uint32_t row : rows) {
    const size_t rank = locations[row]->id_rank;
    if (!reads_all || row == rows.front()) {
      bytes.clear();
      const absl::Status status = store.ReadObject(
          GetDigestsKey(blob),
          reads_all ? store::ByteRange() : store::ByteRange{rank * row_size, row_size},
          [&](std::string_view chunk) {
            bytes += chunk;
            return absl::OkStatus();
          });
      if (!absl::IsNotFound(status)) LOCKSTEP_RETURN_IF_ERROR(status);
    }
    const size_t index = reads_all ? rank : 0;
    if (bytes.size() < (index + 1) * row_size) return absl::DataLossError("truncated");
    const auto stored = std::string_view(bytes).substr(index * row_size, row_size);
    if (!stored.ends_with(ComputeChecksum(ids[row], stored.substr(0, row_size - kChecksumSize)))) {
      return absl::DataLossError("wrong checksum");
    }
    digests.CopyRow(row, bytes, index);
  }
  return absl::OkStatus();
}

}  // namespace

size_t GetDigestSize(std::string_view field) {
  return field == kVectorField ? sizeof(VectorDigest) : kHashSize;
}

std::string DigestVector(std::span<const float> vector) {
  Eigen::Vector<float, 8> sums = Eigen::Vector<float, 8>::Zero();
  for (size_t index = 0; index < vector.size(); ++index) sums[index % 8] += vector[index];
  const VectorDigest digest = sums.cast<Eigen::bfloat16>();
  return std::string(ViewBytes(std::span(&digest, 1)));
}

float MeasureDistance(std::string_view left, std::string_view right) {
  const auto parse_digest = [](std::string_view bytes) {
    VectorDigest digest = VectorDigest::Zero();
    bytes.copy(reinterpret_cast<char*>(digest.data()), sizeof(digest));
    return digest.cast<double>().eval();
  };
  return static_cast<float>((parse_digest(left) - parse_digest(right)).norm());
}

RowDigests::RowDigests(const internal::Manifest& manifest, size_t row_count)
    : fields_{std::string(kVectorField), "tags"}, row_size_(kChecksumSize) {
  for (const auto& attribute : manifest.columns().attributes()) {
    fields_.push_back("attribute " + attribute.name());
  }
  for (const std::string& field : fields_) row_size_ += GetDigestSize(field);
  bytes_.resize(row_count * row_size_);
}

std::string_view RowDigests::GetDigest(size_t row, std::string_view field) const {
  size_t offset = row * row_size_;
  for (const std::string& name : fields_) {
    if (name == field) return std::string_view(bytes_).substr(offset, GetDigestSize(field));
    offset += GetDigestSize(name);
  }
  return kZeroHash;
}

void RowDigests::CopyRow(size_t row, std::string_view layer_digests, size_t id_rank) {
  layer_digests.copy(&bytes_[row * row_size_], row_size_, id_rank * row_size_);
}

std::string ComputeLayerDigests(const index::Segment& segment) {
  const index::RowTags tags = segment.GetTags().DecodeTags();
  std::vector<float> vector(segment.GetSchema().dimension);
  std::string bytes;
  std::string tag_lines;
  for (const uint32_t row : segment.GetRowsById()) {
    const size_t row_offset = bytes.size();
    segment.ReadVectors(row, vector);
    tag_lines.clear();
    for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset) {
      tag_lines.append(tag_lines.empty() ? "" : "\n").append(tags.names[tags.name_indexes[offset]]);
    }
    bytes.append(DigestVector(vector)).append(HashValue(tag_lines));
    for (const auto& attribute : segment.GetAttributes())
      bytes += HashValue(attribute.GetValue(row));
    bytes += ComputeChecksum(segment.GetIds()[row], std::string_view(bytes).substr(row_offset));
  }
  return bytes;
}

absl::Status PutLayerDigests(store::Store& store, const internal::BlobReference& blob,
                             std::string_view digests) {
  if (digests.empty()) return absl::OkStatus();
  return store.PutObject(GetDigestsKey(blob), digests, store::PutMode::kReplace);
}

absl::StatusOr<RowDigests> ReadRowDigests(store::Store& store, const internal::Manifest& manifest,
                                          std::span<const uint64_t> ids,
                                          const RowLocations& locations) {
  std::vector<std::map<uint16_t, std::vector<uint32_t>>> rows_by_layer(manifest.segments_size());
  for (uint32_t row = 0; row < ids.size(); ++row) {
    if (const auto& found = locations[row])
      rows_by_layer[found->shard][found->layer].push_back(row);
  }
  RowDigests digests(manifest, ids.size());
  const auto read_shard = [&](size_t shard) -> absl::Status {
    StoredShard stored(store, manifest.segments(static_cast<int>(shard)));
    for (const auto& [layer, rows] : rows_by_layer[shard]) {
      absl::Status status = ReadStoredRows(store, stored.GetBlob(layer), stored.GetRowCount(layer),
                                           rows, ids, locations, digests);
      if (status.ok()) continue;
      if (!absl::IsDataLoss(status)) return status;
      LOCKSTEP_ASSIGN_OR_RETURN(const ShardLayer loaded, stored.LoadLayer(layer));
      const std::string bytes = ComputeLayerDigests(*loaded.segment);
      PutLayerDigests(store, stored.GetBlob(layer), bytes).IgnoreError();
      if (bytes.size() != stored.GetRowCount(layer) * digests.GetRowSize()) {
        return absl::DataLossError(
            fmt::format("segment {} does not match its manifest", stored.GetBlob(layer).digest()));
      }
      for (const uint32_t row : rows) digests.CopyRow(row, bytes, locations[row]->id_rank);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel(rows_by_layer.size(), read_shard, kMaxConcurrentReadCount));
  return digests;
}

}  // namespace lockstep::manifest
