#include "migration/old_values.h"

#include <xxhash.h>

#include <Eigen/Core>
#include <charconv>
#include <cmath>
#include <cstring>
#include <optional>

#include "common/digest.h"
#include "index/columns/value.h"

namespace lockstep::migration {
namespace {

constexpr std::string_view kAttributePrefix = "attribute ";
constexpr std::string_view kVectorField = "vector";
constexpr std::string_view kTagFieldsField = "tag fields";
constexpr size_t kProjectionSize = std::tuple_size_v<VectorProjection>;

struct StoredVector {
  float norm;
  std::array<Eigen::half, kProjectionSize> unit_projection;
};

struct StoredTagField {
  // Odd if the field is one tag without a name.
  uint32_t field_hash;
  uint32_t tag_sum;
};

template <typename Digest>
Digest GetDigest(const legacy::UpsertLog::OldValues& values, int index) {
  std::array<char, sizeof(Digest)> bytes{};
  values.digests().copy(bytes.data(), bytes.size(), index * bytes.size());
  return std::bit_cast<Digest>(bytes);
}

template <typename Key>
uint32_t FindHash(const std::map<Key, uint32_t>& hashes, const Key& key) {
  const auto found = hashes.find(key);
  return found == hashes.end() ? 0 : found->second;
}

std::optional<double> ParseNumber(std::string_view text) {
  double number = 0;
  const auto result = std::from_chars(text.begin(), text.end(), number);
  if (result.ec != std::errc() || result.ptr != text.end() || std::isnan(number))
    return std::nullopt;
  return number;
}

// A number is hashed as float64 whatever its type, if that conversion is reversible.
uint32_t HashAttribute(std::string_view bytes, index::ValueType type) {
  std::optional<double> number;
  if (type == index::ValueType::kString) {
    number = ParseNumber(bytes);
    if (number && fmt::to_string(*number) != bytes) number.reset();
  } else if (type == index::ValueType::kInt64) {
    constexpr int64_t kExactLimit = int64_t{1} << 53;
    const int64_t integer = index::DecodeInteger(bytes);
    if (-kExactLimit <= integer && integer <= kExactLimit) number = integer;
  } else {
    number = index::DecodeFloat(bytes);
    // A float32 fraction stands for its shortest decimal form.
    if (const auto narrow = static_cast<float>(*number);
        narrow == *number && std::trunc(narrow) != narrow) {
      number = ParseNumber(fmt::to_string(narrow));
    }
  }
  const auto digest = ComputeBinaryDigest(
      number ? index::EncodeFloat(*number, index::ValueType::kFloat64) : std::string(bytes));
  uint32_t hash = 0;
  std::memcpy(&hash, digest.data(), sizeof(hash));
  return hash;
}

uint32_t HashTag(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

}  // namespace

ItemDigests ComputeItemDigests(const builder::RowMetadata& metadata, size_t row,
                               std::span<const float> vector) {
  ItemDigests item;
  const double weight_scale = std::sqrt(3.0 / kProjectionSize) * 0x1p-31;
  for (uint64_t index = 0; index < vector.size() * kProjectionSize; ++index) {
    item.projection[index % kProjectionSize] +=
        weight_scale * static_cast<int32_t>(XXH3_64bits(&index, sizeof(index))) *
        vector[index / kProjectionSize];
  }
  for (const index::Attribute& attribute : metadata.columns.attributes) {
    const std::string_view bytes = attribute.values.GetValue(row);
    if (bytes.empty()) continue;
    item.attribute_hashes[std::string(kAttributePrefix) + attribute.name] =
        HashAttribute(bytes, attribute.type);
  }
  const index::RowTags& tags = metadata.tags;
  for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset) {
    const std::string_view tag = tags.names[tags.name_indexes[offset]];
    // "NAME=", or empty.
    const std::string_view prefix = tag.substr(0, tag.find('=') + 1);
    const uint32_t hash = HashTag(tag);
    item.tag_sums[HashTag(prefix) & ~1U] += hash;
    if (prefix.empty()) item.tag_sums[hash | 1U] += hash;
  }
  return item;
}

bool IsComparable(const legacy::UpsertLog::OldValues& values) {
  const size_t count = values.ids_size();
  const size_t size_bytes = values.digests().size();
  if (values.field() == kVectorField)
    return size_bytes == count * sizeof(StoredVector) && values.radii_size() == values.ids_size();
  if (values.field() == kTagFieldsField) return size_bytes == count * sizeof(StoredTagField);
  return values.field().starts_with(kAttributePrefix) && size_bytes == count * sizeof(uint32_t);
}

bool HasOldValue(const ItemDigests& item, const legacy::UpsertLog::OldValues& values, int index) {
  if (values.field() == kVectorField) {
    const auto old = GetDigest<StoredVector>(values, index);
    double distance = 0;
    for (size_t axis = 0; axis < kProjectionSize; ++axis) {
      const double coordinate = old.norm * static_cast<double>(old.unit_projection[axis]);
      distance = std::hypot(distance, item.projection[axis] - coordinate);
    }
    return distance < values.radii(index);
  }
  if (values.field() == kTagFieldsField) {
    const auto old = GetDigest<StoredTagField>(values, index);
    return FindHash(item.tag_sums, old.field_hash) == old.tag_sum;
  }
  return FindHash(item.attribute_hashes, values.field()) == GetDigest<uint32_t>(values, index);
}

}  // namespace lockstep::migration
