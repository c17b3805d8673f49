#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace lockstep::router {

// Decides when a sub-query is late, and whether the budget permits a hedge for it. The budget is
// counted in shards, because a hedge may split a sub-query. Not thread-safe.
class HedgePolicy {
 public:
  // The arguments are EngineOptions::hedge_budget and hedge_quantile.
  explicit HedgePolicy(double budget, double quantile = 0) : budget_(budget), quantile_(quantile) {}

  // By default, a little above the 95th percentile of the recent latencies.
  Duration GetDelay() const { return delay_; }

  void RecordLatency(Duration latency, TimePoint now);
  void RecordFirstAttempt(size_t shard_count);

  // Returns whether a late sub-query may be hedged. Under overload, or when little budget is left,
  // only a very late one may.
  bool PermitsHedge(bool is_very_late, bool is_overloaded) const;
  void RecordHedge(size_t shard_count) { tokens_ -= static_cast<double>(shard_count); }

 private:
  // Eight buckets per doubling, from 1 microsecond to over an hour.
  static constexpr size_t kBucketCount = 256;
  static constexpr double kMaxTokens = 4096;

  Duration FindQuantile(double fraction) const;

  const double budget_;
  const double quantile_;
  double tokens_ = kMaxTokens / 4;
  std::array<float, kBucketCount> bucket_weights_{};
  float total_weight_ = 0;
  uint64_t sample_count_ = 0;
  TimePoint update_time_;
  Duration delay_ = std::chrono::milliseconds(10);
};

}  // namespace lockstep::router
