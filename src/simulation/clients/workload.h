// The users of a simulated cluster.

#pragma once

#include <memory>
#include <set>
#include <string>

#include "simulation/simulated_cluster.h"

namespace lockstep::simulation {

// Sends queries for as long as the scheduler runs, and fails over between the routers.
class SearchClient {
 public:
  SearchClient(SimulatedCluster& cluster, bool must_succeed);

  uint64_t GetAnswerCount() const { return answer_count_; }
  uint64_t GetHighestPosition() const { return highest_position_; }

 private:
  struct Query {
    v1::SearchRequest request;
    // The request has a vector for every space, so some resident version can answer it.
    bool has_all_spaces = false;
    bool answered = false;
    std::string errors;
  };

  void StartQuery();
  void SendQuery(const std::shared_ptr<Query>& query, SimulatedRouter& router);

  SimulatedCluster& cluster_;
  const bool must_succeed_;
  uint64_t highest_epoch_ = 0;
  uint64_t highest_position_ = 0;
  uint64_t answer_count_ = 0;
};

// Publishes versions and sends admin commands. It repeats each command, even after a response.
class Operator {
 public:
  explicit Operator(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Returns the response, or DEADLINE_EXCEEDED. Runs the scheduler.
  absl::StatusOr<uint64_t> RunCommand(const std::string& label,
                                      const controller::CommandFunction& command,
                                      const controller::EntryEditor& edit_entry = nullptr);
  absl::StatusOr<uint64_t> CallLeader(const std::string& label,
                                      const SimulatedController::Handler& handler);
  absl::Status CreateSpaces();
  absl::StatusOr<uint64_t> RollOutNewVersion(const std::string& alias);
  absl::StatusOr<uint64_t> RetirePreviousVersion(const std::string& alias);
  // Returns the number of deleted blobs.
  absl::StatusOr<uint64_t> CollectGarbage();
  void RunRandomCommand();
  // The nodes for which a drain command was sent, whatever its response.
  const std::set<std::string>& GetDrainedNodes() const { return drained_nodes_; }

 private:
  absl::StatusOr<uint64_t> RunRollback(controller::RollbackDirection direction,
                                       const std::string& name);
  controller::Candidate DrawVersion(const cluster::Alias& alias);
  absl::StatusOr<uint64_t> RollOutVersion(controller::Candidate candidate, const std::string& alias,
                                          const v1::RolloutOptions& options);

  SimulatedCluster& cluster_;
  uint64_t version_count_ = 0;
  uint64_t request_count_ = 0;
  std::set<std::string> drained_nodes_;
};

}  // namespace lockstep::simulation
