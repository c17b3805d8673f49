#include "index/ivf/calibration/parameter_fit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "index/ivf/planning/search_planner.h"
#include "index/segment/segment.h"

namespace lockstep::index {
namespace {

// The depth is the one variable that is fitted to the gates. Below 0 it only thins the model's
// tails, which leaves the search of tight clusters as it is. At the maximum, all lists are scanned.
constexpr double kMinDepth = -4;
constexpr double kMaxDepth = 15;
constexpr double kDepthResolution = 0.07;
constexpr double kTailFactorPerDepth = 1.1;
constexpr double kMaxTailFactor = 4;
// The model underestimates the misses most where it selects few rows, so each search has this part
// of the mean rows.
constexpr double kMinRowFraction = 0.45;
constexpr double kRowFactorPerDepth = 1.35;
constexpr double kMaxRowDepth = 4;
// At a depth of 0, as a part of the allowed miss. The codes lose the rest.
constexpr double kListMissFraction = 0.7;
// Where all hits are in one cluster, any negative depth fits, and would fail other requests. It
// must therefore lower the scanned rows by this factor.
constexpr double kMinDepthGain = 0.93;
// See HasLowRecallMargin.
constexpr double kMinLowMissFactor = 0.55;
// At a recall of 0.95 and k = 300. The coarse margin is only the lowest that is tried.
constexpr double kCoarseMargin = 1.3;
constexpr double kFineMargin = 1.15;

constexpr float kMinSpreadFactor = 0.6F;
constexpr float kMaxSpreadFactor = 2;
constexpr size_t kSpreadQueryCount = 256;
// Where the hit count hardly depends on the spread factor, this keeps that near 1.
constexpr float kSpreadPenalty = 0.5F;
// On each side: the queries that exceed the count error, and are searched as unusual ones.
constexpr double kMispredictedFraction = 0.001;
constexpr float kMinCountError = 1.5F;
constexpr float kMaxCountError = 8;

double GetAllowedMiss(const RecallGates& gates) { return std::max(1 - gates.mean, 1e-4); }

// Returns the mean of `values` less `margin` standard errors.
double BoundMean(std::span<const double> values, double margin) {
  const auto count = static_cast<double>(values.size());
  const double mean = std::accumulate(values.begin(), values.end(), 0.0) / count;
  double square_sum = 0;
  for (const double value : values) square_sum += (value - mean) * (value - mean);
  return mean - margin * std::sqrt(square_sum) / count;
}

// Returns the nanoseconds that `work` takes in a batch of a loaded node.
double EstimateSearchCost(const Quantizer& quantizer, const SearchWork& work) {
  const IvfModel& model = quantizer.GetModel();
  return (0.375 * work.scanned_row_count + 7.5 * work.refined_row_count +
          130 * work.rescored_row_count +
          4.0 * std::min<size_t>(model.GetCellCount(), kMaxUnrankedCellCount)) *
             model.centroids.dimension / 128 +
         60 * work.probed_cell_count;
}

// Returns the spread factor and the count error.
SearchParameters FitHitCounts(const RecallMeter& meter, const SearchedSegments& searched,
                              uint32_t k) {
  const auto hit_count = static_cast<float>(k);
  const auto compute_excess = [&](float factor) {
    const std::vector<float> counts =
        meter.PredictHitCounts(searched, k, factor, kSpreadQueryCount, /*adds_outliers=*/true);
    const float median = counts.empty() ? hit_count : counts[counts.size() / 2];
    return std::log(median / hit_count) + kSpreadPenalty * std::log(factor);
  };
  SearchParameters parameters;
  const float first_excess = compute_excess(1);
  float low = first_excess > 0 ? kMinSpreadFactor : 1;
  float high = first_excess > 0 ? 1 : kMaxSpreadFactor;
  float min_excess = std::abs(first_excess);
  while (high > 1.01F * low) {
    const float middle = std::sqrt(low * high);
    const float excess = compute_excess(middle);
    (excess > 0 ? high : low) = middle;
    if (std::abs(excess) < min_excess) parameters.spread_factor = middle;
    min_excess = std::min(min_excess, std::abs(excess));
  }
  const std::vector<float> counts = meter.PredictHitCounts(searched, k, parameters.spread_factor,
                                                           SIZE_MAX, /*adds_outliers=*/false);
  if (counts.empty()) return parameters;
  const auto rank = static_cast<size_t>(kMispredictedFraction * static_cast<double>(counts.size()));
  parameters.max_count_error =
      std::clamp(std::max(counts[counts.size() - 1 - rank] / AddCountMargin(hit_count),
                          hit_count / AddCountMargin(AddCountMargin(counts[rank]))),
                 kMinCountError, kMaxCountError);
  return parameters;
}

// Searches for one k. Not thread-safe.
class DepthFitter {
 public:
  DepthFitter(const RecallMeter& meter, const SearchedSegments& searched, uint32_t k,
              const RecallGates& gates)
      : meter_(meter),
        searched_(searched),
        k_(k),
        gates_(gates),
        parameters_(FitHitCounts(meter, searched, k)) {
    for (const Segment* segment : searched.segments)
      row_count_ += static_cast<double>(segment->GetRowCount());
    // One missed row is more of a small k, and few rows are cheap to refine.
    extra_margin_ =
        0.4 * std::log(0.05 / GetAllowedMiss(gates)) + 0.2 * std::log(std::max(300.0 / k, 1.0));
  }

