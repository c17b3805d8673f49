// A `rollout` or `rollback` that changes nothing is recorded, because the store may have lost an
// earlier rollout that it would have replaced. No I/O.

#pragma once

#include <string>

#include "cluster/alias.h"
#include "controller/core/table_update.h"

namespace lockstep::controller {

// Records a command that has left the alias of `update` at its active version, or a
// `rollback --from version_name`. The leader adds its order.
void RecordUnchangedCommand(TableUpdate& update, internal::UnchangedCommand::Kind kind,
                            const std::string& version_name);

// Adds `command` to `state`, and keeps the last one of each kind and version.
void AddUnchangedCommand(const internal::UnchangedCommand& command,
                         internal::ControllerState& state);

// Returns whether `command`, which has left `own` as it is, would have changed `other`, the same
// alias in another table.
bool WouldChangeAlias(const internal::UnchangedCommand& command, const cluster::Alias& own,
                      const cluster::Alias& other);

}  // namespace lockstep::controller
