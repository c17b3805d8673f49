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

// Returns whether only the staged version lists the segment, so that no query searches it yet.
bool IsStaged(const internal::RoutingTable& table, const std::string& digest);

// Divides the segments that are assigned to the node, and are not draining, into groups. Each
// belongs to the first version that lists it, in the order of ListVersions. A search scans a whole
// group, so a group ends where sub-queries do: if another node serves only some of these shards of
// a version, and no others, they are a group of their own. A group has about 16 million rows at
// most.
std::vector<MergeGroup> ListMergeGroups(const internal::RoutingTable& table,
                                        const std::string& node_name);

// Decides which merged lists a node builds and drops. A group is merged once none of its segments
// is still loading, one group at a time. The lists that it replaces stay in use meanwhile, because
// a segment without lists costs about 16 times as much. A replacement that needs no more memory
// than the old lists goes before loads and before the lists of the staged version, which no query
// searches. If a merge would exceed the memory limit, and no memory is being released, the
// planner takes the first possible step of these:
//  1. Drop lists of the staged version that are outdated, or whose memory such a replacement needs.
//  2. Merge only the segments without lists. The whole group is merged once it fits.
//  3. Evict replicas of the staged version, if that frees the memory to replace the lists of
//  step 4.
//  4. Drop the lists with the most bytes of segments that they no longer serve.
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

  // Call before every reconciliation, whose loads then leave memory for the merges, and after it.
  Actions PlanMerges(const internal::RoutingTable& table, const std::string& node_name,
                     Reconciler& reconciler, TimePoint now);
  void FinishMerge(bool succeeded, TimePoint now);
  bool IsMerging() const { return running_merge_.has_value(); }

  // Returns whether the segment has no lists, and the last plan expects to merge it.
  bool IsAwaitingMerge(const std::string& digest) const {
    return awaiting_digests_.contains(digest);
  }
  // Returns whether the segment is warm, and the merge of its group waits for other segments.
  bool IsAwaitingLoads(const std::string& digest) const {
    return incomplete_group_digests_.contains(digest);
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
    // Whether only the staged version lists their segments.
    bool is_staged = false;
  };
  // A group that has no matching lists, and is ready to be merged.
  struct PendingGroup {
    MergeGroup segments;
    bool is_staged = false;
    // Of all pending groups that must be merged before the lists that this one replaces can be
    // dropped, itself included.
    uint64_t required_bytes = 0;
    // Of those of them that are in use.
    uint64_t freed_bytes = 0;

    bool FreesMemory() const { return freed_bytes >= required_bytes; }
  };

  // Sets `awaiting_digests_` to the warm segments of the groups that match no lists.
  std::vector<PendingGroup> MatchGroups(const std::vector<MergeGroup>& groups,
                                        const internal::RoutingTable& table,
                                        const std::string& node_name, const Reconciler& reconciler);
  // Leaves each segment to the matching lists or else the newest that have it, and removes it from
  // `awaiting_digests_`. Drops the lists that then serve no segment.
  void DropSupersededLists(Actions& actions);
  void CountRequiredBytes(std::vector<PendingGroup>& groups) const;
  // Starts the first of `groups` that fits under the limit. Returns false if none does.
  bool StartMerge(const std::vector<PendingGroup>& groups, Reconciler& reconciler,
                  Actions& actions);
  // Requires that no merge is running.
  bool IsReleasingMemory(const Reconciler& reconciler) const;
  // Drops the lists with the highest `get_bytes`. Returns false if that is 0 for all.
  bool DropLargestLists(absl::FunctionRef<uint64_t(const Lists&)> get_bytes, Actions& actions);

  // Oldest first.
  std::vector<Lists> lists_;
  std::optional<Lists> running_merge_;
  uint64_t merge_count_ = 0;
  TimePoint retry_time_;
  std::set<std::string> awaiting_digests_;
  std::set<std::string> incomplete_group_digests_;
};

}  // namespace lockstep::node
