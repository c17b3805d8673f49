#include "simulation/clients/garbage_collection.h"

#include <oneapi/tbb/global_control.h>

#include "controller/core/status/status.h"
#include "version/manifest.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

// Its requests take no time and never fail.
SimulatedStore OpenDirectStore(SimulatedCluster& cluster) {
  return {cluster.bucket, cluster.scheduler, absl::OkStatus};
}

}  // namespace

absl::Status CheckVersionIsComplete(SimulatedCluster& cluster, const std::string& name) {
  SimulatedStore store = OpenDirectStore(cluster);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto stored, version::ReadManifest(store, name));
  for (const internal::BlobReference& blob : version::ListBlobs(stored.manifest)) {
    LOCKSTEP_RETURN_IF_ERROR(store::ReadBlob(store, blob).status());
  }
  return absl::OkStatus();
}

void PublishManifest(SimulatedCluster& cluster, const internal::VersionEntry& version) {
  SimulatedStore store = OpenDirectStore(cluster);
  internal::Manifest manifest;
  manifest.set_format_version(version::kFormatVersion);
  manifest.set_name(version.name());
  manifest.set_space(version.space());
  manifest.set_metric("dot");
  manifest.set_index_type("exact");
  manifest.set_dimension(version.dimension());
  *manifest.mutable_samples() = store::PutBlob(store, version.name()).value();
  for (const internal::SegmentEntry& entry : version.segments()) {
    internal::SegmentReference& segment = *manifest.add_segments();
    *segment.mutable_blob() = store::PutBlob(store, entry.digest()).value();
    *segment.mutable_ids() = *segment.mutable_fingerprint() = segment.blob();
  }
  LOCKSTEP_CHECK(version::PublishManifest(store, manifest).ok());
}

absl::StatusOr<uint64_t> RunCollector(SimulatedCluster& cluster,
                                      const builder::ReferenceSource& get_references) {
  // The collector's parallel deletions must stay on the simulation's thread.
  const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  SimulatedStore store(cluster.bucket, cluster.scheduler, [&] {
    cluster.scheduler.RunUntil([] { return false; }, cluster.scheduler.DrawDuration(100us, 30ms));
    return cluster.bucket.is_available ? absl::OkStatus()
                                       : absl::UnavailableError("the store is down");
  });
  // The simulated table has a placeholder for the digest of a manifest.
  const auto add_manifest_digests = [&]() -> absl::StatusOr<builder::ClusterReferences> {
    LOCKSTEP_ASSIGN_OR_RETURN(builder::ClusterReferences references, get_references());
    SimulatedStore direct_store = OpenDirectStore(cluster);
    for (const std::string& name : references.versions) {
      const auto stored = version::ReadManifest(direct_store, name);
      if (stored.ok()) references.blob_digests.insert(stored->blob.digest());
    }
    return references;
  };
  const absl::StatusOr<builder::CollectionResult> result =
      builder::CollectGarbage(store, add_manifest_digests, {.min_age = 0s});
  cluster.scheduler.TraceEvent("gc: {}", result.status().ToString());
  LOCKSTEP_RETURN_IF_ERROR(result.status());

  // After a restore of etcd, only the members know what is in use.
  const internal::RoutingTable* newest = &cluster.GetTable();
  for (const auto& [name, member] : cluster.members) {
    if (member->GetTable()->number() > newest->number()) newest = member->GetTable().get();
  }
  const v1::ListReferencesResponse references = controller::ListStoreReferences(*newest);
  for (const std::string& name : references.versions()) {
    if (const absl::Status status = CheckVersionIsComplete(cluster, name); !status.ok()) {
      cluster.checker.RecordViolation(fmt::format("P9: gc damaged version {}: {}", name, status));
    }
  }
  return result->blobs.size();
}

}  // namespace lockstep::simulation
