#pragma once

#include "change_log/writer/change_merge.h"
#include "store/store.h"

namespace lockstep::controller {

// Returns the export positions of each item in the versions that the log's table retains.
absl::StatusOr<change_log::RetainedExports> ReadRetainedExports(const internal::LogState& log,
                                                                store::Store& store);

}  // namespace lockstep::controller
