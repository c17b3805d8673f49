#pragma once

#include <string>
#include <vector>

#include "change_log/takedown_ledger.h"
#include "change_log/writer/merge_context.h"

namespace lockstep::change_log {

// Returns the state of each id whose last change in the fork is later than that in the log.
// `omissions` names each id that this blocks although the log may have unblocked it since.
absl::StatusOr<TakedownLedger> MergeTakedowns(const MergeContext& context,
                                              std::vector<std::string>& omissions);

}  // namespace lockstep::change_log
