// The string ids and the attributes of a sequence of rows, in memory.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/columns/value.h"

namespace lockstep::index {

inline constexpr size_t kMaxAttributeCount = 64;

// One byte string per row, in the encoding of value.h.
class ValueList {
 public:
  size_t GetRowCount() const { return offsets_.size() - 1; }
  std::string_view GetValue(size_t row) const {
    return {bytes_.data() + offsets_[row], offsets_[row + 1] - offsets_[row]};
  }
  void AppendValue(std::string_view value);
  ValueList SelectRows(std::span<const uint32_t> rows) const;

 private:
  std::string bytes_;
  std::vector<uint64_t> offsets_ = {0};
};

struct Attribute {
  std::string name;
  ValueType type = ValueType::kString;
  ValueList values;
};

// All lists have the same number of rows.
struct Columns {
  std::optional<ValueList> string_ids;
  // In ascending order of name.
  std::vector<Attribute> attributes;

  // Returns null if there is no such attribute.
  const Attribute* FindAttribute(std::string_view name) const;
  // With no rows, this gives empty lists of the same names and types.
  Columns SelectRows(std::span<const uint32_t> rows) const;
  // Appends a row of `source`, which has string ids if this object has. An attribute that `source`
  // lacks gets a missing value.
  void AppendRow(const Columns& source, size_t row);
};

}  // namespace lockstep::index
