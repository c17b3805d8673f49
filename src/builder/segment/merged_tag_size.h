// A segment stores a tag as a bitmap or as row numbers, whichever is smaller. Merged lists choose
// one form for all their segments, so a tag whose share differs between shards grows in a merge.

#pragma once

#include <cstdint>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "index/quantizer.h"
#include "version/manifest.h"

namespace lockstep::builder {

// The `merged_size_bytes` of segments, by digest.
using MergedSizes = absl::flat_hash_map<std::string, uint64_t>;

MergedSizes ListMergedSizes(const internal::Manifest& manifest);

// Adds the growth of the tags to the `merged_size_bytes` of the new segments of
// `manifest`. A segment in `base_sizes` gets its size from there. `quantizer` is null for `exact`.
absl::Status AddMergedTagSizes(store::Store& store, const MergedSizes& base_sizes,
                               const index::Quantizer* quantizer, internal::Manifest& manifest);

}  // namespace lockstep::builder
