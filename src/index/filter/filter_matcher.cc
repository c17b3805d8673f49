#include "index/filter/filter_matcher.h"

#include <algorithm>
#include <utility>

namespace lockstep::index {
namespace {

// Each term costs a search per FillMasks call, so a clause with more is evaluated once, whole.
constexpr size_t kMaxLazyTermCount = 8;

}  // namespace

bool ReadsChangedColumn(const TagFilter& filter, const RowChanges& changes) {
  const auto has_changed = [&](std::string_view name) {
    return changes.FindAttribute(name) != nullptr;
  };
  return (changes.tags.DiffersFromBase() && HasTagConditions(filter)) ||
         std::ranges::any_of(filter.ranges, has_changed, &ValueRange::attribute) ||
         std::ranges::any_of(filter.value_sets, has_changed, &ValueSet::attribute);
}

void FilterMatcher::StartFilter(const FilterIndex& index, const TagFilter* filter,
                                const RowChanges* changes) {
  index_ = &index;
  max_passing_count_ =
      attribute_matcher_.StartFilter(index.attributes, index.row_count, filter, changes);
  max_tagged_count_ = max_passing_count_ == 0 ? 0 : index.row_count;
  changed_tags_ = nullptr;
  terms_.clear();
  clauses_.clear();
  merged_bitmaps_.clear();
  if (filter == nullptr) return;
  size_t changed_count = 0;
  if (changes != nullptr && changes->tags.row_count > 0 && HasTagConditions(*filter)) {
    changed_tags_ = &changes->tags;
    changed_count = changes->tags.row_count;
    changed_tag_matcher_.ClearTerms();
  }
  for (const std::string& name : filter->all_of) AddClause({&name, 1}, false);
  AddClause(filter->any_of, false);
  for (const std::vector<std::string>& names : filter->any_of_groups) AddClause(names, false);
  AddClause(filter->none_of, true);
  if (changed_tags_ != nullptr) changed_tag_matcher_.SortTerms();
  max_passing_count_ = std::min(max_passing_count_, max_tagged_count_ + changed_count);
}

void FilterMatcher::AddClause(std::span<const std::string> names, bool is_negated) {
  if (names.empty() || (max_tagged_count_ == 0 && changed_tags_ == nullptr)) return;
  const size_t first_term = terms_.size();
  size_t next_tag = 0;
  size_t total_count = 0;
  size_t max_count = 0;
  const auto add_term = [&](size_t tag) {
    terms_.push_back(index_->tags.GetRows(tag));
    if (changed_tags_ != nullptr) changed_tag_matcher_.AddStoredRows(terms_.back());
    total_count += terms_.back().row_count;
    max_count = std::max(max_count, terms_.back().row_count);
  };
  for (const std::string& name : names) {
    if (changed_tags_ != nullptr) changed_tag_matcher_.AddTerm(clauses_.size(), name);
    if (const std::optional<size_t> tag = index_->tags.FindTag(name, next_tag)) add_term(*tag);
    for (const TagIndex::Alias& alias : index_->tags.FindAliases(name)) add_term(alias.tag);
  }
  max_tagged_count_ =
      std::min(max_tagged_count_, is_negated ? index_->row_count - max_count : total_count);
  if (terms_.size() - first_term > kMaxLazyTermCount) MergeTerms(first_term);
  clauses_.push_back({first_term, terms_.size(), is_negated});
}

void FilterMatcher::MergeTerms(size_t first_term) {
  std::vector<uint64_t>& bitmap = merged_bitmaps_.emplace_back(GetWordCount(index_->row_count));
  for (const TaggedRows& term : std::span(terms_).subspan(first_term))
    AddTermMasks(term, 0, bitmap);
  terms_.resize(first_term);
  terms_.push_back({.bitmap = bitmap});
}

void FilterMatcher::AddTermMasks(const TaggedRows& term, size_t first_word,
                                 std::span<uint64_t> masks) {
  if (!term.bitmap.empty()) {
    const uint64_t* const words = term.bitmap.data() + first_word;
    for (size_t i = 0; i < masks.size(); ++i) masks[i] |= words[i];
    return;
  }
  SetBitsInRange(term.rows, first_word, masks);
}

void FilterMatcher::FillMasks(size_t first_word, std::span<uint64_t> masks) const {
  std::ranges::fill(masks, max_passing_count_ == 0 ? 0 : ~uint64_t{0});
  if (max_passing_count_ == 0 || masks.empty()) return;
  if (64 * (first_word + masks.size()) > index_->row_count) {
    masks.back() = (uint64_t{1} << (index_->row_count % 64)) - 1;
  }
  MaskBuffer candidates;
  if (changed_tags_ != nullptr) candidates.assign(masks.begin(), masks.end());
  ClearMasksByStoredTags(first_word, masks);
  if (changed_tags_ != nullptr) CorrectMasksByChangedTags(first_word, candidates, masks);
  attribute_matcher_.ClearMasks(first_word, masks);
}

void FilterMatcher::CorrectMasksByChangedTags(size_t first_word,
                                              std::span<const uint64_t> candidates,
                                              std::span<uint64_t> masks) const {
  absl::InlinedVector<ChangedTagMatcher::ClauseChanges, 8> changes(clauses_.size());
  for (size_t i = 0; i < masks.size(); ++i) {
    const size_t word = first_word + i;
    const ValueBlock* const block = changed_tags_->FindBlock(word);
    if (block == nullptr || !changed_tag_matcher_.FindChanges(*block, candidates[i], changes))
      continue;
    masks[i] = candidates[i];
    for (uint32_t index = 0; index < clauses_.size(); ++index) {
      const Clause& clause = clauses_[index];
      const auto [added_rows, removed_rows, replaced_rows] = std::exchange(changes[index], {});
      uint64_t tagged_rows = 0;
      for (size_t term = clause.first_term; term < clause.end_term; ++term)
        AddTermMasks(terms_[term], word, {&tagged_rows, 1});
      tagged_rows = (tagged_rows & ~removed_rows & ~replaced_rows) | added_rows;
      for (uint64_t rows = masks[i] & removed_rows & ~added_rows; rows != 0; rows &= rows - 1) {
        const int bit = std::countr_zero(rows);
        const TagList list(block->GetValue(bit));
        if (changed_tag_matcher_.KeepsStoredTag(index, (64 * word) + bit, list))
          tagged_rows |= uint64_t{1} << bit;
      }
      masks[i] &= clause.is_negated ? ~tagged_rows : tagged_rows;
    }
  }
}

void FilterMatcher::ClearMasksByStoredTags(size_t first_word, std::span<uint64_t> masks) const {
  if (max_tagged_count_ == 0) {
    std::ranges::fill(masks, 0);
    return;
  }
  for (const Clause& clause : clauses_) {
    const uint64_t inversion = clause.is_negated ? ~uint64_t{0} : 0;
    const auto terms = std::span(terms_).first(clause.end_term).subspan(clause.first_term);
    if (terms.size() == 1 && !terms.front().bitmap.empty()) {
      IntersectMasks(&terms.front().bitmap[first_word], inversion, masks);
      continue;
    }
    const std::span<uint64_t> clause_masks = GetClearedScratch(masks.size());
    for (const TaggedRows& term : terms) AddTermMasks(term, first_word, clause_masks);
    IntersectMasks(clause_masks.data(), inversion, masks);
  }
}

void FilterMatcher::FillBitmap(std::vector<uint64_t>& bitmap) const {
  bitmap.resize(GetWordCount(index_->row_count));
  FillMasks(0, bitmap);
}

}  // namespace lockstep::index
