#pragma once

#include <cstdint>

namespace lockstep::version {

// The only format that this program writes and serves. `migrate` converts the earlier ones.
inline constexpr uint32_t kFormatVersion = 4;

}  // namespace lockstep::version
