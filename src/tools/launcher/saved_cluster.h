// DIR/launcher.json: what a later run needs to resume the cluster in DIR.

#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "common/status.h"
#include "tools/launcher/cluster_options.h"

namespace lockstep::launcher {

// The first port of each process, by process name.
using PortMap = std::map<std::string, uint16_t>;

struct SavedCluster {
  // Without the directory, the security settings and the paths of the executables.
  ClusterOptions options;
  PortMap first_ports;
  bool uses_tls = false;
};

// Returns nullopt if no cluster has run in `directory`.
absl::StatusOr<std::optional<SavedCluster>> ReadSavedCluster(
    const std::filesystem::path& directory);

absl::Status WriteSavedCluster(const std::filesystem::path& directory, const SavedCluster& cluster);

}  // namespace lockstep::launcher
