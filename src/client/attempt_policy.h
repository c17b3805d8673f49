// Decides which router gets each attempt of a call, and when a call is hedged or retried.
// docs/reference/clients.md is the specification, which the Python client shares.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/status.h"
#include "common/time.h"

namespace lockstep::client {

struct HedgingOptions {
  bool enabled = true;
  // Hedges per call in the long run, apart from those that a stalled router causes.
  double budget_ratio = 0.05;
  // The hedge delay follows this quantile of the latency, inside the two bounds.
  double delay_quantile = 0.98;
  Duration min_delay = std::chrono::milliseconds(2);
  Duration max_delay = std::chrono::seconds(1);
};

// Returns whether another router may succeed where one failed with `code`.
bool IsTransient(absl::StatusCode code);

// Of the errors of a call's attempts, the first of the highest rank is reported. Being shed ranks
// above a refusal, which may come from a stale router, and that above a router's failure.
int GetErrorRank(absl::StatusCode code);

// Does no I/O and reads no clock. Not thread-safe.
class AttemptPolicy {
 public:
  AttemptPolicy(size_t router_count, const HedgingOptions& options);

  // Returns the router for a call's first attempt, and adds to the budget.
  size_t ChooseFirstRouter(TimePoint now, size_t call_count = 1);
  // Returns a suspect router that is due for a copy of the current call, whose reply shows that it
  // is back. The caller does not cancel that attempt.
  std::optional<size_t> ChooseProbeRouter(size_t first_router, TimePoint now) const;
  // Returns a router for a hedge of a call that has attempts on `used_routers`, or nothing if all
  // routers are used or the budget is spent.
  std::optional<size_t> ChooseHedgeRouter(std::span<const size_t> used_routers, TimePoint now);
  // Returns a router for a retry after an attempt failed with `code`, or nothing if the call must
  // fail.
  std::optional<size_t> ChooseRetryRouter(std::span<const size_t> used_routers,
                                          absl::StatusCode code, TimePoint now);

  void RecordAttemptStart(size_t router, TimePoint now);
  // CANCELLED means that another attempt won. `latency` is the age of the attempt.
  void RecordAttemptResult(size_t router, absl::StatusCode code, Duration latency, TimePoint now);
  // Takes the latency of a successful call, from its first attempt.
  void RecordCallLatency(Duration latency);

  Duration GetHedgeDelay() const;

 private:
  struct Router {
    size_t outstanding_count = 0;
    // The start of the oldest attempt since the last reply.
    std::optional<TimePoint> silent_since;
    TimePoint last_attempt_time;
    bool unavailable = false;
    // A moving average, or zero before the first sample.
    double latency_seconds = 0;
    TimePoint sample_time;
  };

  double EstimateLatency(const Router& router, TimePoint now) const;
  bool IsStalled(const Router& router, TimePoint now) const;
  bool IsSuspect(const Router& router, TimePoint now) const;
  std::optional<size_t> FindBestRouter(std::span<const size_t> used_routers, TimePoint now) const;
  bool ConsumeBudget();

  HedgingOptions options_;
  std::vector<Router> routers_;
  size_t rotation_ = 0;
  // A moving average over all routers.
  double mean_latency_seconds_ = 0.001;
  double budget_;
  double hedge_delay_seconds_;
  uint64_t sample_count_ = 0;
};

}  // namespace lockstep::client
