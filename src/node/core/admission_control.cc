#include "node/core/admission_control.h"

namespace lockstep::node {
namespace {

constexpr double kDecay = 0.97;

}  // namespace

void AdmissionControl::RecordSearch(double task_count, Duration duration) {
  task_count_ = task_count_ * kDecay + task_count;
  busy_seconds_ = busy_seconds_ * kDecay + ToSeconds(duration);
}

Duration AdmissionControl::EstimateTaskTime() const {
  if (task_count_ == 0) return {};
  return FromSeconds(busy_seconds_ / task_count_);
}

bool AdmissionControl::AdmitTask(size_t queued_count, size_t batch_size, Duration timeout,
                                 TimePoint now) {
  if (queued_count >= kMaxQueuedCount) return false;
  const Duration delay =
      EstimateTaskTime() * static_cast<int64_t>(queued_count) / static_cast<int64_t>(thread_count_);
  if (delay <= timeout / kTargetDelaysPerTimeout || queued_count < batch_size * thread_count_) {
    above_target_since_.reset();
    return true;
  }
  if (!above_target_since_) above_target_since_ = now;
  if (now < overloaded_until_ || now - *above_target_since_ >= kOverloadInterval) {
    overloaded_until_ = now + kOverloadInterval;
    return false;
  }
  return delay < timeout;
}

}  // namespace lockstep::node
