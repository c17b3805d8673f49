#include "router/core/hedge_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lockstep::router {
namespace {

constexpr float kBucketsPerDoubling = 8;
constexpr uint64_t kUpdateSampleCount = 32;
// Each update scales the older samples by a factor in this range, which follows a half-life of one
// second. The histogram therefore holds from 64 to 2,000 samples.
constexpr double kMinDecay = 0.5;
constexpr double kMaxDecay = 1 - 1.0 / 64;
// Scheduling noise alone produces delays of this size, on any replica.
constexpr Duration kMinDelay = std::chrono::milliseconds(2);
// Limits the delay while noise or a failure makes more than 5% of the sub-queries late.
constexpr int kMaxMedianRatio = 3;

}  // namespace

void HedgePolicy::RecordLatency(Duration latency, TimePoint now) {
  const float microseconds =
      std::max(1.0F, std::chrono::duration<float, std::micro>(latency).count());
  const auto bucket = static_cast<size_t>(std::log2(microseconds) * kBucketsPerDoubling);
  bucket_weights_[std::min(bucket, kBucketCount - 1)] += 1;
  total_weight_ += 1;
  if (++sample_count_ % kUpdateSampleCount != 0) return;

  const Duration tail = quantile_ > 0 ? FindQuantile(quantile_) : FindQuantile(0.95) * 5 / 4;
  delay_ = std::max(kMinDelay, std::min(tail, FindQuantile(0.5) * kMaxMedianRatio));
  const double elapsed_seconds = ToSeconds(now - std::exchange(update_time_, now));
  const auto decay =
      static_cast<float>(std::clamp(std::exp2(-elapsed_seconds), kMinDecay, kMaxDecay));
  // The threshold keeps the weights from becoming denormal.
  for (float& weight : bucket_weights_) weight = weight > 1e-3F ? weight * decay : 0;
  total_weight_ *= decay;
}

Duration HedgePolicy::FindQuantile(double fraction) const {
  size_t bucket = 0;
  for (double weight = 0; bucket < kBucketCount && weight < fraction * total_weight_; ++bucket) {
    weight += bucket_weights_[bucket];
  }
  return FromSeconds(std::exp2(static_cast<double>(bucket) / kBucketsPerDoubling) * 1e-6);
}

void HedgePolicy::RecordFirstAttempt(size_t shard_count) {
  tokens_ = std::min(kMaxTokens, tokens_ + budget_ * static_cast<double>(shard_count));
}

bool HedgePolicy::PermitsHedge(bool is_very_late, bool is_overloaded) const {
  if (tokens_ <= 0) return false;
  return (!is_overloaded && tokens_ >= kMaxTokens / 8) || is_very_late;
}

}  // namespace lockstep::router
