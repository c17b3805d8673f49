#include "index/ivf/calibration.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "index/ivf/evidence.h"
#include "index/ivf/ivf_planner.h"
#include "index/ivf/row_code.h"
#include "index/ivf/training.h"

namespace lockstep::index {
namespace {

constexpr std::array<uint32_t, 5> kCalibratedKs = {10, 30, 100, 300, kMaxCalibratedK};
constexpr uint32_t kReportedK = 300;
constexpr std::array kSpreadFactors = {0.65F, 0.8F, 1.0F, 1.25F, 1.6F, 2.2F};
constexpr size_t kSpreadQueryCount = 2000;
constexpr float kMinLogTolerance = -72;
constexpr float kMaxLogTolerance = -4;
// The gates, as multiples of the mean miss that the target allows: 0.80 and 0.85 for 0.95.
constexpr double kPercentileMissFactor = 4;
constexpr double kShardMissFactor = 3;
constexpr double kPercentileMarginFactor = 0.5;
// The recall of a shard with fewer true hits is noise.
constexpr size_t kMinShardHitCount = 200;
// The part of the allowed miss that rescoring too few rows may cause, and the part left unused.
constexpr double kRescoreMissFraction = 0.06;
constexpr double kUnusedMissFraction = 0.06;
// An exact scan reads one byte per dimension, and shares the read with a batch of queries.
constexpr double kMaxBytesPerExactByte = 0.2;

// The result of one effort on some queries.
struct Measurement {
  HeldOutRecall SummarizeRecall() const {
    return {k, static_cast<uint32_t>(recalls.size()), GetMean(), recalls[recalls.size() / 100],
            worst_shard};
  }
  double GetMean() const { return std::reduce(recalls.begin(), recalls.end()) / recalls.size(); }

  uint32_t k = 0;
  // By query, each sorted.
  std::vector<double> recalls;
  std::vector<size_t> probe_counts;
  std::vector<float> log_densities;
  double worst_shard = 1;
  double mean_row_count = 0;
};

// With `has_margin`, the gates are very likely to hold for other queries too.
bool MeetsGates(const Measurement& measurement, double target_recall, bool has_margin) {
  const std::vector<double>& recalls = measurement.recalls;
  const double miss = 1 - target_recall;
  const double mean = measurement.GetMean();
  double mean_margin = 0;
  double percentile_margin = 0;
  double failure_count = recalls.size() / 100.0;
  if (has_margin) {
    double squared_error = 0;
    for (const double recall : recalls) squared_error += (recall - mean) * (recall - mean);
    mean_margin = kUnusedMissFraction * miss + 2.5 * std::sqrt(squared_error) / recalls.size();
    // A few popular queries can be 1% of the traffic. For a small k the margin would cost a whole
    // hit.
    percentile_margin = std::max(kPercentileMarginFactor * miss - 1.0 / measurement.k, 0.0);
    failure_count = std::max(failure_count - 2 * std::sqrt(failure_count), 0.0);
  }
  constexpr double kRoundingError = 1e-9;
  return mean - mean_margin + kRoundingError >= target_recall &&
         recalls[failure_count] - percentile_margin + kRoundingError >=
             1 - kPercentileMissFactor * miss &&
         measurement.worst_shard + kRoundingError >=
             1 - (kShardMissFactor - (has_margin ? 0.5 : 0)) * miss;
}

bool IsProbed(std::span<const Probe> probes, uint32_t list, size_t band_count) {
  const auto probe = std::ranges::lower_bound(probes, list / band_count, {}, &Probe::cell);
  return probe != probes.end() && probe->cell == list / band_count &&
         list % band_count < probe->band_count;
}

class Calibrator {
 public:
  Calibrator(const Quantizer& quantizer, MatrixView queries, std::vector<std::vector<TrueHit>> hits,
             size_t shard_count, double target_recall)
      : quantizer_(quantizer),
        hits_(std::move(hits)),
        shard_count_(shard_count),
        target_(target_recall) {
    for (size_t i = 0; i < hits_.size(); ++i) {
      queries_.push_back(quantizer.GetProjection().ProjectQuery(queries.GetRow(i)));
      (IsHeldOutQuery(i) ? held_out_ : tuning_).push_back(i);
    }
  }

