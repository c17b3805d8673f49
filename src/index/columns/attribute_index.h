// One attribute of a segment: a sorted dictionary of its values, each row's index in the dictionary
// (its code), and the rows in order of code.

#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/columns/columns.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

// Appends the sections of the attribute with the index `position`, in a segment whose row i is row
// `input_rows[i]` of `attribute`.
void EncodeAttribute(const Attribute& attribute, size_t position,
                     std::span<const uint32_t> input_rows, std::vector<Section>& sections);

// The codes from `begin` up to, but without, `end`.
struct CodeRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// A view of the sections of one attribute. Thread-safe.
class AttributeIndex {
 public:
  // Every dictionary starts with the missing value.
  static constexpr uint32_t kMissingCode = 0;

  // Returns the attributes of `file`, in ascending order of name.
  static absl::StatusOr<std::vector<AttributeIndex>> OpenAll(const SegmentFile& file);

  std::string_view GetName() const { return name_; }
  ValueType GetType() const { return type_; }
  uint32_t GetCodeCount() const { return row_offsets_.size() - 1; }
  // By row, and padded with kMissingCode to a multiple of 64 rows.
  std::span<const uint32_t> GetCodes() const { return codes_; }
  std::string_view GetCodeValue(uint32_t code) const;
  std::string_view GetValue(size_t row) const { return GetCodeValue(codes_[row]); }
  // Returns the codes of the values from `min` to `max`, both included.
  CodeRange FindCodes(std::string_view min, std::string_view max) const;
  std::span<const uint32_t> GetRows(CodeRange codes) const {
    return rows_.subspan(row_offsets_[codes.begin],
                         row_offsets_[codes.end] - row_offsets_[codes.begin]);
  }
  // The number of rows that have a value.
  size_t CountValues() const { return GetRows({kMissingCode + 1, GetCodeCount()}).size(); }

 private:
  static absl::StatusOr<AttributeIndex> Open(const SegmentFile& file, size_t position);
  absl::Status ValidateSections() const;

  std::string_view name_;
  ValueType type_ = ValueType::kString;
  std::span<const uint32_t> codes_;
  std::span<const uint32_t> rows_;
  // By code, plus one element: where its rows start in `rows_`.
  std::span<const uint32_t> row_offsets_;
  // The same for `value_bytes_`. Empty for numbers, which have one size.
  std::span<const uint64_t> value_offsets_;
  std::span<const char> value_bytes_;
};

// As a merged row: the merge omits the row.
inline constexpr uint32_t kOmittedRow = UINT32_MAX;

struct AttributeSource {
  const AttributeIndex* attribute;
  // The merged row of each of its rows.
  std::span<const uint32_t> merged_rows;
};

// As EncodeAttribute, for the rows of at least one source. Any other row has no value.
void MergeAttribute(std::span<const AttributeSource> sources, size_t position, size_t row_count,
                    std::vector<Section>& sections);

// Returns null if there is no such attribute.
const AttributeIndex* FindAttribute(std::span<const AttributeIndex> attributes,
                                    std::string_view name);

}  // namespace lockstep::index
