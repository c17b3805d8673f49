#pragma once

#include <string>

#include "common/time.h"

namespace lockstep {

// Returns whether every endpoint of the host:port `address` refuses a TCP connection within
// `timeout`, which shows that its host is up and that no process listens there. Blocks.
bool IsConnectionRefused(const std::string& address, Duration timeout);

}  // namespace lockstep
