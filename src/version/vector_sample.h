// The vector sample of a shard: a hash-chosen sample of its vectors, those of the best hits of the
// sample queries, and a summary of all its rows.

#pragma once

#include <cstdint>

#include "common/status.h"
#include "index/segment/segment.h"
#include "store/store.h"

namespace lockstep::version {

inline constexpr size_t kVectorSampleRowCount = 256;

// Returns whether the summary of a segment has the row count of a tag under its name. That of any
// other tag is part of the entry without a name, and its own entry has only sampled ids.
bool IsCountedTag(uint64_t tag_row_count, uint64_t segment_row_count);

internal::VectorSample ComputeVectorSample(const index::Segment& segment,
                                           const internal::SegmentAnswers& answers);

// Fails with DATA_LOSS if `blob` is missing, or is not a vector sample of `dimension`.
absl::StatusOr<internal::VectorSample> ReadVectorSampleBlob(store::Store& store,
                                                            const internal::BlobReference& blob,
                                                            uint32_t dimension);

// Fails with DATA_LOSS if the blob is missing or corrupt.
absl::StatusOr<internal::VectorSample> ReadVectorSample(store::Store& store,
                                                        const internal::Manifest& manifest,
                                                        uint32_t shard);

// Samples the rows of `shard` from its segment, in place of a lost vector sample. The result has no
// hits and no summary. Fails with DATA_LOSS if a blob is missing or corrupt.
absl::StatusOr<internal::VectorSample> ResampleShard(store::Store& store,
                                                     const internal::Manifest& manifest,
                                                     uint32_t shard);

}  // namespace lockstep::version
