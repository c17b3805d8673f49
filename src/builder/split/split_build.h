// A full build in three steps, for machines that share only the store. Each step can be repeated.
// Its state is kept below builds/<escaped name>/ until the version is published.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "builder/builder.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

inline constexpr std::string_view kBuildPrefix = "builds/";

// Fixes the schema, the sample queries and the quantizer. The input is the whole catalog or, with
// `total_row_count`, a uniform sample of it.
absl::Status PrepareSplitBuild(store::Store& store, const BuildOptions& options,
                               std::optional<uint64_t> total_row_count);

// Returns the schema that PrepareSplitBuild fixed for version `name`, or else its manifest.
absl::StatusOr<internal::Manifest> ReadSplitBuildManifest(store::Store& store,
                                                          const std::string& name);

// Builds the shards of `shard_list` (see ParseShardList) from an input that has all of their rows;
// other rows are ignored. The shards get the log position of this step, or else that of
// PrepareSplitBuild. Fails if the input lacks a file that PrepareSplitBuild had, or is in another
// space. See CheckWorkerInput.
absl::Status BuildSplitShards(store::Store& store, const BuildOptions& options,
                              const std::vector<std::string>& shard_list, bool trust_space = false);

// Checks that every shard was built from the current plan and from the same kind of input, that the
// rows add up, and that no id is in two shards. Then calibrates and publishes.
absl::StatusOr<version::StoredManifest> PublishSplitBuild(store::Store& store,
                                                          const BuildOptions& options,
                                                          bool trust_space = false);

struct SplitBuildReferences {
  std::vector<internal::BlobReference> blobs;
  uint64_t export_position = 0;
};

// Returns what the object `key` below kBuildPrefix needs.
absl::StatusOr<SplitBuildReferences> ReadSplitBuildReferences(store::Store& store,
                                                              const std::string& key);

}  // namespace lockstep::builder
