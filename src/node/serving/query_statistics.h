#pragma once

#include <array>
#include <atomic>

#include "common/metrics.h"
#include "node/serving/search/search_task.h"

namespace lockstep::node {

// Sums since the start of the process.
struct QueryTotals {
  uint64_t received_count = 0;
  uint64_t finished_count = 0;
  uint64_t answered_count = 0;
  // From receipt to the end of the search, over the answered sub-queries.
  Duration latency_sum{};
  // Of the event loops, which call RecordFinished.
  Duration cpu_time{};
  // The work of the answered sub-queries, in units of a scanned row.
  double search_cost = 0;
};

// Counts sub-queries, for the metrics and for the decisions that depend on load. Thread-safe.
class QueryStatistics {
 public:
  QueryStatistics();

  void RecordReceived(size_t query_count) { received_count_ += query_count; }
  void RecordFinished(std::span<const TaskPointer> tasks, TimePoint now);
  QueryTotals GetTotals() const;

 private:
  // Adds the calling thread's CPU time since its last call.
  void RecordThreadTime(TimePoint now);

  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<uint64_t> finished_count_ = 0;
  std::atomic<uint64_t> answered_count_ = 0;
  std::atomic<Duration::rep> latency_sum_ = 0;
  std::atomic<Duration::rep> cpu_time_ = 0;
  std::array<prometheus::Counter*, internal::SubReplyCode_ARRAYSIZE> outcome_counters_{};
  prometheus::Counter& cancelled_counter_;
  prometheus::Counter& shard_counter_;
  prometheus::Counter& cost_counter_;
  prometheus::Counter& widened_counter_;
  prometheus::Counter& costly_counter_;
  prometheus::Histogram& latency_histogram_;
};

}  // namespace lockstep::node
