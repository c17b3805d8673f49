#include "index/ivf/calibration/parameter_fit.h"

#include <algorithm>
#include <cmath>

#include "index/segment/segment.h"

namespace lockstep::index {

namespace {

// A level is the base-2 logarithm of the allowed miss over the miss tolerance. At the highest, a
// search scans all lists. One below the lowest can fit sample queries whose hits are all in one
// cluster, and then fails other queries.
constexpr double kMinLevel = -1.5;
constexpr double kMaxLevel = 15;
constexpr float kSpreadStep = 1.18F;
constexpr float kMinSpreadFactor = 0.6F;
constexpr float kMaxSpreadFactor = 2;
// Where all hits are in one cluster, any factor fits, and a low one would fail other requests.
constexpr double kMinSpreadGain = 0.93;
constexpr double kLevelResolution = 0.13;

double GetAllowedMiss(const RecallGates& gates) { return std::max(1 - gates.mean, 1e-4); }

SearchParameters MakeParameters(double level, const RecallGates& gates,
                                SearchParameters parameters) {
  const double allowed_miss = GetAllowedMiss(gates);
  parameters.miss_tolerance =
      level < kMaxLevel ? static_cast<float>(allowed_miss * std::exp2(-level)) : 0;
  // Errors of the codes then lose about a fifth of the allowed miss.
  const double offset = 1.7 + 0.4 * std::log(0.05 / allowed_miss) + 0.15 * std::max(level - 2, 0.0);
  parameters.fine_margin = static_cast<float>(std::max(offset, 0.5));
  // Gates that need a high level are missed by few queries, and often through their coarse codes.
  parameters.coarse_offset += static_cast<float>(0.25 * std::clamp(level - 1, 0.0, 8.0));
  return parameters;
}

}  // namespace

RecallGates RecallGates::ForTarget(double target) {
  return {
      .mean = target, .low_recall = 1 - 4 * (1 - target), .worst_segment = 1 - 3 * (1 - target)};
}

RecallGates RecallGates::AddMargin() const {
  // Under skewed traffic a few queries make up much of the mean (journal/ivf-calibration.md).
  constexpr double kMissFactor = 0.88;
  return {.mean = 1 - kMissFactor * (1 - mean),
          .low_recall = low_recall,
          .max_low_fraction = max_low_fraction / 2,
          .worst_segment = 1 - kMissFactor * (1 - worst_segment),
          .mean_margin = 2};
}

bool RecallGates::IsMet(const RecallMeasurement& measurement) const {
  double square_sum = 0;
  for (const double recall : measurement.recalls)
    square_sum += std::pow(recall - measurement.mean, 2);
  const double standard_error =
      std::sqrt(square_sum) / static_cast<double>(measurement.recalls.size());
  constexpr double kRoundingError = 1e-9;
  return measurement.mean - mean_margin * standard_error + kRoundingError >= mean &&
         measurement.GetQuantile(max_low_fraction) + kRoundingError >= low_recall &&
         measurement.worst_segment + kRoundingError >= worst_segment;
}

SearchParameters GetThoroughParameters() {
  return MakeParameters(1, RecallGates::ForMean(0.95), {});
}

ParameterFit FitParameters(const RecallMeter& meter, const SearchedSegments& searched, uint32_t k,
                           const RecallGates& gates, QuerySubset subset,
                           const SearchParameters& hint) {
  double row_count = 1;
  for (const Segment* segment : searched.segments)
    row_count += static_cast<double>(segment->GetRowCount());
  SearchParameters typical = hint;
  const auto measure_level = [&](double level) {
    ParameterFit fit = {.parameters = MakeParameters(level, gates, typical)};
    fit.measurement = meter.MeasureRecall(searched, k, subset, fit.parameters);
    fit.meets_gates = gates.IsMet(fit.measurement);
    // The levels converge, so the work of one is about the typical work of the next.
    const SearchWork& work = fit.measurement.work;
    typical.cell_count = static_cast<float>(work.probed_cell_count);
    typical.scanned_fraction =
        static_cast<float>(std::min(work.scanned_row_count / row_count, 1.0));
    return fit;
  };
  measure_level(hint.miss_tolerance > 0 ? std::log2(GetAllowedMiss(gates) / hint.miss_tolerance)
                                        : 0);
  // High levels are expensive to measure, so the search for a sufficient one goes upwards.
  double low = kMinLevel;
  double high = 0;
  ParameterFit best = measure_level(high);
  while (!best.meets_gates && high < kMaxLevel) {
    low = high;
    high = std::min(2 * high + 1, kMaxLevel);
    best = measure_level(high);
  }
  while (best.meets_gates && high - low > kLevelResolution * (1 + std::max(low, 0.0) / 2)) {
    const double middle = (low + high) / 2;
    ParameterFit fit = measure_level(middle);
    (fit.meets_gates ? high : low) = middle;
    if (fit.meets_gates) best = std::move(fit);
  }
  return best;
}

ParameterFit FitParametersAndSpread(const RecallMeter& meter, const SearchedSegments& searched,
                                    uint32_t k, const RecallGates& gates, QuerySubset subset,
                                    const SearchParameters& hint) {
  const auto estimate_cost = [&](const ParameterFit& fit) {
    return EstimateSearchCost(*searched.quantizer, fit.measurement.work);
  };
  ParameterFit best = FitParameters(meter, searched, k, gates, subset, hint);
  for (const float step : {1 / kSpreadStep, kSpreadStep}) {
    if (best.parameters.spread_factor != hint.spread_factor) break;
    while (true) {
      SearchParameters next = best.parameters;
      next.coarse_offset = hint.coarse_offset;
      next.spread_factor *= step;
      if (next.spread_factor < kMinSpreadFactor || next.spread_factor > kMaxSpreadFactor) break;
      ParameterFit fit = FitParameters(meter, searched, k, gates, subset, next);
      if (!fit.meets_gates || estimate_cost(fit) > kMinSpreadGain * estimate_cost(best)) break;
      best = std::move(fit);
    }
  }
  return best;
}

float FitCoarseOffset(const RecallMeter& meter, const SearchedSegments& searched, uint32_t k,
                      const RecallGates& gates, QuerySubset subset) {
  constexpr float kStep = 0.3F;
  constexpr int kMaxStepCount = 8;
  // Scanning more lists finds this part of the allowed miss for each part of the cost that it adds.
  constexpr double kListGainPerCost = 2;
  SearchParameters parameters = MakeParameters(0, gates, {});
  RecallMeasurement last = meter.MeasureRecall(searched, k, subset, parameters);
  for (int step = 1; step <= kMaxStepCount; ++step) {
    parameters.coarse_offset = kStep * static_cast<float>(step);
    RecallMeasurement next = meter.MeasureRecall(searched, k, subset, parameters);
    const double cost_ratio = EstimateSearchCost(*searched.quantizer, next.work) /
                              EstimateSearchCost(*searched.quantizer, last.work);
    if (next.mean - last.mean <= kListGainPerCost * (cost_ratio - 1) * GetAllowedMiss(gates))
      return parameters.coarse_offset - kStep;
    last = std::move(next);
  }
  return parameters.coarse_offset;
}

double EstimateSearchCost(const Quantizer& quantizer, const SearchWork& work) {
  constexpr double kScannedByteCost = 0.1;
  constexpr double kRankedByteCost = 0.03;
  constexpr double kRefinedByteCost = 0.25;
  constexpr double kRescoredValueCost = 0.6;
  constexpr double kRescoredRowCost = 20;
  constexpr double kProbeCost = 100;
  const IvfModel& model = quantizer.GetModel();
  const size_t dimension = model.centroids.dimension;
  return (kScannedByteCost * work.scanned_row_count + kRankedByteCost * model.GetCellCount()) *
             static_cast<double>(GetBlockSizeBytes(dimension)) / kBlockRowCount +
         kRefinedByteCost * work.refined_row_count *
             static_cast<double>(std::max(GetFineCodeSizeBytes(dimension), kCacheLineBytes)) +
         (kRescoredRowCost + kRescoredValueCost * model.dimension) * work.rescored_row_count +
         kProbeCost * work.probed_cell_count;
}

}  // namespace lockstep::index
