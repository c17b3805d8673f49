#include "change_log/takedown_merge.h"

#include <spdlog/spdlog.h>

#include <atomic>

namespace lockstep::change_log {
namespace {

BlockedIds SubtractIds(BlockedIds minuend, const BlockedIds& subtrahend) {
  absl::erase_if(minuend.ids, [&](uint64_t id) { return subtrahend.ids.contains(id); });
  absl::erase_if(minuend.string_ids,
                 [&](const std::string& id) { return subtrahend.string_ids.contains(id); });
  return minuend;
}

// `log` must start at or before `position`, and so reads every entry after it.
absl::StatusOr<BlockedIds> ReadLaterAdditions(const LogReader& log, uint64_t position,
                                              const std::set<uint64_t>& skipped_terms) {
  BlockedIds added;
  LOCKSTEP_RETURN_IF_ERROR(log.ReadEntries(position, [&](const EntryPointer& entry) {
    if (skipped_terms.contains(entry->header.point().term())) return absl::OkStatus();
    for (const auto& takedown : entry->header.commands().takedowns()) added.ApplyTakedown(takedown);
    return absl::OkStatus();
  }));
  return added;
}

}  // namespace

absl::StatusOr<internal::Takedown> MergeTakedowns(TaskScheduler& scheduler, const LogStore& store,
                                                  const LogReader& log, const LogReader& fork,
                                                  uint64_t base_position,
                                                  const std::set<uint64_t>& repeated_terms) {
  LOCKSTEP_ASSIGN_OR_RETURN(BlockedIds added, fork.ReadBlockedIds(base_position));
  LOCKSTEP_ASSIGN_OR_RETURN(const BlockedIds fork_ids, fork.ReadBlockedIds());
  LOCKSTEP_ASSIGN_OR_RETURN(const BlockedIds log_ids, log.ReadBlockedIds());

  // A checkpoint has the whole list without positions, so this starts at one before the fork.
  LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoints, store.ListPositions(kCheckpointPrefix));
  const auto later_checkpoint = std::ranges::upper_bound(checkpoints, base_position);
  const uint64_t start_position =
      later_checkpoint == checkpoints.begin() ? 0 : *std::prev(later_checkpoint);
  std::atomic<bool> has_store_failed = false;
  const ObjectSource source = [&](const std::string& key, uint64_t max_size_bytes) {
    absl::StatusOr<std::string> bytes = store.ReadObject(key, max_size_bytes);
    if (!bytes.ok() && !absl::IsNotFound(bytes.status()) && !absl::IsOutOfRange(bytes.status())) {
      has_store_failed = true;
    }
    return bytes;
  };
  const auto find_removed_ids = [&]() -> absl::StatusOr<BlockedIds> {
    internal::LogHistory base = log.GetHistory();
    base.set_takedown_position(std::min(base.takedown_position(), base_position));
    LOCKSTEP_ASSIGN_OR_RETURN(
        const BlockedIds base_ids,
        LogReader(scheduler, {source}, base, start_position).ReadBlockedIds());
    if (fork.GetCheckpointPosition() > base_position) added = SubtractIds(added, base_ids);
    // Usually the fork has unblocked nothing, and a day's entries need not be read.
    const BlockedIds candidates =
        SubtractIds(repeated_terms.empty() ? base_ids : log_ids, fork_ids);
    if (candidates.ids.empty() && candidates.string_ids.empty()) return BlockedIds();
    const LogReader entries(scheduler, {source}, log.GetHistory(), start_position);
    LOCKSTEP_ASSIGN_OR_RETURN(const BlockedIds later_ids,
                              ReadLaterAdditions(entries, base_position, repeated_terms));
    return SubtractIds(candidates, later_ids);
  };
  const absl::StatusOr<BlockedIds> removed = find_removed_ids();
  internal::Takedown takedown = added.MakeTakedown();
  if (removed.ok()) {
    takedown.mutable_removed_ids()->Add(removed->ids.begin(), removed->ids.end());
    takedown.mutable_removed_string_ids()->Add(removed->string_ids.begin(),
                                               removed->string_ids.end());
  } else if (has_store_failed) {
    return removed.status();
  } else {
    spdlog::warn("ids that were unblocked since position {} may be blocked again: {}",
                 base_position, removed.status());
  }
  return takedown;
}

}  // namespace lockstep::change_log
