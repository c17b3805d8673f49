#include "tools/launcher/local_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "client/admin_client.h"
#include "common/file.h"
#include "common/process.h"
#include "common/units.h"
#include "tools/launcher/child_process.h"
#include "tools/launcher/cluster_directory.h"
#include "tools/launcher/readiness.h"

namespace lockstep::launcher {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kStartTimeout = std::chrono::minutes(3);
// A resumed cluster is announced after this long even if its replicas are still loading.
constexpr Duration kReloadTimeout = std::chrono::seconds(30);
// A restarted etcd renews the leases of killed processes, which cannot be removed until they
// expire.
constexpr Duration kLeaseExpiryTimeout = std::chrono::seconds(30);
// For each role, between SIGINT and SIGKILL. Every role tolerates SIGKILL.
constexpr Duration kStopTimeout = std::chrono::milliseconds(750);
constexpr size_t kLogTailBytes = 2000;

std::string ReadLogTail(const std::filesystem::path& path) {
  const std::string log = ReadFile(path).value_or("");
  return log.substr(log.size() - std::min(log.size(), kLogTailBytes));
}

// Fails with FAILED_PRECONDITION while the node or the router `name` holds a lease.
absl::Status RemoveProcess(client::AdminClient& admin, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto status, admin.GetStatus(/*omit_replicas=*/true));
  // RemoveNode succeeds after it has removed only one of the two roles of a server.
  const auto is_live_node = [&](const v1::NodeStatus& node) {
    return node.name() == name && node.live();
  };
  if (std::ranges::any_of(status.nodes(), is_live_node) ||
      std::ranges::count(status.routers(), name, &v1::RouterStatus::name) > 0) {
    return absl::FailedPreconditionError("its lease has not expired");
  }
  return admin.RemoveNode(name);
}

class RunningCluster : public LocalCluster {
 public:
  explicit RunningCluster(std::unique_ptr<ClusterDirectory> directory)
      : directory_(std::move(directory)) {
    RemoveClusterFile();
  }

  // Controllers stop first, so that they do not react to the other exits, and etcd stops last, so
  // that the leases are revoked and do not delay the next run.
  ~RunningCluster() override {
    RemoveClusterFile();
    for (const Role role :
         {Role::kController, Role::kRouter, Role::kServer, Role::kNode, Role::kEtcd}) {
      StopRole(role);
    }
    if (const absl::Status status = RestoreSecretFiles(directory_->previous_secrets);
        !status.ok()) {
      spdlog::warn("cannot restore the credentials of the previous run: {}", status);
    }
  }

  const std::vector<ProcessSpec>& ListProcesses() const override { return directory_->specs; }

  std::vector<std::string> ListGrpcAddresses(Role role) const override {
    return launcher::ListGrpcAddresses(directory_->specs, role);
  }

  std::filesystem::path GetClusterFilePath() const final {
    return directory_->options.directory / "cluster.json";
  }

  void KillProcess(const std::string& name) override {
    std::erase_if(children_, [&](const Child& child) { return child.spec->name == name; });
  }

  void MonitorProcesses(const std::stop_token& stop_token) override {
    while (SleepFor(kPollInterval, stop_token)) {
      std::erase_if(children_, [](const Child& child) {
        if (child.process->IsRunning()) return false;
        spdlog::warn("{} {}; its log is {}", child.spec->name, child.process->DescribeExit(),
                     child.spec->log_path.string());
        return true;
      });
    }
  }

  // Starts etcd first, because a process that finds it unreachable backs off.
  absl::Status StartProcesses(const std::stop_token& stop_token) {
    std::vector<const ProcessSpec*> members;
    std::vector<const ProcessSpec*> servers;
    for (const ProcessSpec& spec : directory_->specs) {
      (spec.role == Role::kEtcd ? members : servers).push_back(&spec);
    }
    LOCKSTEP_RETURN_IF_ERROR(StartAndWait(members, stop_token));
    return StartAndWait(servers, stop_token);
  }

