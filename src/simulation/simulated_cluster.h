#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulation/checker.h"
#include "simulation/processes/simulated_controller.h"

namespace lockstep::simulation {

inline constexpr const char* kSecondAlias = "experiment";

struct ClusterShape {
  uint32_t node_count = 6;
  uint32_t zone_count = 3;
  uint32_t shard_count = 12;
  // The ratio of the largest segment to the smallest.
  double skew = 1.005;
  // Each node's limit, over the mean bytes of a node with one version per alias. Half the range of
  // the segment sizes is added, because nodes hold few segments.
  double memory_factor = 1.4;
  controller::CoreOptions core;
  Duration max_write_interval = std::chrono::milliseconds(300);
  // The cluster also has the alias kSecondAlias.
  bool has_second_alias = false;

  std::vector<std::string> ListAliases() const;
  std::vector<std::string> ListSpaces() const;
};

// All processes of one simulated cluster. They start with it.
struct SimulatedCluster {
  SimulatedCluster(const ClusterShape& cluster_shape, uint64_t seed, bool traces);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster();

  std::vector<uint64_t> DrawSegmentSizes();
  const internal::RoutingTable& GetTable() const { return etcd.GetTable(); }

  const ClusterShape shape;
  Scheduler scheduler;
  ModelStore store;
  WriteModel writes;
  Bucket bucket;
  SimulatedEtcd etcd;
  NodeMap nodes;
  RouterList routers;
  MemberMap members;
  ProcessMap processes;
  std::vector<std::unique_ptr<SimulatedController>> controllers;
  Checker checker;
  // A command has asked to delete kSecondAlias, so its queries may fail from then on.
  bool may_lack_second_alias = false;
};

}  // namespace lockstep::simulation
