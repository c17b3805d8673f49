#include "index/ivf/planning/ivf_planner.h"

#include <algorithm>
#include <cmath>

#include "index/filter/filter_matcher.h"
#include "index/ivf/planning/list_planner.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// Calibration measures neither filters nor a k above the last calibrated one. Both look deeper into
// the catalog, and get this fraction of the tolerance, and a spread factor nearer to 1
// (journal/ivf-calibration.md).
constexpr float kUncalibratedToleranceFactor = 0.8F;
// Calibration exploits the ways in which the model errs for the sample queries. That does not hold
// for a query that is out of distribution, which gets this fraction of the tolerance.
constexpr float kOutOfDistributionToleranceFactor = 0.5F;
// The hits of a query that opposes a pronounced mean query are the rows that the prior describes
// least, so it scans all lists. The vectors of items may do so too, but are calibrated.
constexpr float kMinAlpha = -0.5F;
constexpr float kMinMeanQueryNorm = 0.25F;

bool OpposesMeanQuery(const Prior& prior, std::span<const float> vector) {
  const double norm = ComputeNorm(prior.mean_query);
  return norm > kMinMeanQueryNorm &&
         ComputeScore(Metric::kCosine, prior.mean_query, vector) < kMinAlpha * norm;
}

// The prior's error grows with a query's opposition to the mean query, so the calibrated tolerance
// holds down to the middle of `alphas`, and falls to 0 at their minimum.
float GetOpposedToleranceFactor(const AlphaRange& alphas, float alpha) {
  const float middle = (alphas.min + alphas.max) / 2;
  if (alphas == AlphaRange() || alpha >= middle) return 1;
  return alpha <= alphas.min ? 0 : std::pow((alpha - alphas.min) / (middle - alphas.min), 2.0F);
}

size_t FindLevel(uint32_t k) {
  return std::ranges::lower_bound(kCalibratedKs, k) - kCalibratedKs.begin();
}

void TightenParameters(const SearchParameters& other, SearchParameters& parameters) {
  parameters.miss_tolerance = std::min(parameters.miss_tolerance, other.miss_tolerance);
  parameters.fine_margin = std::max(parameters.fine_margin, other.fine_margin);
  parameters.coarse_offset = std::max(parameters.coarse_offset, other.coarse_offset);
}

class IvfPlanner final : public QueryPlanner {
 public:
  IvfPlanner(std::shared_ptr<const Quantizer> quantizer, const CalibratedParameters& parameters)
      : quantizer_(std::move(quantizer)), parameters_(parameters) {}

  std::vector<QueryPlan> PlanQueries(std::span<const PlanRequest> requests) const override {
    std::vector<QueryPlan> plans;
    plans.reserve(requests.size());
    for (const PlanRequest& request : requests) plans.push_back(PlanQuery(request));
    return plans;
  }

 private:
  QueryPlan PlanQuery(const PlanRequest& request) const {
    thread_local ListPlanner planner;
    const RequestParameters& calibrated =
        request.is_item_vector ? parameters_.item_queries : parameters_.vector_queries;
    SearchParameters parameters = ChooseParameters(request, calibrated.levels);
    const AlphaRange& alphas =
        request.is_item_vector ? parameters_.item_alphas : parameters_.vector_alphas;
    const auto is_in_distribution = [&] {
      return planner.GetBestCentroidScore() >= calibrated.min_centroid_score &&
             alphas.Contains(planner.GetAlpha());
    };
    const bool opposes_mean_query = OpposesMeanQuery(quantizer_->GetModel().prior, request.vector);
    if (opposes_mean_query && !request.is_item_vector) parameters.miss_tolerance = 0;
    const auto k = static_cast<float>(request.k);
    const float hit_count = HasConditions(request.filter) ? 0 : k;
    if (const SplitParameters split = ChooseSplitParameters(request);
        request.node_count > split.min_node_count && parameters.miss_tolerance > 0) {
      SearchPlan plan = planner.StartQuery(*quantizer_, request.vector, split.search, hit_count, k);
      if (is_in_distribution()) {
        LimitTolerance(planner, plan.parameters);
        LimitTolerance(planner, parameters);
        planner.ChooseLists(split.depth_factor * hit_count, plan);
        // For a node that rejects too many rows.
        plan.parameters.miss_tolerance = parameters.miss_tolerance;
        plan.parameters.spread_factor = parameters.spread_factor;
        return {SerializeSearchPlan({parameters}), SerializeSearchPlan(plan),
                planner.PredictScore(split.max_depth_factor * hit_count)};
      }
    }
    SearchPlan plan = planner.StartQuery(*quantizer_, request.vector, parameters,
                                         kRankingDepthFactor * hit_count, k);
    LimitTolerance(planner, plan.parameters);
    if (opposes_mean_query)
      plan.parameters.miss_tolerance *= GetOpposedToleranceFactor(alphas, planner.GetAlpha());
    if (!is_in_distribution()) {
      plan.is_out_of_distribution = true;
      plan.parameters.miss_tolerance =
          std::min(plan.parameters.miss_tolerance,
                   kOutOfDistributionToleranceFactor * parameters_.max_uncalibrated_tolerance);
      plan.parameters.spread_factor = std::max(plan.parameters.spread_factor, 1.0F);
      // The bands, which are made for a typical alpha, add their error to that of the cells.
      if (!alphas.Contains(planner.GetAlpha()))
        plan.parameters.miss_tolerance *= kOutOfDistributionToleranceFactor;
      plan.is_distant =
          IsDistantScore(quantizer_->GetModel().metric, planner.GetBestCentroidScore(),
                         calibrated.min_centroid_score);
    }
    return {SerializeSearchPlan(plan)};
  }

