#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/blobs/blob_cache.h"
#include "cluster/table.h"
#include "index/search_traits.h"
#include "index/types.h"

namespace lockstep::cluster {

// What a node or a router needs of a version, apart from its segments. Immutable.
struct LoadedManifest {
  std::string digest;
  internal::Manifest manifest;
  index::Schema schema;
  // Null for an exact index.
  std::shared_ptr<const index::Quantizer> quantizer;

  lockstep::index::SearchTraits GetSearchTraits() const {
    return lockstep::index::GetSearchTraits(schema.type);
  }
};

// Blocks while it loads the manifest and its quantizer. Errors are those of BlobCache::LoadBlob;
// content that does not parse gives DATA_LOSS.
absl::StatusOr<std::shared_ptr<const LoadedManifest>> LoadManifest(
    BlobCache& cache, const internal::BlobReference& manifest_blob,
    const std::vector<std::string>& peer_addresses);

// Returns, in random order, the PeerService addresses of up to three live nodes other than
// `own_name`.
std::vector<std::string> ChoosePeers(const internal::RoutingTable& table,
                                     const std::string& own_name);

}  // namespace lockstep::cluster
