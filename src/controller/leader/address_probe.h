// Finds out whether a process still runs at an address, when it holds no lease.

#pragma once

#include <functional>
#include <set>
#include <string>

namespace lockstep::controller {

// An address in neither set has not responded in time, so nothing is known about it.
struct ProbeResult {
  // A process listens there. It may be paused.
  std::set<std::string> open_addresses;
  // The host is up, and no process listens there.
  std::set<std::string> refused_addresses;
};
using AddressProber = std::function<ProbeResult(const std::set<std::string>& addresses)>;

// Opens a TCP connection to each host:port, concurrently, and sends nothing.
ProbeResult ProbeAddresses(const std::set<std::string>& addresses);

}  // namespace lockstep::controller
