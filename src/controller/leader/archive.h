#pragma once

#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "controller/leader/leader.h"
#include "store/store.h"

namespace lockstep::controller {

struct ArchiveOptions {
  // Unless this is empty, a cluster that has never activated a version continues this one.
  std::string recovered_cluster_id;
  // A new cluster starts with the union of the other clusters' blocklists.
  bool inherits_other_blocklists = false;
  // A new cluster starts with an empty blocklist. Overrides inherits_other_blocklists.
  bool ignores_other_blocklists = false;
};

// Keeps in the store what must survive the loss of etcd and of every disk: the blocklist, below
// control/<cluster id>/blocklist/, and a table of each epoch, below control/<cluster id>/tables/.
// A store outage delays neither the leader nor a rollback. Thread-safe.
class Archive {
 public:
  // `leader` and `store` must outlive the archive.
  Archive(Leader& leader, store::Store& store, ArchiveOptions options);

  // Applies what the store has and the table lacks. Reads the store once per term. Fails with
  // UNAVAILABLE until the cluster exists.
  absl::Status RecoverState();

  // Returns the number of blocked ids once the change is durable in the store and in etcd.
  absl::StatusOr<uint64_t> UpdateBlocklist(const v1::UpdateBlocklistRequest& request);
  absl::StatusOr<std::vector<uint64_t>> ListBlockedIds();

  // Fails if this is a new cluster on a store in which another one has blocked items, because that
  // is what a cluster looks like after it has lost every disk. Passes if the options say what to do
  // with those items.
  absl::Status CheckOtherBlocklists();

  // Returns the error of the last background save or recovery.
  absl::Status GetStoreStatus() const;

 private:
  void RunLoop(const std::stop_token& stop_token);
  absl::Status SaveTable(const internal::RoutingTable& table);
  absl::Status RecoverBlocklist();
  absl::Status InheritBlocklists();

  // Makes `ids` the blocklist with the number `sequence`, first in the store and then in etcd.
  absl::Status WriteBlocklist(const std::string& cluster_id, const std::string& request_id,
                              uint64_t sequence, const std::vector<uint64_t>& ids);
  // Returns, by cluster id, the current records that block any id, except that of `cluster_id`.
  absl::StatusOr<std::map<std::string, internal::BlocklistRecord>> ReadOtherBlocklists(
      const std::string& cluster_id);
  absl::StatusOr<internal::BlocklistRecord> ReadBlocklistRecord(
      const internal::RoutingTable& table);
  absl::StatusOr<std::vector<uint64_t>> ReadIds(const internal::BlocklistRecord& record);

  Leader& leader_;
  store::Store& store_;
  const ArchiveOptions options_;

  // Held during store I/O.
  std::mutex update_mutex_;
  std::pair<int64_t, std::string> recovered_term_and_cluster_;

  mutable std::mutex status_mutex_;
  absl::Status store_status_;

  std::jthread thread_;
};

// Returns an error of the store as ABORTED if it is transient. To a client, UNAVAILABLE would mean
// that this controller is not the leader.
absl::Status MapStoreError(const absl::Status& status);

}  // namespace lockstep::controller
