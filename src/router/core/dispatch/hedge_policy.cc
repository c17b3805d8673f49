#include "router/core/dispatch/hedge_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lockstep::router {
namespace {

constexpr float kBucketsPerDoubling = 8;
constexpr uint64_t kUpdateSampleCount = 32;
// Each update scales the older samples by a factor that follows a half-life of one second, within
// these bounds. The histogram therefore holds from 64 to 2,000 samples.
constexpr double kMinKeptWeight = kUpdateSampleCount;
constexpr double kMaxDecay = 1 - 1.0 / 64;
constexpr double kLateQuantile = 0.85;
// A hedge needs a round trip itself, so on a steady network it could not overtake the frame.
constexpr double kMinMedianRatio = 1.5;
// Limits the result while stragglers or a failure make more round trips late than the quantile.
constexpr int kMaxMedianRatio = 3;

}  // namespace

void RoundTripTracker::RecordRoundTrip(Duration time, TimePoint now) {
  const float microseconds = std::max(1.0F, std::chrono::duration<float, std::micro>(time).count());
  const auto bucket = static_cast<size_t>(std::log2(microseconds) * kBucketsPerDoubling);
  bucket_weights_[std::min(bucket, kBucketCount - 1)] += 1;
  total_weight_ += 1;
  if (++sample_count_ % kUpdateSampleCount != 0) return;

  const Duration median = FindQuantile(0.5);
  limit_ = std::clamp(FindQuantile(kLateQuantile), FromSeconds(kMinMedianRatio * ToSeconds(median)),
                      median * kMaxMedianRatio);
  const double elapsed_seconds = ToSeconds(now - std::exchange(update_time_, now));
  const auto decay = static_cast<float>(
      std::min(std::max(std::exp2(-elapsed_seconds), kMinKeptWeight / total_weight_), kMaxDecay));
  // The threshold keeps the weights from becoming denormal.
  for (float& weight : bucket_weights_) weight = weight > 1e-3F ? weight * decay : 0;
  total_weight_ *= decay;
}

Duration RoundTripTracker::FindQuantile(double fraction) const {
  size_t bucket = 0;
  for (double weight = 0; bucket < kBucketCount && weight < fraction * total_weight_; ++bucket) {
    weight += bucket_weights_[bucket];
  }
  return FromSeconds(std::exp2(static_cast<double>(bucket) / kBucketsPerDoubling) * 1e-6);
}

void HedgeBudget::RecordFirstAttempt(size_t shard_count) {
  tokens_ = std::min(kMaxTokens, tokens_ + budget_ * static_cast<double>(shard_count));
}

}  // namespace lockstep::router
