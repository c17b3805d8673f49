#pragma once

#include <map>
#include <thread>

#include "absl/random/random.h"
#include "absl/synchronization/mutex.h"
#include "controller/leader/leader.h"
#include "controller/monitoring/diagnostic_client.h"
#include "controller/monitoring/recall_window.h"

namespace lockstep::controller {

// While this controller is elected and an approximate version is active, takes answered queries
// from the routers and has the nodes recompute them exactly. See journal/live-recall.md.
// Thread-safe.
class RecallMonitor {
 public:
  // The exact searches use `cpu_share` of the CPU time of all searches, or of one core if that is
  // more; 0 turns them off. The references must outlive the monitor.
  RecallMonitor(const Leader& leader, DiagnosticClient& client, double cpu_share);

  void AddToStatus(v1::ClusterStatus& status) const;

 private:
  void RunLoop(const std::stop_token& stop_token);
  // Returns the CPU time that the nodes spent.
  absl::StatusOr<double> CheckSamples(const Snapshot& snapshot, const std::stop_token& stop_token);
  absl::StatusOr<double> CheckVersion(const internal::VersionEntry& active,
                                      const internal::ListQuerySamplesResponse& listing,
                                      const std::stop_token& stop_token);

  const Leader& leader_;
  DiagnosticClient& client_;
  const double cpu_share_;
  // Used by `thread_` only.
  uint32_t sample_count_per_kind_ = 1;

  mutable absl::Mutex mutex_;
  // By the activation epoch of an active version.
  std::map<uint64_t, RecallWindow> windows_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace lockstep::controller
