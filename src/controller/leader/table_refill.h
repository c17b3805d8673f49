// Derives etcd's table from the log's. No I/O.
//
// The log has the table of every command and activation. The placement changes between those reach
// only etcd, the nodes and the routers, so the newest of their copies supplies the placement.

#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "cluster/table.h"
#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::controller {

struct LoggedTable {
  // Has the log's cluster id, and the point of its own entry. Empty if the log has no table.
  internal::RoutingTable table;
  // The `log_point` of the table from which it was computed.
  internal::LogPoint base_point;
};

// Fails with DATA_LOSS.
absl::StatusOr<LoggedTable> ParseLoggedTable(const internal::LogState& log);

// Returns whether `table` is `logged`, or differs from it only by later placement changes.
bool IncludesLoggedTable(const internal::RoutingTable& table, const LoggedTable& logged);

// Returns the successor of `current`, which is in an intact etcd, after the leader's own append of
// `logged` has ended late. Returns nothing if `logged` was not computed from `current` or from one
// of its predecessors.
std::optional<internal::RoutingTable> MakeDelayedTable(const LoggedTable& logged,
                                                       const internal::RoutingTable& current);

// Returns the table that has the commands of `logged` and the newest placement among `copies`, with
// a number above `highest_number` and those of `copies`.
internal::RoutingTable MakeRefillTable(const LoggedTable& logged,
                                       std::span<const cluster::TablePointer> copies,
                                       uint64_t highest_number);

void CopyDrain(const internal::NodeEntry& source, internal::NodeEntry& node);

// Gives `table` a number that no process has, and makes the core disregard all earlier reports.
void RenumberTable(uint64_t highest_number, internal::RoutingTable& table);

}  // namespace lockstep::controller
