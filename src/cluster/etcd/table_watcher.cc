#include "cluster/etcd/table_watcher.h"

#include "cluster/etcd/keys.h"

namespace lockstep::cluster {

void WatchTableKey(Coordinator& coordinator, const TableCallbacks& callbacks,
                   const std::stop_token& stop_token) {
  const auto on_change = [&](const EtcdEntry& entry) {
    if (entry.key == kTableKey) callbacks.on_value(entry.value);
  };
  const auto on_listing = [&](const EtcdListing& listing) {
    std::ranges::for_each(listing.entries, on_change);
    callbacks.on_listing();
  };
  coordinator.WatchPrefix(kTableKey, stop_token, on_listing, on_change);
}

void WatchTableCopy(Coordinator& coordinator, const TableCallbacks& callbacks,
                    const std::stop_token& stop_token) {
  std::unique_ptr<Task> table_key_watcher;
  const auto on_change = [&](const EtcdEntry& copy) {
    callbacks.on_value(copy.value);
    if (!copy.value.empty()) {
      table_key_watcher.reset();
    } else if (table_key_watcher == nullptr) {
      table_key_watcher = coordinator.GetScheduler().StartTask(
          "table-watch", std::bind_front(WatchTableKey, std::ref(coordinator), callbacks));
    }
  };
  const auto on_listing = [&](const EtcdListing& listing) {
    on_change(listing.entries.empty() ? EtcdEntry() : listing.entries.front());
    if (table_key_watcher == nullptr) callbacks.on_listing();
  };
  coordinator.WatchPrefix(kTableCopyKey, stop_token, on_listing, on_change);
}

}  // namespace lockstep::cluster
