#include "node/core/merge_planner.h"

#include <algorithm>
#include <ranges>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "cluster/shard_order.h"
#include "cluster/table.h"

namespace lockstep::node {
namespace {

// Bounds the time of one merge, and the memory that replacing its result takes. Each further group
// costs a search a lookup and a partial block per probed cell.
constexpr uint64_t kMaxGroupRowCount = 16'000'000;
// The limit of index::MergedLists.
constexpr uint64_t kMaxGroupSegmentCount = 256;
// A node that holds less than one in this many of another's shards does not divide its groups.
constexpr size_t kMaxDivisionCount = 4;

// By segment digest.
using ShardMap = absl::flat_hash_map<std::string_view, uint32_t>;

enum class ReplicaKind : uint8_t { kRegular, kRoutableRegular, kAuxiliary };

// Returns the shards of `kind` that are assigned to `node` and are not draining, in ascending
// order.
std::vector<uint32_t> ListHeldShards(const internal::NodeEntry& node, const ShardMap& shard_map,
                                     ReplicaKind kind) {
  std::vector<uint32_t> shards;
  for (const internal::Assignment& assignment : node.assignments()) {
    const auto shard = shard_map.find(assignment.segment_digest());
    if (shard == shard_map.end() || assignment.draining()) continue;
    if (assignment.is_auxiliary() == (kind == ReplicaKind::kAuxiliary) &&
        (kind != ReplicaKind::kRoutableRegular || assignment.routable())) {
      shards.push_back(shard->second);
    }
  }
  std::ranges::sort(shards);
  return shards;
}

// Divides the shards of `version` that `node` holds by the nodes which serve a subset of them, or
// will do so when the version becomes active. Auxiliary replicas are a division of their own, and
// change no other.
std::vector<std::vector<uint32_t>> DivideShards(const internal::RoutingTable& table,
                                                const internal::VersionEntry& version,
                                                const internal::NodeEntry& node) {
  ShardMap shard_map;
  for (int shard = 0; shard < version.segments_size(); ++shard)
    shard_map.emplace(version.segments(shard).digest(), shard);
  const std::vector<uint32_t> shards = ListHeldShards(node, shard_map, ReplicaKind::kRegular);
  std::map<uint32_t, std::vector<std::string_view>> subset_holders;
  const bool is_in_use =
      !cluster::ContainsManifest(table.staged_versions(), version.manifest().digest());
  for (const internal::NodeEntry& other : table.nodes()) {
    const std::vector<uint32_t> subset = ListHeldShards(
        other, shard_map,
        is_in_use && &other != &node ? ReplicaKind::kRoutableRegular : ReplicaKind::kRegular);
    if (kMaxDivisionCount * subset.size() < shards.size() || !std::ranges::includes(shards, subset))
      continue;
    for (const uint32_t shard : subset) subset_holders[shard].push_back(other.name());
  }
  std::map<std::vector<std::string_view>, std::vector<uint32_t>> divisions;
  for (const auto& [shard, holders] : subset_holders) divisions[holders].push_back(shard);
  std::vector<std::vector<uint32_t>> result;
  result.reserve(divisions.size() + 1);
  for (auto& [holders, division] : divisions) result.push_back(std::move(division));
  result.push_back(ListHeldShards(node, shard_map, ReplicaKind::kAuxiliary));
  return result;
}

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

// A group waits for its loads, unless they would delay the only replica of another of its shards.
bool WaitsForLoads(const MergeGroup& group, const internal::RoutingTable& table,
                   const std::string& node_name, const Reconciler& reconciler) {
  const auto is_loading = [&](const std::string& digest) {
    return reconciler.IsExpectedWarm(digest) ||
           reconciler.GetState(digest) == internal::REPLICA_STATE_UNSPECIFIED;
  };
  const auto digests = group | std::views::keys;
  if (std::ranges::none_of(digests, is_loading)) return false;
  std::vector<std::string> sole_digests;
  std::ranges::copy_if(digests, std::back_inserter(sole_digests), [&](const std::string& digest) {
    return IsSoleReplica(table, node_name, digest);
  });
  return sole_digests.empty() || std::ranges::any_of(sole_digests, is_loading);
}

// Evicts the fewest of `staged_digests` that leave memory for `required_bytes` of lists, once
// `yielded_bytes` of other lists are dropped. Returns false, and evicts none, if that is no replica
// or if all are too few.
bool EvictForReplacement(const std::vector<std::string>& staged_digests, uint64_t required_bytes,
                         uint64_t yielded_bytes, Reconciler& reconciler) {
  Reconciler trial = reconciler;
  trial.ReleaseMergedBytes(yielded_bytes);
  const auto has_free_memory = [&] {
    return trial.HasMemoryForMerge(required_bytes, /*frees_memory=*/true);
  };
  std::vector<std::string> evicted_digests;
  for (const std::string& digest : staged_digests) {
    if (has_free_memory() || !trial.EvictReplica(digest)) continue;
    trial.ReleaseReplica(digest, absl::OkStatus(), {});
    evicted_digests.push_back(digest);
  }
  if (!has_free_memory()) return false;
  for (const std::string& digest : evicted_digests) reconciler.EvictReplica(digest);
  return !evicted_digests.empty();
}

}  // namespace

bool IsStaged(const internal::RoutingTable& table, const std::string& digest) {
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (std::ranges::count(version->segments(), digest, &internal::SegmentEntry::digest) > 0)
      return cluster::ContainsManifest(table.staged_versions(), version->manifest().digest());
  }
  return false;
}

