#pragma once

#include <cstdint>
#include <vector>

#include "builder/input/build_input.h"
#include "builder/manifest_builder.h"
#include "builder/upsert/merge_policy.h"
#include "common/page_buffer.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// What an upsert does to one shard, besides writing the shard's rows of the input.
struct ShardUpdate {
  // Ascending, and live in the shard.
  std::vector<uint64_t> deleted_ids;
  // The rows of the input whose ids are not live in the shard.
  uint64_t added_count = 0;
  // The input omits fields, which its rows keep from the base.
  bool keeps_fields = false;
  ShardMerge merge;
};

// Returns the rows of the segments that UpdateShard may read.
uint64_t CountReadRows(const internal::SegmentReference& segment, const ShardUpdate& update);

// Writes a delta or a new base segment, and changes the elements of `builder` that belong to
// `shard`. `vectors` holds those of `input.shard_rows[shard]`, unless the input has none.
absl::Status UpdateShard(store::Store& store, const BuildInput& input, uint32_t shard,
                         const ShardUpdate& update, PageBuffer vectors, ManifestBuilder& builder);

}  // namespace lockstep::builder
