#pragma once

#include <string_view>

namespace lockstep::store {

// The last component of a key that is written and deleted to test for write access. A directory
// store writes that file in its root, because `cp` and `tar` fail on a file that vanishes.
inline constexpr std::string_view kWriteProbeName = "write-probe";

}  // namespace lockstep::store
