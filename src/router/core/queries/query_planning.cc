#include "router/core/queries/query_planning.h"

#include "cluster/query_vectors.h"
#include "router/core/calls/request_checks.h"

namespace lockstep::router {
namespace {

// Only a node can tell how many of the best rows a request rejects. A search by id excludes one
// item.
bool NeedsNodePlans(const Query& query) {
  const v1::SearchRequest& request = *query.task.request;
  return query.has_filter ||
         (request.has_group_limit() && query.selector->GetAttributeQuery().max_group_count() > 0) ||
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
  std::vector<float> further_vectors;
  cluster::VisitFurtherVectors(
      *query.task.request, version.entry->space(), [&](const auto& values) {
        further_vectors.insert(further_vectors.end(), values.begin(), values.end());
      });
  return query.planner->PlanQuery({.quantizer = model->quantizer.get(),
                                   .row_count = version.row_count,
                                   .has_written_rows = query.log_position > 0},
                                  {.vector = query.task.vector,
                                   .further_vectors = further_vectors,
                                   .calibration = &model->calibration,
                                   .k = query.GetK(),
                                   .is_item_vector = IsItemSearch(*query.task.request)});
}

}  // namespace lockstep::router
