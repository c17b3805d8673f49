#pragma once

#include <functional>
#include <stop_token>

#include "cluster/etcd/coordinator.h"

namespace lockstep::cluster {

struct TableCallbacks {
  // Receives values for DecodeTable, from two tasks and not always in order.
  std::function<void(const std::string& value)> on_value;
  // The watch has started or restarted, and `on_value` has had the current table.
  std::function<void()> on_listing;
};

// Both follow the routing table in etcd until `stop_token` is stopped.
void WatchTableKey(Coordinator& coordinator, const TableCallbacks& callbacks,
                   const std::stop_token& stop_token);

// etcd sends a watched value to every watcher, so nodes watch the compressed copy. A leader writes
// that with or shortly after every table. While the copy is absent or empty, this watches the table
// key too.
void WatchTableCopy(Coordinator& coordinator, const TableCallbacks& callbacks,
                    const std::stop_token& stop_token);

}  // namespace lockstep::cluster
