#pragma once

#include <cstdint>

#include "builder/manifest_builder.h"
#include "builder/upsert/change_set.h"
#include "common/page_buffer.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Returns the rows of the segments that UpdateShard may read.
uint64_t CountReadRows(const internal::SegmentReference& segment, const ShardUpdate& update);

// Writes a delta or a new base segment, and changes the elements of `changes` and `builder` that
// belong to `shard`. `vectors` holds those of the shard's rows of the input, if it has any.
absl::Status UpdateShard(store::Store& store, ChangeSet& changes, uint32_t shard,
                         PageBuffer vectors, ManifestBuilder& builder);

}  // namespace lockstep::builder
