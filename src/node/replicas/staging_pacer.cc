#include "node/replicas/staging_pacer.h"

#include <algorithm>

namespace lockstep::node {
namespace {

// About what the default share of the CPU time loads.
constexpr uint64_t kRatePerThread = 32 << 20;
constexpr uint32_t kMinRateThreadCount = 4;
// The mean number of sub-queries in progress per thread up to which the node counts as idle.
constexpr double kIdleConcurrency = 0.1;
// Unused allowance accumulates for this long, so that small segments do not sleep.
constexpr Duration kBurstDuration = std::chrono::milliseconds(20);
// A fetch is starved once it has waited for a core for this long, plus a multiple of its CPU time.
// With a higher multiple it could get less than the default share of the CPU time.
constexpr Duration kStarvationTime = std::chrono::milliseconds(250);
constexpr int kStarvationRatio = 10;
constexpr Duration kStarvationHoldTime = std::chrono::minutes(1);
// About the CPU time that a node spends on a version's manifest and samples.
constexpr Duration kStartInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxStartDelay = std::chrono::seconds(15);
// Fetches yield to the log in steps of this length, each of which uses kAppendPauseCost of a token
// bucket that holds kAppendPauseCapacity.
constexpr Duration kAppendPause = std::chrono::milliseconds(30);
constexpr Duration kAppendPauseCost = kAppendPause * 4 / 3;
constexpr Duration kAppendPauseCapacity = std::chrono::seconds(2);

}  // namespace

StagingPacer::StagingPacer(uint64_t bytes_per_second, double cpu_share, uint32_t thread_count)
    : has_default_rate_(bytes_per_second == kRateByThreadCount),
      bytes_per_second_(has_default_rate_
                            ? kRatePerThread * std::max(thread_count, kMinRateThreadCount)
                            : bytes_per_second),
      cpu_core_count_(cpu_share * thread_count),
      thread_count_(thread_count) {}

void StagingPacer::ObserveQueries(const QueryTotals& totals, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  const QueryTotals previous = std::exchange(totals_, totals);
  has_queries_ = totals.answered_count > previous.answered_count;
  is_idle_ = totals.latency_sum - previous.latency_sum <=
             kIdleConcurrency * thread_count_ * (now - std::exchange(observation_time_, now));
}

void StagingPacer::SetCapacityShort(bool is_short) {
  const absl::MutexLock lock(&mutex_);
  is_capacity_short_ = is_short;
}

double StagingPacer::GetRate(Resource resource) const {
  if (resource == kLoadCpuSeconds && is_capacity_short_)
    return std::max(cpu_core_count_, thread_count_ / 2.0);
  if (resource >= kLoadCpuSeconds) return cpu_core_count_;
  const bool is_raised =
      is_idle_ || (resource == kLoadBytes && is_capacity_short_ && has_default_rate_);
  return bytes_per_second_ * (is_raised ? kIdleRateFactor : 1);
}

Duration StagingPacer::ChargeWork(Resource resource, double amount, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  if (resource >= kLoadCpuSeconds && is_idle_) return {};
  const double rate = GetRate(resource);
  TimePoint& refill_time = refill_times_[resource];
  refill_time = std::max(refill_time, now - kBurstDuration) + FromSeconds(amount / rate);
  return std::max(Duration(), refill_time - now);
}

void StagingPacer::SetAppendDelayEnd(TimePoint end_time) {
  const absl::MutexLock lock(&mutex_);
  append_delay_end_ = end_time;
}

Duration StagingPacer::YieldToAppend(TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  if (now < pause_end_) return pause_end_ - now;
  // A fetch empties its socket's buffer in a moment, so short breaks between pauses would let it
  // keep its whole rate. An empty bucket therefore refills completely.
  if (pause_refill_time_ > now + kAppendPauseCapacity) exemption_end_ = pause_refill_time_;
  if (now >= append_delay_end_ || now < exemption_end_) return {};
  pause_refill_time_ = std::max(pause_refill_time_, now) + kAppendPauseCost;
  pause_end_ = now + kAppendPause;
  return kAppendPause;
}

Duration StagingPacer::GetStartDelay(size_t node_index, size_t node_count) const {
  const absl::MutexLock lock(&mutex_);
  if (!has_queries_ || is_capacity_short_) return {};
  return std::min<Duration>(kStartInterval, kMaxStartDelay / node_count) * node_index;
}

bool StagingPacer::ShouldUseIdlePriority(TimePoint now) const {
  const absl::MutexLock lock(&mutex_);
  return !is_idle_ && !is_capacity_short_ && now >= starvation_end_;
}

bool StagingPacer::DetectStarvation(Duration cpu_time, Duration run_queue_time, TimePoint now) {
  if (run_queue_time <= kStarvationTime + kStarvationRatio * cpu_time) return false;
  const absl::MutexLock lock(&mutex_);
  starvation_end_ = now + kStarvationHoldTime;
  return true;
}

uint32_t StagingPacer::CountMergeThreads(bool is_urgent) const {
  const absl::MutexLock lock(&mutex_);
  if (is_idle_ || is_urgent) return thread_count_;
  return is_capacity_short_ ? (thread_count_ + 1) / 2 : 1;
}

double StagingPacer::GetBytesPerSecond() const {
  const absl::MutexLock lock(&mutex_);
  return GetRate(kLoadBytes);
}

}  // namespace lockstep::node
