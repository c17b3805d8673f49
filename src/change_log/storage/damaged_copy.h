// The entries that a process's disk has beyond one that is missing or corrupt.

#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "change_log/log_source.h"
#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// Continues `log`, the intact start of `disk`, across its damaged entries. Returns the response to
// a request with `reads_damaged_copy`, or nothing unless an intact entry follows them or
// `remote_store` provably lacks them.
std::optional<internal::ReadLogResponse> DescribeDamagedCopy(const LogStore& disk,
                                                             const StoredHistory& log,
                                                             const LogStore& remote_store);

struct DamagedCopy {
  LogReader reader;
  // Of the entries that no source has intact, ascending. `reader` returns them empty.
  std::vector<uint64_t> missing_positions;
};

// Returns the damaged copy of each source that has one. Each also reads `store` and the sources.
absl::StatusOr<std::vector<DamagedCopy>> OpenDamagedCopies(
    const LogStore& store, std::span<const std::shared_ptr<LogSource>> sources);

}  // namespace lockstep::change_log
