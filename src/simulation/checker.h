#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "controller/core/snapshot.h"
#include "simulation/processes/simulated_router.h"
#include "simulation/write_model.h"

namespace lockstep::simulation {

using RouterList = std::vector<std::unique_ptr<SimulatedRouter>>;
// By item id: when its takedown was acknowledged.
using Takedowns = std::map<uint64_t, TimePoint>;

struct QueryStart {
  TimePoint time;
  // The ids that the answer must omit unless their removal starts first.
  Takedowns takedowns;
};

// Compares what happens with the promises of docs/concepts/guarantees.md, using the true state of
// every process. It keeps the first violation.
class Checker {
 public:
  // All arguments must outlive the checker.
  Checker(const Scheduler& scheduler, const ModelStore& store, const WriteModel& writes,
          const NodeMap& nodes, const RouterList& routers,
          const controller::PlacementPolicy& policy)
      : scheduler_(scheduler),
        store_(store),
        writes_(writes),
        nodes_(nodes),
        routers_(routers),
        policy_(policy) {}

  const absl::Status& GetViolation() const { return violation_; }
  // Ignores an empty description.
  void RecordViolation(const std::string& description);

  void CheckCommit(const internal::RoutingTable& before, const internal::RoutingTable& after);
  // For each serialized table that the log stores.
  void RecordLoggedTable(const std::string& bytes);
  void CheckUnload(const SimulatedNode& node, const std::string& digest);
  // Checks the epoch of a router with a lease, also when no query arrives.
  void CheckRouter(const SimulatedRouter& router);
  QueryStart CheckQueryStart(const SimulatedRouter& router);
  void CheckAnswer(const v1::SearchRequest& request, const QueryStart& start,
                   const v1::SearchResponse& response);

  // From the start of its takedown, an answer may omit an id. After the acknowledgement it must.
  void RecordTakedownStart(uint64_t id) { omissible_ids_.insert(id); }
  void RecordTakedown(uint64_t id) { takedowns_.try_emplace(id, scheduler_.GetTime()); }
  void RecordRemovalStart(uint64_t id) { takedowns_.erase(id); }
  // Every process has had the time to apply the last change, so answers must hold all other ids.
  void RecordSettledBlocklist(std::set<uint64_t> ids) { omissible_ids_ = std::move(ids); }

  // A router that registers with a restored etcd may be behind until the leader has recovered.
  void RecordRestore() { confirmed_epoch_ = 0; }

  // Returns the fewest replicas of any shard of `version` that are routable and truly answer.
  uint32_t CountAnsweringReplicas(const internal::RoutingTable& table,
                                  const internal::VersionEntry& version) const;

 private:
  void CheckFreshness(const v1::SearchRequest& request, const QueryStart& start,
                      const v1::SearchResponse& response);
  void CheckEpoch(const internal::RoutingTable& table);
  void CheckAliases(const internal::RoutingTable& table);
  void CheckActivation(const cluster::Alias& earlier, const cluster::Alias& alias);
  void CheckRefilledActivation(const cluster::Alias& earlier, const internal::RoutingTable& logged);
  void CheckDelayedReplicas(const internal::RoutingTable& before, const cluster::Alias& alias);
  void CheckAssignments(const internal::RoutingTable& before, const internal::RoutingTable& after);
  void CheckDrain(const internal::RoutingTable& after, const std::string& digest);

  const Scheduler& scheduler_;
  const ModelStore& store_;
  const WriteModel& writes_;
  const NodeMap& nodes_;
  const RouterList& routers_;
  const controller::PlacementPolicy& policy_;

  absl::Status violation_;
  std::map<uint64_t, std::string> versions_by_epoch_;
  // The first table of the latest epoch in the log.
  internal::RoutingTable logged_activation_;
  uint64_t highest_epoch_ = 0;
  // In that epoch, sorted.
  std::vector<std::string> active_names_;
  // The highest epoch of a rollout that has been reported as active.
  uint64_t confirmed_epoch_ = 0;
  Takedowns takedowns_;
  std::set<uint64_t> omissible_ids_;
};

}  // namespace lockstep::simulation
