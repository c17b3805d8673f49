// The format version of a manifest tells which processes can serve the version. Nodes and routers
// report the highest one that they read, and the controller stages nothing that one of them cannot.

#pragma once

#include <cstdint>

namespace lockstep::manifest {

// The lowest format that this program writes. Stored versions may also have formats 1 and 2. A
// process that reads only those strips variation selectors from the tags and string ids of a
// request, and would silently miss the ones that this program stores.
inline constexpr uint32_t kMinWrittenFormatVersion = 3;
// The highest format that this program reads.
inline constexpr uint32_t kMaxFormatVersion = 3;

}  // namespace lockstep::manifest
