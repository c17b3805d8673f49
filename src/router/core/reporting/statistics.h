#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "router/core/reporting/query_observations.h"
#include "router/core/reporting/query_trace.h"

namespace lockstep::router {

// What one Engine did since the statistics were last taken. Plain integers, so that the query path
// touches no memory that threads share.
struct Statistics {
  static constexpr size_t kStatusCodeCount = 17;

  // Indexed by absl::StatusCode. Each request of a BatchSearch counts.
  std::array<uint64_t, kStatusCodeCount> query_counts{};
  // Those of them that were retries.
  std::array<uint64_t, kStatusCodeCount> retry_counts{};
  // One per successful query.
  std::vector<float> latency_seconds;
  // Over the successful queries that are not bulk, and over the slowest 1% of them.
  StageSums all_stages;
  StageSums tail_stages;
  // The first few only.
  std::vector<QueryTrace> slow_queries;
  QueryObservations observations;
  uint64_t fallback_count = 0;
  // The activation epochs of the previous versions that calls asked for, whatever the outcome.
  std::vector<uint64_t> requested_previous_epochs;
  uint64_t forwarded_count = 0;
  uint64_t partial_count = 0;
  uint64_t restart_count = 0;
  uint64_t replan_count = 0;
  uint64_t plan_count = 0;
  uint64_t failed_plan_count = 0;
  uint64_t catch_up_count = 0;
  uint64_t frame_count = 0;
  uint64_t sub_query_count = 0;
  // Summed over all sub-queries, and over hedges.
  uint64_t shard_count = 0;
  uint64_t hedged_shard_count = 0;
  uint64_t hedge_count = 0;
  uint64_t hedge_win_count = 0;
  uint64_t denied_hedge_count = 0;
  uint64_t cancellation_count = 0;
  uint64_t failover_count = 0;
  uint64_t second_round_count = 0;
  uint64_t not_resident_count = 0;
  uint64_t position_unavailable_count = 0;
  uint64_t node_overloaded_count = 0;
  uint64_t invalid_reply_count = 0;
  uint64_t blocked_hit_count = 0;
};

}  // namespace lockstep::router
