#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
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
  struct Condition {
    bool IsNegated() const { return value_set != nullptr && value_set->is_negated; }
    // Ranges are added in ascending order.
    void AddCodes(CodeRange codes);
    // Chooses how to evaluate `value_set`, after its codes have been added.
    void PrepareValueSet(size_t row_count);
    // Each takes the arguments of ClearMasks. The first ignores `changes`.
    void ApplyStoredValues(size_t first_word, std::span<uint64_t> masks) const;
    void ApplyAllValues(size_t first_word, std::span<uint64_t> masks) const;

    // Exactly one of these two is null.
    const ValueRange* range = nullptr;
    const ValueSet* value_set = nullptr;
    // Each may be null.
    const AttributeIndex* attribute = nullptr;
    const ColumnChanges* changes = nullptr;
    // The codes of the values that the condition names, and the number of rows that store them.
    absl::InlinedVector<CodeRange, 1> code_ranges;
    size_t named_row_count = 0;
    // At most one of these replaces the comparison of each row's code with those ranges: the lists
    // of rows of the few codes, a bitmap of the few named rows, or one of the codes.
    bool has_row_lists = false;
    std::vector<uint64_t> row_bitmap;
    std::vector<uint64_t> code_bitmap;
    // By the stored values.
    size_t passing_count = 0;
  };

  // In ascending order of passing_count.
  std::vector<Condition> conditions_;
};

}  // namespace lockstep::index
