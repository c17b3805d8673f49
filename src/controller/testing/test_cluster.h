#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/core/core.h"
#include "controller/core/status/status.h"
#include "controller/testing/test_versions.h"

namespace lockstep::controller {

struct TestNode {
  std::string zone;
  uint64_t limit_bytes = 0;
  bool live = true;
  // The node finishes no load.
  bool stalled = false;
  bool stopping = false;
  bool is_prefetching = false;
  // The node loads the manifest of the staged version.
  bool loads_next_manifest = true;
  // The node applies each entry of the log within one step. Otherwise `log` stays as it is.
  bool follows_log = true;
  internal::LogReport log;
  // As in ManifestReport, of every version.
  uint64_t first_log_position = 0;
  uint64_t live_bytes = 0;
  bool is_memory_full = false;
  // By version name.
  std::map<std::string, std::vector<internal::MissingVectorCount>> missing_vectors;
  double idle_seconds = 1e9;
  // The names of the active versions that report `idle_seconds`, as the other roles always do.
  std::set<std::string> idle_versions;
  double busy_thread_count = 0;
  // As in NodeReport. Each node has one search thread.
  double available_thread_count = 0;
  double cpu_seconds_per_search_cost = 0;
  double nominal_thread_count = 0;
  // By version name: multiplies TestCluster::cpu_seconds_per_shard_query. The default is 1.
  std::map<std::string, double> cost_factors;
  std::set<std::string> warm_digests;
  uint64_t peak_bytes = 0;
  uint64_t load_count = 0;
};

struct TestRouter {
  // The router keeps its lease and its last report.
  bool stalled = false;
  bool prepares_versions = true;
  // Queries stay pinned to the table of the last report.
  bool has_pinned_queries = false;
  double query_qps = 0;
  double fallback_qps = 0;
  double fallback_idle_seconds = 1e9;
  internal::RouterReport report;
};

// Drives a Core with model nodes and routers that follow each table within one step. Tests change
// the public members between steps. Stops the process if a node's assignments exceed its limit,
// or if a decision that needs the log does not say so.
class TestCluster {
 public:
  static constexpr uint64_t kAmpleBytes = uint64_t{1} << 40;

  // Node i is named "node-<i>" and is in zone i % zone_count.
  explicit TestCluster(uint32_t node_count, CoreOptions options = {}, uint32_t zone_count = 3);

  TestNode& GetNode(uint32_t index) { return nodes[fmt::format("node-{}", index)]; }
  void AddNode(uint32_t zone, uint64_t limit_bytes = kAmpleBytes);
  // Sets every limit to `factor` times the bytes of the fullest node, and resets the statistics.
  void LimitMemory(double factor);

  // Returns whether the table changed.
  bool RunStep();
  void RunUntilStable();
  // Returns how many nodes still serve replicas that a wave has trimmed.
  size_t CountWithdrawingNodes() const;
  void AdvanceTime(Duration duration);
  void StepWallClock(std::chrono::milliseconds step) { snapshot_.wall_time_ms += step.count(); }
  void ReplaceLeader() { core_ = Core(options_); }
  // Appends an entry with a change of an item and a takedown, and returns its position.
  uint64_t AppendLogEntry();
  void SetLogHealth(absl::Status health) { snapshot_.log_health = std::move(health); }

  // These run no further step.
  absl::StatusOr<uint64_t> ApplyCommand(const CommandFunction& command,
                                        v1::CommandHeader header = {});
  absl::StatusOr<uint64_t> BeginRollout(Candidate candidate,
                                        const v1::RolloutOptions& options = {});
  absl::StatusOr<v1::RolloutPlan> PredictWaves(const Candidate& candidate);
  // Rolls out `candidate`, retires the previous version, and requires the rollout to complete.
  absl::Status CompleteRollout(const Candidate& candidate);

  const internal::RoutingTable& GetTable() const { return *snapshot_.table; }
  const Snapshot& GetSnapshot() const { return snapshot_; }
  v1::ClusterStatus GetStatus() const;
  v1::Rollout GetRollout() const { return GetStatus().rollout(); }
  // Returns the live nodes with a routable replica of each shard of `version`.
  std::vector<std::vector<std::string>> ListHolders(const internal::VersionEntry& version) const;
  uint64_t GetAssignedBytes(const std::string& node_name) const;
  uint64_t CountLoads() const;

  std::map<std::string, TestNode> nodes;
  std::map<std::string, TestRouter> routers{{"router-0", {}}, {"router-1", {}}};
  std::set<std::string> corrupt_digests;
  // By version name. A node reports it once it has a warm replica of the version.
  std::map<std::string, double> cpu_seconds_per_shard_query;
  // The part of a search for one shard that each merged list costs.
  double fixed_cost_share = 0;

  v1::CommandResponse last_response;

  // Statistics.
  uint64_t logged_table_count = 0;
  uint64_t write_count = 0;
  size_t largest_table_bytes = 0;
  uint32_t fewest_active_replicas = UINT32_MAX;
  Duration slowest_decision{};

 private:
  void CollectReports();
  internal::NodeReport ReconcileNode(const std::string& name, TestNode& node);
  bool CommitDecision(Decision decision);

  CoreOptions options_;
  Core core_;
  Snapshot snapshot_;
  Progress progress_;
  std::map<std::string, uint64_t> segment_sizes_;
  uint64_t request_count_ = 0;
};

}  // namespace lockstep::controller
