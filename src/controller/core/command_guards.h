// Keeps `rollback` and `activate` without a version name from acting on a version that their caller
// did not choose. Full rollouts and upserts come from different jobs, so each kind has its own
// state, and an upsert never clears that of a full rollout.

#pragma once

#include <string>

#include "controller/core/table_update.h"

namespace lockstep::controller {

// Records that the rollout command of `version` failed.
void RecordFailedCommand(TableUpdate& update, const std::string& version, bool upsert);
// Records that a command for `version` was accepted, which supersedes the earlier failures.
void RecordAcceptedCommand(TableUpdate& update, const std::string& version, bool upsert);
// Returns the version of a failed rollout command that has not been superseded, or nothing.
std::string FindFailedVersion(TableUpdate& update);

// Records that the held `rollout` ends without an activation.
void RecordDroppedHold(TableUpdate& update, const v1::Rollout& rollout);
// For an activation with this value of Rollout.upsert.
void ClearDroppedHolds(TableUpdate& update, bool upsert);
// Returns a version other than `version` whose hold was dropped, or nothing.
std::string FindOtherDroppedHold(TableUpdate& update, const std::string& version);

}  // namespace lockstep::controller
