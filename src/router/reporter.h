#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "cluster/member.h"
#include "router/core/report_builder.h"
#include "router/routes_source.h"
#include "router/worker.h"

namespace lockstep::router {

// Publishes the router's report as soon as its routes or a worker's status change. Thread-safe.
class Reporter {
 public:
  explicit Reporter(size_t worker_count) : builder_(worker_count, Clock::now()) {}

  // The reporter must outlive the worker's thread.
  WorkerObserver MakeObserver(size_t worker_index);
  void NotifyChange();

  // `identity` has the name and the addresses. Returns when `stop_token` is stopped.
  void PublishReports(const internal::RouterReport& identity, RoutesSource& routes_source,
                      cluster::Member& member, const std::stop_token& stop_token);

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool has_changed_ = false;
  ReportBuilder builder_;
};

}  // namespace lockstep::router
