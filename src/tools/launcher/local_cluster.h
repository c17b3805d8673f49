#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "common/status.h"
#include "tools/launcher/cluster_options.h"
#include "tools/launcher/process_spec.h"

namespace lockstep::launcher {

// A whole cluster (etcd members, controllers, routers and nodes) as child processes on loopback
// ports. It restarts nothing. Destruction stops the children and removes cluster.json. The kernel
// kills the children if the thread that called Start ends first. Not thread-safe.
class LocalCluster {
 public:
  // Starts the cluster in options.directory, or resumes the one that is there, and writes
  // cluster.json once every process accepts requests. Fails with CANCELLED if `stop_token` is
  // stopped before that.
  static absl::StatusOr<std::unique_ptr<LocalCluster>> Start(ClusterOptions options,
                                                             const std::stop_token& stop_token);
  virtual ~LocalCluster() = default;

  virtual const std::vector<ProcessSpec>& ListProcesses() const = 0;
  virtual std::vector<std::string> ListGrpcAddresses(Role role) const = 0;
  virtual std::filesystem::path GetClusterFilePath() const = 0;

  // Sends SIGKILL to the process named `name`, such as "node-0", and waits for it to end.
  virtual void KillProcess(const std::string& name) = 0;

  // Reaps and logs the children that exit, until `stop_token` is stopped.
  virtual void MonitorProcesses(const std::stop_token& stop_token) = 0;
};

}  // namespace lockstep::launcher
