#pragma once

#include <functional>
#include <stop_token>

#include "cluster/coordinator.h"

namespace lockstep::cluster {

struct TableCallbacks {
  // Receives values for DecodeTable, from two tasks and not always in order.
  std::function<void(const std::string& value)> on_value;
  // The watch has started or restarted, and `on_value` has had the current table.
  std::function<void()> on_listing;
};

// Follows the routing table in etcd until `stop_token` is stopped.
//
// etcd sends a watched value to every watcher, so a member watches the compressed copy. A leader
// writes that with its leader key and with every table. If the copy is empty, or older than the
// leader key because a controller of release 0.1.0 leads, the member watches the table itself too.
void WatchTable(Coordinator& coordinator, const TableCallbacks& callbacks,
                const std::stop_token& stop_token);

}  // namespace lockstep::cluster
