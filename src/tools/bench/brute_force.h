// The reference search of the checker. It shares no code with the search in src/index.

#pragma once

#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "lockstep/v1/search.pb.h"
#include "tools/bench/catalog.h"

namespace lockstep::bench {

struct ReferenceQuery {
  std::vector<float> vector;
  // The ids whose true scores are needed, whatever their rank.
  std::vector<uint64_t> returned_ids;
  uint64_t log_position = 0;
};

struct ReferenceItem {
  uint64_t id = 0;
  uint32_t shard = 0;
  // The value of the group limit's attribute; empty for none.
  std::string_view group;
  // Computed in float64.
  double score = 0;
  // A bound on the rounding error of a float32 computation of `score`.
  double tolerance = 0;
  PositionRange positions;
};

struct ReferenceAnswer {
  // Best first.
  std::vector<ReferenceItem> top_items;
  // Those of `returned_ids` that the catalog has.
  absl::flat_hash_map<uint64_t, ReferenceItem> returned_items;
};

// Reads the catalog once, on all cores, and returns the true top `k` of each query among the items
// that pass the filter and the group limit of `request` and are not blocked. The vectors must have
// the catalog's dimension.
absl::StatusOr<std::vector<ReferenceAnswer>> SearchCatalog(const Catalog& catalog,
                                                           std::span<const ReferenceQuery> queries,
                                                           const v1::SearchRequest& request,
                                                           size_t k);

}  // namespace lockstep::bench