  SearchParameters FitParameters() {
    // The first measurement gives the typical rows of a search.
    const Fit without_minimum = MeasureDepth(0);
    base_scanned_fraction_ = parameters_.scanned_fraction;
    Fit fit = MeasureDepth(0);
    // In tight clusters, the minimum of rows only adds lists without hits.
    if (without_minimum.meets_gates && !IsWorthItsCost(without_minimum, fit)) {
      base_scanned_fraction_ = 0;
      fit = without_minimum;
    }
    return FitDepth(FitCoarseMargin(fit)).parameters;
  }

 private:
  struct Fit {
    SearchParameters parameters;
    double mean_recall = 0;
    double cost = 0;
    bool meets_gates = false;
  };

  // `first` is the fit at a depth of 0.
  Fit FitDepth(const Fit& first) {
    const auto gains_little = [&](const Fit& fit) {
      return fit.parameters.scanned_fraction > kMinDepthGain * first.parameters.scanned_fraction;
    };
    Fit best = first;
    double low = kMinDepth;
    double high = 0;
    // Deep searches are expensive to measure, so the search for a sufficient one goes upwards.
    while (!best.meets_gates && high < kMaxDepth) {
      low = high;
      high = std::min(high + 1 + std::min(high, 2.0), kMaxDepth);
      best = MeasureDepth(high);
    }
    while (best.meets_gates && high - low > kDepthResolution * (1 + std::max(low, 0.0))) {
      const double middle = (low + high) / 2;
      const Fit fit = MeasureDepth(middle);
      (fit.meets_gates ? high : low) = middle;
      if (fit.meets_gates) best = fit;
      if (middle < 0 && middle <= kMinDepth / 2 && gains_little(fit)) break;
    }
    return first.meets_gates && gains_little(best) ? first : best;
  }

  Fit MeasureDepth(double depth) {
    const double excess = std::max(depth, 0.0);
    SearchParameters& parameters = parameters_;
    parameters.miss_tolerance = static_cast<float>(
        depth < kMaxDepth ? kListMissFraction * GetAllowedMiss(gates_) * std::exp2(-excess / 2)
                          : 0);
    parameters.tail_factor =
        static_cast<float>(std::min(std::pow(kTailFactorPerDepth, depth), kMaxTailFactor) /
                           std::min(parameters.spread_factor, 1.0F));
    parameters.min_scanned_fraction =
        static_cast<float>(std::min(kMinRowFraction * base_scanned_fraction_ *
                                        std::pow(kRowFactorPerDepth, std::min(depth, kMaxRowDepth)),
                                    1.0));
    // Gates that need a high depth are missed by few queries, and often through their codes.
    const double margin = extra_margin_ + 0.1 * excess;
    parameters.coarse_margin = static_cast<float>(std::max(coarse_margin_ + margin, 0.5));
    parameters.fine_margin = static_cast<float>(std::max(kFineMargin + margin, 0.5));
    const RecallMeasurement measurement =
        meter_.MeasureRecall(searched_, k_, QuerySubset::kFitting, parameters);
    parameters.scanned_fraction =
        static_cast<float>(std::min(measurement.work.scanned_row_count / row_count_, 1.0));
    const SearchWork& work = measurement.work;
    spdlog::debug(
        "k {} depth {:.2f} spread {:.2f} count error {:.2f} margin {:.2f}: recall {:.4f}, "
        "low {:.2f}; rows {:.0f}, refined {:.0f}, rescored {:.0f}, cells {:.0f}, passes {:.3f}",
        k_, depth, parameters.spread_factor, parameters.max_count_error, parameters.coarse_margin,
        measurement.mean, measurement.GetQuantile(gates_.max_low_fraction), work.scanned_row_count,
        work.refined_row_count, work.rescored_row_count, work.probed_cell_count, work.pass_count);
    return {parameters, measurement.mean, EstimateSearchCost(*searched_.quantizer, work),
            gates_.IsMet(measurement) && (depth >= 0 || HasLowRecallMargin(measurement))};
  }

