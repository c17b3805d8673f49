#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "change_log/writer/log_writer.h"

namespace lockstep::change_log {

struct RestoreResult {
  uint64_t recovered_entry_count = 0;
  // The last serialized RoutingTable of each fork that had one of its own. The log does not get
  // them: the caller must continue above their epochs.
  std::vector<std::string> fork_tables;
};

// Gives the store the entries that `sources` hold and that it has lost. Entries that continue the
// store's log return to their positions. Those of a fork are appended again: its additions to the
// blocklist, and its changes that nothing has superseded. The log then continues above the fork's
// last position. Every source must answer. No LogWriter of the cluster may be in use. An
// interrupted call can be repeated.
absl::StatusOr<RestoreResult> RestoreLog(const LogWriterOptions& options,
                                         std::span<const std::shared_ptr<LogSource>> sources);

}  // namespace lockstep::change_log
