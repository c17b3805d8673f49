// Encodes the rows of one shard, and writes the result as a base segment or as a delta.

#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "builder/manifest_builder.h"
#include "builder/row_metadata.h"
#include "common/page_buffer.h"
#include "common/status.h"
#include "index/segment/segment.h"
#include "store/store.h"

namespace lockstep::builder {

struct EncodedSegment {
  PageBuffer bytes;
  // A view of `bytes`.
  std::unique_ptr<const index::Segment> segment;
};

std::span<float> ViewFloats(PageBuffer& buffer);

// `vectors` holds the row-major float32 vectors of `rows`. `known_cells` is as in SegmentInput.
absl::StatusOr<EncodedSegment> EncodeSegment(const ManifestBuilder& builder, uint32_t shard,
                                             const RowMetadata& rows, PageBuffer vectors,
                                             std::span<const uint32_t> known_cells = {});

// Makes the segment the whole content of its shard. Writes only the elements of `builder` that
// belong to that shard, so shards can be written concurrently.
absl::Status PutBaseSegment(store::Store& store, const EncodedSegment& encoded,
                            ManifestBuilder& builder);

// Appends the segment to the deltas of its shard, whose live_row_count is already the new one.
// `deleted_ids` is ascending, and has no id of the segment. As concurrent as PutBaseSegment.
absl::Status PutDelta(store::Store& store, const EncodedSegment& encoded,
                      std::span<const uint64_t> deleted_ids, ManifestBuilder& builder);

}  // namespace lockstep::builder
