#include "index/catalog_planner.h"

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "index/ivf/planning/plan_codec.h"
#include "index/zero_query.h"

namespace lockstep::index {

namespace {

struct VectorPlanner {
  // Uses `vector` in place of those of `query`.
  bool PlanVector(const PlannedCatalog& catalog, const SearchQuery& query,
                  std::span<const float> vector, std::string& bytes);
  bool AcceptsHits(std::span<const Hit> hits) {
    return planner.AcceptsScores(hits.size(),
                                 [&](size_t index) { return terms.ScaleScore(hits[index].score); });
  }

  QueryTerms terms;
  SearchPlanner planner;
};

bool VectorPlanner::PlanVector(const PlannedCatalog& catalog, const SearchQuery& query,
                               std::span<const float> vector, std::string& bytes) {
  const Quantizer& quantizer = *catalog.quantizer;
  const IvfModel& model = quantizer.GetModel();
  if (ScoresAllRowsZero(model.metric, vector)) return false;
  quantizer.GetTransform().TransformQuery(vector, terms);
  if (!planner.StartSinglePass(
          GetInstructionSet(),
          {.quantizer = &quantizer,
           .calibration = query.calibration,
           .query = &terms,
           .list_sizes = quantizer.GetListSizes(),
           .row_count = model.row_count,
           .named_fraction = static_cast<float>(catalog.row_count) / model.row_count,
           .excluded_share = GetExcludedShare(query),
           .k = query.k,
           .limit = query.k,
           .search_depth_factor = query.search_depth_factor,
           .is_item_vector = query.is_item_vector})) {
    return false;
  }
  std::optional<NearestCells> nearest_cells;
  if (catalog.has_written_rows)
    nearest_cells = FindNearestCells(GetInstructionSet(), quantizer, vector);
  EncodePlan(quantizer, planner.GetPass(), nearest_cells, bytes);
  return true;
}

// Each plan must reach down to the last hit, and together they must explain the scores.
bool AcceptsMergedHits(std::span<VectorPlanner> planners, std::span<const Hit> hits) {
  float max_hit_count = 0;
  bool explains_top_score = false;
  for (VectorPlanner& vector : planners) {
    const float last_score = vector.terms.ScaleScore(hits.back().score);
    if (last_score < vector.planner.GetPass().threshold && !vector.AcceptsHits(hits)) return false;
    max_hit_count += vector.planner.PredictMaxHitCount(last_score);
    explains_top_score = explains_top_score || vector.planner.ExplainsTopScore([&](size_t rank) {
      return rank <= hits.size() ? vector.terms.ScaleScore(hits[rank - 1].score) : kNoThreshold;
    });
  }
  return explains_top_score &&
         static_cast<float>(hits.size()) <= AddCountMargin(AddCountMargin(max_hit_count));
}

}  // namespace

float FindUnplannedRejectedShare(float rejected_row_count, float expected_count, uint32_t k) {
  // The misses grow by up to twice this share, which at a target of 0.95 costs 0.01 of recall.
  constexpr float kMaxUnplannedShare = 0.1F;
  const float share = (rejected_row_count - expected_count) / static_cast<float>(k);
  return share > kMaxUnplannedShare && IsImprobableCount(rejected_row_count, expected_count) ? share
                                                                                             : 0;
}

struct CatalogPlanner::State {
  // At least one for each vector of the query.
  std::vector<VectorPlanner> planners;
  size_t vector_count = 0;
  uint32_t k = 0;
  std::string bytes;
};

CatalogPlanner::CatalogPlanner() : state_(std::make_unique<State>()) {}
CatalogPlanner::~CatalogPlanner() = default;

std::string_view CatalogPlanner::GetPlan() const { return state_->bytes; }

bool CatalogPlanner::PlanQuery(const PlannedCatalog& catalog, const SearchQuery& query) {
  auto& [planners, vector_count, k, bytes] = *state_;
  const size_t dimension = query.vector.size();
  vector_count = 1 + query.further_vectors.size() / dimension;
  k = query.k;
  planners.resize(std::max(planners.size(), vector_count));
  if (vector_count == 1) return planners.front().PlanVector(catalog, query, query.vector, bytes);
  bytes.clear();
  std::string plan;
  for (size_t i = 0; i < vector_count; ++i) {
    const std::span<const float> vector =
        i == 0 ? query.vector : query.further_vectors.subspan((i - 1) * dimension, dimension);
    if (!planners[i].PlanVector(catalog, query, vector, plan)) return false;
    AppendVectorPlan(plan, bytes);
  }
  return true;
}

bool CatalogPlanner::AcceptsHits(std::span<const Hit> hits) {
  const auto planners = std::span(state_->planners).first(state_->vector_count);
  if (planners.size() == 1) return planners.front().AcceptsHits(hits);
  return hits.size() == state_->k && AcceptsMergedHits(planners, hits);
}

}  // namespace lockstep::index
