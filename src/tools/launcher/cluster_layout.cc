#include "tools/launcher/cluster_layout.h"

#include <algorithm>

#include "absl/strings/str_join.h"
#include "net/address.h"

namespace lockstep::launcher {
namespace {

using Arguments = std::vector<std::string>;

// Offsets from ProcessSpec::first_port. etcd serves /health and /metrics on its HTTP port.
constexpr uint16_t kGrpcPortOffset = 0;
constexpr uint16_t kHttpPortOffset = 1;
// etcd's and a router's peer port, a controller's log port, and a node's or a server's query port.
constexpr uint16_t kInternalPortOffset = 2;

constexpr double kIndexMemoryFraction = 0.8;
// The routers together get one thread for this many cores; the nodes get one for each core.
constexpr uint32_t kCoresPerRouterThread = 4;

template <typename Value>
std::string FormatFlag(std::string_view name, const Value& value) {
  return fmt::format("--{}={}", name, value);
}

std::string_view GetFlagName(std::string_view flag) { return flag.substr(0, flag.find('=')); }

std::string GetAddress(const ProcessSpec& spec, uint16_t port_offset) {
  return FormatAddress({.port = static_cast<uint16_t>(spec.first_port + port_offset)});
}

std::string GetEtcdPeerUrl(const ProcessSpec& member, const SecretPaths& secrets) {
  return FormatUrl(GetAddress(member, kInternalPortOffset), secrets);
}

uint32_t DivideRoundingUp(uint32_t dividend, uint32_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

void AppendArguments(Arguments& arguments, const Arguments& appended) {
  arguments.insert(arguments.end(), appended.begin(), appended.end());
}

Arguments MakeEtcdArgv(const ClusterOptions& options, const SecretPaths& secrets,
                       const std::vector<ProcessSpec>& specs, const ProcessSpec& spec) {
  Arguments members;
  for (const ProcessSpec& member : specs) {
    if (member.role != Role::kEtcd) continue;
    members.push_back(fmt::format("{}={}", member.name, GetEtcdPeerUrl(member, secrets)));
  }
  Arguments argv = {
      options.lockstep_binary.string(),
      "etcd",
      FormatFlag("etcd-binary", options.etcd_binary.string()),
      "--",
      FormatFlag("name", spec.name),
      FormatFlag("data-dir", spec.data_directory.string()),
      FormatFlag("listen-client-urls", FormatUrl(spec.grpc_address, secrets)),
      FormatFlag("advertise-client-urls", FormatUrl(spec.grpc_address, secrets)),
      FormatFlag("listen-metrics-urls", "http://" + spec.http_address),
      FormatFlag("listen-peer-urls", GetEtcdPeerUrl(spec, secrets)),
      FormatFlag("initial-advertise-peer-urls", GetEtcdPeerUrl(spec, secrets)),
      FormatFlag("initial-cluster", absl::StrJoin(members, ",")),
      FormatFlag("initial-cluster-token", options.directory.string()),
      "--snapshot-count=1000",
      // A member that returns from a pause does not depose the leader.
      "--pre-vote",
      "--logger=zap",
  };
  if (!secrets.certificate.empty()) {
    for (const std::string prefix : {"", "peer-"}) {
      AppendArguments(
          argv, {FormatFlag(prefix + "cert-file", secrets.certificate.string()),
                 FormatFlag(prefix + "key-file", secrets.private_key.string()),
                 FormatFlag(prefix + "trusted-ca-file", secrets.certificate_authority.string()),
                 FormatFlag(prefix + "client-cert-auth", true)});
    }
  }
  return argv;
}

// Servers count as nodes.
uint32_t GetNodeCount(const ClusterOptions& options) {
  return options.server_count > 0 ? options.server_count : options.node_count;
}

// Each of `overrides` replaces the flag of the same name.
void OverrideFlags(Arguments& flags, const Arguments& overrides) {
  std::erase_if(flags, [&](const std::string& flag) {
    return std::ranges::find(overrides, GetFlagName(flag), GetFlagName) != overrides.end();
  });
  AppendArguments(flags, overrides);
}

Arguments ListRoleFlags(const ClusterOptions& options, const MachineResources& machine,
                        const ProcessSpec& spec) {
  const uint16_t internal_port = spec.first_port + kInternalPortOffset;
  if (spec.role == Role::kController) {
    return {FormatFlag("replicas", options.replica_count),
            FormatFlag("min-replicas", options.min_replica_count != 0
                                           ? options.min_replica_count
                                           : std::min(2U, options.replica_count)),
            FormatFlag("log-port", internal_port)};
  }
  if (spec.role == Role::kRouter) {
    return {FormatFlag("peer-port", internal_port),
            FormatFlag("threads", DivideRoundingUp(machine.core_count,
                                                   kCoresPerRouterThread * options.router_count))};
  }
  const uint32_t node_count = GetNodeCount(options);
  const auto memory_share_bytes =
      static_cast<uint64_t>(kIndexMemoryFraction * machine.memory_bytes / node_count);
  Arguments flags = {
      FormatFlag("query-port", internal_port),
      FormatFlag("zone", spec.zone),
      FormatFlag("threads", DivideRoundingUp(machine.core_count, node_count)),
      FormatFlag("index-memory-limit", options.index_memory_limit_bytes != 0
                                           ? options.index_memory_limit_bytes
                                           : memory_share_bytes),
  };
  if (options.enable_fault_injection) flags.emplace_back("--enable-fault-injection");
  return flags;
}

Arguments MakeServerArgv(const ClusterOptions& options, const SecretPaths& secrets,
                         const MachineResources& machine, const Arguments& etcd_endpoints,
                         const ProcessSpec& spec) {
  Arguments flags = {
      FormatFlag("name", spec.name),
      FormatFlag("data-directory", spec.data_directory.string()),
      FormatFlag("store", options.store_uri),
      FormatFlag("cluster-name", options.cluster_name),
      FormatFlag("etcd-endpoints", absl::StrJoin(etcd_endpoints, ",")),
      FormatFlag("grpc-port", spec.first_port + kGrpcPortOffset),
      FormatFlag("http-port", spec.first_port + kHttpPortOffset),
  };
  AppendArguments(flags, ListRoleFlags(options, machine, spec));
  AppendArguments(flags, ListSecurityFlags(secrets));
  if (spec.role == Role::kController) OverrideFlags(flags, options.controller_flags);
  if (HasRole(spec, Role::kRouter)) OverrideFlags(flags, options.router_flags);
  if (HasRole(spec, Role::kNode)) OverrideFlags(flags, options.node_flags);
  if (spec.role == Role::kServer) OverrideFlags(flags, options.server_flags);

  Arguments argv;
  if (!secrets.store_environment.empty()) {
    argv = {"/bin/sh", "-c", R"(. "$0" && exec "$@")", secrets.store_environment.string()};
  }
  AppendArguments(argv, {options.lockstep_binary.string(), std::string(GetRoleName(spec.role))});
  AppendArguments(argv, flags);
  return argv;
}

}  // namespace

std::string FormatUrl(const std::string& address, const SecretPaths& secrets) {
  return (secrets.certificate.empty() ? "http://" : "https://") + address;
}

absl::Status ValidateClusterOptions(const ClusterOptions& options) {
  if (options.store_uri.empty()) return absl::InvalidArgumentError("--store is required");
  if (GetNodeCount(options) < options.replica_count) {
    return absl::InvalidArgumentError(
        fmt::format("--{0}s {1} is less than --replicas {2}: each zone needs a {0}",
                    options.server_count > 0 ? "server" : "node", GetNodeCount(options),
                    options.replica_count));
  }
  if (options.min_replica_count > options.replica_count) {
    return absl::InvalidArgumentError(fmt::format("--min-replicas {} exceeds --replicas {}",
                                                  options.min_replica_count,
                                                  options.replica_count));
  }
  const Security& security = options.security;
  if (security.certificate.empty() != security.private_key.empty() ||
      security.certificate.empty() != security.certificate_authority.empty()) {
    return absl::InvalidArgumentError(
        "--tls-certificate, --tls-key and --tls-ca must be given together");
  }
  return absl::OkStatus();
}

std::vector<ProcessSpec> ListProcessSpecs(const ClusterOptions& options) {
  std::vector<ProcessSpec> specs;
  const bool has_servers = options.server_count > 0;
  for (const auto& [role, count] :
       {std::pair(Role::kEtcd, options.etcd_member_count),
        std::pair(Role::kController, options.controller_count),
        std::pair(Role::kRouter, has_servers ? 0 : options.router_count),
        std::pair(has_servers ? Role::kServer : Role::kNode, GetNodeCount(options))}) {
    for (uint32_t index = 0; index < count; ++index) {
      const std::string name = fmt::format("{}-{}", GetRoleName(role), index);
      specs.push_back({
          .name = name,
          .role = role,
          .zone = role == Role::kNode || role == Role::kServer
                      ? fmt::format("zone-{}", index % options.replica_count)
                      : "",
          .data_directory = options.directory / "data" / name,
          .log_path = options.directory / "logs" / (name + ".log"),
      });
    }
  }
  return specs;
}

void CompleteProcessSpecs(const ClusterOptions& options, const SecretPaths& secrets,
                          const MachineResources& machine, std::vector<ProcessSpec>& specs) {
  for (ProcessSpec& spec : specs) {
    spec.grpc_address = GetAddress(spec, kGrpcPortOffset);
    spec.http_address = GetAddress(spec, kHttpPortOffset);
  }
  const Arguments etcd_endpoints = ListGrpcAddresses(specs, Role::kEtcd);
  for (ProcessSpec& spec : specs) {
    spec.argv = spec.role == Role::kEtcd
                    ? MakeEtcdArgv(options, secrets, specs, spec)
                    : MakeServerArgv(options, secrets, machine, etcd_endpoints, spec);
  }
}

}  // namespace lockstep::launcher
