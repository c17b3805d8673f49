#include "index/filter/changed_tag_matcher.h"

#include <algorithm>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "index/live/tag_list.h"

namespace lockstep::index {

void ChangedTagMatcher::StartFilter(const TagFilter& filter) {
  terms_.clear();
  hash_filter_.reset();
  clause_count_ = 0;
  for (const std::string& name : filter.all_of) AddClause({&name, 1});
  AddClause(filter.any_of);
  for (const std::vector<std::string>& names : filter.any_of_groups) AddClause(names);
  AddTerms(filter.none_of, kNegatedClause);
  std::ranges::sort(terms_, {}, &Term::hash);
}

void ChangedTagMatcher::AddTerms(std::span<const std::string> names, uint32_t clause) {
  for (const std::string& name : names) {
    terms_.push_back({HashTag(name), clause, name});
    hash_filter_.set(terms_.back().hash % hash_filter_.size());
  }
}

void ChangedTagMatcher::AddClause(std::span<const std::string> names) {
  if (names.empty()) return;
  AddTerms(names, clause_count_++);
}

bool ChangedTagMatcher::MatchTags(std::string_view tag_list) const {
  absl::InlinedVector<bool, 16> is_matched(clause_count_, false);
  size_t matched_count = 0;
  bool has_negated_tag = false;
  VisitTagList(tag_list, [&](std::string_view name, uint32_t hash) {
    if (!hash_filter_[hash % hash_filter_.size()]) return;
    for (const Term& term : std::ranges::equal_range(terms_, hash, {}, &Term::hash)) {
      if (term.name != name) continue;
      if (term.clause == kNegatedClause) {
        has_negated_tag = true;
      } else if (!std::exchange(is_matched[term.clause], true)) {
        ++matched_count;
      }
    }
  });
  return !has_negated_tag && matched_count == clause_count_;
}

}  // namespace lockstep::index