  Calibration FitLevels() {
    const float spread_factor = ChooseSpreadFactor();
    Calibration calibration;
    std::vector<Effort> levels;
    double scanned_row_count = 0;
    for (const uint32_t k : kCalibratedKs) {
      Effort effort = {
          .k = k, .spread_factor = spread_factor, .rescore_factor = ChooseRescoreFactor(k)};
      FitEffort(tuning_, effort);
      Measurement verified = MeasureEffort(held_out_, effort);
      while (!MeetsGates(verified, target_, false) && effort.log_tolerance > kMinLogTolerance) {
        effort.log_tolerance -= 0.5F + (kMaxLogTolerance - effort.log_tolerance) / 32;
        verified = MeasureEffort(held_out_, effort);
      }
      levels.push_back(effort);
      // No index can skip much of a catalog that is not many times larger than k.
      if (k == kCalibratedKs.front() ||
          (k <= kReportedK && 100.0 * k <= quantizer_.GetRowCount())) {
        scanned_row_count = verified.mean_row_count;
      }
      if (k != kReportedK) continue;
      calibration.recall = verified.SummarizeRecall();
      calibration.scanned_fraction = verified.mean_row_count / quantizer_.GetRowCount();
      calibration.meets_gates = MeetsGates(verified, target_, false);
    }
    calibration.bytes = SerializeEfforts(levels);
    const uint32_t rank = quantizer_.GetProjection().rank;
    const uint32_t dimension = quantizer_.GetSchema().dimension;
    calibration.beats_exact =
        calibration.meets_gates &&
        scanned_row_count * GetCodeSizeBytes(rank) <=
            kMaxBytesPerExactByte * quantizer_.GetRowCount() * std::max(dimension, rank);
    return calibration;
  }

 private:
  std::span<const TrueHit> GetHits(size_t query, uint32_t k) const {
    return std::span(hits_[query]).first(std::min<size_t>(k, hits_[query].size()));
  }

  // Plans `queries` as a router would, and counts the true hits that the plans find.
  Measurement MeasureEffort(std::span<const size_t> queries, const Effort& effort) const {
    constexpr size_t kBatchSize = 16;
    std::vector<Plan> plans;
    for (const size_t query : queries)
      plans.push_back({.effort = effort, .query = queries_[query]});
    Measurement result = {.k = effort.k, .log_densities = std::vector<float>(plans.size())};
    std::vector<std::vector<bool>> is_found(plans.size());
    tbb::parallel_for(size_t{0}, plans.size(), kBatchSize, [&](size_t first) {
      const size_t end = std::min(first + kBatchSize, plans.size());
      std::ranges::copy(ChooseProbes(GetInstructionSet(), quantizer_, {&plans[first], end - first}),
                        &result.log_densities[first]);
      for (size_t i = first; i < end; ++i) {
        for (const TrueHit& hit : GetHits(queries[i], effort.k)) {
          is_found[i].push_back(hit.estimate_rank < effort.rescore_factor * effort.k &&
                                IsProbed(plans[i].probes, hit.list, quantizer_.GetBands().size()));
        }
      }
    });
    std::vector<std::array<size_t, 2>> shard_counts(shard_count_);
    for (size_t i = 0; i < plans.size(); ++i) {
      const std::span<const TrueHit> hits = GetHits(queries[i], effort.k);
      for (size_t j = 0; j < hits.size(); ++j)
        ++shard_counts[hits[j].shard][is_found[i][j] ? 1 : 0];
      const double found_count = std::ranges::count(is_found[i], true);
      result.recalls.push_back(hits.empty() ? 1 : found_count / hits.size());
      result.probe_counts.push_back(plans[i].probes.size());
      result.mean_row_count += CountRows(plans[i].probes) / plans.size();
    }
    for (const auto [missed, found] : shard_counts) {
      if (missed + found < kMinShardHitCount) continue;
      result.worst_shard =
          std::min(result.worst_shard, static_cast<double>(found) / (missed + found));
    }
    std::ranges::sort(result.recalls);
    std::ranges::sort(result.probe_counts);
    std::ranges::sort(result.log_densities);
    return result;
  }

  double CountRows(std::span<const Probe> probes) const {
    double row_count = 0;
    for (const Probe& probe : probes) {
      for (const NormBand& band : quantizer_.GetBands().first(probe.band_count)) {
        row_count += quantizer_.GetCells()[probe.cell].row_count * band.row_fraction;
      }
    }
    return row_count;
  }

