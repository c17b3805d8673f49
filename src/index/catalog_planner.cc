#include "index/catalog_planner.h"

#include <optional>
#include <string>

#include "index/ivf/planning/plan_codec.h"
#include "index/zero_query.h"

namespace lockstep::index {

struct CatalogPlanner::State {
  QueryTerms terms;
  SearchPlanner planner;
  std::string bytes;
};

CatalogPlanner::CatalogPlanner() : state_(std::make_unique<State>()) {}
CatalogPlanner::~CatalogPlanner() = default;

std::string_view CatalogPlanner::GetPlan() const { return state_->bytes; }

bool CatalogPlanner::PlanQuery(const PlannedCatalog& catalog, const SearchQuery& query) {
  const Quantizer& quantizer = *catalog.quantizer;
  const IvfModel& model = quantizer.GetModel();
  auto& [terms, planner, bytes] = *state_;
  if (ScoresAllRowsZero(model.metric, query.vector)) return false;
  quantizer.GetTransform().TransformQuery(query.vector, terms);
  if (!planner.StartSinglePass(
          GetInstructionSet(),
          {.quantizer = &quantizer,
           .calibration = query.calibration,
           .query = &terms,
           .list_sizes = quantizer.GetListSizes(),
           .row_count = model.row_count,
           .named_fraction = static_cast<float>(catalog.row_count) / model.row_count,
           .k = query.k,
           .limit = query.k,
           .represented_k = catalog.represented_k,
           .search_depth_factor = query.search_depth_factor,
           .is_item_vector = query.is_item_vector})) {
    return false;
  }
  std::optional<NearestCells> nearest_cells;
  if (catalog.has_written_rows && model.metric != Metric::kL2)
    nearest_cells = FindNearestCells(GetInstructionSet(), quantizer, query.vector);
  EncodePlan(quantizer, planner.GetPass(), nearest_cells, bytes);
  return true;
}

bool CatalogPlanner::AcceptsHits(std::span<const Hit> hits) {
  return state_->planner.AcceptsScores(
      hits.size(), [&](size_t index) { return state_->terms.ScaleScore(hits[index].score); });
}

}  // namespace lockstep::index
