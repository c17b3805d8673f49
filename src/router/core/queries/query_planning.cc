#include "router/core/queries/query_planning.h"

#include <algorithm>

#include "router/core/calls/request_checks.h"

namespace lockstep::router {
namespace {

// A plan is for one vector, and only a node can tell how many of the best rows a request rejects. A
// search by id excludes one item.
bool NeedsNodePlans(const Query& query) {
  const v1::SearchRequest& request = *query.task.request;
  const auto vector_count = std::ranges::count(
      request.vectors(), query.task.version->entry->space(), &v1::QueryVector::space);
  return query.has_filter || request.has_group_limit() || vector_count > 1 ||
         query.exclude_ids.size() + request.exclude_string_ids_size() > 1;
}

}  // namespace

bool PlanSearch(Query& query) {
  const VersionRoutes& version = *query.task.version;
  const PlanningModel* const model = version.prepared->planning_model.get();
  // A node with all shards checks and widens its search without another round trip.
  if (model == nullptr || version.max_shard_count >= version.replicas.size() || !query.IsSearch() ||
      query.has_failed_plan || NeedsNodePlans(query)) {
    return false;
  }
  if (query.planner == nullptr) query.planner = std::make_unique<index::CatalogPlanner>();
  return query.planner->PlanQuery({.quantizer = model->quantizer.get(),
                                   .row_count = version.row_count,
                                   .has_written_rows = query.log_position > 0},
                                  {.vector = query.task.vector,
                                   .calibration = &model->calibration,
                                   .k = query.GetK(),
                                   .is_item_vector = IsItemSearch(*query.task.request)});
}

}  // namespace lockstep::router
