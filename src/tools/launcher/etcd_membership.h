// Starts an etcd member so that it never votes from an empty log.
//
// etcd derives a member's id from its arguments, or takes it from a peer. With either value of
// --initial-cluster-state, a member that lost its disk can therefore return under its old id, and
// elect a leader that lacks committed writes.

#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/status.h"

namespace lockstep::launcher {

// Returns whether `data_directory` holds the log of an etcd member.
bool HasEtcdLog(const std::filesystem::path& data_directory);

// Returns the absolute path of `etcd_binary` or, if that is empty, of libexec/etcd beside
// `lockstep_binary`. Fails unless the file is executable.
absl::StatusOr<std::filesystem::path> FindEtcdBinary(const std::filesystem::path& etcd_binary,
                                                     const std::filesystem::path& lockstep_binary);

// Replaces this process by etcd with `arguments`, and returns only on an error. A member without a
// log first waits until one of these holds:
// - The other members of --initial-cluster are running or wait here, and those that run are a
// quorum
//   and have added it under a new id. They first remove the old ids of the waiting members, and any
//   stopped member that --initial-cluster omits. It then joins them.
// - Every other member waits here too. Together they start a new cluster.
// Unless compaction is configured, the member keeps about 5 s of history.
// The settings are read from the flags in `arguments`, or else from etcd's ETCD_* variables.
absl::Status ExecuteEtcdMember(const std::filesystem::path& etcd_binary,
                               std::vector<std::string> arguments);

}  // namespace lockstep::launcher
