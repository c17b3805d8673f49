// The rules that are particular to upserts. An upsert of the active version is staged in
// RoutingTable.next_upsert and rolled back from previous_upsert, so it runs beside a full rollout
// and leaves that one's previous version and rollback target unchanged. See docs/upserts.md.

#pragma once

#include <cstdint>
#include <string>

#include "common/status.h"
#include "controller/core/table_update.h"
#include "controller/planner/placement.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

bool HasDeltas(const internal::VersionEntry* version);

// Returns whether a rollout of `version` has Rollout.upsert set.
bool UsesUpsertSlots(const TableUpdate& update, const internal::VersionEntry& version);

// Returns whether the next upsert has base segments that the active version does not have.
bool HasMergedShards(const internal::RoutingTable& table);

// Deltas enlarge replicas that are already placed. Evicts replicas above min_replicas from the
// nodes that exceed their limit as a result, and then starts to move other replicas away. Fails
// with RESOURCE_EXHAUSTED if that is not enough.
absl::Status EvictForDeltas(const internal::RoutingTable& table, Placement& placement);

// Predicts the waves of the staged versions, once the previous upsert has been retired. `upsert`
// says which of them is being admitted.
absl::StatusOr<v1::RolloutPlan> PredictStaging(TableUpdate update, bool upsert);

// Makes ApplyUpsertRetention wait only for the queries in flight.
void EndUpsertRetention(TableUpdate& update);
// Retires previous_upsert if its retention has ended, or returns what that waits for.
std::string ApplyUpsertRetention(TableUpdate& update);

// Returns why a live node cannot use a delta of `version`, or nothing.
std::string FindDeltaError(const TableUpdate& update, const internal::VersionEntry& version);

// The routable replicas of a version's base segments on live nodes.
struct DeltaProgress {
  uint32_t replica_count = 0;
  // Those whose node has also loaded the manifest and the shard's deltas.
  uint32_t complete_count = 0;
  // Names a node that has not, with its error. Empty if there is none.
  std::string waiting_for;
};
DeltaProgress MeasureDeltaProgress(const TableUpdate& update,
                                   const internal::VersionEntry& version);

}  // namespace lockstep::controller
