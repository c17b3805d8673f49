#pragma once

#include <cstdint>
#include <span>

#include "builder/input/build_input.h"
#include "builder/manifest_builder.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Builds the segments of `shards`, writes their blobs, and sets their references and expected
// answers in `builder`. The rows of the ascending `outlier_ids` go to the outlier cell.
// Reads the vector file once for each group of shards that fits in `memory_limit_bytes`, and needs
// no temporary file. One shard alone may exceed the limit.
absl::Status BuildShards(store::Store& store, const BuildInput& input,
                         std::span<const uint32_t> shards, uint64_t memory_limit_bytes,
                         ManifestBuilder& builder, std::span<const uint64_t> outlier_ids = {});

}  // namespace lockstep::builder
