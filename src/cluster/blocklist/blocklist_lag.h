#pragma once

#include "common/time.h"

namespace lockstep::cluster {

// How long after every node has applied a takedown a router that has not confirmed it may still
// send a response with the item. Routers keep this limit, and the takedown waits for it.
inline constexpr Duration kMaxBlocklistLag = std::chrono::seconds(3);

}  // namespace lockstep::cluster
