#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "absl/synchronization/mutex.h"
#include "cluster/blobs/blob_cache.h"
#include "cluster/blocklist/blocklist.h"
#include "cluster/latest_value_worker.h"
#include "common/backoff.h"
#include "router/core/routes.h"

namespace lockstep::router {

// Turns each routing table into Routes at once, and again when the manifests that it names, and
// then their quantizers, have been loaded in the background. Thread-safe.
class RoutesSource {
 public:
  struct Snapshot {
    // Null before the first table.
    RoutesPointer routes;
    absl::Status log_health = absl::UnavailableError("the router has not read the change log yet");
    // The router has caught up with the log, and has loaded its active version if there was one.
    bool has_started = false;
  };

  // `cache` must outlive the source. `on_change` is called after each new snapshot, on any thread.
  RoutesSource(cluster::BlobCache& cache, bool trims_cache, std::function<void()> on_change);

  // GetSnapshot reflects `table` when this returns.
  void FollowTable(cluster::TablePointer table);
  void SetBlocklist(cluster::BlocklistPointer blocklist);
  // Unless `status` is OK, the router answers no query. It is not until the first call.
  void SetLogHealth(const absl::Status& status);
  // States that the cluster has no table yet. Does nothing once there is one.
  void FollowEmptyTable();

  Snapshot GetSnapshot() const;
  // Fails with UNAVAILABLE before the first table, while the log is not healthy, and while no
  // version has been loaded yet.
  absl::StatusOr<v1::EpochInfo> GetEpochInfo() const;
  // Fails as GetEpochInfo does, and while the active or the previous version is not loaded.
  absl::Status CheckReadiness() const;
  // Changes with each snapshot, and is cheap enough to read for every query.
  uint64_t GetRevision() const { return revision_.load(std::memory_order_acquire); }

 private:
  // Applies `change` under the lock, and publishes a snapshot.
  void UpdateRoutes(const std::function<void()>& change);
  // Returns false if a load failed.
  bool LoadVersions(const internal::RoutingTable& table);
  absl::StatusOr<PreparedVersion> LoadVersion(const internal::VersionEntry& entry,
                                              const internal::RoutingTable& table);
  void TrimCache();
  // Returns false if a load failed.
  bool LoadPlanningModels(const internal::RoutingTable& table);

  cluster::BlobCache& cache_;
  const bool trims_cache_;
  const std::function<void()> on_change_;
  std::atomic<uint64_t> revision_ = 0;

  mutable absl::Mutex mutex_;
  cluster::TablePointer table_ ABSL_GUARDED_BY(mutex_);
  PreparedVersions prepared_versions_ ABSL_GUARDED_BY(mutex_);
  cluster::BlocklistPointer blocklist_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<const cluster::Blocklist>();
  Snapshot snapshot_ ABSL_GUARDED_BY(mutex_);

  // Used by `version_loader_` only. Both hold manifest digests.
  std::set<std::string> loaded_digests_;
  std::set<std::string> cached_digests_;
  Backoff backoff_{std::chrono::milliseconds(100), std::chrono::milliseconds(400)};

  // Queries need no quantizer, so its load must not delay that of a later manifest.
  cluster::LatestValueWorker<cluster::TablePointer> model_loader_;
  cluster::LatestValueWorker<cluster::TablePointer> version_loader_;
};

}  // namespace lockstep::router
