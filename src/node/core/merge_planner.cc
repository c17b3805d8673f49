#include "node/core/merge_planner.h"

#include <algorithm>
#include <string_view>

#include "cluster/table.h"

namespace lockstep::node {
namespace {

// Bounds the time of one merge, and the memory that replacing its result takes.
constexpr uint64_t kMaxGroupRowCount = 8'000'000;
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

}  // namespace

std::vector<MergeGroup> ListMergeGroups(const internal::RoutingTable& table,
                                        const std::string& node_name) {
  const internal::NodeEntry* node = cluster::FindNode(table, node_name);
  if (node == nullptr) return {};
  const AssignmentMap assignments = IndexAssignments(*node);
  std::set<std::string_view> listed_digests;
  const auto add_segment = [&](const std::string& digest, uint64_t size_bytes, MergeGroup& part) {
    if (size_bytes > 0 && listed_digests.insert(digest).second) part.emplace(digest, size_bytes);
  };
  std::vector<MergeGroup> groups;
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    const uint64_t shard_count = version->segments_size();
    const uint64_t max_size = std::clamp<uint64_t>(
        kMaxGroupRowCount * shard_count / (version->item_count() + 1), 1, kMaxGroupSegmentCount);
    std::vector<MergeGroup> parts((shard_count + max_size - 1) / max_size);
    std::vector<MergeGroup> delta_parts;
    for (uint64_t shard = 0; shard < shard_count; ++shard) {
      const internal::SegmentEntry& segment = version->segments(static_cast<int>(shard));
      if (!assignments.contains(segment.digest())) continue;
      add_segment(
          segment.digest(), segment.merged_size_bytes(),
          parts[cluster::GetShardPosition(shard, shard_count) * parts.size() / shard_count]);
      MergeGroup& deltas = delta_parts.emplace_back();
      for (int index = 0; index < segment.delta_merged_size_bytes_size(); ++index) {
        add_segment(segment.deltas(index).digest(), segment.delta_merged_size_bytes(index), deltas);
      }
    }
    AppendGroups(std::move(parts), max_size, groups);
    AppendGroups(std::move(delta_parts), kMaxGroupSegmentCount, groups);
  }
  std::erase_if(groups, [](const MergeGroup& group) { return group.size() < 2; });
  return groups;
}

MergePlanner::Actions MergePlanner::PlanMerges(const std::vector<MergeGroup>& groups,
                                               Reconciler& reconciler, TimePoint now) {
  for (Lists& lists : lists_) EraseUnlessWarm(reconciler, lists.live_segments);
  if (running_merge_) EraseUnlessWarm(reconciler, running_merge_->live_segments);

  std::vector<MergeGroup> merged;
  std::optional<MergeGroup> next;
  awaiting_digests_.clear();
  for (MergeGroup group : groups) {
    const bool is_loading = std::ranges::any_of(
        group, [&](const auto& segment) { return reconciler.IsExpectedWarm(segment.first); });
    EraseUnlessWarm(reconciler, group);
    if (std::ranges::any_of(lists_, [&](const Lists& lists) { return lists.Matches(group); })) {
      merged.push_back(group);
    } else if (is_loading || group.size() > 1) {
      for (const auto& [digest, size_bytes] : group) awaiting_digests_.insert(digest);
      if (!is_loading && !next) next = std::move(group);
    }
  }

  Actions actions;
  bool needs_memory = reconciler.IsBlockedByMergedLists();
  if (next && !running_merge_ && now >= retry_time_ && !needs_memory) {
    needs_memory = !reconciler.ReserveMergedBytes(SumBytes(*next));
    if (!needs_memory) {
      actions.merge = {++merge_count_, *next, SumBytes(*next)};
      running_merge_ = {merge_count_, next->size(), *next};
    }
  }
  DropStaleLists(merged, needs_memory || awaiting_digests_.empty(), actions);
  if (now < retry_time_) awaiting_digests_.clear();
  return actions;
}

void MergePlanner::DropStaleLists(const std::vector<MergeGroup>& targets, bool drop_all,
                                  Actions& actions) {
  const auto is_unmerged = [&](const auto& segment) {
    return std::ranges::none_of(
        targets, [&](const MergeGroup& target) { return target.contains(segment.first); });
  };
  std::erase_if(lists_, [&](const Lists& lists) {
    if (std::ranges::any_of(targets, [&](const auto& target) { return lists.Matches(target); })) {
      return false;
    }
    const size_t useful_count = std::ranges::count_if(lists.live_segments, is_unmerged);
    if (!drop_all && 2 * useful_count >= lists.segment_count) return false;
    actions.dropped_ids.push_back(lists.id);
    return true;
  });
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
