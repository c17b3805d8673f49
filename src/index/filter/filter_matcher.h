#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "index/columns/attribute_matcher.h"
#include "index/filter/changed_tag_matcher.h"
#include "index/filter/filter_index.h"
#include "index/live/row_changes.h"
#include "index/types.h"

namespace lockstep::index {

inline bool HasTagConditions(const TagFilter& filter) {
  return !(filter.all_of.empty() && filter.any_of.empty() && filter.none_of.empty() &&
           filter.any_of_groups.empty());
}

// Returns whether `filter`, which may be null, can reject a row.
inline bool HasConditions(const TagFilter* filter) {
  return filter != nullptr &&
         (HasTagConditions(*filter) || !filter->ranges.empty() || !filter->value_sets.empty());
}

// Returns whether `filter` reads a column of `changes` that has ever changed.
bool ReadsChangedColumn(const TagFilter& filter, const RowChanges& changes);

// Evaluates a filter on ranges of rows, in time proportional to the range, so that a scan of a few
// lists never evaluates a whole segment. The const methods are thread-safe.
class FilterMatcher {
 public:
  // The arguments outlive the following calls. `filter` and `changes` may be null, and deleted rows
  // may pass. Many tags are found faster if they are in ascending order.
  void StartFilter(const FilterIndex& index, const TagFilter* filter,
                   const RowChanges* changes = nullptr);

  size_t GetRowCount() const { return index_->row_count; }
  // No more rows than this pass.
  size_t GetMaxPassingCount() const { return max_passing_count_; }

  // Sets bit i of `masks[j]` if row 64 * (first_word + j) + i passes. The words are inside the
  // index.
  void FillMasks(size_t first_word, std::span<uint64_t> masks) const;

  // Makes `bitmap` the masks of all rows.
  void FillBitmap(std::vector<uint64_t>& bitmap) const;

 private:
  // A row passes if it has a tag of `terms_[first_term, end_term)`, or none of them if negated.
  struct Clause {
    size_t first_term;
    size_t end_term;
    bool is_negated;
  };

  void AddClause(std::span<const std::string> names, bool is_negated);
  // Replaces the terms from `first_term` on with one bitmap of their union.
  void MergeTerms(size_t first_term);
  static void AddTermMasks(const TaggedRows& term, size_t first_word, std::span<uint64_t> masks);
  void ClearMasksByStoredTags(size_t first_word, std::span<uint64_t> masks) const;
  // `candidates` are the masks from before ClearMasksByStoredTags.
  void CorrectMasksByChangedTags(size_t first_word, std::span<const uint64_t> candidates,
                                 std::span<uint64_t> masks) const;

  const FilterIndex* index_ = nullptr;
  size_t max_passing_count_ = 0;
  // The same by the stored tags alone.
  size_t max_tagged_count_ = 0;
  // Null unless the filter reads a changed tag.
  const ColumnChanges* changed_tags_ = nullptr;
  ChangedTagMatcher changed_tag_matcher_;
  std::vector<TaggedRows> terms_;
  std::vector<Clause> clauses_;
  std::vector<std::vector<uint64_t>> merged_bitmaps_;
  AttributeMatcher attribute_matcher_;
};

}  // namespace lockstep::index
