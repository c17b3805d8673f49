#include "node/replicas/staging_pacer.h"

#include <algorithm>
#include <cmath>

namespace lockstep::node {
namespace {

constexpr uint64_t kRatePerThread = 32 << 20;
constexpr uint32_t kMinRateThreadCount = 4;
constexpr double kMinRateFactor = 0.25;
constexpr double kLoadBytesPerCpuSecond = 1e9;
constexpr double kRecoveryFactor = 1.25;
// The mean number of sub-queries in progress per thread below which the node counts as idle.
constexpr double kIdleConcurrency = 0.05;
// The latency is raised above kLatencyTolerance * baseline + kLatencySlackSeconds.
constexpr double kLatencyTolerance = 1.25;
constexpr double kLatencySlackSeconds = 250e-6;
constexpr double kBaselineWeight = 0.2;
// A rollout moves load between nodes, so the baseline must follow during staging too.
constexpr double kStagingBaselineWeight = 0.02;
// Unused allowance accumulates for this long, so that small segments do not sleep.
constexpr Duration kBurstDuration = std::chrono::milliseconds(20);
// A load is starved once it has waited for a core for this long, plus a multiple of its CPU time.
constexpr Duration kStarvationTime = std::chrono::milliseconds(500);
constexpr int kStarvationRatio = 20;
constexpr Duration kStarvationHoldTime = std::chrono::minutes(1);
// About the CPU time that a node spends on a version's manifest and samples.
constexpr Duration kStartInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxStartDelay = std::chrono::seconds(15);

// Takes the tokens that a bucket gains in `duration`, and returns how long it then stays in
// deficit.
Duration TakeTokens(TimePoint& refill_time, Duration duration, TimePoint now) {
  refill_time = std::max(refill_time, now - kBurstDuration) + duration;
  return std::max(Duration(), refill_time - now);
}

}  // namespace

StagingPacer::StagingPacer(uint64_t bytes_per_second, double cpu_share, uint32_t thread_count)
    : configured_rate_(bytes_per_second == kRateByThreadCount
                           ? kRatePerThread * std::max(thread_count, kMinRateThreadCount)
                           : bytes_per_second),
      cpu_share_(cpu_share),
      thread_count_(thread_count),
      rate_(kIdleRateFactor * configured_rate_) {}

void StagingPacer::ObserveQueries(const QueryTotals& totals, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  const QueryTotals previous = std::exchange(totals_, totals);
  const double interval_seconds = ToSeconds(now - std::exchange(observation_time_, now));
  const bool staging =
      std::exchange(charged_since_observation_, false) ||
      std::max({load_refill_time_, warm_up_refill_time_, load_cpu_refill_time_}) > now;
  const double latency_sum = ToSeconds(totals.latency_sum - previous.latency_sum);
  has_queries_ = totals.answered_count > previous.answered_count;
  bool latency_raised = false;
  if (const uint64_t count = totals.answered_count - previous.answered_count; count > 0) {
    const double mean_seconds = latency_sum / count;
    if (baseline_seconds_ == 0) baseline_seconds_ = mean_seconds;
    latency_raised = mean_seconds > kLatencyTolerance * baseline_seconds_ + kLatencySlackSeconds;
    baseline_seconds_ = std::lerp(baseline_seconds_, mean_seconds,
                                  staging ? kStagingBaselineWeight : kBaselineWeight);
  }
  idle_ = latency_sum <= kIdleConcurrency * thread_count_ * interval_seconds;
  const double max_rate = configured_rate_ * (idle_ ? kIdleRateFactor : 1);
  const double proposed_rate = rate_ * (latency_raised ? 0.5 : kRecoveryFactor);
  rate_ =
      staging ? std::clamp(proposed_rate, kMinRateFactor * configured_rate_, max_rate) : max_rate;
}

Duration StagingPacer::ChargeBytes(double byte_count, bool repair, TimePoint now) {
  return ChargeBucket(&StagingPacer::load_refill_time_, byte_count, repair, now);
}

Duration StagingPacer::ChargeUpload(double byte_count, TimePoint now) {
  return ChargeBucket(&StagingPacer::upload_refill_time_, byte_count, /*repair=*/true, now);
}

Duration StagingPacer::ChargeWarmUp(Duration cpu_time, bool repair, TimePoint now) {
  return ChargeBucket(&StagingPacer::warm_up_refill_time_,
                      ToSeconds(cpu_time) * kLoadBytesPerCpuSecond, repair, now);
}

Duration StagingPacer::ChargeLoadCpuTime(Duration cpu_time, bool repair, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  if (repair || idle_) return {};
  return TakeTokens(load_cpu_refill_time_,
                    FromSeconds(ToSeconds(cpu_time) / (cpu_share_ * thread_count_)), now);
}

Duration StagingPacer::ChargeBucket(TimePoint StagingPacer::* refill_time, double byte_count,
                                    bool repair, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  const double rate = repair ? std::max(rate_, configured_rate_) : rate_;
  charged_since_observation_ = true;
  return TakeTokens(this->*refill_time, FromSeconds(byte_count / rate), now);
}

Duration StagingPacer::GetStartDelay(size_t node_index, size_t node_count) const {
  const absl::MutexLock lock(&mutex_);
  if (!has_queries_) return {};
  return std::min<Duration>(kStartInterval, kMaxStartDelay / node_count) * node_index;
}

bool StagingPacer::ShouldUseIdlePriority(bool repair, TimePoint now) const {
  const absl::MutexLock lock(&mutex_);
  return !repair && has_queries_ && now >= starvation_end_;
}

bool StagingPacer::DetectStarvation(Duration cpu_time, Duration run_queue_time, TimePoint now) {
  if (run_queue_time <= kStarvationTime + kStarvationRatio * cpu_time) return false;
  const absl::MutexLock lock(&mutex_);
  starvation_end_ = now + kStarvationHoldTime;
  return true;
}

double StagingPacer::GetBytesPerSecond() const {
  const absl::MutexLock lock(&mutex_);
  return rate_;
}

}  // namespace lockstep::node