std::vector<MergeGroup> ListMergeGroups(const internal::RoutingTable& table,
                                        const std::string& node_name) {
  const internal::NodeEntry* node = cluster::FindNode(table, node_name);
  if (node == nullptr) return {};
  std::set<std::string_view> listed_digests;
  std::vector<MergeGroup> groups;
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    const uint64_t shard_count = version->segments_size();
    const uint64_t max_size = std::clamp<uint64_t>(
        kMaxGroupRowCount * shard_count / (version->item_count() + 1), 1, kMaxGroupSegmentCount);
    for (const std::vector<uint32_t>& shards : DivideShards(table, *version, *node)) {
      std::vector<MergeGroup> parts((shard_count + max_size - 1) / max_size);
      for (const uint32_t shard : shards) {
        const internal::SegmentEntry& segment = version->segments(static_cast<int>(shard));
        if (segment.merged_size_bytes() == 0 || !listed_digests.insert(segment.digest()).second)
          continue;
        parts[cluster::GetShardPosition(shard, shard_count) * parts.size() / shard_count].emplace(
            segment.digest(), segment.merged_size_bytes());
      }
      AppendGroups(std::move(parts), max_size, groups);
    }
  }
  std::erase_if(groups, [](const MergeGroup& group) { return group.empty(); });
  return groups;
}

MergePlanner::Actions MergePlanner::PlanMerges(const internal::RoutingTable& table,
                                               const std::string& node_name, Reconciler& reconciler,
                                               TimePoint now) {
  const std::vector<MergeGroup> groups = ListMergeGroups(table, node_name);
  std::vector<PendingGroup> pending_groups = MatchGroups(groups, table, node_name, reconciler);
  Actions actions;
  DropSupersededLists(actions);
  if (now < retry_time_) {
    awaiting_digests_.clear();
    pending_groups.clear();
  }
  CountRequiredBytes(pending_groups);

  MergeGroup held_segments;
  for (MergeGroup group : groups) held_segments.merge(group);
  // The memory of a draining replica may suffice for the merge.
  const bool is_draining = std::ranges::any_of(lists_, [&](const Lists& lists) {
    return !std::ranges::includes(held_segments, lists.live_segments);
  });
  const bool is_waiting = running_merge_ || IsReleasingMemory(reconciler);
  std::vector<std::string> staged_digests;
  std::ranges::copy_if(held_segments | std::views::keys, std::back_inserter(staged_digests),
                       [&](const std::string& digest) { return IsStaged(table, digest); });
  // The staged version cannot be activated while this node lacks one of its segments or their
  // lists.
  const bool is_staging = std::ranges::any_of(staged_digests, [&](const std::string& digest) {
    return reconciler.GetState(digest) != internal::REPLICA_STATE_WARM || IsAwaitingMerge(digest);
  });
  const auto get_staged_bytes = [&](const Lists& lists) {
    return lists.is_staged && (is_staging || !lists.matches_group) ? lists.size_bytes : 0;
  };
  uint64_t staged_bytes = 0;
  for (const Lists& lists : lists_) staged_bytes += get_staged_bytes(lists);

  // A load or a staged merge would take the memory that replaces lists in use.
  bool is_replacing = false;
  // Of a replacement that removes segments from the lists.
  std::optional<uint64_t> trimmed_bytes;
  for (const PendingGroup& group : pending_groups) {
    if (group.freed_bytes > group.required_bytes) trimmed_bytes = group.required_bytes;
    const uint64_t size_bytes = group.required_bytes - std::min(group.required_bytes, staged_bytes);
    if (group.FreesMemory() && (is_waiting || is_draining ||
                                reconciler.HasMemoryForMerge(size_bytes, /*frees_memory=*/true))) {
      reconciler.DeferMerge(group.required_bytes);
      is_replacing = true;
    }
  }
  // A load that waits for the memory of lists may also belong to the staged group.
  if (is_replacing || reconciler.IsBlockedByMergedLists())
    std::erase_if(pending_groups, std::mem_fn(&PendingGroup::is_staged));
  if (running_merge_ || StartMerge(pending_groups, reconciler, actions) || is_waiting)
    return actions;

  const auto lacks_memory = [&] {
    return !pending_groups.empty() || reconciler.IsBlockedByMergedLists();
  };
  const auto get_yielded_bytes = [&](const Lists& lists) {
    return (is_replacing && !is_draining) || !lists.matches_group ? get_staged_bytes(lists) : 0;
  };
  if (!lacks_memory() || DropLargestLists(get_yielded_bytes, actions)) return actions;
  for (PendingGroup& group : pending_groups) {
    std::erase_if(group.segments,
                  [&](const auto& segment) { return !IsAwaitingMerge(segment.first); });
  }
  std::erase_if(pending_groups, [](const PendingGroup& group) { return group.segments.empty(); });
  CountRequiredBytes(pending_groups);
  if (!lacks_memory() || StartMerge(pending_groups, reconciler, actions) || is_draining ||
      (is_staging && trimmed_bytes &&
       EvictForReplacement(staged_digests, *trimmed_bytes, staged_bytes, reconciler))) {
    return actions;
  }
  DropLargestLists(
      [](const Lists& lists) { return lists.size_bytes - SumBytes(lists.live_segments); }, actions);
  return actions;
}

