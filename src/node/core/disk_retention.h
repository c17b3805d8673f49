#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lockstep/internal/table.pb.h"

namespace lockstep::node {

// The arguments of cluster::BlobCache::TrimCache.
struct RetainedBlobs {
  std::set<std::string> digests;
  uint64_t spare_bytes = 0;
};

// Decides what the disk cache keeps: the node's assignments, the versions of a rollout in progress,
// and the version that was active before, so that a rollback needs no fetch.
//
// No I/O. Not thread-safe.
class DiskRetention {
 public:
  explicit DiskRetention(std::string node_name) : node_name_(std::move(node_name)) {}

  // Makes the manifest's quantizer, samples and id overrides stay for as long as the manifest does.
  void RecordManifest(const std::string& manifest_digest, const internal::Manifest& manifest);
  bool HasManifest(const std::string& manifest_digest) const;

  // Returns nothing while the node's assignment is unknown.
  std::optional<RetainedBlobs> ListRetainedBlobs(const internal::RoutingTable& table);

 private:
  std::string node_name_;
  std::map<std::string, std::vector<std::string>> digests_by_manifest_;
};

}  // namespace lockstep::node
