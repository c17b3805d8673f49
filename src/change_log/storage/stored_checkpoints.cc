#include "change_log/storage/stored_checkpoints.h"

#include <map>
#include <optional>
#include <ranges>

#include "change_log/history.h"
#include "change_log/storage/concurrent_calls.h"

namespace lockstep::change_log {
namespace {

// OK, NOT_FOUND or DATA_LOSS by the key of a part. Consecutive checkpoints share most parts.
using PartStatuses = std::map<std::string, absl::Status>;

// Adds the parts of `checkpoint` that `statuses` lacks.
absl::Status CheckParts(const LogStore& store, const internal::LogCheckpoint& checkpoint,
                        PartCheck check, PartStatuses& statuses) {
  std::vector<std::pair<PartReference, absl::Status*>> new_parts;
  for (PartReference& part : ListParts(checkpoint)) {
    const auto [status, is_new] = statuses.try_emplace(part.GetKey());
    if (is_new) new_parts.emplace_back(std::move(part), &status->second);
  }
  return CallConcurrently(store.GetScheduler(), new_parts.size(), [&](size_t index) {
    const auto& [part, status] = new_parts[index];
    *status = store.CheckPart(part, check);
    return IsDamage(*status) ? absl::OkStatus() : *status;
  });
}

absl::StatusOr<internal::LogCheckpoint> ReadRecord(const LogStore& store, uint64_t position) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store.ReadObject(GetCheckpointKey(position)));
  return DecodeCheckpoint(bytes);
}

// Returns nothing if `record`, which was read from `position`, is an intact checkpoint.
absl::StatusOr<std::optional<DamagedCheckpoint>> FindDamage(
    const LogStore& store, uint64_t position, const absl::StatusOr<internal::LogCheckpoint>& record,
    PartCheck check, PartStatuses& statuses) {
  if (!record.ok()) {
    if (!IsDamage(record.status())) return record.status();
    const std::string key = GetCheckpointKey(position);
    return DamagedCheckpoint{position, {}, key, store.DescribeDamage(key, record.status())};
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckParts(store, *record, check, statuses));
  for (const PartReference& part : ListParts(*record)) {
    const std::string key = part.GetKey();
    if (statuses[key].ok()) continue;
    return DamagedCheckpoint{position, record->state().history(), key,
                             store.DescribeDamage(key, statuses[key])};
  }
  return std::nullopt;
}

// ChooseCheckpoint among `objects`.
absl::StatusOr<CheckpointChoice> ChooseListedCheckpoint(const LogStore& store,
                                                        const CheckpointFilter& filter,
                                                        std::span<const store::ObjectInfo> objects,
                                                        PartStatuses& statuses) {
  CheckpointChoice choice;
  for (const store::ObjectInfo& object : std::views::reverse(objects)) {
    const std::optional<uint64_t> position = ParsePosition(object.key, kCheckpointPrefix);
    if (!position || *position > filter.max_position ||
        object.modification_time >= filter.end_time ||
        (filter.history != nullptr && *position > filter.history->end().position())) {
      continue;
    }
    absl::StatusOr<internal::LogCheckpoint> record = ReadRecord(store, *position);
    if (record.ok() && filter.history != nullptr &&
        !ContainsPoint(*filter.history, record->state().history().end())) {
      continue;
    }
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<DamagedCheckpoint> damaged,
                              FindDamage(store, *position, record, filter.check, statuses));
    if (!damaged) {
      choice.checkpoint = *std::move(record);
      break;
    }
    choice.damaged_checkpoints.push_back(*std::move(damaged));
  }
  return choice;
}

}  // namespace

absl::StatusOr<CheckpointChoice> ChooseCheckpoint(const LogStore& store,
                                                  const CheckpointFilter& filter) {
  PartStatuses statuses;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto last_objects, store.ListLastCheckpoints());
  LOCKSTEP_ASSIGN_OR_RETURN(CheckpointChoice choice,
                            ChooseListedCheckpoint(store, filter, last_objects, statuses));
  if (choice.GetPosition() > 0 || last_objects.empty()) return choice;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(kCheckpointPrefix));
  return ChooseListedCheckpoint(store, filter, objects, statuses);
}

absl::Status CheckCheckpoint(const LogStore& store, uint64_t position) {
  if (position == 0) return absl::OkStatus();
  PartStatuses statuses;
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::optional<DamagedCheckpoint> damaged,
      FindDamage(store, position, ReadRecord(store, position), PartCheck::kSize, statuses));
  return damaged ? damaged->damage : absl::OkStatus();
}

absl::Status CopyCheckpoint(const internal::LogCheckpoint& checkpoint, const LogReader& reader,
                            const LogStore& store, PartCheck check) {
  PartStatuses statuses;
  LOCKSTEP_RETURN_IF_ERROR(CheckParts(store, checkpoint, check, statuses));
  for (const PartReference& part : ListParts(checkpoint)) {
    if (statuses[part.GetKey()].ok()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, reader.ReadPart(part));
    LOCKSTEP_RETURN_IF_ERROR(store.PutObject(part.GetKey(), bytes));
  }
  return store.PutObject(GetCheckpointKey(checkpoint.state().history().end().position()),
                         EncodeCheckpoint(checkpoint));
}

}  // namespace lockstep::change_log