  double ComputeCost(const Measurement& measurement) const {
    const std::vector<size_t>& counts = measurement.probe_counts;
    return measurement.mean_row_count +
           3.0 * shard_count_ * std::reduce(counts.begin(), counts.end()) / counts.size();
  }

  // Sets the highest tolerance that meets the gates, to within `precision`.
  Measurement FitTolerance(std::span<const size_t> queries, float precision, Effort& effort) const {
    float low = kMinLogTolerance;
    float high = kMaxLogTolerance;
    while (high - low > precision) {
      // The cost of a measurement grows with the effort, so the search starts from a low effort.
      effort.log_tolerance = std::max((low + high) / 2, high * 1.5F - 4);
      (MeetsGates(MeasureEffort(queries, effort), target_, true) ? low : high) =
          effort.log_tolerance;
    }
    effort.log_tolerance = low;
    return MeasureEffort(queries, effort);
  }

  // Sets the tolerance and the parameters that follow from it.
  Measurement FitEffort(std::span<const size_t> queries, Effort& effort) const {
    // The number of candidate cells changes the model's predictions, so it is fixed first.
    effort.candidate_cell_count = 256;
    const auto few_queries = queries.first(std::min<size_t>(queries.size(), 300));
    const std::vector<size_t> probe_counts = FitTolerance(few_queries, 2, effort).probe_counts;
    effort.candidate_cell_count = 32 + 1.3 * probe_counts[probe_counts.size() * 9 / 10];
    Measurement measurement = FitTolerance(queries, 0.1F, effort);
    effort.log_filter_density = measurement.log_densities[queries.size() / 2];
    return measurement;
  }

  float ChooseRescoreFactor(uint32_t k) const {
    Measurement measurement;
    for (float factor = 1;; factor *= 1.03F) {
      measurement.recalls.clear();
      for (const size_t query : tuning_) {
        const std::span<const TrueHit> hits = GetHits(query, k);
        const double missed_count = std::ranges::count_if(
            hits, [&](const TrueHit& hit) { return hit.estimate_rank >= factor * k; });
        measurement.recalls.push_back(1 - missed_count / std::max<size_t>(hits.size(), 1));
      }
      std::ranges::sort(measurement.recalls);
      const double miss = 1 - target_;
      if (factor * 1.03F * k > kEvidenceRowCount ||
          (measurement.GetMean() >= 1 - kRescoreMissFraction * miss &&
           measurement.recalls[tuning_.size() / 200] >= 1 - 0.6 * kPercentileMissFactor * miss)) {
        return factor;
      }
    }
  }

  float ChooseSpreadFactor() const {
    const auto queries = std::span(tuning_).first(std::min(kSpreadQueryCount, tuning_.size()));
    Effort effort = {.k = kReportedK, .rescore_factor = ChooseRescoreFactor(kReportedK)};
    std::vector<std::pair<double, float>> costs;
    for (const float factor : kSpreadFactors) {
      effort.spread_factor = factor;
      costs.emplace_back(ComputeCost(FitEffort(queries, effort)), factor);
    }
    return std::ranges::min(costs).second;
  }

  const Quantizer& quantizer_;
  std::vector<std::vector<TrueHit>> hits_;
  size_t shard_count_;
  double target_;
  std::vector<ProjectedQuery> queries_;
  std::vector<size_t> tuning_;
  std::vector<size_t> held_out_;
};

}  // namespace

absl::StatusOr<Calibration> CalibrateIndex(const Quantizer& quantizer, MatrixView queries,
                                           std::span<const std::string> evidence,
                                           double target_recall) {
  if (!(target_recall > 0 && target_recall <= 1)) {
    return absl::InvalidArgumentError(
        fmt::format("the target recall {} is not above 0 and at most 1", target_recall));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto hits, MergeEvidence(quantizer, queries, evidence));
  if (hits.size() < 3) {
    return absl::InvalidArgumentError(fmt::format(
        "ivf needs at least 3 sample queries and should have 1000, but has {}", hits.size()));
  }
  return Calibrator(quantizer, queries, std::move(hits), evidence.size(), target_recall)
      .FitLevels();
}

}  // namespace lockstep::index
