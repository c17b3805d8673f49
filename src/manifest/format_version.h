// The format version of a manifest tells which processes can serve the version. Nodes and routers
// report the highest one that they read, and the controller stages nothing that one of them cannot.

#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace lockstep::internal {
class Manifest;
}

namespace lockstep::manifest {

// The format of release 0.1.0, whose processes report no format version.
inline constexpr uint32_t kFirstFormatVersion = 1;
// The highest format that this program reads. A builder sets it if one of the version's blobs has a
// later format. PublishManifest sets it if the manifest has a field that the first format lacks.
inline constexpr uint32_t kMaxFormatVersion = 2;

// Returns the JSON that release 0.1.0 writes for `manifest`, or nothing if the manifest needs a
// later format. That release refuses any other field, even one with its default value.
std::optional<std::string> SerializeInFirstFormat(const internal::Manifest& manifest);

}  // namespace lockstep::manifest
