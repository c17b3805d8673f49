// The decisions of `lockstep restore`.

#pragma once

#include <span>
#include <string>

#include "controller/leader/process_survey.h"
#include "lockstep/v1/admin.pb.h"
#include "store/store.h"

namespace lockstep::controller {

// Fails with ABORTED if a process that may hold lost entries has not answered, and `request` does
// not name it.
absl::Status CheckProcessesAnswered(const Survey& survey, const internal::LogState& log,
                                    const v1::RestoreRequest& request);

// Fails with DATA_LOSS if a blob of `version` is missing from `store`, or has another size.
absl::Status CheckVersionBlobs(store::Store& store, const internal::VersionEntry& version);

// Returns the table with which the cluster continues after RestoreLog has turned `old_history` into
// `log`. Its epoch and its number are above those of `survey` and `fork_tables`. Reads the
// manifests of lost versions from `store`, and adds omissions and warnings to `response`.
absl::StatusOr<internal::RoutingTable> MakeRestoredTable(const Survey& survey,
                                                         std::span<const std::string> fork_tables,
                                                         const internal::LogHistory& old_history,
                                                         const internal::LogState& log,
                                                         store::Store& store,
                                                         v1::RestoreResponse& response);

}  // namespace lockstep::controller
