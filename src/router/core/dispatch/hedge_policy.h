#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace lockstep::router {

// Decides when a sub-query is late, from the recent latencies of its kind. Not thread-safe.
class HedgeDelay {
 public:
  Duration GetDelay() const;

  // `network_time` is the part of `latency` that was not spent in the node.
  void RecordLatency(Duration latency, Duration network_time, TimePoint now);

 private:
  // Eight buckets per doubling, from 1 microsecond to over an hour.
  static constexpr size_t kBucketCount = 256;

  Duration FindQuantile(double fraction) const;
  Duration ComputeTailDelay() const;

  std::array<float, kBucketCount> bucket_weights_{};
  float total_weight_ = 0;
  uint64_t sample_count_ = 0;
  TimePoint update_time_;
  Duration tail_delay_ = std::chrono::milliseconds(10);
  // Moving averages over the last few dozen sub-queries.
  Duration mean_network_time_{};
  Duration mean_node_time_ = std::chrono::milliseconds(1);
};

// Limits the work that hedges add. It is counted in shards, because a hedge may split a sub-query.
// Not thread-safe.
class HedgeBudget {
 public:
  // `budget` is EngineOptions::hedge_budget.
  explicit HedgeBudget(double budget) : budget_(budget) {}

  void RecordFirstAttempt(size_t shard_count);

  // Returns whether a late sub-query may be hedged. When little budget is left,
  // only a very late one may.
  bool PermitsHedge(bool is_very_late) const;
  // Returns whether the budget that late sub-queries leave unused permits an early hedge.
  bool PermitsEarlyHedge() const { return tokens_ >= kMaxTokens / 6; }
  void RecordHedge(size_t shard_count) { tokens_ -= static_cast<double>(shard_count); }

 private:
  // With more, a burst that queues on all nodes is hedged as a whole, which doubles its work.
  static constexpr double kMaxTokens = 768;

  const double budget_;
  double tokens_ = kMaxTokens / 4;
};

}  // namespace lockstep::router
