#pragma once

#include <span>
#include <string>

#include "absl/synchronization/mutex.h"
#include "router/core/reporting/query_trace.h"

namespace lockstep::router {

// Logs slow queries at a bounded rate, because in an overload every query is slow. Thread-safe.
class SlowQueryLog {
 public:
  static constexpr int kMaxLinesPerSecond = 10;

  void LogQueries(std::span<const QueryTrace> traces, TimePoint now);

 private:
  absl::Mutex mutex_;
  TimePoint period_end_ ABSL_GUARDED_BY(mutex_);
  int line_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace lockstep::router
