#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/columns/attribute_index.h"
#include "index/types.h"

namespace lockstep::index {

// The part of FilterMatcher that evaluates the conditions on attributes. Not thread-safe.
class AttributeMatcher {
 public:
  // Returns an upper bound of the rows that pass, which is exact for one condition. `attributes`
  // outlives the following calls.
  size_t StartFilter(std::span<const AttributeIndex> attributes, size_t row_count,
                     const TagFilter* filter);

  // Clears bit i of `masks[j]` if row 64 * (first_word + j) + i fails a condition.
  void ClearMasks(size_t first_word, std::span<uint64_t> masks);

 private:
  struct Range {
    const AttributeIndex* attribute;
    CodeRange codes;
  };

  // Returns the number of rows that have one of the values.
  size_t ExcludeValues(const AttributeIndex& attribute, std::span<const std::string> values);
  void ApplyRange(const Range& range, size_t first_word, std::span<uint64_t> masks);

  std::vector<Range> ranges_;
  // Null unless a row has an excluded value.
  const AttributeIndex* excluded_attribute_ = nullptr;
  // A bitmap over the codes of `excluded_attribute_`, in words that a gather can load.
  std::vector<uint32_t> excluded_codes_;
  std::vector<uint64_t> range_bitmap_;
};

}  // namespace lockstep::index
