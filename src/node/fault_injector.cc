#include "node/fault_injector.h"

#include <algorithm>

#include "absl/random/random.h"
#include "common/process.h"

namespace lockstep::node {
namespace {

constexpr double kMaxSlowdown = 1000;
constexpr double kMaxMilliseconds = 86'400'000;
// The length of the fade, relative to the length of the cold plateau.
constexpr double kFadeFraction = 0.1;

absl::Status CheckRange(std::string_view name, double value, double maximum) {
  if (value >= 0 && value <= maximum) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} is {}, but must be between 0 and {}", name, value, maximum));
}

}  // namespace

absl::Status FaultInjector::ApplySettings(const internal::FaultSettings& settings, TimePoint now) {
  LOCKSTEP_RETURN_IF_ERROR(CheckRange("delay_probability", settings.delay_probability(), 1));
  LOCKSTEP_RETURN_IF_ERROR(CheckRange("delay_ms", settings.delay_ms(), kMaxMilliseconds));
  LOCKSTEP_RETURN_IF_ERROR(CheckRange("slowdown", settings.slowdown(), kMaxSlowdown));
  LOCKSTEP_RETURN_IF_ERROR(CheckRange("cold_slowdown", settings.cold_slowdown(), kMaxSlowdown));
  LOCKSTEP_RETURN_IF_ERROR(
      CheckRange("cold_duration_ms", settings.cold_duration_ms(), kMaxMilliseconds));
  const absl::MutexLock lock(&mutex_);
  if (settings_.cold_slowdown() <= 1) cold_start_time_ = now;
  settings_ = settings;
  has_faults_ = settings.ByteSizeLong() > 0;
  has_cold_slowdown_ = settings.cold_slowdown() > 1;
  return absl::OkStatus();
}

Duration FaultInjector::DrawReplyDelay() const {
  if (!HasFaults()) return {};
  thread_local absl::InsecureBitGen random;
  const absl::MutexLock lock(&mutex_);
  if (!absl::Bernoulli(random, settings_.delay_probability())) return {};
  return FromSeconds(settings_.delay_ms() / 1000);
}

double FaultInjector::ChargeReplica(const Replica& replica, uint64_t query_count,
                                    TimePoint now) const {
  if (!has_cold_slowdown_.load(std::memory_order_relaxed)) return 1;
  const absl::MutexLock lock(&mutex_);
  if (settings_.cold_slowdown() <= 1 || replica.load_time < cold_start_time_) return 1;
  const double earlier_query_count = replica.query_count.fetch_add(query_count);
  double progress = 0;
  if (settings_.cold_duration_ms() > 0) {
    progress = ToSeconds(now - replica.load_time) * 1000 / settings_.cold_duration_ms();
  }
  if (settings_.cold_query_count() > 0) {
    progress = std::max(progress, earlier_query_count / settings_.cold_query_count());
  }
  const double faded_fraction = std::clamp((progress - 1) / kFadeFraction, 0.0, 1.0);
  return std::lerp(settings_.cold_slowdown(), 1.0, faded_fraction);
}

double FaultInjector::GetNodeSlowdown() const {
  if (!HasFaults()) return 1;
  const absl::MutexLock lock(&mutex_);
  return std::max(1.0, settings_.slowdown());
}

SlowdownScope::SlowdownScope(double slowdown) : slowdown_(slowdown) {
  if (slowdown_ > 1) start_cpu_time_ = GetThreadCpuTime();
}

SlowdownScope::~SlowdownScope() {
  if (slowdown_ <= 1) return;
  const double work_seconds = ToSeconds(GetThreadCpuTime() - start_cpu_time_);
  const Duration end_cpu_time = start_cpu_time_ + FromSeconds(work_seconds * slowdown_);
  while (GetThreadCpuTime() < end_cpu_time) {
  }
}

}  // namespace lockstep::node
