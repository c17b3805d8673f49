#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "index/filter/tag_index.h"
#include "index/live/row_changes.h"
#include "index/live/tag_list.h"

namespace lockstep::index {

// The part of FilterMatcher that finds the rows whose added and removed tags affect the clauses of
// a filter. The const methods are thread-safe.
class ChangedTagMatcher {
 public:
  // Of one clause and one word of rows.
  struct ClauseChanges {
    // The rows with an added tag of the clause, and those with a removed one.
    uint64_t added_rows = 0;
    uint64_t removed_rows = 0;
    // The rows whose stored tags do not count.
    uint64_t replaced_rows = 0;
  };

  // Each filter takes one ClearTerms, additions in ascending order of clause, and one SortTerms.
  // The arguments of the additions outlive the following calls.
  void ClearTerms();
  void AddTerm(uint32_t clause, std::string_view name);
  // `rows` are those for which the segment stores the last added term.
  void AddStoredRows(const TaggedRows& rows);
  void SortTerms();

  // Adds those of `rows` in `block` to `changes`, which is by clause. Returns whether it added any.
  bool FindChanges(const ValueBlock& block, uint64_t rows, std::span<ClauseChanges> changes) const;
  // Returns whether the segment stores a tag of the clause for `row` that `list` does not remove.
  bool KeepsStoredTag(uint32_t clause, uint32_t row, TagList list) const;

 private:
  struct Term {
    uint32_t hash;
    uint32_t clause;
    std::string_view name;
  };
  struct StoredTerm : Term {
    TaggedRows rows;
  };

  // In ascending order of hash.
  std::vector<Term> terms_;
  // The remainders of their hashes.
  std::bitset<1024> hash_filter_;
  // In ascending order of clause.
  std::vector<StoredTerm> stored_terms_;
};

}  // namespace lockstep::index
