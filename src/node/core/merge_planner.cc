#include "node/core/merge_planner.h"

#include <algorithm>
#include <ranges>
#include <string_view>

#include "cluster/table.h"
#include "manifest/shard_order.h"

namespace lockstep::node {
namespace {

// Bounds the time of one merge, and the memory that replacing its result takes. Each further group
// costs a search a lookup and a partial block per probed cell.
constexpr uint64_t kMaxGroupRowCount = 16'000'000;
// The limit of index::MergedLists.
constexpr uint64_t kMaxGroupSegmentCount = 256;

// Joins consecutive parts up to `max_size` segments.
void AppendGroups(std::vector<MergeGroup> parts, size_t max_size, std::vector<MergeGroup>& groups) {
  groups.emplace_back();
  for (MergeGroup& part : parts) {
    if (groups.back().size() + part.size() > max_size) groups.emplace_back();
    groups.back().merge(part);
  }
}

uint64_t SumBytes(const MergeGroup& group) {
  uint64_t size_bytes = 0;
  for (const auto& [digest, segment_bytes] : group) size_bytes += segment_bytes;
  return size_bytes;
}

void EraseUnlessWarm(const Reconciler& reconciler, MergeGroup& group) {
  std::erase_if(group, [&](const auto& segment) {
    return reconciler.GetState(segment.first) != internal::REPLICA_STATE_WARM;
  });
}

// Returns whether only the next version lists the segment, so that no query searches it yet.
bool IsStaged(const internal::RoutingTable& table, const std::string& digest) {
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (std::ranges::count(version->segments(), digest, &internal::SegmentEntry::digest) > 0)
      return version == &table.next();
  }
  return false;
}

bool HasDrainingReplica(const internal::RoutingTable& table, const std::string& node_name) {
  const internal::NodeEntry* node = cluster::FindNode(table, node_name);
  return node != nullptr &&
         std::ranges::any_of(node->assignments(), &internal::Assignment::draining);
}

}  // namespace

std::vector<MergeGroup> ListMergeGroups(const internal::RoutingTable& table,
                                        const std::string& node_name) {
  const internal::NodeEntry* node = cluster::FindNode(table, node_name);
  if (node == nullptr) return {};
  const AssignmentMap assignments = IndexAssignments(*node);
  std::set<std::string_view> listed_digests;
  std::vector<MergeGroup> groups;
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    const uint64_t shard_count = version->segments_size();
    const uint64_t max_size = std::clamp<uint64_t>(
        kMaxGroupRowCount * shard_count / (version->item_count() + 1), 1, kMaxGroupSegmentCount);
    std::vector<MergeGroup> parts((shard_count + max_size - 1) / max_size);
    for (uint64_t shard = 0; shard < shard_count; ++shard) {
      const internal::SegmentEntry& segment = version->segments(static_cast<int>(shard));
      if (segment.merged_size_bytes() == 0 || !assignments.contains(segment.digest()) ||
          !listed_digests.insert(segment.digest()).second) {
        continue;
      }
      parts[manifest::GetShardPosition(shard, shard_count) * parts.size() / shard_count].emplace(
          segment.digest(), segment.merged_size_bytes());
    }
    AppendGroups(std::move(parts), max_size, groups);
  }
  std::erase_if(groups, [](const MergeGroup& group) { return group.empty(); });
  return groups;
}

