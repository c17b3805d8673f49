#include "cli/flags/cluster_flags.h"

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/flags/flag_sources.h"
#include "common/file.h"
#include "net/address.h"

namespace lockstep::cli {
namespace {

absl::StatusOr<std::vector<std::string>> ReadAddresses(const std::string& cluster_file,
                                                       const std::string& role) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, ReadFile(cluster_file));
  std::vector<std::string> addresses;
  try {
    const nlohmann::json cluster = nlohmann::json::parse(text);
    for (const nlohmann::json& process : cluster.at("processes")) {
      if (process.at("role") == role || (role == "router" && process.at("role") == "server")) {
        addresses.push_back(process.at("grpc_address"));
      }
    }
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("--cluster {} is not a cluster file: {}", cluster_file, error.what()));
  }
  if (addresses.empty()) {
    return absl::InvalidArgumentError(fmt::format("--cluster {} lists no {}", cluster_file, role));
  }
  return addresses;
}

absl::StatusOr<std::vector<std::string>> GetAddresses(const std::vector<std::string>& addresses,
                                                      const ClusterFlags& flags,
                                                      const std::string& role) {
  if (GetFlagSource(*flags.command, "cluster") >
      GetFlagSource(*flags.command, role + "-addresses")) {
    return ReadAddresses(flags.cluster_file, role);
  }
  for (const std::string& address : addresses) {
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(ParseAddress(address).status(), fmt::format("--{}-addresses", role)));
  }
  if (!addresses.empty()) return addresses;
  if (flags.cluster_file.empty()) {
    return absl::InvalidArgumentError(fmt::format("--cluster or --{}-addresses is required", role));
  }
  return ReadAddresses(flags.cluster_file, role);
}

}  // namespace

void AddClusterFlags(CLI::App& command, ClusterFlags& flags) {
  flags.command = &command;
  command.add_option("--cluster", flags.cluster_file, "The cluster.json that `up` wrote");
  AddAddressListFlag(command, "--controller-addresses", flags.controller_addresses,
                     "host:port of each controller's gRPC port, separated by commas")
      ->allow_extra_args(false);
  AddAddressListFlag(command, "--router-addresses", flags.router_addresses,
                     "host:port of each router's gRPC port, separated by commas")
      ->allow_extra_args(false);
  AddSecurityFlags(command, flags.security);
}

absl::StatusOr<std::vector<std::string>> GetControllerAddresses(const ClusterFlags& flags) {
  return GetAddresses(flags.controller_addresses, flags, "controller");
}

absl::StatusOr<std::vector<std::string>> GetRouterAddresses(const ClusterFlags& flags) {
  return GetAddresses(flags.router_addresses, flags, "router");
}

}  // namespace lockstep::cli
