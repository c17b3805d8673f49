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
constexpr float kUnusualToleranceFactor = 0.5F;
constexpr float kUnusualCoarseOffset = 0.7F;
constexpr float kUnusualCellFactor = 8;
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
      // A search continues until it has enough hits or has scanned every passing row.
      plans.push_back({SerializeSearchPlan(PlanQuery(request)), /*exhaustive=*/true});
    }
    return plans;
  }

 private:
  SearchPlan PlanQuery(const PlanRequest& request) const {
    const IvfModel& model = quantizer_->GetModel();
    const RequestParameters& calibrated =
        request.is_item_vector ? parameters_.item_queries : parameters_.vector_queries;
    SearchPlan plan = {ChooseParameters(request, calibrated.levels)};
    const size_t count = GetFirstRankingSize(plan.parameters);
    const bool sends_cells =
        model.GetCellCount() >= kMinPlannedCellCount && count <= kMaxPlannedRankingSize;
    thread_local CellRanker ranker(GetInstructionSet());
    std::vector<float> vector(model.centroids.dimension);
    quantizer_->GetTransform().TransformVector(request.vector, vector);
    const std::span<const uint32_t> cells =
        ranker.FindBestCells(*quantizer_, vector, sends_cells ? count : kBestCentroidCount);
    if (ranker.ScoreBestCentroid(*quantizer_, vector) < calibrated.min_centroid_score) {
      return {.parameters = TightenForUnusualQuery(plan.parameters), .is_unusual = true};
    }
    // The cells of a query such as the zero vector all tie.
    if (sends_cells && cells.size() <= 2 * kMaxPlannedRankingSize)
      plan.best_cells.assign(cells.begin(), cells.end());
    return plan;
  }

  // Calibration exploits the ways in which the model errs for the sample queries, and the
  // projections drop what those do not need. Neither holds for a query far from every cell.
  SearchParameters TightenForUnusualQuery(SearchParameters parameters) const {
    parameters.miss_tolerance =
        std::min(parameters.miss_tolerance,
                 kUnusualToleranceFactor * parameters_.max_uncalibrated_tolerance);
    parameters.spread_factor = std::max(parameters.spread_factor, 1.0F);
    parameters.coarse_offset += kUnusualCoarseOffset;
    parameters.cell_count =
        std::min<float>(kUnusualCellFactor * parameters.cell_count, kMaxCellCount);
    return parameters;
  }

  SearchParameters ChooseParameters(const PlanRequest& request, const ParametersByK& levels) const {
    const size_t level = std::ranges::lower_bound(kCalibratedKs, request.k) - kCalibratedKs.begin();
    SearchParameters parameters = levels[std::min(level, levels.size() - 1)];
    const auto tighten_to = [&](const SearchParameters& other) {
      parameters.miss_tolerance = std::min(parameters.miss_tolerance, other.miss_tolerance);
      parameters.upper_bound_offset =
          std::max(parameters.upper_bound_offset, other.upper_bound_offset);
      parameters.coarse_offset = std::max(parameters.coarse_offset, other.coarse_offset);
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
