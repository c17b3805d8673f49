#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <map>
#include <thread>

#include "common/stoppable_condition.h"
#include "node/core/disk_retention.h"
#include "node/core/shortage_gate.h"
#include "node/live/live_manager.h"
#include "node/replicas/cost_monitor.h"
#include "node/replicas/list_merger.h"
#include "node/replicas/replica_stager.h"
#include "node/replicas/segment_prefetcher.h"

namespace lockstep::node {

struct ReplicaManagerOptions {
  std::string node_name;
  uint64_t index_memory_limit_bytes = 0;
  uint64_t release_bytes_per_second = kDefaultReleaseRate;
  WarmUpOptions warm_up;
  uint32_t thread_count = 1;
  // Not called before the first step, nor after LiveManager::Stop.
  ReplayFunction replay_changes;
};

// Carries out the Reconciler's decisions. Low-priority threads do the work: one per replica that is
// being staged or prefetched, one that merges lists, one that measures costs, one that unmaps
// memory, and one that loads manifests and trims the disk cache. Thread-safe, except that RunStep
// calls must not overlap.
class ReplicaManager {
 public:
  // The referenced objects outlive the manager.
  ReplicaManager(const ReplicaManagerOptions& options, cluster::BlobCache& blob_cache,
                 StagingPacer& pacer, const FaultInjector& faults,
                 ReplicaSnapshotHolder& snapshot_holder);
  // Unloads everything. No query may hold a replica snapshot any more.
  ~ReplicaManager();

  void SetTable(cluster::TablePointer table);
  cluster::TablePointer GetTable() const;
  LiveManager& GetLiveManager() { return live_manager_; }

  // Waits until something changes, `deadline` passes or `stop_token` is stopped. Then reconciles
  // and publishes a replica snapshot, and returns the replica and manifest fields of a report that
  // is true of that replica snapshot.
  internal::NodeReport RunStep(TimePoint deadline, const std::stop_token& stop_token);
  // Must not overlap with RunStep.
  const BatchCosts& GetBatchCosts() const { return cost_monitor_.GetBatchCosts(); }

  // Returns whether Reconciler::IsLoadingVersionInUse has been false at least once, with the lists
  // of the active version merged and the changes of the log applied, while
  // ShortageGate::HasLostReplica was false.
  bool HasCaughtUp() const;
  // Returns the last result of ShortageGate::HasLostReplica.
  bool HasLostReplica() const { return has_lost_replica_; }

 private:
  // The state after one reconciliation. The replica snapshot and the report lack the result of
  // JoinVersions.
  struct Step {
    cluster::TablePointer table;
    std::vector<std::shared_ptr<const LoadedVersion>> versions;
    ReplicaMap warm_replicas;
    std::set<std::string> deferred_digests;
    ReplicaSnapshot replica_snapshot;
    internal::NodeReport report;
    bool has_caught_up = false;
    bool is_loading = false;
  };

  void WaitForChange(TimePoint deadline, const std::stop_token& stop_token);
  // The part of RunStep that starts and cancels loads.
  Step ReconcileReplicas(const LiveUsage& live_usage) ABSL_LOCKS_EXCLUDED(mutex_);
  // Runs `change` under the mutex, and wakes RunStep.
  void ApplyChange(const std::function<void()>& change);
  void RunStagingThread(const LoadAction& action, const std::stop_token& stop_token);
  // The last copy of the result passes the memory to `unmapper_`, so that no query thread frees it.
  std::shared_ptr<const Replica> ShareReplica(const std::string& digest,
                                              std::unique_ptr<OwnedReplica> owned);
  void RunCacheThread(const std::stop_token& stop_token);
  // Returns whether all manifests that the node needs are loaded.
  bool LoadAssignedVersions(const internal::RoutingTable& table, DiskRetention& retention);
  void ScheduleStagedVersions() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the rest of the wait before the first load, which only the staged version has.
  Duration GetStartDelay(const internal::BlobReference& manifest) const;

  const uint32_t thread_count_;
  PagePool page_pool_;
  ReplicaSnapshotHolder& snapshot_holder_;
  VersionCache versions_;
  const ReplicaEnvironment environment_;

  mutable absl::Mutex mutex_;
  StoppableCondition changed_condition_;
  StoppableCondition table_condition_;
  bool changed_ ABSL_GUARDED_BY(mutex_) = true;
  bool caught_up_ ABSL_GUARDED_BY(mutex_) = false;
  // By manifest digest, for the staged versions that list a segment that is assigned to this node.
  std::map<std::string, TimePoint> start_times_ ABSL_GUARDED_BY(mutex_);
  cluster::TablePointer table_ ABSL_GUARDED_BY(mutex_) = std::make_shared<internal::RoutingTable>();
  Reconciler reconciler_ ABSL_GUARDED_BY(mutex_);
  ReplicaMap warm_replicas_ ABSL_GUARDED_BY(mutex_);
  uint64_t fetched_segment_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<std::string, std::jthread> staging_threads_ ABSL_GUARDED_BY(mutex_);
  // Joined by the next step.
  std::vector<std::jthread> ended_threads_ ABSL_GUARDED_BY(mutex_);
  boost::asio::thread_pool unmapper_{1};
  ListMerger list_merger_;
  LiveManager live_manager_;
  std::atomic<bool> has_lost_replica_ = false;
  // These three are used by RunStep only.
  SegmentPrefetcher prefetcher_;
  ShortageGate shortage_gate_{environment_.node_name};
  CostMonitor cost_monitor_;
  std::jthread cache_thread_;
};

}  // namespace lockstep::node
