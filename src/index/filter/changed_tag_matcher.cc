#include "index/filter/changed_tag_matcher.h"

#include <algorithm>
#include <bit>

namespace lockstep::index {

void ChangedTagMatcher::ClearTerms() {
  terms_.clear();
  hash_filter_.reset();
  stored_terms_.clear();
}

void ChangedTagMatcher::AddTerm(uint32_t clause, std::string_view name) {
  terms_.push_back({HashTag(name), clause, name});
  hash_filter_.set(terms_.back().hash % hash_filter_.size());
}

void ChangedTagMatcher::AddStoredRows(const TaggedRows& rows) {
  stored_terms_.push_back({terms_.back(), rows});
}

void ChangedTagMatcher::SortTerms() { std::ranges::sort(terms_, {}, &Term::hash); }

bool ChangedTagMatcher::FindChanges(const ValueBlock& block, uint64_t rows,
                                    std::span<ClauseChanges> changes) const {
  bool has_changes = false;
  uint64_t replaced_rows = 0;
  for (rows &= block.value_mask; rows != 0; rows &= rows - 1) {
    const int bit = std::countr_zero(rows);
    const TagList list(block.GetValue(bit));
    replaced_rows |= uint64_t{list.ReplacesStoredTags()} << bit;
    for (size_t i = 0, size = list.GetSize(); i < size; ++i) {
      const TagHeader header = list.GetHeader(i);
      if (!hash_filter_[header.hash % hash_filter_.size()]) continue;
      for (const Term& term : std::ranges::equal_range(terms_, header.hash, {}, &Term::hash)) {
        if (term.name != list.GetName(i)) continue;
        ClauseChanges& clause = changes[term.clause];
        (header.is_removed ? clause.removed_rows : clause.added_rows) |= uint64_t{1} << bit;
        has_changes = true;
      }
    }
  }
  if (replaced_rows == 0) return has_changes;
  for (ClauseChanges& clause : changes) clause.replaced_rows = replaced_rows;
  return true;
}

bool ChangedTagMatcher::KeepsStoredTag(uint32_t clause, uint32_t row, TagList list) const {
  const auto terms = std::ranges::equal_range(stored_terms_, clause, {}, &Term::clause);
  return std::ranges::any_of(terms, [&](const StoredTerm& term) {
    const bool is_stored = term.rows.bitmap.empty()
                               ? std::ranges::binary_search(term.rows.rows, row)
                               : HasBit(term.rows.bitmap, row);
    return is_stored && !list.ContainsName(term.name);
  });
}

}  // namespace lockstep::index
