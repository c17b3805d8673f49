#include "node/core/connected_routers.h"

#include <ranges>

#include "cluster/blocklist/blocklist_lag.h"

namespace lockstep::node {

void ConnectedRouters::AddConnection(const std::string& address) {
  const absl::MutexLock lock(&mutex_);
  ++routers_[address].connection_count;
}

void ConnectedRouters::RemoveConnection(const std::string& address, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  Router& router = routers_.at(address);
  --router.connection_count;
  router.disconnect_time = now;
}

std::vector<std::string> ConnectedRouters::ListAddresses(TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  std::erase_if(routers_, [&](const auto& entry) {
    return entry.second.connection_count == 0 &&
           now >= entry.second.disconnect_time + cluster::kMaxBlocklistLag;
  });
  const auto addresses = routers_ | std::views::keys;
  return {addresses.begin(), addresses.end()};
}

}  // namespace lockstep::node
