#pragma once

#include <string>
#include <vector>

#include "change_log/takedown_ledger.h"
#include "change_log/writer/merge_context.h"

namespace lockstep::change_log {

// Returns the state of each id whose last change in the fork is later than that in the log.
// `warnings` gets a message if the log no longer shows which ids it has unblocked.
absl::StatusOr<TakedownLedger> MergeTakedowns(const MergeContext& context,
                                              std::vector<std::string>& warnings);

}  // namespace lockstep::change_log
