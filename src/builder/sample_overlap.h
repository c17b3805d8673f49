// Compares the space of a part of a catalog with that of a uniform sample without ids. The part has
// its share of the sample's vectors, unless it comes from another model.

#pragma once

#include <cstdint>

#include "builder/input/build_input.h"
#include "common/status.h"

namespace lockstep::builder {

// Returns the most rows that the sample of a plan has.
size_t GetMaxPlanSampleRowCount(uint32_t dimension);

// Returns distinct nonzero vectors of `input` in random order, with their row numbers as ids.
absl::StatusOr<internal::Fingerprint> SelectOverlapSample(const BuildInput& input,
                                                          index::Metric metric);

// Returns how many of a uniform sample of `sample_row_count` rows must be among `row_count` rows.
size_t CountRequiredMatches(size_t row_count, size_t sample_row_count, uint64_t total_row_count);

// `sample` is from SelectOverlapSample, for a catalog of `total_row_count` rows. Returns whether
// `input` has one of its vectors, and each large shard of `input` a plausible number of them.
absl::StatusOr<bool> OverlapsSample(const BuildInput& input, index::Metric metric,
                                    const internal::Fingerprint& sample, uint64_t total_row_count);

}  // namespace lockstep::builder
