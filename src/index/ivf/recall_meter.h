// Measures the recall of an effort on sample queries from their evidence, without any segment.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/evidence.h"
#include "index/ivf/plan.h"
#include "index/ivf/quantizer.h"

namespace lockstep::index {

// The gates, as multiples of the mean miss that the target allows: 0.80 and 0.85 for 0.95.
inline constexpr double kPercentileMissFactor = 4;
inline constexpr double kShardMissFactor = 3;

struct RecallMeasurement {
  double GetMean() const;
  // With `has_margin`, the gates are very likely to hold for other queries too.
  bool MeetsGates(double target_recall, bool has_margin) const;

  uint32_t k = 0;
  // By query, each sorted.
  std::vector<double> recalls;
  std::vector<size_t> probe_counts;
  double worst_shard = 1;
  double mean_row_count = 0;
};

// Uses oneTBB. Thread-safe.
class RecallMeter {
 public:
  // `hits` is the result of MergeEvidence. `quantizer` outlives the meter.
  RecallMeter(const Quantizer& quantizer, MatrixView queries,
              std::vector<std::vector<TrueHit>> hits, size_t shard_count);

  std::span<const TrueHit> GetHits(size_t query, uint32_t k) const;

  // `queries` is not empty. Mode kProbes plans them as a router does. Mode kFiltered plans them as
  // the last round of a FilteredScan does, from the threshold of their true hits.
  RecallMeasurement MeasureEffort(std::span<const size_t> queries, const Effort& effort,
                                  ScanMode mode) const;

 private:
  std::vector<Probe> ChooseFilterProbes(size_t query, const Effort& effort) const;
  double CountRows(std::span<const Probe> probes) const;

  const Quantizer& quantizer_;
  std::vector<ProjectedQuery> queries_;
  std::vector<std::vector<TrueHit>> hits_;
  size_t shard_count_;
};

}  // namespace lockstep::index
