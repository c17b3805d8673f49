// After a restore of both etcd and the store, a process can return with commands that the cluster
// lacks, although the cluster has taken other commands since. No I/O.

#pragma once

#include <string>

#include "cluster/table.h"

namespace lockstep::cluster {

// Records a `drain-node` or an `undrain-node`, which is the latest of `state.command_hashes`.
void RecordDrainCommand(const std::string& node, bool draining, int64_t wall_time_ms,
                        internal::ControllerState& state);

// Returns whether the latest recorded command for `node` is a `drain-node`. A replay can record it
// before the node has joined the table.
bool HasRecordedDrain(const internal::ControllerState& state, const std::string& node);

// Keeps a removed `node` from draining if it joins again. Its commands stay recorded, because they
// would otherwise count as lost.
void CancelRecordedDrains(const std::string& node, internal::ControllerState& state);

// Returns `table`, or a copy with the drain commands of `other` that it lacks. The latest command
// for each node decides. After a replay in both directions, `command_count` differs only by the
// other commands.
TablePointer ReplayDrainCommands(const TablePointer& table, const internal::RoutingTable& other);

// Returns the table with the commands of both, or null if `candidate` needs none of `own`. Apart
// from the drain commands, it is `own` if that has every command of `candidate` and further ones,
// and `candidate` otherwise.
TablePointer MergeLostCommands(const TablePointer& own, const TablePointer& candidate);

}  // namespace lockstep::cluster
