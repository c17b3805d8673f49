#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "common/status.h"
#include "common/task_scheduler.h"
#include "store/store.h"

namespace lockstep::controller {

// Tells a cluster that etcd has lost from one with the same addresses that runs on other hosts. The
// two share only the store: one leader writes control/<cluster id>/liveness-probe, and that
// cluster's leader deletes it. Thread-safe.
class LivenessProbe {
 public:
  // `store` and `scheduler` must outlive the probe.
  LivenessProbe(store::Store& store, TaskScheduler& scheduler)
      : store_(store), scheduler_(scheduler) {}

  // Returns false if `cluster_id` has been probed in `term`. Otherwise blocks until its leader
  // answers, for up to 5 s, or until `check_cancellation` fails.
  absl::StatusOr<bool> ProbeOnce(const std::string& cluster_id, int64_t term,
                                 const std::function<absl::Status()>& check_cancellation);
  // Returns the clusters that have answered a probe.
  std::set<std::string> ListRunningClusters();

  // The leader of `cluster_id` calls this continually, from one task. It reads the store once in 2
  // s.
  absl::Status AnswerProbe(const std::string& cluster_id);

 private:
  store::Store& store_;
  TaskScheduler& scheduler_;
  // Used by AnswerProbe only.
  TimePoint next_answer_time_;

  // Held during a probe.
  TaskMutex mutex_{scheduler_};
  std::map<std::string, int64_t> probed_terms_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> running_cluster_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::controller
