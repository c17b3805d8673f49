// The flags by which a command finds a running cluster.

#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "common/status.h"
#include "net/security.h"

namespace lockstep::cli {

struct ClusterFlags {
  // The cluster.json that `lockstep up` writes.
  std::string cluster_file;
  std::vector<std::string> controller_addresses;
  std::vector<std::string> router_addresses;
  Security security;
  // The command that has the flags.
  const CLI::App* command = nullptr;
};

// Adds --cluster, --controller-addresses, --router-addresses and the security flags. `flags` must
// outlive `command`.
void AddClusterFlags(CLI::App& command, ClusterFlags& flags);

// Both return at least one gRPC address: those of the address flag, unless --cluster comes from a
// source of higher precedence.
absl::StatusOr<std::vector<std::string>> GetControllerAddresses(const ClusterFlags& flags);
absl::StatusOr<std::vector<std::string>> GetRouterAddresses(const ClusterFlags& flags);

}  // namespace lockstep::cli
