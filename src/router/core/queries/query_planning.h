// The router plans an `ivf` search once for all its nodes (journal/ivf-plan-once.md).

#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "index/catalog_planner.h"
#include "index/ivf/planning/search_parameters.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// What the plans of one version are made from. Thread-safe.
struct PlanningModel {
  std::shared_ptr<const index::Quantizer> quantizer;
  index::CalibratedParameters calibration;
  bool has_assigned_shards = false;
  // Positive after recent failures. If written rows or the queries are unlike those of training,
  // most plans fail, and each would cost a pass and a round trip.
  mutable std::atomic<int> failure_balance = 0;
  // The rows of the shards that answered the last search with `allow_partial`, over all rows.
  mutable std::atomic<float> answering_fraction = 1;
};

// Returns true if it has made a plan in `query.planner`. Otherwise each node plans for itself.
bool PlanSearch(Query& query);
// Returns false, and sets `has_failed_plan`, if the merged `hits` contradict the query's plan.
bool CheckPlannedHits(Query& query, std::span<const index::Hit> hits);
// The same if the nodes together have rejected too many of the best rows. Needs no plan.
bool CheckRejectedRows(Query& query);

// The top k of a partial answer lie deeper in the catalog, so each search is planned for the shards
// that answered the previous one. This records them. Returns false, at most once per query, if it
// was planned for so many more rows that it must be repeated.
bool CheckMissingShards(Query& query, std::span<const uint32_t> missing_shards);
// Returns the rank in the whole catalog that the last hit is expected to have.
uint32_t EstimateCatalogK(const Query& query);

}  // namespace lockstep::router
