// String ids. Each has a 64-bit id, by which the indexes, the merge and the store know its item.
// The mapping is part of the store format.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/columns/columns.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

// Strings of one version with the same hash have the ids from that hash on, up to this many.
inline constexpr uint64_t kMaxCollisionCount = 8;

// Returns the value of a decimal number below 2^63 without a sign or leading zeros.
std::optional<uint64_t> ParsePlainId(std::string_view string_id);

struct StringIdDigest {
  // That of ParsePlainId, or else a hashed id: bytes 0 to 7 of the string's SHA-256, little-endian,
  // with the highest bit set and the lowest three cleared.
  uint64_t hash = 0;
  // Bytes 8 to 15, which tell strings with one hash apart. 0 for a plain id.
  uint64_t check = 0;

  auto operator<=>(const StringIdDigest&) const = default;
};

StringIdDigest DigestStringId(std::string_view string_id);
inline uint64_t HashStringId(std::string_view string_id) { return DigestStringId(string_id).hash; }

// For an id of a version with string ids: whether other strings can have the same hash.
inline bool IsHashedId(uint64_t id) { return id >> 63 != 0; }

// For an id of a version with string ids: HashStringId of its string.
inline uint64_t GetStringHash(uint64_t id) {
  return IsHashedId(id) ? id - id % kMaxCollisionCount : id;
}

// Appends the sections of a segment whose row i is row `input_rows[i]` of `string_ids`.
absl::Status EncodeStringIds(const ValueList& string_ids, std::span<const uint32_t> input_rows,
                             std::vector<Section>& sections);

// A view of the string id sections of a segment. Thread-safe.
class StringIdList {
 public:
  static absl::StatusOr<StringIdList> Open(const SegmentFile& file);
  StringIdList() = default;
  StringIdList(std::span<const uint32_t> offsets, std::span<const char> bytes)
      : offsets_(offsets), bytes_(bytes) {}

  // False for a segment with integer ids, which allows no other call.
  bool IsPresent() const { return !offsets_.empty(); }
  void PrefetchOffset(size_t row) const { __builtin_prefetch(&offsets_[row]); }
  std::string_view GetValue(size_t row) const {
    return {bytes_.data() + offsets_[row], offsets_[row + 1] - offsets_[row]};
  }

 private:
  // By row, plus one element.
  std::span<const uint32_t> offsets_;
  std::span<const char> bytes_;
};

}  // namespace lockstep::index
