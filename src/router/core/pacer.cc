#include "router/core/pacer.h"

#include <algorithm>

namespace lockstep::router {
namespace {

constexpr Duration kWindow = std::chrono::milliseconds(25);
// Smaller groups save too little, and larger ones little more.
constexpr int kMinGroupSize = 2;
constexpr int kMaxGroupSize = 24;

}  // namespace

void Pacer::RecordCall(size_t concurrent_call_count) {
  ++call_count_;
  concurrency_sum_ += concurrent_call_count;
}

Duration Pacer::UpdateInterval(TimePoint now) {
  if (now - window_start_ < kWindow) return interval_;
  const Duration arrival_gap = (now - window_start_) / std::max<int64_t>(1, call_count_);
  const bool is_busy =
      kMinGroupSize * arrival_gap <= max_interval_ && 2 * concurrency_sum_ >= call_count_;
  interval_ = is_busy ? std::min(max_interval_, kMaxGroupSize * arrival_gap) : Duration::zero();
  window_start_ = now;
  call_count_ = concurrency_sum_ = 0;
  return interval_;
}

}  // namespace lockstep::router
