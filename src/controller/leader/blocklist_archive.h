#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/blocklist/blocklist.h"
#include "controller/leader/leader.h"
#include "controller/leader/receipt_log.h"
#include "store/store.h"

namespace lockstep::controller {

// Keeps the blocklist in the store and in the table. An update writes its blobs, then a record
// below control/<cluster id>/blocklist/, then the table. So the store is ahead of the table after
// an interrupted update or a restore of etcd, and behind it after a restore of the store. Every
// method blocks. Not thread-safe.
class BlocklistArchive {
 public:
  // `leader` and `store` must outlive the archive.
  BlocklistArchive(Leader& leader, store::Store& store, size_t max_inline_bytes)
      : leader_(leader), store_(store), max_inline_bytes_(max_inline_bytes) {}

  // Makes the store and the table agree on the newer of their lists, and restores missing blobs
  // from the nodes and routers. Returns that list. Fails with DATA_LOSS if no copy of it is left.
  absl::StatusOr<std::shared_ptr<const cluster::BlockedItems>> ReconcileList();

  // Returns once the change is durable in the store and in etcd. The record of a change holds its
  // request id, so that a retry acts once whichever write was interrupted.
  absl::Status UpdateList(v1::UpdateBlocklistRequest request);

  // Adds the entries of the other clusters in the store to the list of a new cluster, once.
  absl::Status InheritLists();

  // Applies the updates that the cluster `replaced_cluster_id` received before it had an epoch.
  // Their callers did not know this list, so a replacement only adds ids. Safe to repeat.
  absl::Status ReplayEarlyUpdates(const std::string& replaced_cluster_id);

  // Adds the entries that processes report as lost; see cluster/blocklist/lost_takedowns.h.
  absl::Status MergeLostTakedowns();

 private:
  struct LoadedList {
    internal::BlocklistRecord record;
    // The content of the record's blobs, and that content after its delta.
    cluster::BlockedItems base;
    cluster::BlockedItems items;
  };
  using ListPointer = std::shared_ptr<const LoadedList>;

  absl::StatusOr<ListPointer> ReconcileWith(const LeaderState& state);
  // Adds the receipts up to the record `sequence`, which the table must include, to `receipts_`.
  absl::Status ReadReceipts(const LeaderState& state, uint64_t sequence);
  absl::StatusOr<ListPointer> LoadList(const LeaderState& state,
                                       const internal::BlocklistRecord& record);
  // Makes sure that both the store and `cached_blobs_` have `blob`.
  absl::Status CacheOrRestoreBlob(const LeaderState& state, const internal::BlobReference& blob);
  // Makes `items` the successor of `previous`, first in the store and then in etcd. `request` is
  // the cause; that of the leader's own change has only a header.
  absl::StatusOr<ListPointer> WriteList(const LeaderState& state, const LoadedList& previous,
                                        cluster::BlockedItems items,
                                        const v1::UpdateBlocklistRequest& request);
  absl::Status AppendRecord(const LeaderState& state, internal::BlocklistRecord record,
                            const internal::CommandReceipts& new_receipts);
  absl::Status CommitList(const LeaderState& state, const LoadedList& list,
                          const v1::CommandHeader& header);

  Leader& leader_;
  store::Store& store_;
  const size_t max_inline_bytes_;
  // The list that was loaded last, and its blobs by digest.
  ListPointer cached_list_;
  std::map<std::string, std::string> cached_blobs_;
  ReceiptLog receipts_{store_, "blocklist-receipts"};
  std::pair<int64_t, std::string> receipts_term_and_cluster_;
  // The last record whose receipts are in `receipts_`.
  uint64_t receipts_sequence_ = 0;
  // The term of the last write, and its id in a BlocklistHistory.
  int64_t written_term_ = 0;
  uint64_t term_id_ = 0;
};

// Returns the ids, except `cluster_id`, of the clusters that have the log `log_name` in the store.
absl::StatusOr<std::set<std::string>> ListOtherClusters(store::Store& store,
                                                        const std::string& cluster_id,
                                                        const std::string& log_name);

// Returns, by cluster id, the current records that block any item, except that of `cluster_id`.
absl::StatusOr<std::map<std::string, internal::BlocklistRecord>> ReadOtherBlocklists(
    store::Store& store, const std::string& cluster_id);

// Returns an error of the store as ABORTED if it is transient. To a client, UNAVAILABLE would mean
// that this controller is not the leader.
absl::Status MapStoreError(const absl::Status& status);

}  // namespace lockstep::controller
