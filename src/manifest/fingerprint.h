// The fingerprint of a shard: a hash-chosen sample of its vectors, those of the best hits of the
// sample queries, and a summary of all its rows.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/segment/segment.h"
#include "store/store.h"

namespace lockstep::manifest {

inline constexpr size_t kFingerprintRowCount = 256;

// Returns whether the summary of a segment has the row count of a tag under its name. That of any
// other tag is part of the entry without a name.
bool IsCountedTag(uint64_t tag_row_count, uint64_t segment_row_count);

internal::Fingerprint ComputeFingerprint(const index::Segment& segment,
                                         const internal::SegmentAnswers& answers);

// Returns the fingerprint of the newest delta of a shard of `manifest`. It samples only those rows
// and `deleted_ids` whose hashes are in the range of the base segment's sample, and lists the hits
// of older layers that the delta supersedes. It reads their fingerprints, and the tags and
// attributes of a shard that has dead rows.
absl::StatusOr<internal::Fingerprint> ComputeDeltaFingerprint(
    store::Store& store, const internal::Manifest& manifest, const index::Segment& segment,
    const internal::SegmentAnswers& answers, std::span<const uint64_t> deleted_ids);

// Fails with DATA_LOSS if `blob` is missing, or is not a fingerprint of `dimension`.
absl::StatusOr<internal::Fingerprint> ReadFingerprintBlob(store::Store& store,
                                                          const internal::BlobReference& blob,
                                                          uint32_t dimension);

// Returns the sampled live rows of `shard`. Its hits include dead rows. Fails
// with DATA_LOSS if a blob is missing or corrupt.
absl::StatusOr<internal::Fingerprint> ReadFingerprint(store::Store& store,
                                                      const internal::Manifest& manifest,
                                                      uint32_t shard);

// Samples the live rows of `shard` from its segments, in place of a lost fingerprint. The result
// has no hits and no summary. Fails with DATA_LOSS if a blob is missing or corrupt.
absl::StatusOr<internal::Fingerprint> ResampleShard(store::Store& store,
                                                    const internal::Manifest& manifest,
                                                    uint32_t shard);

struct ShardSample {
  internal::Fingerprint fingerprint;
  // `fingerprint` has every live row of the shard up to this sampling hash.
  uint64_t hash_limit = 0;
  // The ids of the hits of `fingerprint` for which it has only a deleted or replaced vector.
  std::vector<uint64_t> dead_hit_ids;
};

// Like ReadFingerprint, with the summary of the live rows. If that was not stored, it is computed
// from the tags and attributes of the shard.
absl::StatusOr<ShardSample> ReadSummarizedSample(store::Store& store,
                                                 const internal::Manifest& manifest,
                                                 uint32_t shard);

// Returns the counts of the live rows of `segment` apart from `omitted_ids`, without sampled ids.
// Reads the tags and attributes of the shard.
absl::StatusOr<internal::ContentSummary> SummarizeLiveRows(
    store::Store& store, const internal::SegmentReference& segment,
    std::span<const uint64_t> omitted_ids = {});

}  // namespace lockstep::manifest
