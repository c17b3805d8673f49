#include "change_log/storage/log_garbage.h"

#include <spdlog/spdlog.h>

#include <set>

#include "absl/strings/escaping.h"
#include "change_log/merge_condition.h"
#include "change_log/storage/stored_checkpoints.h"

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
  return log_store.MakeReader(log).ReplayChanges(
      position, [&](uint64_t entry_position, int64_t time_ms, const v1::Change& change) {
        const uint64_t order_position = GetOrderPosition(entry_position, change);
        return order_position > position ? visitor(order_position, time_ms, change)
                                         : absl::OkStatus();
      });
}

absl::StatusOr<std::vector<ReplacedObject>> ListLogGarbage(
    store::Store& store, const std::string& cluster_name,
    std::chrono::system_clock::time_point time, TaskScheduler& scheduler) {
  const LogStore log_store(scheduler, store, cluster_name);
  LOCKSTEP_ASSIGN_OR_RETURN(const StoredLog log, log_store.LoadLog());
  LOCKSTEP_RETURN_IF_ERROR(log.damage);
  const internal::LogHistory& history = log.fold.GetHistory();
  // Followers prefer the checkpoints that an entry has announced.
  LOCKSTEP_ASSIGN_OR_RETURN(
      const CheckpointChoice choice,
      ChooseCheckpoint(log_store, {.check = PartCheck::kDigest,
                                   .history = &history,
                                   .max_position = history.checkpoint_position(),
                                   .end_time = time}));
  for (const DamagedCheckpoint& damaged : choice.damaged_checkpoints) {
    spdlog::warn("keeping what checkpoint {} replaces, because {}; `lockstep restore` repairs that",
                 damaged.position, damaged.damage);
  }
  if (choice.GetPosition() == 0) return std::vector<ReplacedObject>();
  LOCKSTEP_ASSIGN_OR_RETURN(auto garbage, log_store.ListReplacedObjects(choice.checkpoint));
  // The newest checkpoint may derive from an earlier one, if the chosen one was incomplete then.
  std::set<std::string> used_keys;
  for (const PartReference& part : ListParts(log.checkpoint)) used_keys.insert(part.GetKey());
  std::erase_if(garbage,
                [&](const ReplacedObject& object) { return used_keys.contains(object.key); });
  for (ReplacedObject& object : garbage) object.key.insert(0, log_store.GetPrefix());
  return garbage;
}

}  // namespace lockstep::change_log
