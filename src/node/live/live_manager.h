#pragma once

#include <boost/asio/thread_pool.hpp>
#include <map>
#include <thread>

#include "absl/functional/function_ref.h"
#include "change_log/follower/log_follower.h"
#include "cluster/blobs/blob_cache.h"
#include "common/stoppable_condition.h"
#include "node/core/live_usage.h"
#include "node/live/change_applier.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// Runs the ChangeApplier, and is the only publisher of the node's replica snapshot, which therefore
// has only replicas that hold every entry up to its end. One thread catches new replicas up, and
// one compacts changes and frees superseded values. Thread-safe.
class LiveManager {
 public:
  // The referenced objects outlive the manager.
  struct Environment {
    std::string node_name;
    uint64_t index_memory_limit_bytes = 0;
    ReplicaSnapshotHolder& snapshot_holder;
    // Frees dropped replicas, so that no query does.
    boost::asio::thread_pool& unmapper;
    ReplayFunction replay_changes;
    std::function<absl::StatusOr<cluster::LoadedBlob>(const internal::BlobReference&)> load_blob;
    // As Reconciler::GetLiveLimit. Called without a lock.
    std::function<uint64_t()> get_live_limit;
    // Requests a call of PublishReplicas. Called without a lock.
    std::function<void()> request_step;
  };

  explicit LiveManager(Environment environment);

  // These four are the calls of change_log::LogSubscriber and cluster::Role.
  void SetBlocklist(cluster::BlocklistPointer blocklist);
  void ResetLog(const internal::LogHistory& history);
  void ApplyEntry(const change_log::EntryPointer& entry);
  void UpdateLogStatus(const change_log::FollowerStatusPointer& status);

  // Publishes the versions and the table fields of `replica_snapshot`, without the replicas that
  // have not caught up, and starts to catch those up. Reports them as warming, or as incomplete
  // shards, and adds the log and the missing vectors to `report`. Call it several times a second.
  //
  // The segments of `deferred_digests` do not start yet. A replay reads the whole log, however few
  // replicas it is for, so those that start to serve together share one.
  void PublishReplicas(ReplicaSnapshot replica_snapshot,
                       const std::set<std::string>& deferred_digests, internal::NodeReport& report);

  // Returns whether the last PublishReplicas left out a replica of the version that can catch up.
  bool IsCatchingUp(const std::string& manifest_digest) const;
  // Returns each refused replay once.
  LiveUsage TakeLiveUsage();

  // Ends the threads, and drops all replicas, so that the log is not replayed again.
  void Stop();

 private:
  struct PendingReplica {
    const internal::SegmentReference& GetSegment() const {
      return version->manifest.segments(base->segment->GetShard());
    }

    std::string key;
    std::shared_ptr<const LoadedVersion> version;
    std::shared_ptr<const Replica> base;
    bool is_deferred = false;
  };
  struct Failure {
    absl::Status status;
    TimePoint retry_time;
  };

  // Returns a visitor that applies changes for which the leader has not checked this node's memory.
  // It fails with RESOURCE_EXHAUSTED before a change that would exceed the limit.
  change_log::ChangeVisitor MakeLimitedApplier(const LiveReplicaSet& replicas) const;
  // Returns false if `replicas` lack some of the entry's changes, because those exceed the limit.
  bool ApplyChanges(const LiveReplicaSet& replicas, const change_log::Entry& entry) const;
  // Returns whether `replicas` have all changes after `position` now.
  bool ReplaySkippedChanges(LiveReplicaSet& replicas, uint64_t position) const;
  // Replaces the replicas of `version` that have not caught up with nulls. Adds all keys to `keys`.
  void AttachReplicas(ServedVersion& version, std::set<std::string>& keys)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ReportPendingReplicas(const std::map<std::string, const LoadedVersion*>& first_versions,
                             internal::NodeReport& report) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void PublishSnapshot() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // Returns the pending replicas of the most urgent version, apart from those that are deferred or
  // have just failed.
  std::vector<PendingReplica> ChooseBatch(TimePoint now) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void RunCatchUpThread(const std::stop_token& stop_token);
  absl::StatusOr<LiveReplicaPointer> CreateReplica(const PendingReplica& pending,
                                                   internal::PendingItems& pending_items) const;
  // `replica` is one of `replicas`, which are the replaying ones. Fails as AdmitReplayBytes does.
  absl::Status AddItemsWithinLimit(const internal::PendingItems& items, LiveReplica& replica,
                                   const LiveReplicaSet::ReplicasByKey& replicas,
                                   const std::stop_token& stop_token);
  // Repeats a catch-up that is short of memory without the deleted items, and only then reports the
  // shortage.
  absl::Status CatchUpWithinLimit(const std::vector<PendingReplica>& batch,
                                  const std::stop_token& stop_token);
  absl::Status CatchUpBatch(const std::vector<PendingReplica>& batch,
                            const std::stop_token& stop_token);
  absl::Status ReplayWithinLimit(CatchUp& catch_up, const std::stop_token& stop_token);
  absl::Status RunCatchUp(CatchUp& catch_up, const std::stop_token& stop_token);
  // Returns by how much the catch-up may grow until the next call, after compactions if the memory
  // is short. Fails if the next change does not fit, or if the catch-up is no longer needed.
  absl::StatusOr<uint64_t> AdmitReplayBytes(const LiveReplicaSet::ReplicasByKey& replicas_by_key,
                                            absl::FunctionRef<uint64_t()> estimate_change_bytes,
                                            const std::stop_token& stop_token);
  LiveUsage MeasureLiveUsage() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  uint64_t CountCompactionBytes() const ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns the memory for compactions and replays, which leaves some to writes on their way.
  uint64_t CountFreeBytes() const ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns whether anything was compacted.
  bool CompactReplicas(std::span<const LiveReplicaPointer> replicas, uint64_t max_bytes) const
      ABSL_LOCKS_EXCLUDED(mutex_);
  // Keeps a large write from slowing all searches until the compaction thread has indexed it.
  void IndexUncommittedChanges(const LiveReplicaSet& replicas) const ABSL_LOCKS_EXCLUDED(mutex_);
  void RecordFailure(const PendingReplica& pending, const absl::Status& status);
  void RunCompactionThread(const std::stop_token& stop_token);

  const Environment environment_;
  // Held while an entry is applied, which can take seconds, so that no replica is adopted without
  // it.
  absl::Mutex apply_mutex_ ABSL_ACQUIRED_BEFORE(mutex_);
  mutable absl::Mutex mutex_;
  StoppableCondition changed_condition_;
  ChangeApplier applier_ ABSL_GUARDED_BY(mutex_);
  // Its `log` is set on publication.
  ReplicaSnapshot replica_snapshot_ ABSL_GUARDED_BY(mutex_);
  change_log::FollowerStatusPointer status_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<change_log::FollowerStatus>();
  // In the order of their versions in the replica snapshot, one for each version that lists the
  // replica.
  std::vector<PendingReplica> pending_replicas_ ABSL_GUARDED_BY(mutex_);
  // By key.
  std::map<std::string, Failure> failures_ ABSL_GUARDED_BY(mutex_);
  LiveReplicaSet::ReplicasByKey replaying_replicas_ ABSL_GUARDED_BY(mutex_);
  uint64_t refused_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // Of the current call of CatchUpBatch. Only the catch-up thread uses it.
  struct {
    bool omits_deleted_items = false;
    uint64_t refused_bytes = 0;
  } attempt_;
  std::jthread catch_up_thread_;
  std::jthread compaction_thread_;
};

}  // namespace lockstep::node
