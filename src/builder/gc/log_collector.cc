#include "builder/gc/log_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "change_log/log_keys.h"
#include "change_log/storage/concurrent_calls.h"
#include "change_log/storage/log_garbage.h"

namespace lockstep::builder {
namespace {

// A full store may refuse a fence, and deleting the entry would free its key. An empty object takes
// its place, or the entry remains. The next collection replaces either with the fence.
absl::Status RemoveGarbageObject(store::Store& store, const change_log::ReplacedObject& object) {
  absl::Status status = change_log::RemoveLogObject(store, object.key, object.starts_term);
  // S3 servers have no common error for a full bucket.
  if (status.ok() || !object.starts_term) return status;
  status = store.PutObject(object.key, "", store::PutMode::kReplace);
  if (!absl::IsUnavailable(status) && !absl::IsResourceExhausted(status)) return status;
  spdlog::warn("keeping {} until the store has space: {}", object.key, status);
  return absl::OkStatus();
}

std::string_view GetDirectory(const change_log::ReplacedObject& object) {
  return std::string_view(object.key).substr(0, object.key.rfind('/'));
}

// One request at a time would remove fewer entries than a stream of writes adds. Each batch has one
// kind of object, and ends before the next one starts.
absl::Status RemoveGarbage(store::Store& store, std::span<const change_log::ReplacedObject> garbage,
                           const std::stop_token& stop_token) {
  constexpr size_t kMaxBatchSize = 128;
  while (!garbage.empty()) {
    if (stop_token.stop_requested()) return absl::CancelledError("interrupted");
    // A fence may need the space that the objects before it free.
    size_t count = 1;
    while (count < std::min(garbage.size(), kMaxBatchSize) && !garbage[0].starts_term &&
           !garbage[count].starts_term &&
           GetDirectory(garbage[count]) == GetDirectory(garbage[0])) {
      ++count;
    }
    LOCKSTEP_RETURN_IF_ERROR(change_log::CallConcurrently(
        GetThreadScheduler(), count,
        [&](size_t index) { return RemoveGarbageObject(store, garbage[index]); }));
    garbage = garbage.subspan(count);
  }
  return absl::OkStatus();
}

}  // namespace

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
  LOCKSTEP_ASSIGN_OR_RETURN(auto garbage, change_log::ListLogGarbage(store, cluster_name, time));
  // Entries come last, because only they can need a write, for which the parts free space.
  const std::string entry_prefix =
      change_log::GetClusterPrefix(cluster_name).append(change_log::kEntryPrefix);
  std::ranges::stable_partition(garbage, [&](const change_log::ReplacedObject& object) {
    return !object.key.starts_with(entry_prefix);
  });
  if (!dry_run) LOCKSTEP_RETURN_IF_ERROR(RemoveGarbage(store, garbage, stop_token));
  return std::vector<store::ObjectInfo>(garbage.begin(), garbage.end());
}

}  // namespace lockstep::builder
