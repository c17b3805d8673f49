#pragma once

#include <span>

#include "absl/functional/function_ref.h"
#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// The store's log, and a fork of it that a process holds.
struct MergeContext {
  TaskScheduler& scheduler;
  const LogStore& store;
  const LogReader& log;
  const LogFold& log_fold;
  const LogReader& fork;
  const LogFold& fork_fold;
  // The last position that both share.
  uint64_t base_position = 0;
  // Of the fork's entries that no source has intact, ascending. They read as empty entries.
  std::span<const uint64_t> missing_positions;

  // Calls `read` with a reader of `history` that starts at an older checkpoint of the store.
  // Returns false if `read` fails because the store no longer has an intact object.
  absl::StatusOr<bool> ReadReplacedObjects(
      internal::LogHistory history, uint64_t checkpoint_position,
      absl::FunctionRef<absl::Status(const LogReader&)> read) const;
};

// Returns whether two definitions of a space have other dimensions, or both have probes that
// differ.
bool HaveOtherModels(const internal::Space& left, const internal::Space& right);

}  // namespace lockstep::change_log
