// Builds and publishes a version on one machine. After an error no version is published; blobs
// that were already written stay until garbage collection.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "builder/input/build_input.h"
#include "builder/manifest_builder.h"
#include "common/status.h"
#include "store/store.h"
#include "version/manifest.h"

namespace lockstep::builder {

// The lesser of 12 GiB and half of the available memory.
uint64_t GetDefaultBuildMemoryLimit();

struct BuildOptions {
  VersionOptions version;
  InputFiles files;
  // Bounds the vectors and segments in memory. Ids and tags take about 16 bytes per row more.
  uint64_t memory_limit_bytes = GetDefaultBuildMemoryLimit();
  // Makes the fallback of BuildVersion an error.
  bool requires_index = false;
};

// Builds an exact index instead of an ivf index that cannot beat it or has too few queries. A
// rebuild keeps an ivf index at any cost, and fails if that cannot meet the recall target.
absl::StatusOr<version::StoredManifest> BuildVersion(store::Store& store,
                                                     const BuildOptions& options);
// Builds the segments of all shards from `input`, in place of `options.files`, and calibrates them.
absl::StatusOr<ManifestBuilder> BuildSegments(store::Store& store, const BuildOptions& options,
                                              const BuildInput& input);

// Replaces the ascending `shards` of `base`, from which the schema comes. If `base` has probes, the
// refresh must bring the same ones.
absl::StatusOr<version::StoredManifest> BuildRefresh(store::Store& store,
                                                     const BuildOptions& options,
                                                     const version::StoredManifest& base,
                                                     const std::vector<uint32_t>& shards,
                                                     bool trust_space);

}  // namespace lockstep::builder
