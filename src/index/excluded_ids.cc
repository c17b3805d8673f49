#include "index/excluded_ids.h"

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

uint32_t FindIds(const IdSet& id_set, std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) id_set.prefetch(id);
  uint32_t found = 0;
  for (size_t i = 0; i < ids.size(); ++i) found |= uint32_t{id_set.contains(ids[i])} << i;
  return found;
}

}  // namespace

uint32_t FindExcludedIds(const SearchQuery& query, std::span<const uint64_t> ids) {
  return FindIds(query.exclude_ids, ids) |
         (query.blocked_id_set != nullptr ? FindIds(*query.blocked_id_set, ids)
                                          : FindIds(query.blocked_ids, ids));
}

}  // namespace lockstep::index
