// Finds the items of a sample without ids by their vectors. A catalog in the sample's space has all
// of them, and a part of it has its share.

#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "builder/input/build_input.h"
#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::builder {

// The row number of each vector. The keys refer to the sample.
using RowsByVector = absl::flat_hash_map<absl::Span<const float>, uint64_t>;

// Omits a vector that `sample` repeats. That is a placeholder, which any model's export may have.
RowsByVector IndexDistinctVectors(const internal::VectorSample& sample, uint32_t dimension);

// Returns the rows of `input` whose vectors are in `sample`, ascending. Reads all of `input`,
// unless `sample` is empty.
absl::StatusOr<std::vector<uint32_t>> FindMatchingRows(const BuildInput& input,
                                                       const RowsByVector& sample);

}  // namespace lockstep::builder
