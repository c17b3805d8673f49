#pragma once

#include <cstdint>
#include <limits>
#include <random>
#include <span>
#include <vector>

#include "router/core/dispatch/node_monitor.h"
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
  // Silent nodes that are not used even with `allow_silent`.
  std::span<const NodeIndex> abandoned_nodes;
  // The query's pin. Nodes that lag behind it are used if no other replica is left.
  uint64_t log_position = 0;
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

// Chooses one replica per shard, as a weighted set cover. Each node has a load score that rises
// with its latency, its frames in flight and its lasting queue. A node's packets, its risk of a
// delay and most of its scan do not depend on how many of its shards a batch needs, so a cover
// costs the sum of its nodes' scores. That is lowest for the nodes of one copy, unless they are
// much slower than others. A node's auxiliary replicas compete as those of a further node would,
// and share its frame. The time does not depend on the size of the cluster. Not thread-safe.
class ReplicaChooser {
 public:
  // `monitor` must outlive the chooser.
  ReplicaChooser(uint64_t seed, const NodeMonitor& monitor) : monitor_(monitor), random_(seed) {}

  // The result is valid until the next call.
  const ReplicaChoice& ChooseReplicas(const VersionRoutes& version,
                                      std::span<const uint32_t> shards,
                                      const ChoiceConstraints& constraints, TimePoint now);

 private:
  struct Request {
    const VersionRoutes& version;
    std::span<const uint32_t> shards;
    const ChoiceConstraints& constraints;
    TimePoint now;
  };

  // The regular or the auxiliary replicas of one node.
  struct Holding {
    NodeIndex node = kNoNode;
    bool is_auxiliary = false;
    std::span<const uint32_t> shards;
  };

  struct CachedLoadScore {
    uint64_t score_generation = 0;
    float load_score = 0;
  };

  // Infinite for a node that must not be used.
  float GetLoadScore(const Request& request, NodeIndex node);
  float ComputeHealthyScore(const Request& request, NodeIndex node);
  // Returns whether `shard` has several healthy replicas.
  bool HasChoice(const Request& request, uint32_t shard);
  // Returns the node's holding that has `shard`.
  static Holding GetHolding(const VersionRoutes& version, NodeIndex node, uint32_t shard);
  // Returns the best replica of `shard` for the uncovered shards, or one with kNoNode. It prefers
  // the zone of `first_node`, unless that is kNoNode.
  Holding ChooseHolding(const Request& request, uint32_t shard, NodeIndex first_node);
  // Adds the holding's uncovered shards to the group of its node.
  void TakeShards(const Request& request, const Holding& holding, ReplicaChoice& choice);
  void ResetCover(const Request& request, ReplicaChoice& choice);
  // Returns the cost of a greedy cover that begins with `first_node`, unless that is kNoNode.
  float BuildCover(const Request& request, NodeIndex first_node, ReplicaChoice& choice);

  const NodeMonitor& monitor_;
  std::minstd_rand random_;
  uint64_t score_generation_ = 1;
  // Indexed by NodeIndex.
  std::vector<CachedLoadScore> load_scores_;
  // Indexed by shard; all zero between covers.
  std::vector<uint8_t> is_uncovered_;
  std::vector<NodeIndex> first_nodes_;
  std::vector<Holding> chosen_holdings_;
  // Some replica of a shard was partly covered, and another would have left a different rest.
  bool has_crossing_cuts_ = false;
  ReplicaChoice choice_;
  ReplicaChoice alternative_;
};

}  // namespace lockstep::router
