#include "router/metrics.h"

#include "common/metric_families.h"
#include "common/status.h"

namespace lockstep::router {
namespace {

struct BoundCounter {
  uint64_t Statistics::* field;
  prometheus::Counter* counter;
};

std::vector<BoundCounter> BindCounters() {
  const auto bind_counter = [](uint64_t Statistics::* field, const char* name, const char* help) {
    return BoundCounter{field, &GetCounter(fmt::format("lockstep_router_{}_total", name), help)};
  };
  using S = Statistics;
  return {
      bind_counter(&S::fallback_count, "fallback_queries", "Answers from the previous version."),
      bind_counter(&S::forwarded_count, "forwarded_queries",
                   "Answers that other servers searched."),
      bind_counter(&S::partial_count, "partial_answers", "Answers with missing shards."),
      bind_counter(&S::restart_count, "restarts", "Calls restarted for a newer table."),
      bind_counter(&S::replan_count, "replans", "Further passes for group limits and string ids."),
      bind_counter(&S::plan_count, "plans", "Searches that the router planned for all nodes."),
      bind_counter(&S::failed_plan_count, "failed_plans", "Searches repeated without their plan."),
      bind_counter(&S::catch_up_count, "catch_ups", "Requests to a node for its newer table."),
      bind_counter(&S::frame_count, "frames", "Frames with sub-queries or cancellations."),
      bind_counter(&S::sub_query_count, "sub_queries", "Sub-queries sent, including hedges."),
      bind_counter(&S::shard_count, "shard_searches", "Shards named by all sub-queries."),
      bind_counter(&S::hedged_shard_count, "hedged_shard_searches", "Shards named by hedges."),
      bind_counter(&S::hedge_count, "hedges", "Sub-queries sent while another copy was in flight."),
      bind_counter(&S::hedge_win_count, "hedge_wins", "Hedges that answered before cancellation."),
      bind_counter(&S::denied_hedge_count, "denied_hedges", "Hedges postponed by the budget."),
      bind_counter(&S::cancellation_count, "cancellations", "Sub-queries cancelled."),
      bind_counter(&S::failover_count, "failovers", "Sub-queries that were refused or lost."),
      bind_counter(&S::second_round_count, "second_rounds", "Rounds after an unsafe truncation."),
      bind_counter(&S::position_unavailable_count, "position_unavailable_replies",
                   "Replies of nodes that lacked the query's log position."),
      bind_counter(&S::not_resident_count, "not_resident_replies", "Replies without the replica."),
      bind_counter(&S::node_overloaded_count, "overloaded_replies", "Sub-queries shed by a node."),
      bind_counter(&S::invalid_reply_count, "invalid_replies", "Replies that failed a check."),
      bind_counter(&S::blocked_hit_count, "blocked_hits", "Blocked ids that a node returned."),
  };
}

std::vector<prometheus::Counter*> BindQueryCounters() {
  std::vector<prometheus::Counter*> counters;
  counters.reserve(Statistics::kStatusCodeCount);
  for (size_t code = 0; code < Statistics::kStatusCodeCount; ++code) {
    counters.push_back(
        &GetCounter("lockstep_router_queries_total", "Finished queries, by status code.",
                    {{"code", absl::StatusCodeToString(static_cast<absl::StatusCode>(code))}}));
  }
  return counters;
}

// The counters of StageSums for one set of queries.
class StageCounters {
 public:
  explicit StageCounters(const char* queries)
      : query_counter_(GetCounter("lockstep_router_stage_queries_total",
                                  "The queries in lockstep_router_stage_seconds_total.",
                                  {{"queries", queries}})) {
    for (size_t index = 0; index < kStages.size(); ++index) {
      stage_counters_[index] =
          &GetCounter("lockstep_router_stage_seconds_total",
                      "Time by stage, of all successful queries and of the slowest 1%.",
                      {{"queries", queries}, {"stage", kStages[index].first}});
    }
    for (size_t index = 0; index < kAttemptKindNames.size(); ++index) {
      attempt_counters_[index] =
          &GetCounter("lockstep_router_last_attempts_total",
                      "The same queries, by the kind of the sub-query that was answered last.",
                      {{"queries", queries}, {"kind", kAttemptKindNames[index]}});
    }
  }

  void AddSums(const StageSums& sums) const {
    query_counter_.Increment(sums.query_count);
    for (size_t index = 0; index < kStages.size(); ++index) {
      stage_counters_[index]->Increment(ToSeconds(sums.times.*kStages[index].second));
    }
    for (size_t index = 0; index < kAttemptKindNames.size(); ++index) {
      attempt_counters_[index]->Increment(sums.last_attempt_counts[index]);
    }
  }

 private:
  prometheus::Counter& query_counter_;
  std::array<prometheus::Counter*, kStages.size()> stage_counters_{};
  std::array<prometheus::Counter*, kAttemptKindNames.size()> attempt_counters_{};
};

}  // namespace

void ExportStatistics(const Statistics& statistics, Duration hedge_delay) {
  static const std::vector<BoundCounter> counters = BindCounters();
  static const std::vector<prometheus::Counter*> query_counters = BindQueryCounters();
  static prometheus::Gauge& hedge_delay_gauge =
      GetGauge("lockstep_router_hedge_delay_seconds", "The hedge delay of one of the threads.");
  for (const auto& [field, counter] : counters) {
    if (statistics.*field > 0) counter->Increment(statistics.*field);
  }
  for (size_t code = 0; code < query_counters.size(); ++code) {
    const uint64_t count = statistics.query_counts[code];
    if (count > 0) query_counters[code]->Increment(count);
  }
  static prometheus::Histogram& histogram =
      GetLatencyHistogram("lockstep_router_query_seconds", "Latency of successful queries.");
  ObserveLatencies(histogram, statistics.latency_seconds);
  static const StageCounters all_counters("all");
  static const StageCounters tail_counters("slowest");
  all_counters.AddSums(statistics.all_stages);
  tail_counters.AddSums(statistics.tail_stages);
  hedge_delay_gauge.Set(ToSeconds(hedge_delay));
}

}  // namespace lockstep::router
