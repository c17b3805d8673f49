#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace lockstep::router {

// Follows the recent round trips to the nodes, without the time in the nodes. Not thread-safe.
class RoundTripTracker {
 public:
  // Returns the time after which a round trip is late.
  Duration GetLimit() const { return limit_; }
  void RecordRoundTrip(Duration time, TimePoint now);

 private:
  // Eight buckets per doubling, from 1 microsecond to over an hour.
  static constexpr size_t kBucketCount = 256;

  Duration FindQuantile(double fraction) const;

  std::array<float, kBucketCount> bucket_weights_{};
  float total_weight_ = 0;
  uint64_t sample_count_ = 0;
  TimePoint update_time_;
  Duration limit_ = std::chrono::milliseconds(10);
};

// Limits the work that hedges add. It is counted in shards per batch, because a hedge may split a
// frame. Not thread-safe.
class HedgeBudget {
 public:
  // `budget` is EngineOptions::hedge_budget.
  explicit HedgeBudget(double budget) : budget_(budget) {}

  void RecordFirstAttempt(size_t shard_count);

  bool PermitsHedge() const { return tokens_ > 0; }
  // Rises from 1 to 2 as the budget runs out, so that it is spent on the latest frames, and not on
  // the first that ask.
  double GetDelayFactor() const { return std::clamp(2 - tokens_ / (kMaxTokens / 8), 1.0, 2.0); }
  void RecordHedge(size_t shard_count) { tokens_ -= static_cast<double>(shard_count); }

 private:
  // With more, a burst that queues on all nodes is hedged as a whole, which doubles its work.
  static constexpr double kMaxTokens = 768;

  const double budget_;
  double tokens_ = kMaxTokens / 4;
};

}  // namespace lockstep::router
