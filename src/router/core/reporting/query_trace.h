// Where a query's time in the router goes.

#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "common/status.h"
#include "common/time.h"

namespace lockstep::router {

// Why a sub-query was sent.
enum class AttemptKind : uint8_t { kFirst, kHedge, kFailover, kSecondRound };

inline constexpr std::array kAttemptKindNames = {"first", "hedge", "failover", "second_round"};

// The stages add up to the time from the call's arrival to its result. The last four describe the
// sub-query that was answered last.
struct StageTimes {
  // Until the first plan: the batch interval, admission control, and the wait for a table.
  Duration wait{};
  // The planning and sending of the query's group.
  Duration plan{};
  // Until the last sub-query was sent: the hedge delay, a failover, or an earlier round.
  Duration retry{};
  // The round trip, with the time until each side's event loop read the frame.
  Duration network{};
  Duration node_queue{};
  // The search of the whole batch that the sub-query was in.
  Duration search{};
  AttemptKind last_attempt = AttemptKind::kFirst;

  Duration GetTotal() const { return wait + plan + retry + network + node_queue + search; }
};

inline constexpr std::array<std::pair<const char*, Duration StageTimes::*>, 6> kStages = {{
    {"wait", &StageTimes::wait},
    {"plan", &StageTimes::plan},
    {"retry", &StageTimes::retry},
    {"network", &StageTimes::network},
    {"node_queue", &StageTimes::node_queue},
    {"search", &StageTimes::search},
}};

struct StageSums {
  StageTimes times;
  uint64_t query_count = 0;
  // Indexed by StageTimes::last_attempt.
  std::array<uint64_t, kAttemptKindNames.size()> last_attempt_counts{};

  void AddQuery(const StageTimes& query_times) {
    for (const auto& [name, stage] : kStages) times.*stage += query_times.*stage;
    ++query_count;
    ++last_attempt_counts[static_cast<size_t>(query_times.last_attempt)];
  }
};

// A query that took longer than EngineOptions::slow_query_threshold.
struct QueryTrace {
  std::string traceparent;
  std::string version;
  uint32_t k = 0;
  absl::StatusCode code = absl::StatusCode::kOk;
  StageTimes stages;
  // The node that answered last; for a failed query, one that had not answered. May be empty.
  std::string slowest_node;
};

// Follows the 99th percentile of a stream of latencies in constant memory. Not thread-safe.
class TailDetector {
 public:
  // Returns true for the slowest 1% of the recent latencies.
  bool RecordLatency(Duration latency) {
    constexpr double kStep = 0.05;
    const bool is_in_tail = ToSeconds(latency) > threshold_seconds_;
    threshold_seconds_ *= is_in_tail ? 1 + 0.99 * kStep : 1 - 0.01 * kStep;
    return is_in_tail;
  }

 private:
  double threshold_seconds_ = 0.005;
};

}  // namespace lockstep::router
