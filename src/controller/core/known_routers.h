// Remembers the routers without a lease. They may still answer from an old blocklist, or restart
// without etcd, so a takedown has to account for them.

#pragma once

#include <string>

#include "controller/core/table_update.h"

namespace lockstep::controller {

// `name` is the key of `report`.
internal::KnownRouter MakeKnownRouter(const std::string& name, const internal::RouterReport& report,
                                      const internal::ControllerState& state);

// Returns whether `report` comes from `router`, or from a process that cannot run beside it: one
// with its address or its lock on a data directory, or its successor after a reboot or an upgrade
// of its host.
bool IsSameRouter(const internal::KnownRouter& router, const internal::RouterReport& report);

// Updates ControllerState.routers from the reports. Must precede UpdateNodes. A router whose name
// another has taken becomes NAME@ADDRESS.
void UpdateKnownRouters(TableUpdate& update);

// Forgets the router `name` if it holds no lease, and returns whether it did.
bool RemoveKnownRouter(TableUpdate& update, const std::string& name);

}  // namespace lockstep::controller
