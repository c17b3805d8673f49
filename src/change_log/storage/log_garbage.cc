#include "change_log/storage/log_garbage.h"

#include <ranges>
#include <set>

#include "absl/strings/escaping.h"
#include "change_log/storage/log_store.h"

namespace lockstep::change_log {
namespace {

// The inverse of version::EscapeName.
std::string UnescapeName(const std::string& escaped) {
  std::string name;
  for (size_t i = 0; i < escaped.size(); ++i) {
    if (escaped[i] == '%') {
      name += absl::HexStringToBytes(escaped.substr(i + 1, 2));
      i += 2;
    } else {
      name += escaped[i];
    }
  }
  return name;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> ListClusterNames(store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(std::string(kClustersPrefix)));
  std::set<std::string> names;
  for (const store::ObjectInfo& object : objects) {
    const std::string key = object.key.substr(kClustersPrefix.size());
    const size_t separator = key.find('/');
    if (separator == std::string::npos) continue;
    const std::string_view relative_key = std::string_view(key).substr(separator + 1);
    if (relative_key.starts_with(kEntryPrefix) || relative_key.starts_with(kCheckpointPrefix)) {
      names.insert(UnescapeName(key.substr(0, separator)));
    }
  }
  return std::vector(names.begin(), names.end());
}

absl::StatusOr<internal::LogState> ReadLogState(store::Store& store,
                                                const std::string& cluster_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const StoredLog log,
                            LogStore(GetThreadScheduler(), store, cluster_name).LoadLog());
  LOCKSTEP_RETURN_IF_ERROR(log.damage);
  return log.fold.GetState();
}

absl::StatusOr<ReplayResult> ReplayStoredChanges(store::Store& store,
                                                 const std::string& cluster_name, uint64_t position,
                                                 const ChangeVisitor& visitor) {
  const LogStore log_store(GetThreadScheduler(), store, cluster_name);
  LOCKSTEP_ASSIGN_OR_RETURN(const StoredLog log, log_store.LoadLog());
  LOCKSTEP_RETURN_IF_ERROR(log.damage);
  return log_store.MakeReader(log).ReplayChanges(position, visitor);
}

absl::StatusOr<std::vector<ReplacedObject>> ListLogGarbage(
    store::Store& store, const std::string& cluster_name,
    std::chrono::system_clock::time_point time) {
  const LogStore log_store(GetThreadScheduler(), store, cluster_name);
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogState state, ReadLogState(store, cluster_name));
  // Followers know only the checkpoints that an entry has announced.
  const std::string announced_key = GetCheckpointKey(state.history().checkpoint_position());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoints, log_store.ListObjects(kCheckpointPrefix));
  for (const store::ObjectInfo& object : std::views::reverse(checkpoints)) {
    if (object.key > announced_key || object.modification_time >= time) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, log_store.ReadObject(object.key));
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, DecodeCheckpoint(bytes));
    LOCKSTEP_ASSIGN_OR_RETURN(auto garbage, log_store.ListReplacedObjects(checkpoint));
    for (store::ObjectInfo& replaced : garbage) replaced.key.insert(0, log_store.GetPrefix());
    return garbage;
  }
  return std::vector<ReplacedObject>();
}

}  // namespace lockstep::change_log
