#include "cluster/table_watcher.h"

#include "cluster/keys.h"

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
  // Of the last leader that was seen, whose tables the copy may lack even after it has gone.
  int64_t leader_revision = 0;
  // 0 while the copy is absent or empty.
  int64_t copy_revision = 0;
  std::unique_ptr<Task> table_key_watcher;
  const auto apply_entry = [&](const EtcdEntry& entry) {
    if (entry.key == kLeaderKey && !entry.deleted) leader_revision = entry.revision;
    if (entry.key != kTableCopyKey) return;
    copy_revision = entry.value.empty() ? 0 : entry.revision;
    callbacks.on_value(entry.value);
  };
  const auto choose_source = [&] {
    if (copy_revision != 0 && copy_revision >= leader_revision) {
      table_key_watcher.reset();
    } else if (table_key_watcher == nullptr) {
      table_key_watcher = coordinator.GetScheduler().StartTask(
          "table-watch", std::bind_front(WatchTableKey, std::ref(coordinator), callbacks));
    }
  };
  const auto on_listing = [&](const EtcdListing& listing) {
    copy_revision = 0;
    std::ranges::for_each(listing.entries, apply_entry);
    choose_source();
    if (table_key_watcher == nullptr) callbacks.on_listing();
  };
  coordinator.WatchPrefix(kLeaderKey, stop_token, on_listing, [&](const EtcdEntry& entry) {
    apply_entry(entry);
    choose_source();
  });
}

}  // namespace lockstep::cluster
