#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/latest_value_worker.h"
#include "controller/leader/address_probe.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::controller {

// Removes the entry of a replaced process (see IsReplacedNode) once its address refuses
// connections. The probes run in their own task. Thread-safe.
class ReplacedNodeRemover {
 public:
  ReplacedNodeRemover(TaskScheduler& scheduler, AddressProber probe_addresses);

  // Does not block. `next` is the table that follows `current`, and is created if necessary.
  void RemoveStoppedNodes(const internal::RoutingTable& current,
                          std::optional<internal::RoutingTable>& next);

 private:
  void RunProbes(const std::set<std::string>& addresses, const std::stop_token& stop_token);

  TaskScheduler& scheduler_;
  const AddressProber probe_addresses_;
  absl::Mutex mutex_;
  std::set<std::string> refused_addresses_ ABSL_GUARDED_BY(mutex_);
  cluster::LatestValueWorker<std::set<std::string>> worker_;
};

}  // namespace lockstep::controller
