// The choice between float32 and float16 storage (Manifest.vector_type).

#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "common/status.h"
#include "index/types.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::builder {

// Records `requested_type` in `manifest`. Without one, segments use float16 where that loses
// nothing, provided that this holds for `sample_values`. Fails if those are too small for float16.
absl::Status SetVectorType(std::optional<index::VectorType> requested_type,
                           std::span<const float> sample_values, internal::Manifest& manifest);

// Returns the type of a segment of `manifest` with the row-major `values` of `ids`, and rounds them
// to it. A vector outside the range of float16 is scaled for cosine. For the other metrics, one
// above it gives INVALID_ARGUMENT.
absl::StatusOr<index::VectorType> RoundToVectorType(const internal::Manifest& manifest,
                                                    std::span<const uint64_t> ids,
                                                    std::span<float> values);

}  // namespace lockstep::builder
