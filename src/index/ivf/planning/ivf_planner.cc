#include "index/ivf/planning/ivf_planner.h"

#include <algorithm>

#include "index/filter/filter_matcher.h"
#include "index/ivf/planning/search_parameters.h"

namespace lockstep::index {
namespace {

// Calibration measures neither filters nor a k above the last calibrated one. Both look deeper into
// the catalog, and get this fraction of the tolerance (journal/ivf-calibration.md).
constexpr float kUncalibratedToleranceFactor = 0.8F;

class IvfPlanner final : public QueryPlanner {
 public:
  explicit IvfPlanner(const CalibratedParameters& parameters) : parameters_(parameters) {}

  std::vector<QueryPlan> PlanQueries(std::span<const PlanRequest> requests) const override {
    std::vector<QueryPlan> plans;
    plans.reserve(requests.size());
    for (const PlanRequest& request : requests) {
      // A search continues until it has enough hits or has scanned every passing row.
      plans.push_back({SerializeSearchParameters(ChooseParameters(request)), /*exhaustive=*/true});
    }
    return plans;
  }

 private:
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
    parameters.miss_tolerance /= std::max(request.effort_multiplier, 1e-2F);
    return parameters;
  }

  CalibratedParameters parameters_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<QueryPlanner>> CreateIvfPlanner(std::string_view calibration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const CalibratedParameters parameters, ParseCalibration(calibration));
  return std::make_unique<IvfPlanner>(parameters);
}

}  // namespace lockstep::index