  // If the mean is far above its gate, few queries have all misses, as whole cells. Their recall is
  // no sampling noise, and one popular query sets the percentile of skewed traffic. The miss that
  // is allowed to them therefore falls with the mean one.
  bool HasLowRecallMargin(const RecallMeasurement& measurement) const {
    const double factor =
        std::max(std::sqrt((1 - measurement.mean) / GetAllowedMiss(gates_)), kMinLowMissFactor);
    return 1 - measurement.GetQuantile(gates_.max_low_fraction) <=
           factor * (1 - gates_.low_recall) + 0.5 / k_;
  }

  // Returns whether the step from `last` to `next` raises the recall more cheaply than more lists.
  bool IsWorthItsCost(const Fit& last, const Fit& next) const {
    // More lists find this part of the allowed miss for each part of the cost that they add.
    constexpr double kListGainPerCost = 2;
    const double min_gain = kListGainPerCost * std::max(next.cost / last.cost - 1, 0.005);
    return next.mean_recall - last.mean_recall > min_gain * GetAllowedMiss(gates_);
  }

  // Raises the coarse margin while that is worth its cost. `last` and the result are fits at a
  // depth of 0.
  Fit FitCoarseMargin(Fit last) {
    constexpr double kStep = 0.25;
    constexpr int kMaxStepCount = 8;
    for (int step = 0; step < kMaxStepCount; ++step) {
      coarse_margin_ += kStep;
      const Fit next = MeasureDepth(0);
      if (!IsWorthItsCost(last, next)) {
        coarse_margin_ -= kStep;
        break;
      }
      last = next;
    }
    return last;
  }

  const RecallMeter& meter_;
  const SearchedSegments& searched_;
  uint32_t k_;
  RecallGates gates_;
  double row_count_ = 1;
  double base_scanned_fraction_ = 0;
  double extra_margin_ = 0;
  double coarse_margin_ = kCoarseMargin;
  // Those of the last measurement.
  SearchParameters parameters_;
};

}  // namespace

RecallGates RecallGates::ForTarget(double target) {
  return {
      .mean = target, .low_recall = 1 - 4 * (1 - target), .worst_segment = 1 - 3 * (1 - target)};
}

RecallGates RecallGates::AddMargin(double miss_factor) const {
  return {.mean = 1 - miss_factor * (1 - mean),
          .low_recall = low_recall,
          .max_low_fraction = 0.4 * max_low_fraction,
          .worst_segment = 1 - miss_factor * (1 - worst_segment),
          .mean_margin = 2};
}

RecallGates RecallGates::ForQueryCount(size_t query_count) const {
  // In 19 of 20 samples, at most this many in `query_count` other queries are below the worst.
  constexpr double kUnseenQueryCount = 3;
  // The misses of the worst queries have about an exponential tail.
  const double factor =
      std::log(kUnseenQueryCount / static_cast<double>(query_count)) / std::log(max_low_fraction);
  RecallGates gates = *this;
  gates.low_recall = 1 - std::clamp(factor, 0.5, 1.0) * (1 - low_recall);
  return gates;
}

bool RecallGates::IsMet(const RecallMeasurement& measurement) const {
  constexpr double kRoundingError = 1e-9;
  return BoundMean(measurement.recalls, mean_margin) + kRoundingError >= mean &&
         measurement.GetQuantile(max_low_fraction) + kRoundingError >= low_recall &&
         measurement.worst_segment + kRoundingError >= worst_segment;
}

SearchParameters FitParameters(const RecallMeter& meter, const SearchedSegments& searched,
                               uint32_t k, const RecallGates& gates) {
  return DepthFitter(meter, searched, k, gates).FitParameters();
}

}  // namespace lockstep::index
