#include "controller/leader/liveness_probe.h"

#include "controller/leader/blocklist_archive.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAnswerInterval = 2s;
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kPollInterval = 200ms;

std::string GetProbeKey(const std::string& cluster_id) {
  return fmt::format("{}{}/liveness-probe", store::kControlPrefix, cluster_id);
}

}  // namespace

absl::StatusOr<bool> LivenessProbe::ProbeOnce(
    const std::string& cluster_id, int64_t term,
    const std::function<absl::Status()>& check_cancellation) {
  const TaskMutexLock lock(&mutex_);
  // Another call may have ended its probe while this one waited.
  if (running_cluster_ids_.contains(cluster_id)) return true;
  if (probed_terms_[cluster_id] == term) return false;
  const std::string key = GetProbeKey(cluster_id);
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(store_.PutObject(key, "probe", store::PutMode::kReplace)));
  for (const TimePoint deadline = scheduler_.GetTime() + kProbeTimeout;
       scheduler_.GetTime() < deadline;) {
    scheduler_.SleepFor(kPollInterval, {});
    LOCKSTEP_RETURN_IF_ERROR(check_cancellation());
    const absl::Status status = store_.GetObjectInfo(key).status();
    if (absl::IsNotFound(status)) {
      running_cluster_ids_.insert(cluster_id);
      return true;
    }
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  }
  probed_terms_[cluster_id] = term;
  return true;
}

std::set<std::string> LivenessProbe::ListRunningClusters() {
  const TaskMutexLock lock(&mutex_);
  return running_cluster_ids_;
}

absl::Status LivenessProbe::AnswerProbe(const std::string& cluster_id) {
  if (scheduler_.GetTime() < next_answer_time_) return absl::OkStatus();
  const std::string key = GetProbeKey(cluster_id);
  absl::Status status = store_.GetObjectInfo(key).status();
  if (status.ok()) status = store_.DeleteObject(key);
  if (!absl::IsNotFound(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  next_answer_time_ = scheduler_.GetTime() + kAnswerInterval;
  return absl::OkStatus();
}

}  // namespace lockstep::controller
