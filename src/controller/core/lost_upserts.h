// Keeps a full rollout from undoing the upserts of the active version. Only the admin service can
// read the store to compare two versions, so the table records which upserts were compared, and a
// rollout is held when others have been activated since. See docs/upserts.md.

#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/table_update.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// The outcome of comparing a version with the upserts of the version that was active then.
struct UpsertComparison {
  std::string manifest_digest;
  internal::UpsertHistory history;
  // FAILED_PRECONDITION if the version lacks some of their changes.
  absl::Status status;
};

// Returns the log of the active version and those of its predecessors, newest first.
std::vector<internal::UpsertLogEntry> ListUpsertLogs(const internal::RoutingTable& table);

// Keeps the log of the active version, which a full rollout is about to replace.
void RetainUpsertLog(TableUpdate& update);

// Returns whether the version of the pending full rollout may replace the active one.
bool MayReplaceUpserts(const internal::RoutingTable& table, const v1::Rollout& rollout);

// Records `comparison`, which is of the version of the pending full rollout.
void RecordUpsertComparison(TableUpdate& update, const UpsertComparison& comparison);

// Returns the refusal of `version`, with the commands that resolve it, unless `comparison` passed.
absl::Status CheckUpsertComparison(const UpsertComparison& comparison, const std::string& version);

// Holds the full rollout `rollout`, with a reason, unless MayReplaceUpserts.
void HoldIfUpsertsFollowed(TableUpdate& update, v1::Rollout& rollout);

// Completes the release of the hold of the rollout `rollout_id`, and fails if its version lacks
// upserts. `comparison` is ignored unless it is of that version.
absl::Status ReleaseUpsertHold(TableUpdate& update, uint64_t rollout_id,
                               const UpsertComparison& comparison, bool discards_upserts);

}  // namespace lockstep::controller
