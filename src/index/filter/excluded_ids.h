// Applies a query's `exclude_ids` and `blocked_ids`.

#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "index/types.h"

namespace lockstep::index {

inline constexpr size_t kIdBatchSize = 32;

inline bool HasExclusions(const SearchQuery& query) {
  return !query.exclude_ids.empty() || !query.blocked_ids.empty() ||
         query.blocked_id_set != nullptr;
}

size_t CountBlockedIds(const SearchQuery& query);

// Returns a mask with bit i set if `query` excludes `ids[i]`. The at most kIdBatchSize lookups
// advance together, so that their cache misses overlap.
uint32_t FindExcludedIds(const SearchQuery& query, std::span<const uint64_t> ids);

// Erases the elements whose `get_id(element)` is excluded by `query`, and keeps the order of the
// others.
template <typename Element, typename GetId>
void EraseExcludedIds(const SearchQuery& query, std::vector<Element>& elements, GetId get_id) {
  if (!HasExclusions(query)) return;
  size_t kept_count = 0;
  for (size_t begin = 0; begin < elements.size(); begin += kIdBatchSize) {
    const size_t count = std::min(kIdBatchSize, elements.size() - begin);
    std::array<uint64_t, kIdBatchSize> ids;
    for (size_t i = 0; i < count; ++i) ids[i] = get_id(elements[begin + i]);
    const uint32_t excluded = FindExcludedIds(query, {ids.data(), count});
    for (size_t i = 0; i < count; ++i) {
      if (((excluded >> i) & 1) == 0) elements[kept_count++] = elements[begin + i];
    }
  }
  elements.resize(kept_count);
}

}  // namespace lockstep::index
