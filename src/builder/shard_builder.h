#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "builder/input/build_input.h"
#include "builder/manifest_builder.h"
#include "common/page_buffer.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

struct ShardTask {
  uint32_t shard = 0;
  // The rows that the task reads from the store, for the estimate of its memory.
  uint64_t stored_row_count = 0;
};

// `vectors` holds those of the shard's rows of the input, or nothing if the input has no vectors.
using ShardFunction = std::function<absl::Status(uint32_t shard, PageBuffer vectors)>;

// Calls `process_shard` concurrently for all `tasks`. Reads the vector file once for each group of
// shards that fits in `memory_limit_bytes`, and needs no temporary file. One shard alone may exceed
// the limit.
absl::Status ProcessShards(const BuildInput& input, const index::Schema& schema,
                           std::span<const ShardTask> tasks, uint64_t memory_limit_bytes,
                           const ShardFunction& process_shard);

// Builds the segments of `shards`, writes their blobs, and sets their references and expected
// answers in `builder`. The rows of the ascending `outlier_ids` go to the outlier cell.
absl::Status BuildShards(store::Store& store, const BuildInput& input,
                         std::span<const uint32_t> shards, uint64_t memory_limit_bytes,
                         ManifestBuilder& builder, std::span<const uint64_t> outlier_ids = {});

}  // namespace lockstep::builder
