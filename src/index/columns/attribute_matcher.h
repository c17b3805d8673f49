#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "index/columns/attribute_index.h"
#include "index/live/row_changes.h"
#include "index/types.h"

namespace lockstep::index {

// The part of FilterMatcher that evaluates the conditions on attributes.
// The const methods are thread-safe.
class AttributeMatcher {
 public:
  // Returns an upper bound of the rows that pass, which is exact for one condition on unchanged
  // values. The arguments outlive the following calls, and `filter` and `changes` may be null.
  size_t StartFilter(std::span<const AttributeIndex> attributes, size_t row_count,
                     const TagFilter* filter, const RowChanges* changes = nullptr);

  // Clears bit i of `masks[j]` if row 64 * (first_word + j) + i fails a condition.
  void ClearMasks(size_t first_word, std::span<uint64_t> masks) const;

 private:
  struct Range {
    const ValueRange* bounds;
    // Each may be null.
    const AttributeIndex* attribute;
    const ColumnChanges* changes;
    CodeRange codes = {};
    // Of the stored values.
    size_t passing_count = 0;
  };

  // Returns the number of rows that have one of the values.
  size_t ExcludeValues(const AttributeIndex& attribute, std::span<const std::string> values);
  static void ApplyRange(const Range& range, size_t first_word, std::span<uint64_t> masks);
  void ApplyExclusion(size_t first_word, std::span<uint64_t> masks) const;

  std::vector<Range> ranges_;
  // Null unless a row has an excluded value.
  const AttributeIndex* excluded_attribute_ = nullptr;
  // A bitmap over the codes of `excluded_attribute_`, in words that a gather can load.
  std::vector<uint32_t> excluded_codes_;
  // Null unless the attribute of the excluded values has changed.
  const ColumnChanges* excluded_changes_ = nullptr;
  absl::flat_hash_set<std::string_view> excluded_values_;
};

}  // namespace lockstep::index
