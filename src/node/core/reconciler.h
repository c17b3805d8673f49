#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/backoff.h"
#include "common/status.h"
#include "common/time.h"
#include "lockstep/internal/reports.pb.h"
#include "lockstep/internal/table.pb.h"
#include "node/core/assigned_segments.h"
#include "node/core/live_usage.h"

namespace lockstep::node {

struct ReconcileActions {
  std::vector<LoadAction> loads;
  // Replicas to withdraw, or whose load to cancel. Their bytes count until ReleaseReplica.
  std::vector<std::string> unloaded_digests;
};

// Decides which replicas a node loads and unloads, and accounts for their bytes. Each load is
// followed by SetState calls as it progresses, and ends in exactly one ReleaseReplica call. The
// caller reconciles again after every call, after every new table, and at GetNextRetryTime.
//
// No I/O, no clock. Not thread-safe.
class Reconciler {
 public:
  static constexpr size_t kDefaultFetchConcurrency = 2;
  static constexpr Duration kFailedRetryDelay = std::chrono::seconds(30);
  static constexpr Duration kHeadroomInterval = std::chrono::seconds(2);

  Reconciler(std::string node_name, uint64_t index_memory_limit_bytes,
             size_t fetch_concurrency = kDefaultFetchConcurrency);

  // Unloads nothing if `table` has no entry for this node: its assignment is then unknown.
  ReconcileActions ReconcileReplicas(const internal::RoutingTable& table, TimePoint now);

  // Has the next reconciliation unload an assigned replica, which is loaded again after its
  // release. Returns false if it has no memory, or is unloading already.
  bool EvictReplica(const std::string& digest);

  // `state` is LOADING, WARMING or WARM. Ignored once the replica is unloading.
  void SetState(const std::string& digest, internal::ReplicaState state);

  // The replica's memory is free: it was unloaded, or its load ended with `cause`. DATA_LOSS makes
  // it FAILED until its assignment is removed or kFailedRetryDelay passes. Any other error is
  // transient, and the load is repeated with exponential backoff.
  void ReleaseReplica(const std::string& digest, const absl::Status& cause, TimePoint now);

  // After a load ends with RESOURCE_EXHAUSTED, the limit for new reservations falls to what the
  // process can hold. Running fetches keep theirs until they fail or fit, so the reported limit,
  // with which the controller plans, follows as those are released. It rises again with the
  // headroom, which the caller measures whenever NeedsMemoryHeadroom returns true.
  bool NeedsMemoryHeadroom(TimePoint now) const { return now >= headroom_time_; }
  void SetMemoryHeadroom(uint64_t headroom_bytes, TimePoint now);

  // Merged lists use the shares that the replicas have reserved, and beyond those the bytes that
  // the changes do not need.
  // `frees_memory`: the lists replace others of at least their size.
  bool HasMemoryForMerge(uint64_t size_bytes, bool frees_memory) const;
  // Returns false, and reserves nothing, unless HasMemoryForMerge.
  bool ReserveMergedBytes(uint64_t size_bytes, bool frees_memory = false);
  // The loads of the next reconciliation leave `size_bytes` free.
  void DeferMerge(uint64_t size_bytes) {
    deferred_merged_bytes_ = std::max(deferred_merged_bytes_, size_bytes);
  }
  void ReleaseMergedBytes(uint64_t size_bytes) { merged_bytes_ -= size_bytes; }
  uint64_t GetMergedBytes() const { return merged_bytes_; }
  // Returns whether a load waits only because merged lists exceed the shares.
  bool IsBlockedByMergedLists() const { return is_blocked_by_merged_lists_; }

  // If a load or a replay does not fit beside the changes, the reports of the next
  // kFailedRetryDelay make the controller plan with their memory.
  void SetLiveUsage(const LiveUsage& usage, TimePoint now);
  // Returns the memory that the replicas and the merged lists leave to changes.
  uint64_t GetLiveLimit() const { return limit_bytes_ - std::min(limit_bytes_, CountIndexBytes()); }