MergePlanner::Actions MergePlanner::PlanMerges(const internal::RoutingTable& table,
                                               const std::string& node_name, Reconciler& reconciler,
                                               TimePoint now) {
  for (Lists& lists : lists_) {
    EraseUnlessWarm(reconciler, lists.live_segments);
    lists.matches_group = false;
  }
  if (running_merge_) EraseUnlessWarm(reconciler, running_merge_->live_segments);

  std::vector<MergeGroup> pending_groups;
  awaiting_digests_.clear();
  for (MergeGroup& group : ListMergeGroups(table, node_name)) {
    const bool is_loading = std::ranges::any_of(
        group, [&](const auto& segment) { return reconciler.IsExpectedWarm(segment.first); });
    EraseUnlessWarm(reconciler, group);
    const auto match = std::ranges::find_if(lists_, [&](const Lists& lists) {
      return lists.segment_count == group.size() && lists.live_segments == group;
    });
    if (match != lists_.end()) {
      match->matches_group = true;
    } else if (!group.empty()) {
      for (const auto& [digest, size_bytes] : group) awaiting_digests_.insert(digest);
      if (!is_loading) pending_groups.push_back(std::move(group));
    }
  }

  Actions actions;
  DropSupersededLists(actions);
  if (now < retry_time_) {
    awaiting_digests_.clear();
    pending_groups.clear();
  }
  // A load would take the memory that replaces lists in use, and those would have to go first.
  const auto defer_loads = [&] {
    for (const MergeGroup& group : pending_groups) {
      if (FreesMemory(group) && !(running_merge_ && running_merge_->live_segments == group)) {
        reconciler.DeferMerge(SumBytes(group));
      }
    }
    return actions;
  };
  if (running_merge_ || StartMerge(pending_groups, reconciler, actions) ||
      IsReleasingMemory(reconciler)) {
    return defer_loads();
  }
  const auto lacks_memory = [&] {
    return !pending_groups.empty() || reconciler.IsBlockedByMergedLists();
  };
  const auto get_staged_bytes = [&](const Lists& lists) {
    return IsStaged(table, lists.live_segments.begin()->first) ? lists.size_bytes : 0;
  };
  if (!lacks_memory() || DropLargestLists(get_staged_bytes, actions)) return defer_loads();

  const bool is_draining = HasDrainingReplica(table, node_name);
  if (is_draining) defer_loads();
  for (MergeGroup& group : pending_groups) {
    std::erase_if(group, [&](const auto& segment) { return !IsAwaitingMerge(segment.first); });
  }
  std::erase(pending_groups, MergeGroup());
  if (lacks_memory() && !StartMerge(pending_groups, reconciler, actions) && !is_draining) {
    DropLargestLists(
        [](const Lists& lists) { return lists.size_bytes - SumBytes(lists.live_segments); },
        actions);
  }
  return actions;
}

void MergePlanner::DropSupersededLists(Actions& actions) {
  for (Lists& lists : lists_ | std::views::reverse) {
    if (lists.matches_group) continue;
    std::erase_if(lists.live_segments,
                  [&](const auto& segment) { return awaiting_digests_.erase(segment.first) == 0; });
    if (lists.live_segments.empty()) actions.dropped_ids.push_back(lists.id);
  }
  std::erase_if(lists_, [](const Lists& lists) { return lists.live_segments.empty(); });
}

bool MergePlanner::StartMerge(const std::vector<MergeGroup>& groups, Reconciler& reconciler,
                              Actions& actions) {
  for (const MergeGroup& group : groups) {
    const uint64_t size_bytes = SumBytes(group);
    if (!reconciler.ReserveMergedBytes(size_bytes, FreesMemory(group))) continue;
    actions.merge = {++merge_count_, group, size_bytes};
    running_merge_ = {merge_count_, group.size(), size_bytes, group};
    return true;
  }
  return false;
}

bool MergePlanner::FreesMemory(const MergeGroup& group) const {
  return std::ranges::any_of(lists_, [&](const Lists& lists) {
    return lists.size_bytes > SumBytes(group) && std::ranges::includes(group, lists.live_segments);
  });
}

bool MergePlanner::IsReleasingMemory(const Reconciler& reconciler) const {
  uint64_t size_bytes = 0;
  for (const Lists& lists : lists_) size_bytes += lists.size_bytes;
  return reconciler.GetMergedBytes() > size_bytes || reconciler.IsUnloading();
}

bool MergePlanner::DropLargestLists(absl::FunctionRef<uint64_t(const Lists&)> get_bytes,
                                    Actions& actions) {
  const auto get_rank = [&](const Lists& lists) {
    return lists.matches_group ? 0 : get_bytes(lists);
  };
  const auto dropped = std::ranges::max_element(lists_, {}, get_rank);
  if (dropped == lists_.end() || get_rank(*dropped) == 0) return false;
  actions.dropped_ids.push_back(dropped->id);
  lists_.erase(dropped);
  return true;
}

void MergePlanner::FinishMerge(bool succeeded, TimePoint now) {
  if (succeeded) {
    lists_.push_back(*std::move(running_merge_));
  } else {
    retry_time_ = now + kFailedRetryDelay;
  }
  running_merge_.reset();
}

}  // namespace lockstep::node
