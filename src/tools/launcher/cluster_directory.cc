#include "tools/launcher/cluster_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/process.h"
#include "store/store.h"
#include "tools/launcher/cluster_layout.h"
#include "tools/launcher/etcd_membership.h"
#include "tools/launcher/saved_cluster.h"

namespace lockstep::launcher {
namespace {

namespace fs = std::filesystem;

absl::StatusOr<fs::path> ResolvePath(const fs::path& path) {
  std::error_code error;
  fs::path resolved = fs::absolute(path, error);
  if (!error) resolved = fs::weakly_canonical(resolved, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot resolve '" + path.string() + "'");
  return resolved;
}

absl::Status ResolvePaths(ClusterOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(options.directory, ResolvePath(options.directory));
  if (options.store_uri.find("://") == std::string::npos) {
    LOCKSTEP_ASSIGN_OR_RETURN(options.store_uri, ResolvePath(options.store_uri));
  }
  if (options.lockstep_binary.empty()) options.lockstep_binary = "/proc/self/exe";
  LOCKSTEP_ASSIGN_OR_RETURN(options.lockstep_binary, ResolvePath(options.lockstep_binary));
  LOCKSTEP_ASSIGN_OR_RETURN(options.etcd_binary,
                            FindEtcdBinary(options.etcd_binary, options.lockstep_binary));
  return absl::OkStatus();
}

bool HasEtcdData(const ProcessSpec& spec) {
  return spec.role == Role::kEtcd && HasEtcdLog(spec.data_directory);
}

// LockDirectory reports busy, but a cluster's directory does not become free by waiting.
absl::StatusOr<File> LockOrRefuse(const fs::path& directory) {
  absl::StatusOr<File> lock = LockDirectory(directory);
  if (absl::IsAborted(lock.status())) return absl::FailedPreconditionError(lock.status().message());
  return lock;
}

// etcd's log fixes the number of members and their peer URLs.
absl::Status CheckEtcdCanResume(const ClusterDirectory& cluster, const SavedCluster& saved) {
  const ClusterOptions& options = cluster.options;
  const std::string remedy = fmt::format(
      "delete {}/data/etcd-* to start a new etcd, which the controller fills from the store",
      options.directory.string());
  if (options.etcd_member_count != saved.options.etcd_member_count) {
    return absl::FailedPreconditionError(
        fmt::format("--etcd-members {} differs from the cluster's {}; {}",
                    options.etcd_member_count, saved.options.etcd_member_count, remedy));
  }
  if (options.security.certificate.empty() == saved.uses_tls) {
    return absl::FailedPreconditionError(fmt::format("the cluster's etcd was created {} TLS; {}",
                                                     saved.uses_tls ? "with" : "without", remedy));
  }
  const uint32_t intact_count = std::ranges::count_if(cluster.specs, HasEtcdData);
  if (2 * intact_count <= options.etcd_member_count) {
    return absl::FailedPreconditionError(
        fmt::format("only {} of {} etcd members have their data, which is no quorum; {}",
                    intact_count, options.etcd_member_count, remedy));
  }
  for (const ProcessSpec& spec : cluster.specs) {
    if (spec.role != Role::kEtcd || HasEtcdData(spec)) continue;
    spdlog::warn("{} has lost its data and joins etcd as a new member", spec.name);
  }
  return absl::OkStatus();
}

// Keeps the ports of the earlier run where they are free, so that clients keep their addresses.
absl::Status AssignPorts(const PortMap& saved_ports, ClusterDirectory& cluster) {
  for (ProcessSpec& spec : cluster.specs) {
    const auto saved_port = saved_ports.find(spec.name);
    if (saved_port == saved_ports.end()) continue;
    if (cluster.ports.TryReserveBlock(saved_port->second)) {
      spec.first_port = saved_port->second;
      continue;
    }
    const std::string conflict =
        fmt::format("the ports of {} ({} to {}) are in use", spec.name, saved_port->second,
                    saved_port->second + PortReservation::kPortsPerBlock - 1);
    if (spec.role == Role::kEtcd && std::ranges::any_of(cluster.specs, HasEtcdData)) {
      return absl::FailedPreconditionError(conflict);
    }
    // A process that was restarted by hand outlives the launcher and keeps its data directory.
    LOCKSTEP_RETURN_IF_ERROR(LockOrRefuse(spec.data_directory).status());
    spdlog::warn("{}; it gets new ones", conflict);
  }
  for (ProcessSpec& spec : cluster.specs) {
    if (spec.first_port != 0) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(spec.first_port, cluster.ports.ReserveAnyBlock());
  }
  return absl::OkStatus();
}

absl::Status SaveCluster(const ClusterDirectory& cluster, ClusterOptions options) {
  SavedCluster saved = {.options = std::move(options),
                        .uses_tls = !cluster.secrets.certificate.empty()};
  // The default follows the executable that resumes the cluster.
  if (FindEtcdBinary({}, saved.options.lockstep_binary).value_or("") == saved.options.etcd_binary) {
    saved.options.etcd_binary.clear();
  }
  for (const ProcessSpec& spec : cluster.specs) saved.first_ports[spec.name] = spec.first_port;
  return WriteSavedCluster(cluster.options.directory, saved);
}

// Returns the options that a later run resumes with if this one never becomes ready.
ClusterOptions GetFallbackOptions(const ClusterOptions& options,
                                  const std::optional<SavedCluster>& saved) {
  ClusterOptions fallback = saved ? saved->options : options;
  fallback.etcd_member_count = options.etcd_member_count;
  fallback.lockstep_binary = options.lockstep_binary;
  if (saved) return fallback;
  // Only the processes themselves validate these.
  for (auto* flags : {&fallback.server_flags, &fallback.node_flags, &fallback.router_flags,
                      &fallback.controller_flags}) {
    flags->clear();
  }
  return fallback;
}

}  // namespace

absl::StatusOr<std::unique_ptr<ClusterDirectory>> OpenClusterDirectory(
    ClusterOptions given_options) {
  auto cluster = std::make_unique<ClusterDirectory>();
  ClusterOptions& options = cluster->options = std::move(given_options);
  LOCKSTEP_RETURN_IF_ERROR(LoadSecrets(options.directory, options.security));
  LOCKSTEP_RETURN_IF_ERROR(ValidateClusterOptions(options));
  LOCKSTEP_RETURN_IF_ERROR(ResolvePaths(options));
  LOCKSTEP_ASSIGN_OR_RETURN(cluster->lock, LockOrRefuse(options.directory));
  cluster->specs = ListProcessSpecs(options);

  LOCKSTEP_ASSIGN_OR_RETURN(const auto saved, ReadSavedCluster(options.directory));
  if (saved && std::ranges::any_of(cluster->specs, HasEtcdData)) {
    LOCKSTEP_RETURN_IF_ERROR(CheckEtcdCanResume(*cluster, *saved));
    LOCKSTEP_ASSIGN_OR_RETURN(cluster->previous_secrets, ReadSecretFiles(options.directory));
  }
  // A cluster that is resumed can serve from its nodes' disks while the store is unreachable.
  if (!saved) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto store, store::OpenStore(options.store_uri));
    LOCKSTEP_RETURN_IF_ERROR(store->CreateIfAbsent());
  }
  LOCKSTEP_RETURN_IF_ERROR(AssignPorts(saved ? saved->first_ports : PortMap(), *cluster));
  LOCKSTEP_ASSIGN_OR_RETURN(cluster->secrets,
                            SaveSecrets(options.directory, options.security, options.store_uri));
  CompleteProcessSpecs(options, cluster->secrets,
                       {GetAvailableCoreCount(), GetAvailableMemoryBytes()}, cluster->specs);
  LOCKSTEP_RETURN_IF_ERROR(SaveCluster(*cluster, GetFallbackOptions(options, saved)));
  return cluster;
}

absl::Status SaveClusterOptions(const ClusterDirectory& cluster) {
  return SaveCluster(cluster, cluster.options);
}

}  // namespace lockstep::launcher
