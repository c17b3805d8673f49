// The keys of a log's objects. All but the cluster's prefix are relative to that prefix.

#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "lockstep/internal/manifest.pb.h"
#include "version/names.h"

namespace lockstep::change_log {

inline constexpr std::string_view kClustersPrefix = "clusters/";
inline constexpr std::string_view kEntryPrefix = "log/";
inline constexpr std::string_view kCheckpointPrefix = "checkpoints/";
inline constexpr std::string_view kPartPrefix = "parts/";
// Entries beyond a gap that no process could fill. Nothing reads them.
inline constexpr std::string_view kOrphanPrefix = "orphans/";

inline std::string GetClusterPrefix(std::string_view cluster_name) {
  return fmt::format("{}{}/", kClustersPrefix, version::EscapeName(cluster_name));
}

inline std::string GetEntryKey(uint64_t position) {
  return fmt::format("{}{:020}", kEntryPrefix, position);
}

inline std::string GetCheckpointKey(uint64_t position) {
  return fmt::format("{}{:020}", kCheckpointPrefix, position);
}

// One object that a checkpoint refers to.
struct PartReference {
  // Keeps a new part from having the key of an old one that gc is deleting.
  uint64_t position = 0;
  internal::BlobReference blob;

  std::string GetKey() const {
    return fmt::format("{}{:020}-{}", kPartPrefix, position, blob.digest());
  }
};

}  // namespace lockstep::change_log
