#pragma once

#include <map>
#include <vector>

#include "lockstep/internal/reports.pb.h"
#include "router/core/engine.h"

namespace lockstep::router {

// Combines the state of a router's engines into its report, except for the name and the addresses.
// Not thread-safe.
class ReportBuilder {
 public:
  ReportBuilder(size_t engine_count, TimePoint now);

  void SetStatus(size_t engine_index, EngineStatus status);
  void AddStatistics(const Statistics& statistics, TimePoint now);
  // For requests that were refused before they reached an engine.
  void AddRefusals(uint64_t count) { window_errors_.rejected_count += count; }

  // `table` routes every query that starts from now on. The rates, the idle time and the positions
  // of `log` change once a second, so equal states give equal reports in between.
  const internal::RouterReport& BuildReport(const internal::RoutingTable& table,
                                            const internal::LogReport& log, TimePoint now);
  // Returns whether each engine has a connection to some node.
  bool HasReachableNode() const;

 private:
  struct ErrorCounts {
    uint64_t failed_count = 0;
    uint64_t wrong_space_count = 0;
    uint64_t rejected_count = 0;
    absl::Status last_failure;
  };

  struct VersionUse {
    TimePoint time;
    bool was_requested = false;
    // As of the end of the last window.
    double idle_seconds = 0;
  };

  void ReportPreviousVersions(const internal::RoutingTable& table, TimePoint now);
  void FinishWindow(TimePoint now);

  internal::RouterReport report_;
  std::vector<EngineStatus> statuses_;
  // By the activation epoch of a previous version.
  std::map<uint64_t, VersionUse> last_uses_;
  TimePoint window_start_;
  uint64_t window_ordinary_count_ = 0;
  uint64_t window_fallback_count_ = 0;
  // The rate without bulk calls in the last window, and how far it had fallen since the one before.
  double ordinary_qps_ = 0;
  double deficit_qps_ = 0;
  ErrorCounts window_errors_;
  std::vector<float> window_latency_seconds_;
};

}  // namespace lockstep::router
