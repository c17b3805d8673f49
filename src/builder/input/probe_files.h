// The files of --probes. Each has the probes of one or more workers of the encoder, concatenated.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::builder {

// Returns the row-major probes of the first worker, or nothing without `paths`. Fails with
// FAILED_PRECONDITION if those of another worker differ.
absl::StatusOr<std::vector<float>> ReadProbeFiles(std::span<const std::string> paths,
                                                  uint32_t dimension);

// Fails with FAILED_PRECONDITION unless every worker has the probes of `manifest`, which must have
// some. `source` names `manifest` in the message.
absl::Status CheckProbeFiles(std::span<const std::string> paths, const internal::Manifest& manifest,
                             std::string_view source);

}  // namespace lockstep::builder
