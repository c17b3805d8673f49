// Reads the blobs, the manifests and the clusters' state that releases up to 0.3.0 have stored.

#pragma once

#include <map>
#include <string>

#include "common/page_buffer.h"
#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/internal/legacy.pb.h"
#include "store/store.h"

namespace lockstep::migration {

// Fails with DATA_LOSS if the blob is missing or corrupt.
absl::StatusOr<PageBuffer> ReadLegacyBlob(store::Store& store, const internal::BlobReference& blob);

absl::StatusOr<legacy::Manifest> ReadLegacyManifest(store::Store& store,
                                                    const internal::BlobReference& blob);

// Returns the blob of each named version's manifest, by digest.
absl::StatusOr<std::map<std::string, internal::BlobReference>> ListLegacyVersions(
    store::Store& store);

struct LegacyCluster {
  // Empty if no cluster has used the store.
  std::string id;
  bool is_only_cluster = true;
  legacy::RoutingTable table;
  uint64_t blocklist_sequence = 0;
  // Adds the whole blocklist, with both lists ascending.
  internal::Takedown blocklist;
};

// `cluster_id` may be empty unless several clusters have used the store.
absl::StatusOr<LegacyCluster> ReadLegacyCluster(store::Store& store, const std::string& cluster_id);

}  // namespace lockstep::migration
