// The format version of a manifest tells which processes can serve the version. Nodes and routers
// report the highest one that they read, and the controller stages nothing that one of them cannot.

#pragma once

#include <cstdint>

namespace lockstep::manifest {

// The lowest format that this program writes. Stored versions may also have format 1.
inline constexpr uint32_t kMinWrittenFormatVersion = 2;
// The highest format that this program reads: that of `ivf` segments without codes.
inline constexpr uint32_t kMaxFormatVersion = 3;

}  // namespace lockstep::manifest
