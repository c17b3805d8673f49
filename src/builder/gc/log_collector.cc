#include "builder/gc/log_collector.h"

#include <algorithm>

#include "absl/strings/numbers.h"
#include "change_log/log_keys.h"
#include "change_log/storage/log_garbage.h"

namespace lockstep::builder {

absl::StatusOr<uint64_t> FindLogPositionBefore(store::Store& store, const std::string& cluster_name,
                                               std::chrono::system_clock::time_point time) {
  uint64_t highest_position = 0;
  for (const std::string_view kind : {change_log::kEntryPrefix, change_log::kCheckpointPrefix}) {
    const std::string prefix = change_log::GetClusterPrefix(cluster_name).append(kind);
    LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(prefix));
    for (const store::ObjectInfo& object : objects) {
      uint64_t position = 0;
      if (object.modification_time < time &&
          absl::SimpleAtoi(object.key.substr(prefix.size()), &position)) {
        highest_position = std::max(highest_position, position);
      }
    }
  }
  return highest_position;
}

absl::StatusOr<std::vector<store::ObjectInfo>> CollectLogGarbage(
    store::Store& store, const std::string& cluster_name,
    std::chrono::system_clock::time_point time, bool dry_run, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto garbage,
                            change_log::ListLogGarbage(store, cluster_name, time));
  for (const change_log::ReplacedObject& object : garbage) {
    if (dry_run) break;
    if (stop_token.stop_requested()) return absl::CancelledError("interrupted");
    LOCKSTEP_RETURN_IF_ERROR(change_log::RemoveLogObject(store, object.key, object.starts_term));
  }
  return std::vector<store::ObjectInfo>(garbage.begin(), garbage.end());
}

}  // namespace lockstep::builder
