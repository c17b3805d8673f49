#include "index/ivf/calibration.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "index/ivf/recall_meter.h"
#include "index/ivf/row_code.h"
#include "index/ivf/training.h"

namespace lockstep::index {
namespace {

constexpr std::array<uint32_t, 5> kCalibratedKs = {10, 30, 100, 300, kMaxCalibratedK};
constexpr uint32_t kReportedK = 300;
constexpr std::array kSpreadFactors = {0.65F, 0.8F, 1.0F, 1.25F, 1.6F, 2.2F};
// Comparing the factors is half of the calibration time, and gains nothing on a small catalog.
constexpr double kMinTunedRowCount = 25'000;
constexpr float kSmallCatalogSpreadFactor = 1.25F;
// The range of the log2 of the tolerance and of the filter density.
constexpr float kMinExponent = -72;
constexpr float kMaxExponent = -4;
// The part of the allowed miss that rescoring too few rows may cause.
constexpr double kRescoreMissFraction = 0.06;
// A probe costs about as much as scanning this many rows in each shard.
constexpr double kRowsPerProbe = 2;
// An exact scan reads one byte per dimension, and shares the read with a batch of queries.
constexpr double kMaxBytesPerExactByte = 0.2;

class Calibrator {
 public:
  Calibrator(const Quantizer& quantizer, MatrixView queries, std::vector<std::vector<TrueHit>> hits,
             size_t shard_count, double target_recall)
      : quantizer_(quantizer),
        query_count_(hits.size()),
        meter_(quantizer, queries, std::move(hits), shard_count),
        target_(target_recall) {
    for (size_t i = 0; i < query_count_; ++i)
      (IsHeldOutQuery(i) ? held_out_ : tuning_).push_back(i);
  }

  Calibration FitLevels() const {
    const float spread_factor = ChooseSpreadFactor();
    Calibration calibration = {.meets_gates = true};
    std::vector<Effort> levels;
    double scanned_row_count = 0;
    for (const uint32_t k : kCalibratedKs) {
      Effort& effort = levels.emplace_back(FitEffort(k, spread_factor));
      FitExponent(tuning_, ScanMode::kFiltered, 0.25F, effort);
      const RecallMeasurement verified = VerifyEffort(effort);
      calibration.meets_gates &= verified.MeetsGates(target_, false);
      // No index can skip much of a catalog that is not many times larger than k.
      if (k == kCalibratedKs.front() ||
          (k <= kReportedK && 100.0 * k <= quantizer_.GetRowCount())) {
        scanned_row_count = verified.mean_row_count;
      }
      if (k != kReportedK) continue;
      calibration.recall = {k, static_cast<uint32_t>(held_out_.size()), verified.GetMean(),
                            verified.recalls[held_out_.size() / 100], verified.worst_shard};
      calibration.scanned_fraction = verified.mean_row_count / quantizer_.GetRowCount();
    }
    // The hits of a filter rank low in the catalog, like those of the largest k.
    for (Effort& effort : levels) {
      effort.log_filter_density =
          std::min(effort.log_filter_density, levels.back().log_filter_density);
    }
    calibration.bytes = SerializeEfforts(levels);
    calibration.beats_exact = calibration.meets_gates && IsCheaperThanExact(scanned_row_count);
    return calibration;
  }

 private:
  bool IsCheaperThanExact(double scanned_row_count) const {
    const uint32_t rank = quantizer_.GetProjection().rank;
    const uint32_t dimension = std::max(quantizer_.GetSchema().dimension, rank);
    return scanned_row_count * GetCodeSizeBytes(rank) <=
           kMaxBytesPerExactByte * quantizer_.GetRowCount() * dimension;
  }

  // Sets the highest tolerance, or filter density, that meets the gates, to within `precision`.
  void FitExponent(std::span<const size_t> queries, ScanMode mode, float precision,
                   Effort& effort) const {
    float& exponent = mode == ScanMode::kProbes ? effort.log_tolerance : effort.log_filter_density;
    float low = kMinExponent;
    float high = kMaxExponent;
    while (high - low > precision) {
      // The cost of a measurement grows with the effort, so the search starts from a low effort.
      exponent = std::max((low + high) / 2, high * 1.5F - 4);
      (meter_.MeasureEffort(queries, effort, mode).MeetsGates(target_, true) ? low : high) =
          exponent;
    }
    exponent = low;
  }

  Effort FitEffort(uint32_t k, float spread_factor) const {
    Effort effort = {.k = k,
                     .spread_factor = spread_factor,
                     .candidate_cell_count = 256,
                     .rescore_factor = ChooseRescoreFactor(k)};
    // The number of candidate cells changes the model's predictions, so it is fixed first.
    const auto few_queries = std::span(tuning_).first(std::min<size_t>(tuning_.size(), 300));
    FitExponent(few_queries, ScanMode::kProbes, 2, effort);
    const std::vector<size_t> probe_counts =
        meter_.MeasureEffort(few_queries, effort, ScanMode::kProbes).probe_counts;
    effort.candidate_cell_count = 32 + 1.3 * probe_counts[probe_counts.size() * 9 / 10];
    FitExponent(tuning_, ScanMode::kProbes, 0.1F, effort);
    return effort;
  }

  // Raises `effort` in the rare case that the held-out queries miss the gates.
  RecallMeasurement VerifyEffort(Effort& effort) const {
    while (true) {
      RecallMeasurement measurement = meter_.MeasureEffort(held_out_, effort, ScanMode::kProbes);
      if (measurement.MeetsGates(target_, false) || effort.log_tolerance <= kMinExponent)
        return measurement;
      effort.log_tolerance -= 0.5F + (kMaxExponent - effort.log_tolerance) / 32;
    }
  }

  float ChooseRescoreFactor(uint32_t k) const {
    RecallMeasurement measurement;
    for (float factor = 1;; factor *= 1.03F) {
      measurement.recalls.clear();
      for (const size_t query : tuning_) {
        const std::span<const TrueHit> hits = meter_.GetHits(query, k);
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
    if (quantizer_.GetRowCount() < kMinTunedRowCount) return kSmallCatalogSpreadFactor;
    std::vector<std::pair<double, float>> costs;
    for (const float factor : kSpreadFactors) {
      const RecallMeasurement measurement =
          meter_.MeasureEffort(tuning_, FitEffort(kReportedK, factor), ScanMode::kProbes);
      const std::vector<size_t>& counts = measurement.probe_counts;
      const double probe_count = std::reduce(counts.begin(), counts.end(), 0.0) / counts.size();
      costs.emplace_back(
          measurement.mean_row_count + kRowsPerProbe * quantizer_.GetShardCount() * probe_count,
          factor);
    }
    return std::ranges::min(costs).second;
  }

  const Quantizer& quantizer_;
  size_t query_count_;
  RecallMeter meter_;
  double target_;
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
