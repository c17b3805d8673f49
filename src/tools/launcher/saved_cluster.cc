#include "tools/launcher/saved_cluster.h"

#include <nlohmann/json.hpp>

#include "common/file.h"

namespace lockstep::launcher {
namespace {

constexpr const char* kFileName = "launcher.json";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterOptions, store_uri, cluster_name, node_count,
                                                replica_count, router_count, controller_count,
                                                etcd_member_count, index_memory_limit_bytes,
                                                min_replica_count, enable_fault_injection,
                                                node_flags, router_flags, controller_flags,
                                                server_count, server_flags, etcd_binary)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SavedCluster, options, first_ports, uses_tls)

absl::StatusOr<std::optional<SavedCluster>> ReadSavedCluster(
    const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFileName;
  const absl::StatusOr<std::string> text = ReadFile(path);
  if (absl::IsNotFound(text.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(text.status());
  try {
    return nlohmann::json::parse(*text).get<SavedCluster>();
  } catch (const nlohmann::json::exception& error) {
    return absl::DataLossError(fmt::format("cannot parse {}: {}", path.string(), error.what()));
  }
}

absl::Status WriteSavedCluster(const std::filesystem::path& directory,
                               const SavedCluster& cluster) {
  return WriteFileAtomically(directory / kFileName, nlohmann::json(cluster).dump(2) + "\n");
}

}  // namespace lockstep::launcher
