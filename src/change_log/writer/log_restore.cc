#include "change_log/writer/log_restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "change_log/change_values.h"
#include "change_log/compaction.h"
#include "change_log/history.h"
#include "change_log/storage/log_repair.h"
#include "change_log/takedown_merge.h"

namespace lockstep::change_log {
namespace {

constexpr uint64_t kMaxMergeEntryBytes = 64 << 20;

using ItemRecords = std::map<std::string, std::vector<internal::ChangeRecord>>;

// An earlier restore may have merged the start of `fork`, which is older than its rest. Returns the
// terms of those merges.
std::set<uint64_t> ListRepeatedTerms(const LogReader& log, const LogReader& fork) {
  std::set<uint64_t> terms;
  for (const internal::MergedFork& merged : log.GetHistory().merged_forks()) {
    if (ContainsPoint(fork.GetHistory(), *merged.term_ends().rbegin())) {
      terms.insert(merged.merge_term());
    }
  }
  return terms;
}

// Returns, for each item that `fork` changed after `base_position`, those changes and then the ones
// of `log`, which supersede them.
absl::StatusOr<ItemRecords> MergeChanges(const LogReader& log, const LogReader& fork,
                                         uint64_t base_position) {
  ItemRecords items;
  // The changes that supersede the fork's may be deleted. Every kept version was then exported
  // after the fork ended, and an export replaces what earlier changes set.
  if (log.GetHistory().truncated_position() > base_position) {
    spdlog::warn("every version was exported after the lost entries; merging only their takedowns");
    return items;
  }
  const auto add_fork_change = [&](uint64_t, int64_t, const v1::Change& change) {
    *items[GetChangeId(change)].emplace_back().mutable_change() = change;
    return absl::OkStatus();
  };
  const uint64_t start_position = std::max(base_position, fork.GetHistory().truncated_position());
  LOCKSTEP_RETURN_IF_ERROR(fork.ReplayChanges(start_position, add_fork_change).status());
  const std::set<uint64_t> repeated_terms = ListRepeatedTerms(log, fork);
  const auto add_later_change = [&](uint64_t position, int64_t, const v1::Change& change) {
    const auto item = items.find(GetChangeId(change));
    if (item != items.end() &&
        !repeated_terms.contains(GetPoint(log.GetHistory(), position).term())) {
      *item->second.emplace_back().mutable_change() = change;
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(log.ReplayChanges(base_position, add_later_change).status());
  for (auto& [id, records] : items) CompactRecords(records);
  return items;
}

// Adds the declarations and the producers of `fork` that `log` lacks.
void MergeState(const LogFold& log, LogFold& fork, internal::LogEntry& entry) {
  internal::LogCommands& commands = *entry.mutable_commands();
  const internal::LogState& state = fork.GetState();
  for (const auto& [name, space] : state.spaces()) {
    if (!log.GetState().spaces().contains(name)) *commands.add_spaces() = space;
  }
  for (const auto& [name, type] : state.attributes()) {
    if (log.GetState().attributes().contains(name)) continue;
    internal::AttributeSchema& attribute = *commands.add_attributes();
    attribute.set_name(name);
    attribute.set_type(type);
  }
  *commands.mutable_accepted_manifest_digests() = state.accepted_manifest_digests();
  const internal::LogCheckpoint checkpoint = fork.StartCheckpoint();
  for (const internal::ProducerSequence& producer : checkpoint.producers()) {
    if (producer.sequence() > log.GetLastSequence(producer.producer_id())) {
      *entry.add_producers() = producer;
    }
  }
}

internal::MergedFork DescribeFork(const internal::LogHistory& fork, uint64_t base_position,
                                  uint64_t merge_term, uint64_t merge_position) {
  internal::MergedFork merged;
  merged.set_base_position(base_position);
  merged.set_merge_term(merge_term);
  merged.set_merge_position(merge_position);
  for (const internal::LogPoint& start : fork.term_starts()) {
    if (start.position() > base_position + 1) {
      *merged.add_term_ends() = GetPoint(fork, start.position() - 1);
    }
  }
  *merged.add_term_ends() = fork.end();
  return merged;
}

absl::Status MergeFork(TaskScheduler& scheduler, const LogStore& store, StoredLog& log,
                       const LogReader& fork, RestoreResult& result) {
  const LogReader reader = store.MakeReader(log);
  const uint64_t base_position = FindCommonPosition(reader.GetHistory(), fork.GetHistory());
  const uint64_t term = scheduler.DrawRandomBits() | 1;
  LOCKSTEP_ASSIGN_OR_RETURN(ItemRecords items, MergeChanges(reader, fork, base_position));
  LOCKSTEP_ASSIGN_OR_RETURN(LogFold fork_fold, fork.ReadFold());
  const auto append_entry = [&](internal::LogEntry& message) {
    message.mutable_point()->set_position(GetNextPosition(log.fold.GetHistory()));
    message.mutable_point()->set_term(term);
    message.set_previous_digest(log.fold.GetHistory().end_digest());
    message.set_time_ms(std::max(scheduler.GetWallTimeMs(), log.fold.GetState().time_ms()));
    const EntryPointer entry = EncodeEntry(std::exchange(message, {}));
    LOCKSTEP_RETURN_IF_ERROR(store.AppendEntry(*entry, log.fold.GetHistory()));
    return log.fold.ApplyEntry(*entry);
  };
  internal::LogEntry message;
  if (fork.GetHistory().takedown_position() > base_position) {
    LOCKSTEP_ASSIGN_OR_RETURN(*message.mutable_commands()->add_takedowns(),
                              MergeTakedowns(scheduler, store, reader, fork, base_position,
                                             ListRepeatedTerms(reader, fork)));
  }
  uint64_t size_bytes = 0;
  for (auto& [id, records] : items) {
    for (internal::ChangeRecord& record : records) {
      size_bytes += record.ByteSizeLong();
      *message.add_changes() = std::move(*record.mutable_change());
    }
    if (size_bytes < kMaxMergeEntryBytes) continue;
    LOCKSTEP_RETURN_IF_ERROR(append_entry(message));
    size_bytes = 0;
  }
  MergeState(log.fold, fork_fold, message);
  *message.mutable_commands()->add_merged_forks() =
      DescribeFork(fork.GetHistory(), base_position, term, GetNextPosition(log.fold.GetHistory()));
  LOCKSTEP_RETURN_IF_ERROR(append_entry(message));
  result.recovered_entry_count += ListEntryPositions(fork.GetHistory(), base_position).size();
  if (fork_fold.GetState().table_position() > base_position) {
    result.fork_tables.push_back(fork_fold.GetState().table());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<RestoreResult> RestoreLog(const LogWriterOptions& options,
                                         std::span<const std::shared_ptr<LogSource>> sources) {
  const LogStore store(options.scheduler, options.store, options.cluster_name);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto readers, OpenSources(options.scheduler, store, sources));
  RestoreResult result;
  LOCKSTEP_ASSIGN_OR_RETURN(
      StoredLog log, RepairLog(options.scheduler, store, readers, result.recovered_entry_count));
  for (const LogReader& reader : readers) {
    if (HoldsLostEntries(log.fold.GetHistory(), reader.GetHistory().end())) {
      LOCKSTEP_RETURN_IF_ERROR(MergeFork(options.scheduler, store, log, reader, result));
    }
  }
  return result;
}

}  // namespace lockstep::change_log
