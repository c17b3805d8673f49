#pragma once

#include <cstdint>
#include <vector>

#include "builder/segment/segment_writer.h"
#include "common/status.h"
#include "lockstep/internal/legacy.pb.h"
#include "store/store.h"

namespace lockstep::migration {

// The base segment or one delta of a shard.
struct ShardLayer {
  builder::EncodedSegment content;
  // Those whose ids no later delta has or deletes.
  std::vector<uint32_t> live_rows;
};

// Returns the deltas, newest first, and then the base segment. Fails with DATA_LOSS.
absl::StatusOr<std::vector<ShardLayer>> ReadShardLayers(store::Store& store,
                                                        const legacy::Shard& shard);

// Returns the ids that the shard's deltas have or delete.
absl::StatusOr<std::vector<uint64_t>> ReadDeltaIds(store::Store& store, const legacy::Shard& shard);

}  // namespace lockstep::migration
