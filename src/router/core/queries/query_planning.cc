#include "router/core/queries/query_planning.h"

#include <algorithm>
#include <utility>

#include "query/query_vectors.h"
#include "router/core/calls/request_checks.h"

namespace lockstep::router {
namespace {

// The changes of PlanningModel::failure_balance. It grows while over a fifth of the plans fail, and
// above its limit, about one query in 40 has a plan.
constexpr int kFailedPlanWeight = 40;
constexpr int kAcceptedPlanWeight = -10;
constexpr int kSkippedPlanWeight = -1;
constexpr int kMaxFailureBalance = 8 * kFailedPlanWeight;

// Of the rows that answered and those that a search was planned for. The misses grow by the rest,
// which the margin of calibration covers.
constexpr float kMinAnsweringRatio = 0.96F;

// Rarely writes, because all event loops read the balance. A lost update is harmless.
void AddFailureWeight(const PlanningModel& model, int weight) {
  const int balance = model.failure_balance.load(std::memory_order_relaxed);
  const int new_balance = std::clamp(balance + weight, 0, 2 * kMaxFailureBalance);
  if (new_balance != balance) model.failure_balance.store(new_balance, std::memory_order_relaxed);
}

uint32_t CountExcludedStringIds(const Query& query) {
  return query.task.version->entry->columns().id_type() == v1::ID_TYPE_STRING
             ? query.task.request->exclude_string_ids_size()
             : 0;
}

// Only a node can tell how many of the best rows such a request rejects.
bool NeedsNodePlans(const Query& query) {
  return query.has_filter || (query.task.request->has_group_limit() &&
                              query.selector->GetAttributeQuery().max_group_count() > 0);
}

}  // namespace

bool CheckMissingShards(Query& query, std::span<const uint32_t> missing_shards) {
  const VersionRoutes& version = *query.task.version;
  const PlanningModel* const model = version.prepared->planning_model.get();
  if (model == nullptr || !query.task.request->allow_partial()) return true;
  uint64_t row_count = version.row_count;
  for (const uint32_t shard : missing_shards) row_count -= version.prepared->row_counts[shard];
  const float fraction =
      static_cast<float>(row_count + 1) / static_cast<float>(version.row_count + 1);
  if (fraction != model->answering_fraction.load(std::memory_order_relaxed))
    model->answering_fraction.store(fraction, std::memory_order_relaxed);
  if (fraction >= kMinAnsweringRatio * query.answering_fraction ||
      std::exchange(query.has_unexpected_missing_shards, true)) {
    return true;
  }
  query.answering_fraction = fraction;
  return false;
}

uint32_t EstimateCatalogK(const Query& query) {
  const float k = static_cast<float>(query.GetK()) / query.answering_fraction;
  return std::max(query.GetK(), static_cast<uint32_t>(std::min<float>(k, index::kMaxK)));
}

bool PlanSearch(Query& query) {
  const VersionRoutes& version = *query.task.version;
  const PlanningModel* const model = version.prepared->planning_model.get();
  if (!query.has_unexpected_missing_shards) {
    query.answering_fraction =
        model != nullptr && query.IsSearch() && query.task.request->allow_partial()
            ? model->answering_fraction.load(std::memory_order_relaxed)
            : 1;
  }
  // A node with all shards checks and widens its search without another round trip.
  if (model == nullptr || version.max_shard_count >= version.replicas.size() || !query.IsSearch() ||
      query.has_failed_plan || NeedsNodePlans(query)) {
    return false;
  }
  // A plan assumes that each list lacks the same share of its rows. An assigned shard may hold
  // whole lists, and only the nodes know the sizes of their own.
  if (model->has_assigned_shards && query.answering_fraction < 1) return false;
  if (model->failure_balance.load(std::memory_order_relaxed) > kMaxFailureBalance) {
    AddFailureWeight(*model, kSkippedPlanWeight);
    return false;
  }
  if (query.planner == nullptr) query.planner = std::make_unique<index::CatalogPlanner>();
  std::vector<float> further_vectors;
  query::VisitFurtherVectors(*query.task.request, version.entry->space(), [&](const auto& values) {
    further_vectors.insert(further_vectors.end(), values.begin(), values.end());
  });
  return query.planner->PlanQuery(
      {.quantizer = model->quantizer.get(),
       .row_count = static_cast<uint64_t>(double{query.answering_fraction} *
                                          static_cast<double>(version.row_count)),
       .has_written_rows = query.log_position > 0},
      {.vector = query.task.vector,
       .further_vectors = further_vectors,
       .calibration = &model->calibration,
       .k = query.GetK(),
       .is_item_vector = IsItemSearch(*query.task.request),
       .exclude_ids = query.exclude_ids,
       .excluded_string_id_count = CountExcludedStringIds(query)});
}

bool CheckPlannedHits(Query& query, std::span<const index::Hit> hits) {
  query.has_failed_plan = !query.planner->AcceptsHits(hits);
  AddFailureWeight(*query.task.version->prepared->planning_model,
                   query.has_failed_plan ? kFailedPlanWeight : kAcceptedPlanWeight);
  return !query.has_failed_plan;
}

bool CheckRejectedRows(Query& query) {
  if (query.has_failed_plan) return true;
  // A search by id rejects its own item.
  const float count = query.rejected_row_count - (IsItemSearch(*query.task.request) ? 1.0F : 0.0F);
  query.rejected_share =
      index::FindUnplannedRejectedShare(count, query.expected_rejected_row_count, query.GetK());
  query.has_failed_plan = query.rejected_share > 0;
  return !query.has_failed_plan;
}

}  // namespace lockstep::router
