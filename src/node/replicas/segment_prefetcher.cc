#include "node/replicas/segment_prefetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::node {

bool SegmentPrefetcher::RunStep(const cluster::TablePointer& table, uint64_t limit_bytes,
                                bool is_loading, TimePoint now) {
  if (table != table_) AdoptTable(table, limit_bytes);
  std::set<std::string_view> digests;
  for (const Prefetch& prefetch : prefetches_) digests.insert(prefetch.load.segment.digest());
  std::map<State, size_t> state_counts;
  for (auto next = tasks_.begin(); next != tasks_.end();) {
    const auto current = next++;
    auto& [digest, task] = *current;
    const State state = task.state;
    if (!digests.contains(digest)) task.thread.request_stop();
    if (state == State::kCancelled || (state != State::kRunning && !digests.contains(digest))) {
      tasks_.erase(current);
    } else {
      ++state_counts[state];
    }
  }
  if (prefetches_.empty()) deadline_.reset();
  if (state_counts[State::kFailed] > 0) return false;
  for (const Prefetch& prefetch : prefetches_) {
    if (is_loading || state_counts[State::kRunning] >= concurrency_) break;
    if (tasks_.contains(prefetch.load.segment.digest())) continue;
    StartTask(prefetch);
    ++state_counts[State::kRunning];
    if (!deadline_) deadline_ = now + kMaxRolloutDelay;
  }
  return !is_below_replica_count_ && state_counts[State::kCached] < prefetches_.size() &&
         (!deadline_ || now < *deadline_);
}

void SegmentPrefetcher::AdoptTable(const cluster::TablePointer& table, uint64_t limit_bytes) {
  table_ = table;
  prefetches_ = ListPrefetches(*table, environment_.node_name, limit_bytes);
  uint64_t size_bytes = 0;
  for (const Prefetch& prefetch : prefetches_) size_bytes += prefetch.load.GetIndexBytes();
  if (size_bytes < kMinPrefetchBytes) prefetches_.clear();
  is_below_replica_count_ = !prefetches_.empty() && IsBelowReplicaCount(*table);
  // A task that waits for a mirror starts again if this node has taken that mirror's turn.
  for (const Prefetch& prefetch : prefetches_) {
    const auto task = tasks_.find(prefetch.load.segment.digest());
    if (task != tasks_.end() && prefetch.reads_store && !task->second.reads_store)
      task->second.thread.request_stop();
  }
}

void SegmentPrefetcher::StartTask(const Prefetch& prefetch) {
  Task& task = tasks_[prefetch.load.segment.digest()];
  task.reads_store = prefetch.reads_store;
  const auto run_task = [this, prefetch, &task](const std::stop_token& stop_token) {
    SetThreadName("prefetch");
    LowerThreadPriority();
    const absl::Status status = PrefetchSegment(environment_, prefetch, stop_token);
    if (stop_token.stop_requested()) {
      task.state = State::kCancelled;
      return;
    }
    if (!status.ok()) spdlog::warn("cannot prefetch {}: {}", DescribeLoad(prefetch.load), status);
    GetCounter("lockstep_node_prefetches_total",
               "Segments copied into the disk cache before their assignment, by outcome.",
               {{"outcome", status.ok() ? "cached" : "failed"}})
        .Increment();
    task.state = status.ok() ? State::kCached : State::kFailed;
  };
  try {
    task.thread = std::jthread(run_task);
  } catch (const std::system_error&) {
    task.state = State::kFailed;
  }
}

}  // namespace lockstep::node
