#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "common/time.h"
#include "router/core/dispatch/replica_chooser.h"

namespace lockstep::router {

using AttemptIndex = uint32_t;

inline constexpr float kNoMinimumScore = -std::numeric_limits<float>::infinity();

// A position and a length in one of a query's arrays.
struct Slice {
  uint32_t offset = 0;
  uint32_t count = 0;
};

// A set of shards, and the sub-query for it if one was sent.
struct Attempt {
  enum class State : uint8_t {
    // Not sent, failed, cancelled or replaced.
    kIdle,
    kInFlight,
    kAnswered,
    // Left out of a partial answer.
    kMissing,
    // Not needed by a fetch.
    kSkipped,
  };

  AttemptIndex parent = 0;
  Slice shards;
  // The children partition `shards`.
  Slice children;
  uint32_t unsettled_child_count = 0;
  State state = State::kIdle;
  // The shards need nothing more from this attempt or its descendants.
  bool is_settled = false;
  bool is_hedge = false;
  // 0 in the first round. Later rounds ask for all k hits.
  uint32_t round = 0;
  float minimum_score = kNoMinimumScore;

  NodeIndex node = kNoNode;
  uint64_t request_id = 0;
  uint32_t query_index = 0;
  uint32_t limit = 0;
  TimePoint send_time;

  // The reply, without blocked ids.
  Slice hits;
  bool is_truncated = false;
  bool had_blocked_hits = false;

  bool IsOpenLeaf() const { return !is_settled && children.count == 0; }
};

// The sub-queries of one query. The root holds all shards. A hedge, a failover or a second round
// partitions the shards of a leaf among new children, so two shard sets are either disjoint or
// nested. An attempt is settled by its own reply or by all its children; therefore the highest
// answered attempts of a settled tree cover each shard exactly once. Not thread-safe.
class AttemptTree {
 public:
  static constexpr AttemptIndex kRoot = 0;

  // Leaves only the root, and keeps the memory.
  void ResetTree(uint32_t shard_count);

  AttemptIndex GetAttemptCount() const { return attempts_.size(); }
  // References and spans are valid until the next SplitLeaf.
  Attempt& operator[](AttemptIndex index) { return attempts_[index]; }
  const Attempt& operator[](AttemptIndex index) const { return attempts_[index]; }
  std::span<const uint32_t> GetShards(AttemptIndex index) const;

  // Adds one idle child per group of `choice`, and returns their indexes.
  Slice SplitLeaf(AttemptIndex leaf, const ReplicaChoice& choice);

  // Settles `index` as answered or missing, with its descendants and each ancestor that it
  // completes. Appends those that are still in flight to `redundant`, for the caller to cancel.
  void SettleAttempt(AttemptIndex index, Attempt::State state,
                     std::vector<AttemptIndex>& redundant);

  // Settles an idle leaf that has an unsettled sibling.
  void SkipLeaf(AttemptIndex leaf);

  // Discards the reply of an attempt of the cover, and makes it an open leaf of the next round.
  void ReopenAttempt(AttemptIndex index, float minimum_score);

  // Appends the answered, missing and skipped attempts that cover the shards. The root must be
  // settled.
  void CollectCover(std::vector<AttemptIndex>& cover, AttemptIndex index = kRoot) const;

  // Appends the nodes of `index` and of its ancestors, where those are in flight.
  void CollectPendingNodes(AttemptIndex index, std::vector<NodeIndex>& nodes) const;

 private:
  void SettleDescendants(AttemptIndex index, std::vector<AttemptIndex>& redundant);

  std::vector<Attempt> attempts_;
  std::vector<uint32_t> shards_;
};

}  // namespace lockstep::router
