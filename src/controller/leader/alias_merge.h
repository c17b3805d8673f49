// Restores the rollouts of each alias from the tables that the store has lost.

#pragma once

#include <span>

#include "cluster/table.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/v1/admin.pb.h"
#include "store/store.h"

namespace lockstep::controller {

// Records in `table` the order of its new unchanged commands, and which aliases it changes compared
// with `previous`. `origin` is that of its entry. Returns whether an active or a staged version
// differs. Unless `is_command`, an activation keeps the order of the command that staged the
// version.
bool RecordRolloutPositions(const internal::RoutingTable& previous, const internal::Origin& origin,
                            bool is_command, internal::RoutingTable& table);

struct AliasMerge {
  // Ascending by number, and not empty.
  std::span<const cluster::TablePointer> lost_tables;
  // All tables continue the log up to this position.
  uint64_t base_position = 0;
  // The log before and after this restore.
  const internal::LogHistory& old_history;
  const internal::LogState& log;
  store::Store& store;
};

// Returns `current` with each alias from the table that changed it last. `response` gets the
// rollouts that are left out. Activations may get new epochs, above those of all tables.
absl::StatusOr<internal::RoutingTable> MergeAliases(const internal::RoutingTable& current,
                                                    const AliasMerge& merge,
                                                    v1::RestoreResponse& response);

}  // namespace lockstep::controller
