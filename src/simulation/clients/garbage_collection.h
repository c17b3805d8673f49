// The real garbage collector, on manifests that mirror the simulated versions.

#pragma once

#include "builder/gc/garbage_collector.h"
#include "simulation/simulated_cluster.h"

namespace lockstep::simulation {

// Writes a manifest of `version`, with one small blob per segment, to the cluster's bucket.
void PublishManifest(SimulatedCluster& cluster, const internal::VersionEntry& version);

absl::Status CheckVersionIsComplete(SimulatedCluster& cluster, const std::string& name);

// Runs the scheduler during each request to the store. Returns the number of deleted blobs, and
// records a violation if the cluster needs one of them.
absl::StatusOr<uint64_t> RunCollector(SimulatedCluster& cluster,
                                      const builder::ReferenceSource& get_references);

}  // namespace lockstep::simulation
