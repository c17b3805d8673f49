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
// Scheduling noise alone produces delays of this size, on any replica.
constexpr Duration kMinDelay = std::chrono::milliseconds(2);
// Limits the delay while noise or a failure makes more than 5% of the sub-queries late.
constexpr int kMaxMedianRatio = 3;
constexpr int kMeanSampleCount = 64;
// Keeps one straggler from moving the means.
constexpr int kMaxSampleRatio = 4;

}  // namespace

// When all queues grow, the mean follows sooner than the percentile does. Without that bound, most
// sub-queries would be hedged, and the hedges would lengthen the queues further. A round trip needs
// less margin, because a hedge does not lengthen it.
Duration HedgeDelay::GetDelay() const {
  return std::max(tail_delay_, mean_network_time_ * 5 / 4 + mean_node_time_ * 2);
}

// A little above the 95th percentile where searches make up the latency. Where round trips do, a
// late sub-query is not an expensive one, and a second copy is likely to be faster.
Duration HedgeDelay::ComputeTailDelay() const {
  const double network_share =
      ToSeconds(mean_network_time_) / ToSeconds(mean_network_time_ + mean_node_time_ + Duration(1));
  return FromSeconds(std::lerp(1.25 * ToSeconds(FindQuantile(0.95)), ToSeconds(FindQuantile(0.93)),
                               network_share));
}

void HedgeDelay::RecordLatency(Duration latency, Duration network_time, TimePoint now) {
  const Duration max_sample = kMaxSampleRatio * (mean_network_time_ + mean_node_time_) + kMinDelay;
  mean_network_time_ +=
      (std::min(network_time, max_sample) - mean_network_time_) / kMeanSampleCount;
  mean_node_time_ +=
      (std::min(latency - network_time, max_sample) - mean_node_time_) / kMeanSampleCount;
  const float microseconds =
      std::max(1.0F, std::chrono::duration<float, std::micro>(latency).count());
  const auto bucket = static_cast<size_t>(std::log2(microseconds) * kBucketsPerDoubling);
  bucket_weights_[std::min(bucket, kBucketCount - 1)] += 1;
  total_weight_ += 1;
  if (++sample_count_ % kUpdateSampleCount != 0) return;

  tail_delay_ =
      std::max(kMinDelay, std::min(ComputeTailDelay(), FindQuantile(0.5) * kMaxMedianRatio));
  const double elapsed_seconds = ToSeconds(now - std::exchange(update_time_, now));
  const auto decay = static_cast<float>(
      std::min(std::max(std::exp2(-elapsed_seconds), kMinKeptWeight / total_weight_), kMaxDecay));
  // The threshold keeps the weights from becoming denormal.
  for (float& weight : bucket_weights_) weight = weight > 1e-3F ? weight * decay : 0;
  total_weight_ *= decay;
}

Duration HedgeDelay::FindQuantile(double fraction) const {
  size_t bucket = 0;
  for (double weight = 0; bucket < kBucketCount && weight < fraction * total_weight_; ++bucket) {
    weight += bucket_weights_[bucket];
  }
  return FromSeconds(std::exp2(static_cast<double>(bucket) / kBucketsPerDoubling) * 1e-6);
}

void HedgeBudget::RecordFirstAttempt(size_t shard_count) {
  tokens_ = std::min(kMaxTokens, tokens_ + budget_ * static_cast<double>(shard_count));
}

bool HedgeBudget::PermitsHedge(bool is_very_late) const {
  if (tokens_ <= 0) return false;
  return tokens_ >= kMaxTokens / 8 || is_very_late;
}

}  // namespace lockstep::router
