#pragma once

#include "change_log/takedown_ledger.h"
#include "change_log/writer/merge_context.h"

namespace lockstep::change_log {

// Returns the state of each id whose last change in the fork is later than that in the log.
absl::StatusOr<TakedownLedger> MergeTakedowns(const MergeContext& context);

}  // namespace lockstep::change_log
