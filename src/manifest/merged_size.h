#pragma once

#include <cstdint>

namespace lockstep::manifest {

// Returns the bytes that a segment or a delta adds to index::MergedLists, or a little more, from
// the `recorded_bytes` of a manifest with `format_version` and `dimension`.
uint64_t ConvertMergedSize(uint32_t format_version, uint32_t dimension, uint64_t recorded_bytes);

}  // namespace lockstep::manifest
