#include "node/serving/query_statistics.h"

#include <algorithm>
#include <utility>

#include "common/process.h"

namespace lockstep::node {
namespace {

// Reading a thread's CPU time is a system call.
constexpr Duration kThreadTimeInterval = std::chrono::milliseconds(20);
// A loop also routes queries and writes while it gets no sub-query. Of a longer interval between
// two readings, only this part counts, so that a load sample gets little CPU time from before it.
constexpr Duration kMaxThreadTimeInterval = std::chrono::milliseconds(200);

prometheus::Counter& GetOutcomeCounter(const std::string& outcome) {
  return GetCounter("lockstep_node_sub_queries_total", "Sub-queries by outcome.",
                    {{"outcome", outcome}});
}

}  // namespace

QueryStatistics::QueryStatistics()
    : cancelled_counter_(GetOutcomeCounter("cancelled")),
      shard_counter_(GetCounter("lockstep_node_shard_searches_total",
                                "Shards searched, summed over sub-queries.")),
      cost_counter_(GetCounter("lockstep_node_search_cost_total",
                               "The work of the searches, in units of a scanned row.")),
      widened_counter_(GetCounter("lockstep_node_widened_sub_queries_total",
                                  "Sub-queries that took more than one pass.")),
      costly_counter_(GetCounter("lockstep_node_costly_sub_queries_total",
                                 "Sub-queries that continued as bulk work because of their cost.")),
      latency_histogram_(GetLatencyHistogram("lockstep_node_sub_query_seconds",
                                             "Time from receipt to the end of the search.")) {
  outcome_counters_[internal::SUB_REPLY_CODE_OK] = &GetOutcomeCounter("ok");
  outcome_counters_[internal::SUB_REPLY_CODE_NOT_RESIDENT] = &GetOutcomeCounter("not_resident");
  outcome_counters_[internal::SUB_REPLY_CODE_OVERLOADED] = &GetOutcomeCounter("overloaded");
  outcome_counters_[internal::SUB_REPLY_CODE_DEADLINE_EXCEEDED] = &GetOutcomeCounter("expired");
  outcome_counters_[internal::SUB_REPLY_CODE_INVALID] = &GetOutcomeCounter("invalid");
  outcome_counters_[internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE] =
      &GetOutcomeCounter("position_unavailable");
}

void QueryStatistics::RecordFinished(std::span<const TaskPointer> tasks, TimePoint now) {
  uint64_t answered_count = 0;
  uint64_t shard_count = 0;
  uint64_t cost = 0;
  Duration latency_sum{};
  for (const TaskPointer& task : tasks) {
    if (task->pass_count > 1) widened_counter_.Increment();
    if (task->is_costly) costly_counter_.Increment();
    if (task->code != internal::SUB_REPLY_CODE_OK) {
      const bool dropped =
          task->code == internal::SUB_REPLY_CODE_DEADLINE_EXCEEDED && task->cancelled;
      (dropped ? cancelled_counter_ : *outcome_counters_[task->code]).Increment();
      continue;
    }
    ++answered_count;
    shard_count += task->target->shards.size();
    cost += task->result.GetCost();
    latency_sum += now - task->receive_time;
    latency_histogram_.Observe(ToSeconds(now - task->receive_time));
  }
  outcome_counters_[internal::SUB_REPLY_CODE_OK]->Increment(answered_count);
  shard_counter_.Increment(shard_count);
  cost_counter_.Increment(cost);
  answered_count_ += answered_count;
  latency_sum_ += latency_sum.count();
  finished_count_ += tasks.size();
  RecordThreadTime(now);
}

void QueryStatistics::RecordThreadTime(TimePoint now) {
  thread_local TimePoint reading_time = now;
  thread_local Duration cpu_time = GetThreadCpuTime();
  if (now - reading_time < kThreadTimeInterval) return;
  const Duration interval = now - std::exchange(reading_time, now);
  const double share = std::min(1.0, ToSeconds(kMaxThreadTimeInterval) / ToSeconds(interval));
  const Duration previous = std::exchange(cpu_time, GetThreadCpuTime());
  cpu_time_ += static_cast<Duration::rep>(share * (cpu_time - previous).count());
}

QueryTotals QueryStatistics::GetTotals() const {
  return {.received_count = received_count_,
          .finished_count = finished_count_,
          .answered_count = answered_count_,
          .latency_sum = Duration(latency_sum_),
          .cpu_time = Duration(cpu_time_),
          .search_cost = cost_counter_.Value()};
}

}  // namespace lockstep::node
