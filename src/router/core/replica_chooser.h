#pragma once

#include <cstdint>
#include <limits>
#include <random>
#include <span>
#include <vector>

#include "router/core/node_monitor.h"
#include "router/core/options.h"
#include "router/core/routes.h"

namespace lockstep::router {

inline constexpr NodeIndex kNoNode = std::numeric_limits<NodeIndex>::max();

// A replica that has failed for one query.
struct ExcludedReplica {
  NodeIndex node = 0;
  uint32_t shard = 0;

  bool operator==(const ExcludedReplica&) const = default;
};

struct ChoiceConstraints {
  std::span<const ExcludedReplica> excluded_replicas;
  // Nodes that are already searching these shards. They are used if no other replica is left.
  std::span<const NodeIndex> tried_nodes;
  // For NodeMonitor::IsSilent.
  Duration silence_threshold{};
  // Permits a silent node as the last resort.
  bool allow_silent = true;
};

// A partition of the requested shards. The shards without a usable replica come last, in one group
// with kNoNode.
struct ReplicaChoice {
  struct Group {
    NodeIndex node = kNoNode;
    uint32_t shard_count = 0;
  };

  std::vector<Group> groups;
  // The shards of all groups, in the order of `groups`.
  std::vector<uint32_t> shards;
};

// Chooses one replica per shard by a greedy set cover. Among the replicas of an uncovered shard,
// the node that covers the most shards wins, unless it is markedly slower or busier than another.
// The time is linear in the number of replicas of the requested shards, whatever the size of the
// cluster. Not thread-safe.
class ReplicaChooser {
 public:
  // `monitor` must outlive the chooser.
  ReplicaChooser(const EngineOptions& options, const NodeMonitor& monitor);

  // The result is valid until the next call.
  const ReplicaChoice& ChooseReplicas(const VersionRoutes& version,
                                      std::span<const uint32_t> shards,
                                      const ChoiceConstraints& constraints, TimePoint now);

 private:
  // In order of preference.
  enum class Tier : uint8_t { kHealthy, kStopping, kTried, kConnecting, kSilent, kUnusable };

  struct Candidate {
    NodeIndex node = 0;
    float cost = 0;
  };

  Tier ClassifyNode(NodeIndex node, const ChoiceConstraints& constraints, TimePoint now) const;
  float ComputeCost(const NodeShards& held, NodeIndex node, TimePoint now);
  NodeIndex ChooseNode(const VersionRoutes& version, uint32_t shard,
                       const ChoiceConstraints& constraints, TimePoint now);
  void CoverWithFewestNodes(const VersionRoutes& version, std::span<const uint32_t> shards,
                            const ChoiceConstraints& constraints, TimePoint now);
  void CoverWithWidestSpread(const VersionRoutes& version, std::span<const uint32_t> shards,
                             const ChoiceConstraints& constraints, TimePoint now);

  const ReplicaPolicy policy_;
  const FanOut fan_out_;
  const NodeMonitor& monitor_;
  std::minstd_rand random_;
  // Indexed by shard; all zero between calls.
  std::vector<uint8_t> is_uncovered_;
  std::vector<Candidate> candidates_;
  ReplicaChoice choice_;
};

}  // namespace lockstep::router
