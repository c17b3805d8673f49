#pragma once

#include <stop_token>

#include "absl/synchronization/mutex.h"
#include "cluster/membership/member.h"
#include "common/stoppable_condition.h"
#include "router/core/reporting/report_builder.h"
#include "router/query_monitor.h"
#include "router/routes_source.h"
#include "router/slow_query_log.h"
#include "router/worker.h"

namespace lockstep::router {

// Publishes the router's report as soon as its routes or a worker's status change. Thread-safe.
class Reporter {
 public:
  // `shared_pins` must outlive the reporter.
  Reporter(size_t worker_count, const SharedPins& shared_pins)
      : shared_pins_(shared_pins), builder_(worker_count, Clock::now()) {}

  // The reporter must outlive the worker's thread.
  WorkerObserver MakeObserver(size_t worker_index);
  void NotifyChange();
  // Reports that the process is shutting down.
  void AnnounceStop();
  // See ReportBuilder.
  bool HasReachableNode() const;
  QueryMonitor& GetQueryMonitor() { return query_monitor_; }

  // `identity` has the name and the addresses. Returns when `stop_token` is stopped.
  void PublishReports(const internal::RouterReport& identity, RoutesSource& routes_source,
                      cluster::Member& member, const std::stop_token& stop_token);

 private:
  const SharedPins& shared_pins_;
  QueryMonitor query_monitor_;
  SlowQueryLog slow_query_log_;
  mutable absl::Mutex mutex_;
  StoppableCondition changed_;
  bool has_changed_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  ReportBuilder builder_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::router
