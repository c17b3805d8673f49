// Probes: an encoder's output for fixed inputs, which identifies its vector space.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::version {

inline constexpr size_t kMinProbeCount = 8;
inline constexpr size_t kMaxProbeCount = 256;
// The largest distance of a probe from the recorded one, relative to the norm of that.
inline constexpr double kProbeTolerance = 0.01;

// Accepts kMinProbeCount to kMaxProbeCount finite, nonzero rows, of which at least kMinProbeCount
// differ. Fails with INVALID_ARGUMENT.
absl::Status ValidateProbes(std::span<const float> values, uint32_t dimension);

// Fails with FAILED_PRECONDITION unless `given` is one or more repetitions of the valid `recorded`
// probes, one per worker of the encoder, each row within kProbeTolerance.
absl::Status CheckProbes(std::span<const float> recorded, std::span<const float> given,
                         uint32_t dimension);

// Empty if the build was given no probes.
std::vector<float> GetProbeValues(const internal::Manifest& manifest);

}  // namespace lockstep::version
