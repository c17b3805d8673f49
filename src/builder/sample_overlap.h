// Finds the items of a uniform sample without ids by their vectors. A catalog in the sample's space
// has all of them, and a part of it has its share.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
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

// Maps each vector of a sample from SelectOverlapSample to its index. The keys refer to the sample.
using SampleIndexes = absl::flat_hash_map<absl::Span<const float>, uint32_t>;

SampleIndexes IndexSample(const internal::Fingerprint& sample, uint32_t dimension);

// The rows of an input that equal a vector of a sample from SelectOverlapSample.
class SampleMatches {
 public:
  // Reads all vectors of `input`, unless `sample` is empty.
  static absl::StatusOr<SampleMatches> Find(const BuildInput& input, index::Metric metric,
                                            const internal::Fingerprint& sample);

  // Returns one of `rows` for each sampled vector that they have.
  std::vector<uint32_t> SelectRows(std::span<const uint32_t> rows) const;

  // Returns whether `input` has a sampled vector, and each of its large shards a plausible number
  // of them for a catalog of `total_row_count` rows.
  bool HasExpectedShare(const BuildInput& input, uint64_t total_row_count) const;

 private:
  size_t sample_row_count_ = 0;
  // By row: the index of its vector in the sample, or -1. Empty for an empty sample.
  std::vector<int32_t> sample_indexes_;
};

}  // namespace lockstep::builder
