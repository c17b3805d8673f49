#include <spdlog/spdlog.h>

#include <functional>
#include <memory>
#include <vector>

#include "cli/command.h"
#include "common/process.h"
#include "tools/launcher/local_cluster.h"
#include "tools/launcher/saved_cluster.h"

namespace lockstep::cli {
namespace {

using launcher::ClusterOptions;

constexpr uint32_t kMaxNodeCount = 2000;
constexpr uint32_t kMaxProcessCount = 64;
constexpr uint32_t kMaxEtcdMemberCount = 7;

// The flags of `up`. Those that are not given take their values from the cluster being resumed.
class UpFlags {
 public:
  explicit UpFlags(CLI::App& command) : command_(command) {
    command
        .add_option("--directory", options_.directory,
                    "Holds the cluster's data and logs; a cluster that ran there is resumed")
        ->required();
    AddSavedFlag("--store", &ClusterOptions::store_uri,
                 "A directory or s3://bucket/prefix; required for a new cluster");
    AddClusterNameFlag(command, options_.cluster_name);
    MarkSaved(command.get_option("--cluster-name"), &ClusterOptions::cluster_name);
    CLI::Option* const servers =
        AddCountFlag("--servers", &ClusterOptions::server_count, kMaxNodeCount,
                     "Number of servers, in place of nodes and routers")
            ->default_str("");
    AddCountFlag("--nodes", &ClusterOptions::node_count, kMaxNodeCount, "Number of nodes")
        ->excludes(servers);
    AddCountFlag("--replicas", &ClusterOptions::replica_count, kMaxProcessCount,
                 "Replicas of each shard, and number of zones");
    AddCountFlag("--routers", &ClusterOptions::router_count, kMaxProcessCount, "Number of routers")
        ->excludes(servers);
    AddCountFlag("--controllers", &ClusterOptions::controller_count, kMaxProcessCount,
                 "Number of controllers");
    AddCountFlag("--etcd-members", &ClusterOptions::etcd_member_count, kMaxEtcdMemberCount,
                 "Number of etcd members");
    AddCountFlag("--min-replicas", &ClusterOptions::min_replica_count, kMaxProcessCount,
                 "Warm replicas that a rollout keeps of each shard")
        ->default_str("the lesser of 2 and --replicas");
    MarkSaved(AddSizeFlag(command, "--index-memory-limit", options_.index_memory_limit_bytes,
                          "Index bytes of each node"),
              &ClusterOptions::index_memory_limit_bytes)
        ->default_str("80% of memory, divided among the nodes");
    MarkSaved(command.add_flag("--enable-fault-injection", options_.enable_fault_injection,
                               "Serve POST /v1/faults on the nodes, for tests"),
              &ClusterOptions::enable_fault_injection);
    AddRoleFlag("server", &ClusterOptions::server_flags);
    AddRoleFlag("node", &ClusterOptions::node_flags);
    AddRoleFlag("router", &ClusterOptions::router_flags);
    AddRoleFlag("controller", &ClusterOptions::controller_flags);
    AddSavedFlag("--etcd-binary", &ClusterOptions::etcd_binary, "The etcd executable")
        ->default_str("libexec/etcd beside this executable");
    AddSecurityFlags(command, options_.security);
  }

  absl::StatusOr<ClusterOptions> GetOptions() {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto saved, launcher::ReadSavedCluster(options_.directory));
    if (saved) {
      for (const auto& restore_value : restorers_) restore_value(saved->options);
      if (command_.count("--nodes") + command_.count("--routers") > 0) options_.server_count = 0;
    } else if (options_.store_uri.empty()) {
      throw CLI::RequiredError("--store");
    }
    return options_;
  }

 private:
  template <typename Value>
  CLI::Option* MarkSaved(CLI::Option* flag, Value ClusterOptions::* field) {
    restorers_.emplace_back([this, flag, field](const ClusterOptions& saved) {
      if (flag->empty()) options_.*field = saved.*field;
    });
    return flag;
  }

  template <typename Value>
  CLI::Option* AddSavedFlag(const std::string& name, Value ClusterOptions::* field,
                            const std::string& description) {
    return MarkSaved(command_.add_option(name, options_.*field, description), field);
  }

  CLI::Option* AddCountFlag(const std::string& name, uint32_t ClusterOptions::* field,
                            uint32_t max_count, const std::string& description) {
    return AddSavedFlag(name, field, description)
        ->capture_default_str()
        ->check(CLI::Range(1U, max_count));
  }

  void AddRoleFlag(const std::string& role, std::vector<std::string> ClusterOptions::* field) {
    AddSavedFlag(fmt::format("--{}-flag", role), field,
                 fmt::format("An argument for every {}, such as --NAME=VALUE; repeatable", role))
        ->allow_extra_args(false);
  }

  CLI::App& command_;
  ClusterOptions options_;
  std::vector<std::function<void(const ClusterOptions&)>> restorers_;
};

absl::Status RunCluster(ClusterOptions options) {
  const std::stop_token stop_token = GetShutdownToken();
  const auto cluster = launcher::LocalCluster::Start(std::move(options), stop_token);
  if (stop_token.stop_requested()) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(cluster.status());
  for (const launcher::ProcessSpec& spec : (*cluster)->ListProcesses()) {
    if (spec.role == launcher::Role::kEtcd || spec.role == launcher::Role::kNode) continue;
    spdlog::info("{}: gRPC {}, HTTP {}", spec.name, spec.grpc_address, spec.http_address);
  }
  spdlog::info("the cluster is ready: --cluster {}", (*cluster)->GetClusterFilePath().string());
  (*cluster)->MonitorProcesses(stop_token);
  return absl::OkStatus();
}

CommandRunner ConfigureUp(CLI::App& command) {
  return [flags = std::make_shared<UpFlags>(command)]() -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(ClusterOptions options, flags->GetOptions());
    return RunCluster(std::move(options));
  };
}

const Command kUpCommand("up", "Run a whole cluster on this machine", ConfigureUp);

}  // namespace
}  // namespace lockstep::cli
