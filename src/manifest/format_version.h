#pragma once

#include <cstdint>

namespace lockstep::manifest {

// The only format that this program writes and serves. `migrate` converts the earlier ones.
inline constexpr uint32_t kFormatVersion = 4;

}  // namespace lockstep::manifest
