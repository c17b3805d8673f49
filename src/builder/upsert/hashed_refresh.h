// Refreshes of a version that has Manifest.refreshes_by_hash. The pipeline that builds it selects
// the rows of a refresh by the hash of their ids, so they are spread over all shards.

#pragma once

#include <cstdint>
#include <span>

#include "builder/builder.h"

namespace lockstep::builder {

// Replaces the items whose default shard is one of the ascending `shards` by the input. The version
// stores the changes as an upsert does, and is rolled out as a refresh.
absl::StatusOr<manifest::StoredManifest> BuildHashedRefresh(store::Store& store,
                                                            const BuildOptions& options,
                                                            const manifest::StoredManifest& base,
                                                            std::span<const uint32_t> shards,
                                                            bool trust_space);

}  // namespace lockstep::builder
