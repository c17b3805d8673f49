#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/time.h"
#include "lockstep/internal/table.pb.h"
#include "node/core/reconciler.h"

namespace lockstep::node {

// The segments of one index::MergedLists: by digest, the bytes that each adds.
using MergeGroup = std::map<std::string, uint64_t>;

// Divides the segments and deltas that are assigned to the node into groups of at least two. Each
// belongs to the first version that lists it, in the order of ListVersions. A group has about 8
// million rows at most, and ends where the controller's shard groups do, so that a rollout evicts
// whole groups.
std::vector<MergeGroup> ListMergeGroups(const internal::RoutingTable& table,
                                        const std::string& node_name);

// Decides which merged lists a node builds and drops. A group is merged once none of its segments
// is still loading, one group at a time. The lists that it replaces stay in use meanwhile, if the
// memory limit has room for both.
//
// No I/O, no clock. Not thread-safe.
class MergePlanner {
 public:
  static constexpr Duration kFailedRetryDelay = std::chrono::seconds(30);

  struct Merge {
    uint64_t id = 0;
    MergeGroup segments;
    // Reserved in the reconciler until the caller releases it.
    uint64_t size_bytes = 0;
  };
  struct Actions {
    // Ends in one FinishMerge call.
    std::optional<Merge> merge;
    std::vector<uint64_t> dropped_ids;
  };

  // Call after every reconciliation.
  Actions PlanMerges(const std::vector<MergeGroup>& groups, Reconciler& reconciler, TimePoint now);
  void FinishMerge(bool succeeded, TimePoint now);

  // Returns whether the last plan expects to merge the segment.
  bool IsAwaitingMerge(const std::string& digest) const {
    return awaiting_digests_.contains(digest);
  }

 private:
  struct Lists {
    uint64_t id = 0;
    size_t segment_count = 0;
    // The segments that have been warm ever since the merge started.
    MergeGroup live_segments;

    bool Matches(const MergeGroup& group) const {
      return segment_count == group.size() && live_segments == group;
    }
  };

  // Drops the lists that match none of `targets`: all of them, or those that `targets` has
  // superseded or whose segments are mostly gone.
  void DropStaleLists(const std::vector<MergeGroup>& targets, bool drop_all, Actions& actions);

  std::vector<Lists> lists_;
  std::optional<Lists> running_merge_;
  uint64_t merge_count_ = 0;
  TimePoint retry_time_;
  std::set<std::string> awaiting_digests_;
};

}  // namespace lockstep::node
