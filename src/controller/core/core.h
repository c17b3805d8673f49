#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/nodes/auxiliary_replicas.h"
#include "controller/core/rollouts/rollout.h"
#include "controller/core/table_update.h"

namespace lockstep::controller {

struct Decision {
  // Unset if nothing changes. It must be committed on the condition that the stored table is still
  // the snapshot's and that this controller still leads.
  std::optional<internal::RoutingTable> table;
  // `table` has a command, an activation or the end of a rollout. It must be durable in the log
  // before any process sees it.
  bool must_be_logged = false;
  // The routers whose leases to revoke, because they did not confirm an activation in time.
  std::vector<std::string> expired_routers;
  Progress progress;
  // Set for a command.
  v1::CommandResponse response;
};

// One of the functions in commands.h.
using CommandFunction = std::function<CommandResult(TableUpdate&)>;

// The decisions of one leader during one term. It does no I/O and reads no clock, and the only
// state that it keeps between calls is timers, averages and a cache. Not thread-safe.
class Core {
 public:
  explicit Core(CoreOptions options) : options_(options) {}

  Decision ComputeDecision(const Snapshot& snapshot);

  // Applies the command and its immediate consequences as one table. A request id that has been
  // applied before changes nothing and gets the same response.
  absl::StatusOr<Decision> ApplyCommand(const Snapshot& snapshot, const v1::CommandHeader& header,
                                        const CommandFunction& command);

  // Returns an update that reflects the reports and refers to `snapshot`.
  TableUpdate BeginUpdate(const Snapshot& snapshot);

 private:
  Decision FinishUpdate(const Snapshot& snapshot, TableUpdate update);

  CoreOptions options_;
  Observations observations_;
  AliasPlanners planners_;
  AuxiliaryPlanner auxiliary_planner_;
};

absl::Status CheckCommandHeader(const internal::RoutingTable& table,
                                const v1::CommandHeader& header);

// Returns whether each epoch after `epoch` has activated a version of another alias.
bool IsUnchangedSince(const cluster::Alias& alias, uint64_t epoch);

// A command with `request_id` then changes nothing, and returns `response`.
void RecordAppliedCommand(TableUpdate& update, const std::string& request_id,
                          const v1::CommandResponse& response);

// Returns null unless the command with `request_id` is among the recently applied ones.
const internal::AppliedCommand* FindAppliedCommand(const internal::RoutingTable& table,
                                                   const std::string& request_id);

}  // namespace lockstep::controller
