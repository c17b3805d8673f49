#pragma once

#include <set>

#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// Returns the takedown that blocks what `fork` blocked after `base_position`, and unblocks what it
// unblocked unless `log` has blocked that since. The entries of `repeated_terms` in `log` repeat
// the start of the fork. If `store` no longer has the entries since the base, an id whose changes
// cannot be ordered stays blocked.
absl::StatusOr<internal::Takedown> MergeTakedowns(TaskScheduler& scheduler, const LogStore& store,
                                                  const LogReader& log, const LogReader& fork,
                                                  uint64_t base_position,
                                                  const std::set<uint64_t>& repeated_terms);

}  // namespace lockstep::change_log
