#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/time.h"
#include "lockstep/internal/table.pb.h"
#include "node/core/reconciler.h"

namespace lockstep::node {

// The segments of one index::MergedLists: by digest, the bytes that each adds.
using MergeGroup = std::map<std::string, uint64_t>;

// Divides the segments that are assigned to the node into groups. Each
// belongs to the first version that lists it, in the order of ListVersions. A group has about 16
// million rows at most, and ends where the controller's shard groups do, so that a rollout evicts
// whole groups.
std::vector<MergeGroup> ListMergeGroups(const internal::RoutingTable& table,
                                        const std::string& node_name);

// Decides which merged lists a node builds and drops. A group is merged once none of its segments
// is still loading, one group at a time. The lists that it replaces stay in use meanwhile, because
// a segment without lists costs about 16 times as much. If the memory limit has no room for both,
// and no memory is being released, the planner takes the first possible step of these:
//  1. Drop outdated lists of the next version, which no query searches.
//  2. Merge only the segments without lists. The whole group is merged once there is room.
//  3. Drop the lists with the most bytes of segments that they no longer serve, unless a
//     replica is draining, whose memory may make room for the merge.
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
  Actions PlanMerges(const internal::RoutingTable& table, const std::string& node_name,
                     Reconciler& reconciler, TimePoint now);
  void FinishMerge(bool succeeded, TimePoint now);
  bool IsMerging() const { return running_merge_.has_value(); }

  // Returns whether the segment has no lists, and the last plan expects to merge it.
  bool IsAwaitingMerge(const std::string& digest) const {
    return awaiting_digests_.contains(digest);
  }

 private:
  struct Lists {
    uint64_t id = 0;
    size_t segment_count = 0;
    uint64_t size_bytes = 0;
    // The segments that have been warm ever since the merge started, and are not superseded.
    MergeGroup live_segments;
    // Whether the lists hold exactly the warm segments of a group.
    bool matches_group = false;
  };

  // Leaves each of `awaiting_digests_` to the newest lists that have it, and removes it from that
  // set. Drops the lists that then serve no segment.
  void DropSupersededLists(Actions& actions);
  // Starts the first of `groups` that fits under the limit. Returns false if none does.
  bool StartMerge(const std::vector<MergeGroup>& groups, Reconciler& reconciler, Actions& actions);
  // Returns whether the lists of `group` would replace larger ones.
  bool FreesMemory(const MergeGroup& group) const;
  // Requires that no merge is running.
  bool IsReleasingMemory(const Reconciler& reconciler) const;
  // Of the lists that match no group, drops that with the highest `get_bytes`. Returns false if
  // that is 0 for all.
  bool DropLargestLists(absl::FunctionRef<uint64_t(const Lists&)> get_bytes, Actions& actions);

  // Oldest first.
  std::vector<Lists> lists_;
  std::optional<Lists> running_merge_;
  uint64_t merge_count_ = 0;
  TimePoint retry_time_;
  std::set<std::string> awaiting_digests_;
};

}  // namespace lockstep::node
