// The state machine of a rollout.

#pragma once

#include <string>
#include <vector>

#include "controller/core/table_update.h"
#include "controller/planner/planner.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// What the table does not store about a rollout in progress, because it changes too often.
struct RolloutProgress {
  std::string waiting_for;
  uint32_t warm_replica_count = 0;
  uint32_t planned_replica_count = 0;
};

struct Progress : RolloutProgress {
  RolloutProgress upsert;
};

bool HasEnded(const v1::Rollout& rollout);

// Returns the rollout with this value of Rollout.upsert that has not ended, or null.
v1::Rollout* FindOpenRollout(TableUpdate& update, bool upsert = false);

// Returns the open rollout if it has not been activated, or null.
v1::Rollout* FindPendingRollout(TableUpdate& update, bool upsert);
// Returns the version of that rollout, staged or resident. It has no manifest if there is none.
const internal::VersionEntry& GetPendingVersion(TableUpdate& update, bool upsert);

// Ends a rollout that has not been activated. The planner then restores the active version.
void FailRollout(TableUpdate& update, v1::Rollout& rollout, v1::RolloutPhase phase,
                 const std::string& reason);

// Rejects an upsert that is not yet active, because `version` replaces its base.
void RejectPendingUpsert(TableUpdate& update, const std::string& version);

// Plans the replicas, and takes the rollout in progress as far as the reports allow.
Progress AdvanceRollout(TableUpdate& update, CachingPlanner& planner);

// Returns the routers that hold a lease and may still start a query on a table before
// `table_number`.
std::vector<std::string> ListUnconfirmedRouters(uint64_t table_number, const Reports& reports);

}  // namespace lockstep::controller
