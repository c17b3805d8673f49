#include "index/ivf/recall_meter.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "index/ivf/hit_model.h"
#include "index/ivf/ivf_planner.h"

namespace lockstep::index {
namespace {

constexpr size_t kBatchSize = 16;
// Margins, as parts of the mean miss that the target allows.
constexpr double kUnusedMissFraction = 0.16;
constexpr double kPercentileMarginFactor = 0.9;
// The recall of a shard with fewer true hits is noise.
constexpr size_t kMinShardHitCount = 200;

bool IsProbed(std::span<const Probe> probes, uint32_t list, size_t band_count) {
  const auto probe = std::ranges::lower_bound(probes, list / band_count, {}, &Probe::cell);
  return probe != probes.end() && probe->cell == list / band_count &&
         list % band_count < probe->band_count;
}

}  // namespace

double RecallMeasurement::GetMean() const {
  return std::reduce(recalls.begin(), recalls.end()) / recalls.size();
}

bool RecallMeasurement::MeetsGates(double target_recall, bool has_margin) const {
  const double miss = 1 - target_recall;
  const double mean = GetMean();
  double mean_margin = 0;
  double percentile_margin = 0;
  double failure_count = recalls.size() / 100.0;
  if (has_margin) {
    double squared_error = 0;
    for (const double recall : recalls) squared_error += (recall - mean) * (recall - mean);
    mean_margin = kUnusedMissFraction * miss + 2.5 * std::sqrt(squared_error) / recalls.size();
    failure_count = std::max(failure_count - 2 * std::sqrt(failure_count), 0.0);
    // A few popular queries can be 1% of the traffic. For a small k a higher gate would cost a
    // whole hit, so fewer queries may fail instead.
    percentile_margin = std::max(kPercentileMarginFactor * miss - 1.0 / k, 0.0);
    if (percentile_margin == 0) failure_count /= 2;
  }
  constexpr double kRoundingError = 1e-9;
  return mean - mean_margin + kRoundingError >= target_recall &&
         recalls[failure_count] - percentile_margin + kRoundingError >=
             1 - kPercentileMissFactor * miss &&
         worst_shard + kRoundingError >= 1 - (kShardMissFactor - (has_margin ? 0.5 : 0)) * miss;
}

RecallMeter::RecallMeter(const Quantizer& quantizer, MatrixView queries,
                         std::vector<std::vector<TrueHit>> hits, size_t shard_count)
    : quantizer_(quantizer),
      queries_(hits.size()),
      hits_(std::move(hits)),
      shard_count_(shard_count) {
  for (size_t i = 0; i < queries_.size(); ++i)
    queries_[i] = quantizer.GetProjection().ProjectQuery(queries.GetRow(i));
}

std::span<const TrueHit> RecallMeter::GetHits(size_t query, uint32_t k) const {
  return std::span(hits_[query]).first(std::min<size_t>(k, hits_[query].size()));
}

RecallMeasurement RecallMeter::MeasureEffort(std::span<const size_t> queries, const Effort& effort,
                                             ScanMode mode) const {
  std::vector<Plan> plans(queries.size(), {.mode = mode, .effort = effort});
  std::vector<std::vector<bool>> is_found(plans.size());
  tbb::parallel_for(size_t{0}, plans.size(), kBatchSize, [&](size_t first) {
    const size_t end = std::min(first + kBatchSize, plans.size());
    for (size_t i = first; i < end; ++i) plans[i].query = queries_[queries[i]];
    if (mode == ScanMode::kProbes)
      ChooseProbes(GetInstructionSet(), quantizer_, {&plans[first], end - first});
    for (size_t i = first; i < end; ++i) {
      if (mode == ScanMode::kFiltered) plans[i].probes = ChooseFilterProbes(queries[i], effort);
      for (const TrueHit& hit : GetHits(queries[i], effort.k)) {
        is_found[i].push_back(hit.estimate_rank < effort.rescore_factor * effort.k &&
                              IsProbed(plans[i].probes, hit.list, quantizer_.GetBands().size()));
      }
    }
  });
  RecallMeasurement result = {.k = effort.k};
  std::vector<std::array<size_t, 2>> shard_counts(shard_count_);
  for (size_t i = 0; i < plans.size(); ++i) {
    const std::span<const TrueHit> hits = GetHits(queries[i], effort.k);
    for (size_t j = 0; j < hits.size(); ++j) {
      ++shard_counts[hits[j].shard][is_found[i][j] ? 1 : 0];
    }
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
  return result;
}

std::vector<Probe> RecallMeter::ChooseFilterProbes(size_t query, const Effort& effort) const {
  SortKey threshold = std::numeric_limits<SortKey>::max();
  for (const TrueHit& hit : hits_[query]) {
    if (hit.estimate_rank < effort.k) threshold = std::min(threshold, hit.estimate);
  }
  CellSearch search = {&queries_[query], static_cast<size_t>(effort.candidate_cell_count)};
  quantizer_.GetCellRanker().SearchCells(GetInstructionSet(), {&search, 1});
  return SelectProbes(GetInstructionSet(), quantizer_, effort.spread_factor, search,
                      [&](HitModel& model) {
                        model.SetThreshold(DecodeSortKey(threshold));
                        return effort.log_filter_density;
                      });
}

double RecallMeter::CountRows(std::span<const Probe> probes) const {
  double row_count = 0;
  for (const Probe& probe : probes) {
    for (const NormBand& band : quantizer_.GetBands().first(probe.band_count)) {
      row_count += quantizer_.GetCells()[probe.cell].row_count * band.row_fraction;
    }
  }
  return row_count;
}

}  // namespace lockstep::index
