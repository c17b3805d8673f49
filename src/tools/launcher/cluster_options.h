// The settings of a cluster that runs on one machine.

#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "net/security.h"

namespace lockstep::launcher {

struct ClusterOptions {
  // Holds cluster.json, the data directories and the logs.
  std::filesystem::path directory;
  std::string store_uri;
  std::string cluster_name = "default";
  // Above 0, these servers take the place of the nodes and the routers.
  uint32_t server_count = 0;
  uint32_t node_count = 6;
  // Also the number of zones.
  uint32_t replica_count = 3;
  uint32_t router_count = 2;
  uint32_t controller_count = 2;
  uint32_t etcd_member_count = 3;
  // Per node. 0 divides 80% of the available memory among the nodes.
  uint64_t index_memory_limit_bytes = 0;
  // 0 selects the lesser of 2 and replica_count.
  uint32_t min_replica_count = 0;
  bool enable_fault_injection = false;
  // Arguments for every process of a role, such as "--threads=2". Each replaces the launcher's own
  // argument of the same name. A server also gets the node's and the router's.
  std::vector<std::string> server_flags;
  std::vector<std::string> node_flags;
  std::vector<std::string> router_flags;
  std::vector<std::string> controller_flags;
  // The certificate must be valid for 127.0.0.1, as a server and as a client.
  Security security;
  // Empty selects the running executable.
  std::filesystem::path lockstep_binary;
  // Empty selects libexec/etcd in the directory of lockstep_binary.
  std::filesystem::path etcd_binary;
};

}  // namespace lockstep::launcher