std::vector<MergePlanner::PendingGroup> MergePlanner::MatchGroups(
    const std::vector<MergeGroup>& groups, const internal::RoutingTable& table,
    const std::string& node_name, const Reconciler& reconciler) {
  for (Lists& lists : lists_) {
    EraseUnlessWarm(reconciler, lists.live_segments);
    lists.matches_group = false;
    lists.is_staged = std::ranges::all_of(
        lists.live_segments, [&](const auto& segment) { return IsStaged(table, segment.first); });
  }
  if (running_merge_) EraseUnlessWarm(reconciler, running_merge_->live_segments);
  awaiting_digests_.clear();
  incomplete_group_digests_.clear();
  std::vector<PendingGroup> pending_groups;
  for (const MergeGroup& group : groups) {
    MergeGroup warm_segments = group;
    EraseUnlessWarm(reconciler, warm_segments);
    const auto matches = [&](const Lists& lists) {
      return lists.segment_count == warm_segments.size() && lists.live_segments == warm_segments;
    };
    if (const auto match = std::ranges::find_if(lists_, matches); match != lists_.end()) {
      match->matches_group = true;
    } else if (!warm_segments.empty()) {
      const auto digests = warm_segments | std::views::keys;
      awaiting_digests_.insert(digests.begin(), digests.end());
      if (running_merge_ && matches(*running_merge_)) continue;
      if (WaitsForLoads(group, table, node_name, reconciler)) {
        incomplete_group_digests_.insert(digests.begin(), digests.end());
        continue;
      }
      pending_groups.push_back({std::move(warm_segments), IsStaged(table, group.begin()->first)});
    }
  }
  return pending_groups;
}

void MergePlanner::DropSupersededLists(Actions& actions) {
  std::set<std::string> served_digests;
  for (const bool matches_group : {true, false}) {
    for (Lists& lists : lists_ | std::views::reverse) {
      if (lists.matches_group != matches_group) continue;
      std::erase_if(lists.live_segments, [&](const auto& segment) {
        awaiting_digests_.erase(segment.first);
        return !served_digests.insert(segment.first).second;
      });
      if (lists.live_segments.empty()) actions.dropped_ids.push_back(lists.id);
    }
  }
  std::erase_if(lists_, [](const Lists& lists) { return lists.live_segments.empty(); });
}

void MergePlanner::CountRequiredBytes(std::vector<PendingGroup>& groups) const {
  const auto replaces = [](const PendingGroup& group, const Lists& lists) {
    return std::ranges::any_of(group.segments, [&](const auto& segment) {
      return lists.live_segments.contains(segment.first);
    });
  };
  for (PendingGroup& group : groups) {
    group.required_bytes = SumBytes(group.segments);
    group.freed_bytes = 0;
    for (const Lists& lists : lists_) {
      if (!replaces(group, lists)) continue;
      group.freed_bytes += lists.is_staged ? 0 : lists.size_bytes;
      for (const PendingGroup& other : groups) {
        if (&other != &group && replaces(other, lists))
          group.required_bytes += SumBytes(other.segments);
      }
    }
  }
}

bool MergePlanner::StartMerge(const std::vector<PendingGroup>& groups, Reconciler& reconciler,
                              Actions& actions) {
  for (const PendingGroup& group : groups) {
    const uint64_t size_bytes = SumBytes(group.segments);
    if (!reconciler.HasMemoryForMerge(group.required_bytes, group.FreesMemory()) ||
        !reconciler.ReserveMergedBytes(size_bytes, group.FreesMemory())) {
      continue;
    }
    actions.merge = {++merge_count_, group.segments, size_bytes};
    running_merge_ = {merge_count_, group.segments.size(), size_bytes, group.segments};
    return true;
  }
  return false;
}

bool MergePlanner::IsReleasingMemory(const Reconciler& reconciler) const {
  uint64_t size_bytes = 0;
  for (const Lists& lists : lists_) size_bytes += lists.size_bytes;
  return reconciler.GetMergedBytes() > size_bytes || reconciler.IsUnloading();
}

bool MergePlanner::DropLargestLists(absl::FunctionRef<uint64_t(const Lists&)> get_bytes,
                                    Actions& actions) {
  const auto dropped = std::ranges::max_element(lists_, {}, get_bytes);
  if (dropped == lists_.end() || get_bytes(*dropped) == 0) return false;
  for (const auto& [digest, size_bytes] : dropped->live_segments) awaiting_digests_.insert(digest);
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
