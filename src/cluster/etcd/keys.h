// The etcd keys of a cluster.

#pragma once

namespace lockstep::cluster {

inline constexpr const char* kKeyPrefix = "/lockstep/";
// The RoutingTable, as in table_codec.h.
inline constexpr const char* kTableKey = "/lockstep/table";
// The elected controller, under its lease.
inline constexpr const char* kLeaderKey = "/lockstep/leader";
// The compressed copy of the table.
inline constexpr const char* kTableCopyKey = "/lockstep/leader-table";
// Followed by a process name: its serialized NodeReport or RouterReport, under its lease.
inline constexpr const char* kNodeKeyPrefix = "/lockstep/nodes/";
inline constexpr const char* kRouterKeyPrefix = "/lockstep/routers/";

}  // namespace lockstep::cluster
