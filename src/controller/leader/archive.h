#pragma once

#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "controller/leader/blocklist_archive.h"
#include "controller/leader/leader.h"
#include "controller/leader/table_archive.h"
#include "store/store.h"

namespace lockstep::controller {

struct ArchiveOptions {
  // Unless this is empty, a cluster that has never activated a version continues this one.
  std::string recovered_cluster_id;
  // Those of this controller.
  std::vector<std::string> etcd_endpoints;
  // A new cluster starts with the union of the other clusters' blocklists.
  bool inherits_other_blocklists = false;
  // A new cluster starts with an empty blocklist. Overrides inherits_other_blocklists.
  bool ignores_other_blocklists = false;
  size_t max_inline_blocklist_bytes = cluster::kMaxInlineBlocklistBytes;
};

// Keeps in the store what must survive the loss of etcd and of every disk: the blocklist, below
// control/<cluster id>/blocklist/, and the table, below control/<cluster id>/tables/. During a
// store outage a command takes effect, but is not acknowledged. Thread-safe.
class Archive {
 public:
  // `leader` and `store` must outlive the archive.
  Archive(Leader& leader, store::Store& store, ArchiveOptions options);

  // Applies what the store has and the table lacks. Reads the store once per term. Fails with
  // UNAVAILABLE until the cluster exists.
  absl::Status RecoverState();

  TableArchive& GetTables() { return tables_; }

  // See BlocklistArchive.
  absl::Status UpdateBlocklist(const v1::UpdateBlocklistRequest& request);
  absl::StatusOr<std::shared_ptr<const cluster::BlockedItems>> ReconcileBlocklist();

  // Returns what garbage collection must keep, except for the versions that are being validated.
  absl::StatusOr<v1::ListReferencesResponse> ListReferences();

  // Fails if this is a new cluster on a store in which another one has blocked items, because that
  // is what a cluster looks like after it has lost every disk. Passes if the options say what to do
  // with those items. Includes TableArchive::CheckNoLostCluster.
  absl::Status CheckOtherBlocklists();

  // Returns the error of the last background save or recovery.
  absl::Status GetStoreStatus() const;

 private:
  void RunLoop(const std::stop_token& stop_token);
  // Precedes every use of the blocklist.
  absl::Status PrepareBlocklist() ABSL_EXCLUSIVE_LOCKS_REQUIRED(update_mutex_);
  absl::Status MergeReplacedCluster(const std::string& cluster_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(update_mutex_);

  Leader& leader_;
  TaskScheduler& scheduler_ = leader_.GetScheduler();
  store::Store& store_;
  const ArchiveOptions options_;
  TableArchive tables_{leader_,
                       store_,
                       options_.recovered_cluster_id,
                       {options_.etcd_endpoints, options_.inherits_other_blocklists,
                        options_.ignores_other_blocklists}};

  // Held during store I/O.
  TaskMutex update_mutex_{scheduler_};
  BlocklistArchive blocklist_ ABSL_GUARDED_BY(update_mutex_);
  std::pair<int64_t, std::string> recovered_term_and_cluster_ ABSL_GUARDED_BY(update_mutex_);
  bool has_reconciled_blocklist_ ABSL_GUARDED_BY(update_mutex_) = false;

  mutable absl::Mutex status_mutex_;
  absl::Status store_status_ ABSL_GUARDED_BY(status_mutex_);

  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::controller