  absl::Status WaitForController(const std::stop_token& stop_token) {
    client::AdminClient admin(MakeAdminOptions(stop_token));
    const TimePoint reload_deadline = Clock::now() + kReloadTimeout;
    return WaitUntilOk(stop_token, [&]() -> absl::Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto status, admin.GetStatus(/*omit_replicas=*/true));
      const absl::Status membership = CheckMembership(status, directory_->specs);
      if (!membership.ok()) return ExplainWait(membership, status);
      if (IsActiveVersionServing(status) || Clock::now() > reload_deadline) return absl::OkStatus();
      return absl::UnavailableError("the active version is loading");
    });
  }

  // Takedowns would wait for the processes of earlier runs that this one does not start.
  void RemoveDroppedProcesses(const std::stop_token& stop_token) const {
    client::AdminClient admin(MakeAdminOptions(stop_token));
    const TimePoint expiry_deadline = Clock::now() + kLeaseExpiryTimeout;
    std::error_code error;
    for (const auto& entry :
         std::filesystem::directory_iterator(directory_->options.directory / "data", error)) {
      const std::string name = entry.path().filename();
      if (std::ranges::count(directory_->specs, name, &ProcessSpec::name) > 0) continue;
      // A process that was started by hand holds this lock.
      if (!LockDirectory(entry.path()).ok()) continue;
      absl::Status status = RemoveProcess(admin, name);
      while (absl::IsFailedPrecondition(status) && Clock::now() < expiry_deadline &&
             SleepFor(kPollInterval, stop_token)) {
        status = RemoveProcess(admin, name);
      }
      if (!status.ok() && !absl::IsNotFound(status)) {
        spdlog::warn("cannot remove {}, which an earlier run started: {}", name, status);
      }
    }
  }

  absl::Status CommitSettings() {
    LOCKSTEP_RETURN_IF_ERROR(SaveClusterOptions(*directory_));
    directory_->previous_secrets.clear();
    return absl::OkStatus();
  }

  absl::Status WriteClusterFile() const {
    nlohmann::ordered_json processes;
    for (const auto& [spec, process] : children_) {
      processes.push_back({{"name", spec->name},
                           {"role", GetRoleName(spec->role)},
                           {"pid", process->GetPid()},
                           {"zone", spec->zone},
                           {"argv", spec->argv},
                           {"data_directory", spec->data_directory.string()},
                           {"log_path", spec->log_path.string()},
                           {"grpc_address", spec->grpc_address},
                           {"http_address", spec->http_address}});
    }
    const nlohmann::ordered_json cluster = {{"cluster_name", directory_->options.cluster_name},
                                            {"processes", processes}};
    return WriteFileAtomically(GetClusterFilePath(), cluster.dump(2) + "\n");
  }

 private:
  struct Child {
    const ProcessSpec* spec;
    std::unique_ptr<ChildProcess> process;
  };

  client::AdminClientOptions MakeAdminOptions(const std::stop_token& stop_token) const {
    return {.controller_addresses = ListGrpcAddresses(Role::kController),
            .security = directory_->options.security,
            .election_timeout = Duration::zero(),
            .stop_token = stop_token};
  }

  void RemoveClusterFile() const {
    std::error_code error;
    std::filesystem::remove(GetClusterFilePath(), error);
  }

  absl::Status StartAndWait(const std::vector<const ProcessSpec*>& specs,
                            const std::stop_token& stop_token) {
    for (const ProcessSpec* spec : specs) {
      LOCKSTEP_ASSIGN_OR_RETURN(auto process, ChildProcess::Start(spec->argv, spec->log_path));
      children_.push_back({spec, std::move(process)});
    }
    client::AdminClient admin(MakeAdminOptions(stop_token));
    for (const ProcessSpec* spec : specs) {
      LOCKSTEP_RETURN_IF_ERROR(WaitUntilOk(stop_token, [&]() -> absl::Status {
        absl::Status readiness = CheckProcessReadiness(*spec, directory_->secrets);
        if (readiness.ok() || spec->role == Role::kEtcd || spec->role == Role::kController) {
          return readiness;
        }
        return ExplainWait(readiness,
                           admin.GetStatus(/*omit_replicas=*/true).value_or(v1::ClusterStatus()));
      }));
    }
    return absl::OkStatus();
  }

  // Repeats `check` while it fails with UNAVAILABLE and every child runs.
  absl::Status WaitUntilOk(const std::stop_token& stop_token,
                           const std::function<absl::Status()>& check) const {
    while (true) {
      absl::Status status = check();
      if (!absl::IsUnavailable(status)) return status;
      for (const auto& [spec, process] : children_) {
        if (process->IsRunning()) continue;
        return absl::FailedPreconditionError(fmt::format(
            "{} {} while starting; {} ends with:\n{}", spec->name, process->DescribeExit(),
            spec->log_path.string(), ReadLogTail(spec->log_path)));
      }
      if (Clock::now() > start_deadline_) {
        return AddContext(status, "the cluster did not start in " + FormatDuration(kStartTimeout));
      }
      if (!SleepFor(kPollInterval, stop_token)) return absl::CancelledError("interrupted");
    }
  }

  void StopRole(Role role) {
    const auto has_role = [&](const Child& child) { return child.spec->role == role; };
    for (const Child& child : children_) {
      if (!has_role(child)) continue;
      // SIGINT skips a router's --drain-delay: no other router remains for its clients.
      child.process->SendSignal(SIGINT);
      // A paused process handles the signal only once it runs again.
      child.process->SendSignal(SIGCONT);
    }
    const TimePoint deadline = Clock::now() + kStopTimeout;
    const auto is_stopping = [&](const Child& child) {
      return has_role(child) && child.process->IsRunning();
    };
    while (std::ranges::any_of(children_, is_stopping) && Clock::now() < deadline) {
      SleepFor(kPollInterval, {});
    }
    for (const Child& child : children_) {
      if (has_role(child)) child.process->SendSignal(SIGKILL);
    }
  }

  const std::unique_ptr<ClusterDirectory> directory_;
  const TimePoint start_deadline_ = Clock::now() + kStartTimeout;
  // Declared after directory_, so that the children have ended when its lock is released.
  std::vector<Child> children_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<LocalCluster>> LocalCluster::Start(
    ClusterOptions options, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto directory, OpenClusterDirectory(std::move(options)));
  auto cluster = std::make_unique<RunningCluster>(std::move(directory));
  LOCKSTEP_RETURN_IF_ERROR(cluster->StartProcesses(stop_token));
  LOCKSTEP_RETURN_IF_ERROR(cluster->WaitForController(stop_token));
  LOCKSTEP_RETURN_IF_ERROR(cluster->CommitSettings());
  cluster->RemoveDroppedProcesses(stop_token);
  LOCKSTEP_RETURN_IF_ERROR(cluster->WriteClusterFile());
  return cluster;
}

}  // namespace lockstep::launcher