  // Calibration may have measured only queries whose hits are all in a few near cells.
  void LimitTolerance(const ListPlanner& planner, SearchParameters& parameters) const {
    if (!planner.HasExtendedRanking()) return;
    parameters.miss_tolerance =
        std::min(parameters.miss_tolerance,
                 kUncalibratedToleranceFactor * parameters_.max_uncalibrated_tolerance);
  }

  SplitParameters ChooseSplitParameters(const PlanRequest& request) const {
    const size_t level = FindLevel(request.k);
    if (request.k < kCalibratedKs.front() || level == kCalibratedKs.size() ||
        request.is_item_vector || HasConditions(request.filter) ||
        request.search_depth_factor != 1) {
      return {};
    }
    SplitParameters split = parameters_.split_queries[level];
    if (level > 0 && request.k < kCalibratedKs[level]) {
      const SplitParameters& lower = parameters_.split_queries[level - 1];
      TightenParameters(lower.search, split.search);
      split.depth_factor = std::max(split.depth_factor, lower.depth_factor);
      split.max_depth_factor = std::max(split.max_depth_factor, lower.max_depth_factor);
      split.min_node_count = std::max(split.min_node_count, lower.min_node_count);
    }
    return split;
  }

  SearchParameters ChooseParameters(const PlanRequest& request, const ParametersByK& levels) const {
    const size_t level = FindLevel(request.k);
    SearchParameters parameters = levels[std::min(level, levels.size() - 1)];
    if (level > 0 && level < levels.size() && request.k < kCalibratedKs[level]) {
      TightenParameters(levels[level - 1], parameters);
    }
    if (level == levels.size() || HasConditions(request.filter)) {
      TightenParameters(levels.back(), parameters);
      parameters.spread_factor =
          std::max(parameters.spread_factor, std::sqrt(parameters.spread_factor));
      parameters.miss_tolerance =
          kUncalibratedToleranceFactor *
          std::min(parameters.miss_tolerance, parameters_.max_uncalibrated_tolerance);
    }
    parameters.miss_tolerance /= std::max(request.search_depth_factor, 1e-2F);
    return parameters;
  }

  std::shared_ptr<const Quantizer> quantizer_;
  CalibratedParameters parameters_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<QueryPlanner>> CreateIvfPlanner(
    std::shared_ptr<const Quantizer> quantizer, std::string_view calibration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const CalibratedParameters parameters, ParseCalibration(calibration));
  return std::make_unique<IvfPlanner>(std::move(quantizer), parameters);
}

std::string PlanSearch(const SearchQuery& query, const Quantizer& quantizer) {
  const PlanRequest request = {.vector = query.vector,
                               .k = std::max(query.k, query.limit),
                               .filter = query.filter,
                               .search_depth_factor = query.search_depth_factor,
                               .is_item_vector = query.is_item_vector};
  const IvfPlanner planner({std::shared_ptr<void>(), &quantizer}, *query.calibration);
  return planner.PlanQueries({&request, 1}).front().bytes;
}

}  // namespace lockstep::index
