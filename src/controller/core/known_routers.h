// Remembers the routers that lost their lease. They may still answer from an old blocklist, so a
// takedown has to account for them.

#pragma once

#include <string>

#include "controller/core/table_update.h"

namespace lockstep::controller {

// Updates ControllerState.routers from the reports. A router is forgotten when it announces its
// shutdown, when another one has its address, and a day after it lost its lease.
void UpdateKnownRouters(TableUpdate& update);

// Forgets the router `name` if it holds no lease, and returns whether it did.
bool RemoveKnownRouter(TableUpdate& update, const std::string& name);

}  // namespace lockstep::controller
