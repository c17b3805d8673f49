#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "common/time.h"

namespace lockstep::node {

// The routers that may hold replies of this node, by the address of their PeerService. A takedown
// learns from them of routers that no leader knows. Thread-safe.
class ConnectedRouters {
 public:
  void AddConnection(const std::string& address);
  // Requires an earlier AddConnection.
  void RemoveConnection(const std::string& address, TimePoint now);

  // See NodeReport.router_addresses.
  std::vector<std::string> ListAddresses(TimePoint now);

 private:
  struct Router {
    int connection_count = 0;
    TimePoint disconnect_time;
  };

  absl::Mutex mutex_;
  std::map<std::string, Router> routers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::node
