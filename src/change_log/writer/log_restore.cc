#include "change_log/writer/log_restore.h"

#include <algorithm>

#include "change_log/history.h"
#include "change_log/schema/cluster_schema.h"
#include "change_log/storage/damaged_copy.h"
#include "change_log/storage/log_repair.h"
#include "change_log/takedown_merge.h"
#include "change_log/writer/entry_builder.h"

namespace lockstep::change_log {
namespace {

constexpr uint64_t kMaxMergeEntryBytes = 8 << 20;

// Adds the declarations of `fork` that `log` lacks.
void MergeState(const internal::LogState& log, const internal::LogState& fork,
                internal::LogCommands& commands, std::vector<std::string>& omissions) {
  for (const auto& [name, space] : fork.spaces()) {
    const auto own = log.spaces().find(name);
    const bool is_missing = own == log.spaces().end();
    // The restored table decides whether such a space remains.
    if (!is_missing && space.is_provisional()) continue;
    // `space create` can give a space its probes, or make it unverified, and cannot undo that.
    if (is_missing ||
        (own->second.dimension() == space.dimension() && own->second.probe_values().empty() &&
         (!space.probe_values().empty() || space.is_unverified()))) {
      *commands.add_spaces() = space;
    } else if (HaveOtherModels(own->second, space)) {
      omissions.push_back(fmt::format("the lost space {:?}, which now has another model", name));
    }
  }
  // An attribute can have several types, so the two logs cannot contradict each other.
  for (const auto& [name, types] : fork.schema().attribute_types()) {
    for (const std::string& type : types.names()) {
      if (ContainsName(FindNames(log.schema().attribute_types(), name), type)) continue;
      internal::AttributeSchema& attribute = *commands.add_attributes();
      attribute.set_name(name);
      attribute.set_type(type);
    }
  }
  *commands.mutable_accepted_manifest_digests() = fork.accepted_manifest_digests();
}

void AddRecord(internal::ChangeRecord& record, internal::LogEntry& entry) {
  internal::ChangeSpan span;
  span.set_write_hash(record.write_hash());
  span.set_message_sequence(record.message_sequence());
  span.set_producer_hash(record.producer_hash());
  *span.mutable_origin() = record.origin();
  ExtendSpans(span, entry);
  *entry.add_changes() = std::move(*record.mutable_change());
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
                       const LogReader& fork, std::span<const uint64_t> missing_positions,
                       const ExportFinder& find_export, RestoreResult& result) {
  if (!HoldsLostEntries(log.fold.GetHistory(), fork.GetHistory().end())) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const RetainedExports exports, find_export(log.fold.GetState()));
  const LogReader reader = store.MakeReader(log);
  const uint64_t base_position = FindCommonPosition(reader.GetHistory(), fork.GetHistory());
  if (exports.newest_position > base_position) LOCKSTEP_RETURN_IF_ERROR(exports.condition_support);
  LOCKSTEP_ASSIGN_OR_RETURN(const LogFold fork_fold, fork.ReadFold());
  const MergeContext context{scheduler, store,     reader,        log.fold,
                             fork,      fork_fold, base_position, missing_positions};
  std::vector<std::string> omissions;
  LOCKSTEP_ASSIGN_OR_RETURN(const TakedownLedger takedowns, MergeTakedowns(context, omissions));

  const uint64_t term = scheduler.DrawRandomBits() | 1;
  internal::LogEntry message;
  const auto append_entry = [&] {
    // The log's later entries must be later than the fork's too.
    LinkEntry(log.fold, term,
              std::max(scheduler.GetWallTimeMs(), fork_fold.GetState().time_ms() + 1), message);
    const EntryPointer entry = EncodeEntry(std::exchange(message, {}));
    LOCKSTEP_RETURN_IF_ERROR(store.AppendEntry(*entry, log.fold.GetHistory()));
    return log.fold.ApplyEntry(*entry);
  };
  // The declarations precede the changes that use them.
  MergeState(log.fold.GetState(), fork_fold.GetState(), *message.mutable_commands(), omissions);
  LOCKSTEP_RETURN_IF_ERROR(takedowns.VisitTakedowns([&](const internal::Takedown& takedown) {
    *message.mutable_commands()->add_takedowns() = takedown;
    return absl::OkStatus();
  }));
  uint64_t size_bytes = 0;
  bool has_changes = false;
  const auto append_item = [&](Records& records) {
    has_changes = true;
    for (internal::ChangeRecord& record : records) {
      size_bytes += record.ByteSizeLong();
      AddRecord(record, message);
    }
    if (size_bytes < kMaxMergeEntryBytes) return absl::OkStatus();
    size_bytes = 0;
    return append_entry();
  };
  LOCKSTEP_ASSIGN_OR_RETURN(MergedChanges changes, MergeChanges(context, exports, append_item));
  message.mutable_producers()->Add(changes.producers.begin(), changes.producers.end());
  message.mutable_merged_writes()->Add(changes.merged_writes.begin(), changes.merged_writes.end());
  internal::MergedFork& merged = *message.mutable_commands()->add_merged_forks() =
      DescribeFork(fork.GetHistory(), base_position, term, GetNextPosition(log.fold.GetHistory()));
  if (has_changes) {
    merged.set_export_position(std::max(
        {exports.newest_position, reader.GetHistory().truncated_position(), base_position}));
  }
  LOCKSTEP_RETURN_IF_ERROR(append_entry());
  std::ranges::move(omissions, std::back_inserter(result.omissions));
  std::ranges::move(changes.omissions, std::back_inserter(result.omissions));
  std::ranges::move(changes.warnings, std::back_inserter(result.warnings));
  result.recovered_entry_count += ListEntryPositions(fork.GetHistory(), base_position).size();
  if (fork_fold.GetState().table_position() > base_position) {
    result.fork_tables.push_back(fork_fold.GetState().table());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RestoreLog(const LogWriterOptions& options,
                        std::span<const std::shared_ptr<LogSource>> sources,
                        const ExportFinder& find_export, RestoreResult& result) {
  const LogStore store(options.scheduler, options.store, options.cluster_name);
  LOCKSTEP_ASSIGN_OR_RETURN(auto readers, OpenSources(options.scheduler, store, sources));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto damaged_copies, OpenDamagedCopies(store, sources));
  for (const DamagedCopy& copy : damaged_copies) {
    if (copy.missing_positions.empty()) readers.push_back(copy.reader);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      StoredLog log, RepairLog(options.scheduler, store, readers, result.recovered_entry_count));
  if (!log.damage.ok()) {
    result.warnings.push_back(
        fmt::format("{}, and no process has a copy; the log ends at position {}, and its later "
                    "objects are now in {}",
                    log.damage, log.fold.GetPosition(), kOrphanPrefix));
  }
  for (const LogReader& reader : readers) {
    LOCKSTEP_RETURN_IF_ERROR(
        MergeFork(options.scheduler, store, log, reader, {}, find_export, result));
  }
  // Their entries cannot return to their positions, since each names the digest of the one before.
  for (const auto& [reader, missing_positions] : damaged_copies) {
    LOCKSTEP_RETURN_IF_ERROR(
        MergeFork(options.scheduler, store, log, reader, missing_positions, find_export, result));
  }
  return absl::OkStatus();
}

}  // namespace lockstep::change_log
