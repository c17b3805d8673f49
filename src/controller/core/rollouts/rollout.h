// The state machine of a rollout.

#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/table_update.h"
#include "controller/planner/planner.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

struct RolloutProgress {
  std::string waiting_for;
  // Of the active version's replicas that fit on no node. Also set without a rollout.
  uint64_t repair_shortfall_bytes = 0;
  uint32_t warm_replica_count = 0;
  uint32_t planned_replica_count = 0;
};

// What the table does not store, because it changes too often.
struct Progress {
  // Of the rollout in progress, by alias.
  std::map<std::string, RolloutProgress, std::less<>> rollouts;
  // The live nodes that have long lacked an entry of the log.
  std::vector<std::string> stale_nodes;
  // As in Observations.
  std::vector<std::string> slow_routers;
  std::string stopped_router;
};

// By alias.
using AliasPlanners = std::map<std::string, CachingPlanner>;

bool HasEnded(const v1::Rollout& rollout);

// Returns the alias's rollout that has not ended, or null.
v1::Rollout* FindOpenRollout(TableUpdate& update);

// Returns the open rollout if it has not been activated, or null.
v1::Rollout* FindPendingRollout(TableUpdate& update);
// Returns the version of that rollout, staged or resident. It has no manifest if there is none.
const internal::VersionEntry& GetPendingVersion(TableUpdate& update);
// Fails like change_log::CheckRolloutFits for that rollout.
absl::Status CheckPendingVersionFits(TableUpdate& update);

// Ends a rollout that has not been activated. The planner then restores the active version.
void FailRollout(TableUpdate& update, v1::Rollout& rollout, v1::RolloutPhase phase,
                 const std::string& reason);

// Ends the alias's open rollout, if any, whose version is active and about to be replaced or freed.
// Its success would promise that every router has its epoch, so it is aborted unless they have
// confirmed that.
void SupersedeRollout(TableUpdate& update);

// Fails with ABORTED if `activate` has released `rollout`, and missing vectors have restored the
// hold.
absl::Status CheckNotHeldAgain(const v1::Rollout& rollout);

// Plans the replicas, and takes the rollouts in progress as far as the reports allow.
Progress AdvanceRollouts(TableUpdate& update, AliasPlanners& planners);

// Returns the routers that hold a lease and may still start a query on a table before
// `table_number`.
std::vector<std::string> ListUnconfirmedRouters(uint64_t table_number, const Reports& reports);

}  // namespace lockstep::controller
