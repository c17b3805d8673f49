// The statistics of a segment that the content gate compares.

#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "common/status.h"
#include "index/segment/segment.h"
#include "store/store.h"

namespace lockstep::manifest {

inline constexpr int32_t kZeroNormBucket = std::numeric_limits<int32_t>::min();
inline constexpr int32_t kNormBucketsPerOctave = 4;

// Returns the index of the ContentSummary.NormBucket of `vector`.
int32_t GetNormBucket(std::span<const float> vector);

// `sampled_rows` are the rows of the segment's fingerprint.
internal::ContentSummary SummarizeSegment(const index::Segment& segment,
                                          std::span<const uint32_t> sampled_rows);

// Returns a summary with only the tag counts, for a segment whose fingerprint has no summary. Reads
// the tag dictionary, not the rest of the segment.
absl::StatusOr<internal::ContentSummary> ReadTagSummary(store::Store& store,
                                                        const internal::SegmentReference& segment);

}  // namespace lockstep::manifest
