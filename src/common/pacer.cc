#include "common/pacer.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr double kDecay = 31.0 / 32;
// Keeps an idle period from hiding the arrival rate that follows it.
constexpr Duration kMaxGroupGap = std::chrono::milliseconds(20);

}  // namespace

void Pacer::RecordGroup(size_t call_count, Duration latency, TimePoint now) {
  const Duration gap = std::min(kMaxGroupGap, now - std::exchange(last_start_time_, now));
  call_count_ = call_count_ * kDecay + static_cast<double>(call_count);
  elapsed_seconds_ = elapsed_seconds_ * kDecay + ToSeconds(gap);
  const Duration interval =
      std::min(max_interval_, FromSeconds(latency_fraction_ * ToSeconds(latency)));
  const double expected_call_count = call_count_ * ToSeconds(interval) / elapsed_seconds_;
  next_start_time_ = expected_call_count >= 1 ? now + interval : now;
}

}  // namespace lockstep
