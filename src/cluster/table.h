// Functions of a routing table that all roles share. No I/O.

#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/alias.h"
#include "common/status.h"
#include "common/time.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

using TablePointer = std::shared_ptr<const internal::RoutingTable>;

// Fails with FAILED_PRECONDITION if `table`, which etcd holds, has another cluster name. A table
// from before `migrate` has none.
absl::Status CheckClusterName(const internal::RoutingTable& table, const std::string& cluster_name);

// Returns whether a process that holds `current` adopts `candidate`. Within a cluster, a higher
// epoch wins, then a higher number. A table of another cluster replaces only an empty one.
bool SupersedesTable(const internal::RoutingTable& candidate,
                     const internal::RoutingTable& current);

// Returns the active, the previous and the staged versions of all aliases, in that order.
std::vector<const internal::VersionEntry*> ListVersions(const internal::RoutingTable& table);
// Returns the active and the previous versions.
std::vector<const internal::VersionEntry*> ListVersionsInUse(const internal::RoutingTable& table);
// Returns those of ListVersions, and then the rollback targets, which may repeat them.
std::vector<const internal::VersionEntry*> ListRetainedVersions(
    const internal::RoutingTable& table);

bool ContainsManifest(const google::protobuf::RepeatedPtrField<internal::VersionEntry>& versions,
                      const std::string& manifest_digest);

// Returns the period over which the processes of a cluster spread the work that one event causes in
// all of them and that nothing waits for. It is zero for a small cluster.
Duration GetSpreadPeriod(const internal::RoutingTable& table);

// The memory that a replica needs: its file, its share of the merged lists and its id overrides.
inline uint64_t GetIndexBytes(const internal::SegmentEntry& segment) {
  return segment.size_bytes() + segment.merged_size_bytes() + segment.id_overrides_size_bytes();
}

// Returns null if the table has no node with `name`.
const internal::NodeEntry* FindNode(const internal::RoutingTable& table, const std::string& name);
// Returns `table.nodes_size()` if no node has `name`.
int FindNodeIndex(const internal::RoutingTable& table, const std::string& name);

}  // namespace lockstep::cluster
