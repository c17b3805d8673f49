#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/types.h"

namespace lockstep::index {

// The part of FilterMatcher that evaluates the conditions on tags for one row with changed tags.
// MatchTags is thread-safe.
class ChangedTagMatcher {
 public:
  // `filter` outlives the following calls.
  void StartFilter(const TagFilter& filter);

  // `tag_list` is in the encoding of live/tag_list.h.
  bool MatchTags(std::string_view tag_list) const;

 private:
  static constexpr uint32_t kNegatedClause = UINT32_MAX;

  struct Term {
    uint32_t hash;
    uint32_t clause;
    std::string_view name;
  };

  void AddTerms(std::span<const std::string> names, uint32_t clause);
  void AddClause(std::span<const std::string> names);

  // In ascending order of hash.
  std::vector<Term> terms_;
  // The remainders of their hashes.
  std::bitset<1024> hash_filter_;
  // Without the negated one.
  uint32_t clause_count_ = 0;
};

}  // namespace lockstep::index
