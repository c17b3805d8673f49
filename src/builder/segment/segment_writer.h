// Encodes the rows of one shard, and writes the result to the store.

#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "builder/manifest_builder.h"
#include "builder/segment/row_metadata.h"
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
absl::Status PutSegment(store::Store& store, const EncodedSegment& encoded,
                        ManifestBuilder& builder);

}  // namespace lockstep::builder
