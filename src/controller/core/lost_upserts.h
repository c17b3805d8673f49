// Keeps a rollout from undoing the upserts of the active version. Only the admin service can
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
  // The logs that the store has lost, or that are incomplete.
  std::vector<std::string> unverifiable_log_digests;
  // A return from the version to the active one would undo logged changes.
  bool restores_upserts = false;
  // That of the active version, unless `restores_upserts` is false or only assumed.
  std::string lacking_manifest_digest;
};

// Returns the log of the active version and those of its predecessors, newest first.
std::vector<internal::UpsertLogEntry> ListUpsertLogs(const internal::RoutingTable& table);

// Returns whether --discard-upserts has been applied to `log`, which is from ListUpsertLogs.
bool IsDiscardedLog(const internal::RoutingTable& table, const internal::UpsertLogEntry& log);

// Returns whether release 0.2.0 replaced the version of `log` after comparing only its sample.
bool IsSampledLog(const internal::RoutingTable& table, const internal::BlobReference& log);

// Keeps the log of the active version, which `rollout` is about to replace with `version`, and
// records the logs whose changes that may undo. A full rollout has updated the rollback target.
void RetainUpsertLog(TableUpdate& update, const v1::Rollout& rollout,
                     const internal::VersionEntry& version);

// Returns whether the pending `rollout` undoes no upsert, or only those that its caller discarded.
// Every activation depends on it.
bool MayReplaceUpserts(const internal::RoutingTable& table, const v1::Rollout& rollout);

// Records `comparison` for the pending `rollout`, if it is of that rollout's version. With the hold
// option, discard_upserts covers only the upserts that are active now.
void RecordUpsertComparison(TableUpdate& update, v1::Rollout& rollout,
                            const UpsertComparison& comparison);
void ClearUpsertComparison(TableUpdate& update, bool upsert);

// Returns the refusal of `version`, with the commands that resolve it, unless `comparison` passed.
absl::Status CheckUpsertComparison(const UpsertComparison& comparison, const std::string& version);

// Holds `rollout`, with a reason, unless MayReplaceUpserts.
void HoldIfUpsertsFollowed(TableUpdate& update, v1::Rollout& rollout);

// Completes the release of the hold of the rollout `rollout_id`, and fails if its version lacks
// upserts. `comparison` is ignored unless it is of that version.
absl::Status ReleaseUpsertHold(TableUpdate& update, uint64_t rollout_id,
                               const UpsertComparison& comparison, bool discards_upserts);

// Returns whether the active version had upserts at its activation that the rollback target is not
// known to include. The table has no valid comparison of the two after a leader of the previous
// release, or after the rollback of an upsert during the staging.
bool NeedsRollbackComparison(const internal::RoutingTable& table);

bool IsLastFullActivationRollback(const internal::RoutingTable& table);

// Records that the rollback target includes the upserts of the version that was active in `epoch`.
// Does nothing in another epoch.
void RecordRollbackComparison(TableUpdate& update, uint64_t epoch);

}  // namespace lockstep::controller
