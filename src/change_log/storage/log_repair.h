// The first step of a restore: it returns lost and damaged objects to their keys in the store.

#pragma once

#include <memory>
#include <span>
#include <vector>

#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// Returns a reader of each source's log, the longest first. Each also reads the other sources.
absl::StatusOr<std::vector<LogReader>> OpenSources(
    TaskScheduler& scheduler, const LogStore& store,
    std::span<const std::shared_ptr<LogSource>> sources);

// Returns the positions of the entries after `position`.
std::vector<uint64_t> ListEntryPositions(const internal::LogHistory& history, uint64_t position);

// Verifies and repairs the store's checkpoint, and extends its log by each of `readers` in turn
// that continues it. Checkpoints that stay damaged, and entries beyond a gap, move below
// kOrphanPrefix. Adds the new entries to `recovered_entry_count`.
absl::StatusOr<StoredLog> RepairLog(TaskScheduler& scheduler, const LogStore& store,
                                    std::span<const LogReader> readers,
                                    uint64_t& recovered_entry_count);

}  // namespace lockstep::change_log
