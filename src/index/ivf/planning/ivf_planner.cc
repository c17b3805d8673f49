#include "index/ivf/planning/ivf_planner.h"

#include <algorithm>

#include "index/filter/filter_matcher.h"
#include "index/ivf/planning/cell_ranker.h"
#include "index/ivf/planning/search_parameters.h"

namespace lockstep::index {
namespace {

// Calibration measures neither filters nor a k above the last calibrated one. Both look deeper into
// the catalog, and get this fraction of the tolerance (journal/ivf-calibration.md).
constexpr float kUncalibratedToleranceFactor = 0.8F;
// With fewer cells, a node ranks them in less time than the plan takes to send and parse.
constexpr size_t kMinPlannedCellCount = 1024;
// A longer ranking would multiply the size of every sub-query.
constexpr size_t kMaxPlannedRankingSize = 1024;

class IvfPlanner final : public QueryPlanner {
 public:
  IvfPlanner(std::shared_ptr<const IvfQuantizer> quantizer, const CalibratedParameters& parameters)
      : quantizer_(std::move(quantizer)), parameters_(parameters) {}

  std::vector<QueryPlan> PlanQueries(std::span<const PlanRequest> requests) const override {
    std::vector<QueryPlan> plans;
    plans.reserve(requests.size());
    for (const PlanRequest& request : requests) {
      SearchPlan plan = {ChooseParameters(request)};
      plan.best_cells = RankCells(request.vector, GetFirstRankingSize(plan.parameters));
      // A search continues until it has enough hits or has scanned every passing row.
      plans.push_back({SerializeSearchPlan(plan), /*exhaustive=*/true});
    }
    return plans;
  }

 private:
  std::vector<uint16_t> RankCells(std::span<const float> vector, size_t count) const {
    const IvfModel& model = quantizer_->GetModel();
    if (model.GetCellCount() < kMinPlannedCellCount || count > kMaxPlannedRankingSize) return {};
    thread_local CellRanker ranker(GetInstructionSet());
    std::vector<float> transformed(model.centroids.dimension);
    quantizer_->GetTransform().TransformVector(vector, transformed);
    const std::span<const uint32_t> cells = ranker.FindBestCells(*quantizer_, transformed, count);
    // The cells of a query such as the zero vector all tie.
    if (cells.size() > 2 * kMaxPlannedRankingSize) return {};
    return {cells.begin(), cells.end()};
  }

  SearchParameters ChooseParameters(const PlanRequest& request) const {
    const ParametersByK& levels =
        request.is_item_vector ? parameters_.item_queries : parameters_.vector_queries;
    const size_t level = std::ranges::lower_bound(kCalibratedKs, request.k) - kCalibratedKs.begin();
    SearchParameters parameters = levels[std::min(level, levels.size() - 1)];
    const auto tighten_to = [&](const SearchParameters& other) {
      parameters.miss_tolerance = std::min(parameters.miss_tolerance, other.miss_tolerance);
      parameters.upper_bound_offset =
          std::max(parameters.upper_bound_offset, other.upper_bound_offset);
    };
    if (level > 0 && level < levels.size() && request.k < kCalibratedKs[level]) {
      tighten_to(levels[level - 1]);
    }
    if (level == levels.size() || HasConditions(request.filter)) {
      tighten_to(levels.back());
      parameters.miss_tolerance =
          kUncalibratedToleranceFactor *
          std::min(parameters.miss_tolerance, parameters_.max_uncalibrated_tolerance);
    }
    parameters.miss_tolerance /= std::max(request.search_depth_factor, 1e-2F);
    return parameters;
  }

  std::shared_ptr<const IvfQuantizer> quantizer_;
  CalibratedParameters parameters_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<QueryPlanner>> CreateIvfPlanner(
    std::shared_ptr<const IvfQuantizer> quantizer, std::string_view calibration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const CalibratedParameters parameters, ParseCalibration(calibration));
  return std::make_unique<IvfPlanner>(std::move(quantizer), parameters);
}

}  // namespace lockstep::index
