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
// The serialized LogPoint of the last write that was reported visible.
inline constexpr const char* kVisiblePointKey = "/lockstep/visible-point";
// Followed by a process name: its serialized NodeReport or RouterReport, under its lease.
inline constexpr const char* kNodeKeyPrefix = "/lockstep/nodes/";
inline constexpr const char* kRouterKeyPrefix = "/lockstep/routers/";
// Followed by a lease id: the RouterReport of a router that is registering under that lease.
inline constexpr const char* kJoiningRouterKeyPrefix = "/lockstep/joining-routers/";
// Followed by a controller's name: the URL of its status page, under a lease of seconds. The value
// is empty once the controller has stopped in order or was removed.
inline constexpr const char* kPageKeyPrefix = "/lockstep/pages/";
// The same under a lease of a day, so that it lists dead controllers too.
inline constexpr const char* kControllerKeyPrefix = "/lockstep/controllers/";

}  // namespace lockstep::cluster
