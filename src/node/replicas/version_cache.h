#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "cluster/blobs/blob_cache.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// Fails with DATA_LOSS if `sample_bytes` is not a SampleQueries that fits `manifest`.
absl::StatusOr<std::shared_ptr<const LoadedVersion>> MakeLoadedVersion(
    const cluster::LoadedManifest& manifest, std::string_view sample_bytes);

// The versions that a node has loaded. Thread-safe.
class VersionCache {
 public:
  // A version that left the table stays for routers that are late, within both limits, and beyond
  // them while its queries or its replicas drain.
  static constexpr Duration kDepartedRetention = std::chrono::minutes(1);
  static constexpr size_t kMaxDepartedCount = 2;

  VersionCache(cluster::BlobCache& blob_cache, std::string node_name);

  // Blocks unless the version is loaded already. Errors are those of cluster::LoadManifest. `table`
  // supplies the peers.
  absl::StatusOr<std::shared_ptr<const LoadedVersion>> LoadVersion(
      const internal::BlobReference& manifest_blob, const internal::RoutingTable& table);

  // Fetches those of a loaded version's manifest, quantizer and samples that the disk cache lacks,
  // as it does for a version that left the table and returned. A restart needs them. Blocks.
  void RestoreCachedBlobs(const internal::BlobReference& manifest_blob,
                          const internal::Manifest& manifest, const internal::RoutingTable& table);

  // Evicts departed versions and returns the rest, the table's own first.
  std::vector<std::shared_ptr<const LoadedVersion>> RetainVersions(
      const internal::RoutingTable& table, TimePoint now);

  // Returns null if the version is not loaded.
  std::shared_ptr<const LoadedVersion> FindVersion(const std::string& manifest_digest) const;

 private:
  struct Slot {
    // Held during the load, so that concurrent callers load once.
    std::shared_ptr<absl::Mutex> load_mutex = std::make_shared<absl::Mutex>();
    std::shared_ptr<const LoadedVersion> version;
    TimePoint last_listed_time;
  };

  cluster::BlobCache& blob_cache_;
  const std::string node_name_;
  mutable absl::Mutex mutex_;
  std::map<std::string, Slot> slots_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::node
