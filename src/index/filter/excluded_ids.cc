#include "index/filter/excluded_ids.h"

#include "index/filter/id_set.h"

namespace lockstep::index {
namespace {

uint32_t FindIds(std::span<const uint64_t> sorted_ids, std::span<const uint64_t> ids) {
  if (sorted_ids.empty()) return 0;
  // If ids[i] is present, it is among the `length` elements from index begins[i] on.
  std::array<size_t, kIdBatchSize> begins = {};
  for (size_t length = sorted_ids.size(); length > 1; length -= length / 2) {
    const size_t half = length / 2;
    for (size_t i = 0; i < ids.size(); ++i) {
      begins[i] += __builtin_unpredictable(sorted_ids[begins[i] + half] <= ids[i]) ? half : 0;
    }
  }
  uint32_t found = 0;
  for (size_t i = 0; i < ids.size(); ++i) found |= uint32_t{sorted_ids[begins[i]] == ids[i]} << i;
  return found;
}

}  // namespace

size_t CountBlockedIds(const SearchQuery& query) {
  return query.blocked_id_set != nullptr ? query.blocked_id_set->GetSize()
                                         : query.blocked_ids.size();
}

uint32_t FindExcludedIds(const SearchQuery& query, std::span<const uint64_t> ids) {
  return FindIds(query.exclude_ids, ids) |
         (query.blocked_id_set != nullptr ? query.blocked_id_set->FindIds(ids)
                                          : FindIds(query.blocked_ids, ids));
}

}  // namespace lockstep::index
