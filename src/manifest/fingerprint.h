// The fingerprint of a shard: a hash-chosen sample of its vectors, those of the best hits of the
// sample queries, and a summary of all its rows.

#pragma once

#include <cstdint>
#include <span>

#include "common/status.h"
#include "index/segment/segment.h"
#include "store/store.h"

namespace lockstep::manifest {

inline constexpr size_t kFingerprintRowCount = 256;

internal::Fingerprint ComputeFingerprint(const index::Segment& segment,
                                         const internal::SegmentAnswers& answers);

// Returns the fingerprint of a delta of `manifest`. It samples only those rows and `deleted_ids`
// whose hashes are in the range of the base segment's sample, which it reads.
absl::StatusOr<internal::Fingerprint> ComputeDeltaFingerprint(
    store::Store& store, const internal::Manifest& manifest, const index::Segment& segment,
    const internal::SegmentAnswers& answers, std::span<const uint64_t> deleted_ids);

// The result has every live row of the shard up to the largest sampling hash in it. Its hits and
// its summary include dead rows. Fails with DATA_LOSS if a blob is missing or corrupt.
absl::StatusOr<internal::Fingerprint> ReadFingerprint(store::Store& store,
                                                      const internal::Manifest& manifest,
                                                      uint32_t shard);

}  // namespace lockstep::manifest
