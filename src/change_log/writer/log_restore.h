#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "change_log/writer/change_merge.h"
#include "change_log/writer/log_writer.h"

namespace lockstep::change_log {

struct RestoreResult {
  uint64_t recovered_entry_count = 0;
  // The last serialized RoutingTable of each fork that had one of its own. The log does not get
  // them: the caller must continue above their epochs.
  std::vector<std::string> fork_tables;
  // Describes each lost change and declaration that the log does not get.
  std::vector<std::string> omissions;
  // Describes the damage that no source could repair.
  std::vector<std::string> warnings;
};

// Returns the exports of the versions in the log's table.
using ExportFinder = std::function<absl::StatusOr<RetainedExports>(const internal::LogState&)>;

// Gives the store the entries that `sources` hold and that it has lost. Entries that continue the
// store's log return to their positions. Those of a fork are merged: each item and each blocked id
// gets the state that the changes of both logs give in the order of their origins. The log then
// continues above the fork's last position. Every source must answer. No LogWriter of the cluster
// may be in use. An interrupted call can be repeated with the same `result`, which it extends.
absl::Status RestoreLog(const LogWriterOptions& options,
                        std::span<const std::shared_ptr<LogSource>> sources,
                        const ExportFinder& find_export, RestoreResult& result);

}  // namespace lockstep::change_log