  bool IsUnloading() const;
  // Returns whether the replica is loading or queued, without an error so far.
  bool IsExpectedWarm(const std::string& digest) const;
  // UNSPECIFIED for an unknown replica.
  internal::ReplicaState GetState(const std::string& digest) const;
  std::optional<TimePoint> GetNextRetryTime(TimePoint now) const;

  // Returns whether a replica of the active or the previous version is still on its way. One that
  // can never fit under the limit is not. Nor is a failed one that no other node serves: a corrupt
  // blob in the store would otherwise keep every node unready, and prevent its replacement.
  bool IsLoadingVersionInUse(const internal::RoutingTable& table) const;

  // Sets the cluster id, the table number, the byte counts and the replicas.
  void FillReport(internal::NodeReport& report) const;

 private:
  struct Entry {
    internal::ReplicaState state = internal::REPLICA_STATE_FETCHING;
    // Set from the load action until ReleaseReplica.
    std::optional<uint64_t> reserved_bytes;
    // The part of `reserved_bytes` that is for merged lists.
    uint64_t merged_share_bytes = 0;
    std::string error;
    // Set after a transient error.
    std::optional<Backoff> backoff;
    TimePoint retry_time;
    // The manifest of the last load.
    std::string manifest_digest;
    // Those under which it has failed since its last retry.
    std::set<std::string> failed_manifest_digests;
  };

  // Returns the bytes of replicas and merged lists, after these additions to the three sums.
  uint64_t CountIndexBytes(uint64_t added_bytes = 0, uint64_t added_share_bytes = 0,
                           uint64_t added_merged_bytes = 0) const;
  void UnloadUnassigned(const internal::NodeEntry& entry);
  void UpdateReservations(const std::vector<LoadAction>& candidates);
  // `is_releasing`: a replica is draining or unloading.
  std::vector<LoadAction> StartLoads(std::vector<LoadAction> candidates, bool is_releasing,
                                     TimePoint now);
  // The memory that lets the changes double, as a second version's replay makes them, and grow.
  uint64_t GetChangeHeadroomBytes() const;
  // The memory with which the leader admits writes for the duration of one merge.
  uint64_t GetTransientHeadroomBytes() const;
  void RecordShortage(uint64_t size_bytes, TimePoint now);
  bool IsRestoration(const internal::RoutingTable& table, const LoadAction& load) const;

  std::string node_name_;
  uint64_t configured_limit_bytes_;
  size_t fetch_concurrency_;
  uint64_t limit_bytes_ = configured_limit_bytes_;
  TimePoint headroom_time_ = TimePoint::max();
  bool has_failed_allocation_ = false;
  // The sums over the replicas.
  uint64_t reserved_bytes_ = 0;
  uint64_t merged_share_bytes_ = 0;
  LiveUsage live_;
  // Until the expiry of a shortage: what it needed beyond the changes of the serving replicas.
  uint64_t shortage_bytes_ = 0;
  // That and those changes. Only a shortage raises it: a finished replay would otherwise count
  // twice, and make the controller evict its replica.
  uint64_t required_live_bytes_ = 0;
  TimePoint shortage_expiry_time_;
  // Of the merged lists that exist or are being built.
  uint64_t merged_bytes_ = 0;
  // Of the largest DeferMerge call since the last reconciliation.
  uint64_t deferred_merged_bytes_ = 0;
  bool is_blocked_by_merged_lists_ = false;
  uint64_t peak_index_bytes_ = 0;
  std::string cluster_id_;
  uint64_t table_number_ = 0;
  // By alias: the version that this process last saw staged.
  std::map<std::string, std::string> staged_manifest_digests_;
  std::map<std::string, Entry> replicas_;
  // Since the last reconciliation.
  std::vector<std::string> evicted_digests_;
};

}  // namespace lockstep::node
