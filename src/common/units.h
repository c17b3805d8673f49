// The text forms of durations ("250ms", "2m") and sizes ("4GiB").

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/time.h"

namespace lockstep {

// Refuses negative durations and durations above 100 years.
absl::StatusOr<Duration> ParseDuration(std::string_view text);
std::string FormatDuration(Duration duration);

// Accepts a byte count, or a number with a decimal (kB to TB) or binary (KiB to TiB) unit.
absl::StatusOr<uint64_t> ParseSize(std::string_view text);
// Rounds to one decimal of a binary unit.
std::string FormatSize(uint64_t size_bytes);

}  // namespace lockstep
