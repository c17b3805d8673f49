#include "manifest/row_digests.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "common/digest.h"
#include "index/columns/value.h"
#include "manifest/byte_view.h"
#include "manifest/stored_shard.h"
#include "manifest/tag_digests.h"

namespace lockstep::manifest {
namespace {

constexpr int kProjectionCount = 8;
using Projections = Eigen::Vector<double, kProjectionCount>;
using VectorSums = std::array<Eigen::bfloat16, kProjectionCount>;

struct VectorDigest {
  float norm = 0;
  // Of the normalized vector.
  std::array<Eigen::half, kProjectionCount> projections{};
};

constexpr size_t kHashSize = 4;
constexpr std::string_view kZeroHash("\0\0\0\0", kHashSize);
constexpr std::string_view kAttributePrefix = "attribute ";
constexpr size_t kChecksumSize = 2;
// A request to an object store takes about as long as the transfer of this many bytes.
constexpr size_t kRequestCostBytes = 1 << 20;

std::string GetDigestsKey(const internal::BlobReference& blob) {
  return std::string(kRowDigestsPrefix) + blob.digest();
}

std::string HashValue(std::string_view value) {
  return std::string(value.empty() ? kZeroHash
                                   : ViewBytes(ComputeBinaryDigest(value)).substr(0, kHashSize));
}

// Returns the weights of each value of a vector: fixed, and uniform with a variance of 1 /
// kProjectionCount, so that the projections keep the expected squared distance of any two vectors.
std::vector<Projections> MakeProjectionWeights(size_t dimension) {
  const double scale = std::sqrt(3.0 / kProjectionCount);
  std::vector<Projections> weights(dimension);
  for (uint64_t index = 0; index < dimension * kProjectionCount; ++index) {
    const auto bits = static_cast<int32_t>(XXH3_64bits(&index, sizeof index));
    weights[index / kProjectionCount][index % kProjectionCount] = scale * bits * 0x1p-31;
  }
  return weights;
}

std::string DigestVector(std::span<const float> vector, std::span<const Projections> weights) {
  Projections projections = Projections::Zero();
  double squared_norm = 0;
  for (size_t index = 0; index < vector.size(); ++index) {
    const double value = vector[index];
    projections += value * weights[index];
    squared_norm += value * value;
  }
  VectorDigest digest{static_cast<float>(std::sqrt(squared_norm))};
  for (int index = 0; digest.norm > 0 && index < kProjectionCount; ++index) {
    digest.projections[index] = Eigen::half(projections[index] / digest.norm);
  }
  return std::string(ViewBytes(std::span(&digest, 1)));
}

template <typename Digest>
Digest ParseDigest(std::string_view bytes) {
  Digest digest{};
  bytes.copy(reinterpret_cast<char*>(&digest), sizeof(digest));
  return digest;
}

Projections ParseProjections(std::string_view bytes) {
  if (bytes.size() == sizeof(VectorSums)) {
    const auto sums = ParseDigest<VectorSums>(bytes);
    return Eigen::Vector<Eigen::bfloat16, kProjectionCount>(sums.data()).cast<double>();
  }
  const auto digest = ParseDigest<VectorDigest>(bytes);
  return digest.norm *
         Eigen::Vector<Eigen::half, kProjectionCount>(digest.projections.data()).cast<double>();
}

std::optional<double> ParseDouble(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// Returns the number that `value` stands for, unless another value of `type` stands for it too.
std::optional<double> ConvertToNumber(std::string_view value, index::ValueType type) {
  constexpr int64_t kMaxExactInteger = int64_t{1} << 53;
  if (value.empty()) return std::nullopt;
  if (type == index::ValueType::kString) {
    const std::optional<double> number = ParseDouble(value);
    return number && fmt::to_string(*number) == value ? number : std::nullopt;
  }
  if (type == index::ValueType::kInt64) {
    const int64_t integer = index::DecodeInteger(value);
    if (integer < -kMaxExactInteger || integer > kMaxExactInteger) return std::nullopt;
    return static_cast<double>(integer);
  }
  // 19.99 as float32 is the same price as 19.99 as float64.
  const double number = index::DecodeFloat(value);
  const auto single = static_cast<float>(number);
  return single == number && std::trunc(number) != number ? ParseDouble(fmt::to_string(single))
                                                          : number;
}

// Returns the digest of the value as float64, and then that of its bytes as int64 or as stored.
std::string HashAttributeValue(std::string_view value, index::ValueType type) {
  const std::optional<double> number = ConvertToNumber(value, type);
  if (!number || std::isnan(*number)) return HashValue(value) + HashValue(value);
  const bool is_integer = type != index::ValueType::kString && std::trunc(*number) == *number &&
                          std::abs(*number) < 0x1p63;
  return HashValue(index::EncodeFloat(*number, index::ValueType::kFloat64)) +
         HashValue(is_integer ? index::EncodeInteger(static_cast<int64_t>(*number)) : value);
}

size_t GetFieldSize(std::string_view field) {
  return field.starts_with(kAttributePrefix) ? 2 * kHashSize : GetDigestSize(field);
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
  if (field == kVectorField || field == kLastVectorField) return sizeof(VectorDigest);
  if (field == kTagFieldsField) return sizeof(TagFieldDigest);
  return field == kVectorSumsField ? sizeof(VectorSums) : kHashSize;
}

std::string DigestVectorSums(std::span<const float> vector) {
  std::array<float, kProjectionCount> sums{};
  for (size_t index = 0; index < vector.size(); ++index) sums[index % sums.size()] += vector[index];
  VectorSums digest;
  std::ranges::transform(sums, digest.begin(), [](float sum) { return Eigen::bfloat16(sum); });
  return std::string(ViewBytes(std::span(&digest, 1)));
}

float MeasureNorm(std::string_view digest) {
  return digest.size() == sizeof(VectorDigest) ? ParseDigest<VectorDigest>(digest).norm
                                               : MeasureDistance(digest, "");
}

float MeasureDistance(std::string_view left, std::string_view right) {
  return static_cast<float>((ParseProjections(left) - ParseProjections(right)).norm());
}

RowDigests::RowDigests(const internal::Manifest& manifest, size_t row_count)
    : fields_{std::string(kVectorField), std::string(kVectorSumsField), std::string(kTagsField)},
      row_size_(kChecksumSize) {
  for (const auto& attribute : manifest.columns().attributes()) {
    fields_.push_back(std::string(kAttributePrefix) + attribute.name());
  }
  for (const std::string& field : fields_) row_size_ += GetFieldSize(field);
  bytes_.resize(row_count * row_size_);
}

std::string_view RowDigests::GetDigest(size_t row, std::string_view field) const {
  return GetFieldBytes(row, field).substr(0, GetDigestSize(field));
}

bool RowDigests::HasDigest(size_t row, std::string_view field, std::string_view digest) const {
  const std::string_view bytes = GetFieldBytes(row, field);
  return bytes.starts_with(digest) || bytes.ends_with(digest);
}

std::string_view RowDigests::GetFieldBytes(size_t row, std::string_view field) const {
  size_t offset = row * row_size_;
  for (const std::string& name : fields_) {
    if (name == field) return std::string_view(bytes_).substr(offset, GetFieldSize(field));
    offset += GetFieldSize(name);
  }
  return kZeroHash;
}

void RowDigests::CopyRow(size_t row, std::string_view layer_digests, size_t id_rank) {
  layer_digests.copy(&bytes_[row * row_size_], row_size_, id_rank * row_size_);
}

std::string ComputeLayerDigests(const index::Segment& segment) {
  const index::RowTags tags = segment.GetTags().DecodeTags();
  std::vector<float> vector(segment.GetSchema().dimension);
  const std::vector<Projections> weights = MakeProjectionWeights(vector.size());
  // By attribute and code.
  std::vector<std::vector<std::string>> value_digests;
  for (const index::AttributeIndex& attribute : segment.GetAttributes()) {
    std::vector<std::string>& digests = value_digests.emplace_back();
    for (uint32_t code = 0; code < attribute.GetCodeCount(); ++code) {
      digests.push_back(HashAttributeValue(attribute.GetCodeValue(code), attribute.GetType()));
    }
  }
  std::string bytes;
  std::string tag_lines;
  for (const uint32_t row : segment.GetRowsById()) {
    const size_t row_offset = bytes.size();
    segment.ReadVectors(row, vector);
    tag_lines.clear();
    for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset) {
      tag_lines.append(tag_lines.empty() ? "" : "\n").append(tags.names[tags.name_indexes[offset]]);
    }
    bytes.append(DigestVector(vector, weights))
        .append(DigestVectorSums(vector))
        .append(HashValue(tag_lines));
    for (size_t attribute = 0; attribute < value_digests.size(); ++attribute) {
      bytes += value_digests[attribute][segment.GetAttributes()[attribute].GetCodes()[row]];
    }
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
  RowDigests digests(manifest, ids.size());
  const auto read_layer = [&](StoredShard& stored, size_t layer,
                              std::span<const uint32_t> rows) -> absl::Status {
    absl::Status status = ReadStoredRows(store, stored.GetBlob(layer), stored.GetRowCount(layer),
                                         rows, ids, locations, digests);
    if (!absl::IsDataLoss(status)) return status;
    LOCKSTEP_ASSIGN_OR_RETURN(const ShardLayer loaded, stored.LoadLayer(layer));
    const std::string bytes = ComputeLayerDigests(*loaded.segment);
    PutLayerDigests(store, stored.GetBlob(layer), bytes).IgnoreError();
    if (bytes.size() != stored.GetRowCount(layer) * digests.GetRowSize()) {
      return absl::DataLossError(
          fmt::format("segment {} does not match its manifest", stored.GetBlob(layer).digest()));
    }
    for (const uint32_t row : rows) digests.CopyRow(row, bytes, locations[row]->id_rank);
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(VisitLayers(store, manifest, locations, read_layer));
  return digests;
}

}  // namespace lockstep::manifest
