#pragma once

#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "node/replicas/replica_stager.h"

namespace lockstep::node {

// Copies the segments of ListPrefetches into the disk cache, so that the waves below the replica
// count read only the local disk. Each is attempted once, and a failure ends all, since a load
// fetches whatever the cache lacks. Not thread-safe.
class SegmentPrefetcher {
 public:
  // A rollout waits at most this long for the prefetches of a node.
  static constexpr Duration kMaxRolloutDelay = std::chrono::minutes(1);
  // Fewer bytes load within a second, so they are not prefetched.
  static constexpr uint64_t kMinPrefetchBytes = 64 << 20;

  // `environment` outlives the prefetcher.
  SegmentPrefetcher(const ReplicaEnvironment& environment, size_t concurrency)
      : environment_(environment), concurrency_(concurrency) {}

  // Cancels the prefetches that `table` no longer implies, and starts others unless `is_loading`.
  // Returns whether a rollout should wait for some, which it does not below the replica count.
  // Call it several times a second.
  bool RunStep(const cluster::TablePointer& table, uint64_t limit_bytes, bool is_loading,
               TimePoint now);

 private:
  enum class State : uint8_t { kRunning, kCancelled, kCached, kFailed };
  struct Task {
    std::atomic<State> state = State::kRunning;
    bool reads_store = false;
    std::jthread thread;
  };

  void AdoptTable(const cluster::TablePointer& table, uint64_t limit_bytes);
  void StartTask(const Prefetch& prefetch);

  const ReplicaEnvironment& environment_;
  const size_t concurrency_;
  cluster::TablePointer table_;
  bool is_below_replica_count_ = false;
  std::vector<Prefetch> prefetches_;
  // By segment digest. An ended task stays while `prefetches_` has its segment.
  std::map<std::string, Task> tasks_;
  // Set from the first start until `prefetches_` is empty.
  std::optional<TimePoint> deadline_;
};

}  // namespace lockstep::node
