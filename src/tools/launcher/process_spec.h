#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep::launcher {

enum class Role { kEtcd, kController, kRouter, kNode, kServer };

// Returns the role's name in cluster.json.
std::string_view GetRoleName(Role role);

// How to run and reach one process of a local cluster.
struct ProcessSpec {
  // "<role>-<index>".
  std::string name;
  Role role = Role::kNode;
  // Empty unless the process is a node or a server.
  std::string zone;
  std::filesystem::path data_directory;
  std::filesystem::path log_path;
  // The process listens on consecutive ports from this one.
  uint16_t first_port = 0;
  std::string grpc_address;
  std::string http_address;
  // Depends on neither the environment nor the working directory.
  std::vector<std::string> argv;
};

// A server also acts as a router and as a node.
bool HasRole(const ProcessSpec& spec, Role role);

// Of the processes that act as `role`.
std::vector<std::string> ListGrpcAddresses(const std::vector<ProcessSpec>& specs, Role role);

}  // namespace lockstep::launcher
