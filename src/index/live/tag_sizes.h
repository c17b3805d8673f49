#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace lockstep::index {

class TagIndex;

// The bytes that stored tags take in a TagList, for one row or as a sum over rows.
struct TagSizes {
  static constexpr size_t kMaxListedFieldCount = 16;

  // Returns the sums over all rows, after KeepLargestFields.
  static TagSizes MeasureTags(const TagIndex& tags);

  uint64_t GetFieldBytes(const std::string& field) const;
  void AddSizes(const TagSizes& other);
  // Takes the higher of each pair of values.
  void RaiseTo(const TagSizes& other);
  void DivideBy(uint64_t row_count);
  // Leaves at most kMaxListedFieldCount in `field_bytes`, all with ASCII names.
  void KeepLargestFields();

  // Of all fields together.
  uint64_t row_bytes = 0;
  std::map<std::string, uint64_t> field_bytes;
  // An upper bound for any one field that is not listed.
  uint64_t other_field_bytes = 0;
};

}  // namespace lockstep::index
