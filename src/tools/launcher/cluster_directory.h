#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/file.h"
#include "common/status.h"
#include "tools/launcher/cluster_options.h"
#include "tools/launcher/port_reservation.h"
#include "tools/launcher/process_spec.h"
#include "tools/launcher/secrets.h"

namespace lockstep::launcher {

// A cluster's directory and ports, held exclusively until destruction.
struct ClusterDirectory {
  // With absolute paths, and with the credentials of an earlier run.
  ClusterOptions options;
  SecretPaths secrets;
  // What a failed start restores. Empty unless etcd is resumed, whose log fixes the use of TLS.
  SecretFiles previous_secrets;
  std::vector<ProcessSpec> specs;
  std::optional<File> lock;
  PortReservation ports;
};

// Creates the directory, or checks that the cluster in it can be resumed with `given_options`.
// Starts no process. Fails with FAILED_PRECONDITION if a process uses the directory.
absl::StatusOr<std::unique_ptr<ClusterDirectory>> OpenClusterDirectory(
    ClusterOptions given_options);

// Makes `cluster.options` those of later runs. Call once the cluster is ready, so that no flag that
// prevents its start is saved.
absl::Status SaveClusterOptions(const ClusterDirectory& cluster);

}  // namespace lockstep::launcher
