#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "builder/manifest_builder.h"
#include "builder/segment_writer.h"

namespace lockstep::builder {

// Returns a few segments that are each a uniform sample of the rows of the base segments of
// `shards`, with at most about `max_bytes` of float32 vectors in all. Calibration needs them for
// shards of cells, each of which holds the hits of few queries. The segments are numbered from
// `first_shard`.
absl::StatusOr<std::vector<EncodedSegment>> EncodeHashedSample(store::Store& store,
                                                               const ManifestBuilder& builder,
                                                               std::span<const uint32_t> shards,
                                                               uint64_t max_bytes,
                                                               uint32_t first_shard);

}  // namespace lockstep::builder
