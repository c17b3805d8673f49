#include "controller/core/nodes/auxiliary_replicas.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/shard_order.h"
#include "controller/core/nodes/failure_domains.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/nodes/query_load.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

constexpr double kUtilizationHalfLifeSeconds = 3;
// Mirrors get a copy at the first utilization, and keep it down to the second. A utilization counts
// searches at their cost in full batches, so mirrors that shed queries report as little as 0.75.
constexpr double kSaturatedUtilization = 0.7;
constexpr double kRetainedUtilization = 0.55;
// Of a node that receives a copy, over that of the mirrors.
constexpr double kMaxUtilizationRatio = 0.8;
// A copy is as slow as its slowest node, so nodes below this PlacementNode::speed are chosen last.
// Routers avoid them for their stalls, which makes them appear idle.
constexpr double kMinPreferredSpeed = 0.85;
// Stolen time moves between hosts within tens of seconds.
constexpr Duration kRetention = std::chrono::seconds(90);
// Replaces kRetainedUtilization while a saturated set finds no nodes.
constexpr double kContendedUtilization = 0.65;
// The load has ended below this demand and this share of its peak rate. The demand alone is also
// low while routers avoid the mirrors and the copy does their work.
constexpr double kIdleUtilization = 0.3;
constexpr double kIdleRateShare = 0.5;
// Replaces kRetention in both cases.
constexpr Duration kShortRetention = std::chrono::seconds(5);
// After a copy has failed or soon run out of memory, or a write has waited for memory.
constexpr Duration kPauseDuration = std::chrono::minutes(1);
// A query that still selects the replica after this time fails over to a regular one.
constexpr Duration kDrainTimeout = std::chrono::seconds(1);
// Each node of a copy costs its queries a sub-query.
constexpr size_t kMaxCopyNodeCount = 8;

// The memory that a node keeps free of auxiliary replicas.
struct MemoryReserve {
  double live_bytes_factor;
  double limit_share;
};
// A node loads and merges without delay beside the first. The second exceeds the margin for writes.
constexpr MemoryReserve kReserveToAdd = {2, 0.02};
constexpr MemoryReserve kReserveToKeep = {1.5, 0.01};

struct NodeState {
  const internal::NodeReport* report = nullptr;
  double utilization = 0;
  double speed = 1;
  // Of the assignments that are not draining.
  uint64_t regular_bytes = 0;
  uint64_t auxiliary_bytes = 0;
  // Also if they are draining.
  bool has_auxiliary_replicas = false;
  bool has_failed_auxiliary_replica = false;
  // Of the table that added its last assignment, and whether that is an auxiliary one.
  std::pair<uint64_t, bool> last_addition;
  // The node is live, and may keep auxiliary replicas if it has the memory.
  bool is_eligible = false;
  // A repair will need the spare memory of this zone.
  bool has_missing_node_in_zone = false;
  // The first MirrorSet of which it is a holder.
  size_t set_index = SIZE_MAX;
  // It is a holder of a set that would be saturated without its auxiliary copy.
  bool has_copy = false;
};

// The segments of an active version whose regular replicas are on the same nodes.
struct MirrorSet {
  // In the order of their positions.
  std::vector<const internal::SegmentEntry*> segments;
  // Ascending.
  std::vector<NodeIndex> holders;
  // The node of each auxiliary replica that is not draining.
  std::vector<NodeIndex> auxiliary_nodes;
  // The active versions that list any of the segments.
  std::set<const internal::VersionEntry*> versions;
};

bool IsAuxiliary(const internal::Assignment& assignment) {
  return assignment.is_auxiliary() && !assignment.draining();
}

template <typename Predicate>
void DrainReplicasIf(TableUpdate& update, NodeIndex node, const Predicate& should_drain) {
  for (auto& assignment :
       *update.table.mutable_nodes(static_cast<int>(node))->mutable_assignments()) {
    if (!IsAuxiliary(assignment) || !should_drain(assignment.segment_digest())) continue;
    assignment.set_draining(true);
    assignment.set_routable(false);
    assignment.set_repair(false);
    assignment.set_table_number(update.table.number());
  }
}

// Unlike RemoveDrainedAssignments, it waits neither for long calls nor for the end of a freeze.
void RemoveDrainedReplicas(TableUpdate& update) {
  const auto is_drained = [&](const internal::Assignment& assignment) {
    return assignment.is_auxiliary() && assignment.draining() &&
           update.observations.GetTableAge(assignment.table_number(), update.now) >= kDrainTimeout;
  };
  for (internal::NodeEntry& node : *update.table.mutable_nodes()) {
    auto& assignments = *node.mutable_assignments();
    assignments.erase(std::remove_if(assignments.begin(), assignments.end(), is_drained),
                      assignments.end());
  }
}

// `trimmed_digests` are those with a draining regular replica on any live node. Their holders merge
// their lists again, as after a repair, and need their spare memory for that.
NodeState ReadAssignments(const internal::NodeEntry& entry, const internal::NodeReport& report,
                          const std::set<std::string_view>& trimmed_digests) {
  NodeState node{.report = &report, .is_eligible = !entry.draining() && !entry.is_joining()};
  for (const internal::Assignment& assignment : entry.assignments()) {
    const uint64_t size_bytes = assignment.draining() ? 0 : assignment.size_bytes();
    node.last_addition =
        std::max(node.last_addition, {assignment.table_number(), assignment.is_auxiliary()});
    if (assignment.is_auxiliary()) {
      const internal::ReplicaReport* replica = FindReplicaReport(report, assignment);
      node.auxiliary_bytes += size_bytes;
      node.has_auxiliary_replicas = true;
      node.has_failed_auxiliary_replica |=
          !assignment.draining() && replica != nullptr && !replica->error().empty();
    } else {
      node.regular_bytes += size_bytes;
      node.is_eligible &= !assignment.repair() && !assignment.leaving() &&
                          !trimmed_digests.contains(assignment.segment_digest());
    }
  }
  return node;
}

std::vector<NodeState> ReadNodes(const TableUpdate& update,
                                 const std::map<std::string, double>& utilizations) {
  const std::vector<FailureDomain> domains =
      ListFailureDomains(update.table, update.options.placement.min_replicas);
  const std::vector<double> speeds = EstimateNodeSpeeds(update);
  std::set<std::string_view> trimmed_digests;
  std::set<std::string_view> incomplete_domains;
  for (int index = 0; index < update.table.nodes_size(); ++index) {
    const internal::NodeEntry& entry = update.table.nodes(index);
    for (const internal::Assignment& assignment : entry.assignments()) {
      if (entry.suspect()) {
        incomplete_domains.insert(domains[index].name);
      } else if (assignment.draining() && !assignment.is_auxiliary()) {
        trimmed_digests.insert(assignment.segment_digest());
      }
    }
  }
  std::vector<NodeState> nodes(update.table.nodes_size());
  for (int index = 0; index < update.table.nodes_size(); ++index) {
    const internal::NodeEntry& entry = update.table.nodes(index);
    const internal::NodeReport* report = FindLiveReport(update.reports, entry.name());
    if (report == nullptr) continue;
    NodeState& node = nodes[index] = ReadAssignments(entry, *report, trimmed_digests);
    node.utilization = utilizations.at(entry.name());
    node.speed = speeds[index];
    node.is_eligible &= !domains[index].is_excluded;
    node.has_missing_node_in_zone = incomplete_domains.contains(domains[index].name);
  }
  return nodes;
}

// Requires a report. The node's changes grow in proportion to `added_bytes`.
bool HasMemory(const NodeState& node, uint64_t added_bytes, const MemoryReserve& reserve) {
  const internal::NodeReport& report = *node.report;
  const double growth = node.regular_bytes > 0 ? 1.0 * added_bytes / node.regular_bytes : 0;
  const uint64_t replica_bytes =
      std::max(node.regular_bytes + node.auxiliary_bytes + report.live_bytes(),
               report.index_bytes()) -
      report.live_bytes();
  return report.required_live_bytes() == 0 &&
         replica_bytes + added_bytes +
                 (reserve.live_bytes_factor * (1 + growth) * report.live_bytes()) <=
             (1 - reserve.limit_share) * report.index_memory_limit_bytes();
}

// A segment that several aliases share belongs to the first.
std::vector<MirrorSet> ListMirrorSets(const internal::RoutingTable& table) {
  absl::flat_hash_map<std::string_view, MirrorSet> segment_nodes;
  for (int node = 0; node < table.nodes_size(); ++node) {
    for (const internal::Assignment& assignment : table.nodes(node).assignments()) {
      if (assignment.draining()) continue;
      MirrorSet& nodes = segment_nodes[assignment.segment_digest()];
      (assignment.is_auxiliary() ? nodes.auxiliary_nodes : nodes.holders).push_back(node);
    }
  }
  for (const internal::VersionEntry& version : table.active_versions()) {
    for (const internal::SegmentEntry& segment : version.segments()) {
      if (const auto nodes = segment_nodes.find(segment.digest()); nodes != segment_nodes.end())
        nodes->second.versions.insert(&version);
    }
  }
  std::vector<MirrorSet> sets;
  for (const internal::VersionEntry& version : table.active_versions()) {
    std::vector<const internal::SegmentEntry*> segments(version.segments_size());
    for (int shard = 0; shard < version.segments_size(); ++shard)
      segments[cluster::GetShardPosition(shard, segments.size())] = &version.segments(shard);
    std::map<std::vector<NodeIndex>, size_t> indexes;
    for (const internal::SegmentEntry* segment : segments) {
      const auto nodes = segment_nodes.extract(segment->digest());
      if (nodes.empty()) continue;
      const auto [index, is_new] = indexes.try_emplace(nodes.mapped().holders, sets.size());
      if (is_new) sets.push_back({.holders = nodes.mapped().holders});
      sets[index->second].segments.push_back(segment);
      sets[index->second].versions.merge(nodes.mapped().versions);
      std::ranges::copy(nodes.mapped().auxiliary_nodes,
                        std::back_inserter(sets[index->second].auxiliary_nodes));
    }
  }
  return sets;
}

// Returns 0 if the node has no report, or if its load comes from other aliases than those of `set`.
double GetLoad(const NodeState& node, const MirrorSet& set) {
  const auto is_idle = [&](const internal::VersionEntry* version) {
    const internal::ManifestReport* manifest = FindManifestReport(*node.report, *version);
    return manifest != nullptr && manifest->idle_seconds() > 0;
  };
  if (node.report == nullptr || std::ranges::all_of(set.versions, is_idle)) return 0;
  return node.utilization * node.speed;
}

// The utilization of the set's live holders together; 0 without any.
double GetUtilization(const MirrorSet& set, std::span<const NodeState> nodes) {
  double load = 0;
  double speed = 0;
  for (const NodeIndex node : set.holders) {
    if (nodes[node].report == nullptr) continue;
    load += GetLoad(nodes[node], set);
    speed += nodes[node].speed;
  }
  return speed > 0 ? load / speed : 0;
}

// Returns the utilization of the set without its copy: at least that of an equal share of the
// cluster's load at the speed of its holders.
double EstimateDemand(const MirrorSet& set, std::span<const NodeState> nodes) {
  double total_load = 0;
  for (const NodeState& node : nodes) total_load += GetLoad(node, set);
  double speed = 0;
  for (const NodeIndex node : set.holders)
    speed += nodes[node].report != nullptr ? nodes[node].speed : 0;
  if (speed == 0) return INFINITY;
  return std::max(GetUtilization(set, nodes),
                  total_load * set.holders.size() / nodes.size() / speed);
}

// Returns the node for each segment of a new copy of `set`, or nothing. The copy is whole, because
// a search for some shards of a merged list costs as much as one for all. It has as few nodes as
// their memory allows, from as many sets as possible.
std::vector<NodeIndex> ChooseCopyNodes(const MirrorSet& set, std::span<const NodeState> nodes) {
  const double utilization = GetUtilization(set, nodes);
  if (utilization < kSaturatedUtilization) return {};
  std::vector<NodeIndex> idle_nodes;
  // By NodeState::set_index: its nodes that have auxiliary replicas.
  std::map<size_t, uint32_t> used_counts;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const NodeState& node = nodes[index];
    if (node.has_auxiliary_replicas) {
      ++used_counts[node.set_index];
    } else if (node.is_eligible && !node.has_copy &&
               node.utilization < kMaxUtilizationRatio * utilization &&
               !std::ranges::binary_search(set.holders, index)) {
      idle_nodes.push_back(index);
    }
  }
  const size_t segment_count = set.segments.size();
  const size_t max_count = std::min({kMaxCopyNodeCount, segment_count, idle_nodes.size()});
  for (size_t node_count = 1; node_count <= max_count; ++node_count) {
    std::vector<NodeIndex> chosen_nodes;
    std::map<size_t, uint32_t> counts = used_counts;
    for (size_t part = 1; part <= node_count; ++part) {
      const size_t end = part * segment_count / node_count;
      uint64_t size_bytes = 0;
      for (size_t index = chosen_nodes.size(); index < end; ++index)
        size_bytes += cluster::GetIndexBytes(*set.segments[index]);
      const auto get_rank = [&](NodeIndex index) {
        const NodeState& node = nodes[index];
        return std::tuple(std::ranges::count(chosen_nodes, index) > 0 ||
                              !HasMemory(node, size_bytes, kReserveToAdd),
                          node.speed < kMinPreferredSpeed, node.has_missing_node_in_zone,
                          counts[node.set_index], (node.utilization - 1) * node.speed);
      };
      const NodeIndex node = std::ranges::min(idle_nodes, {}, get_rank);
      if (std::get<0>(get_rank(node))) break;
      chosen_nodes.resize(end, node);
      ++counts[nodes[node].set_index];
    }
    if (chosen_nodes.size() == segment_count) return chosen_nodes;
  }
  return {};
}

// A copy on a saturated node takes no load, so it gives way if other nodes could take a new one.
bool IsCopyUseful(const MirrorSet& set, std::span<const NodeState> nodes, double min_demand) {
  const auto is_saturated = [&](NodeIndex node) {
    return nodes[node].utilization >= kSaturatedUtilization;
  };
  return EstimateDemand(set, nodes) >= min_demand &&
         (std::ranges::none_of(set.auxiliary_nodes, is_saturated) ||
          ChooseCopyNodes(set, nodes).empty());
}

bool LacksNodesForCopy(const MirrorSet& set, std::span<const NodeState> nodes) {
  return set.auxiliary_nodes.empty() && GetUtilization(set, nodes) >= kSaturatedUtilization &&
         ChooseCopyNodes(set, nodes).empty();
}

void AddCopies(TableUpdate& update, std::vector<MirrorSet> sets, std::span<NodeState> nodes) {
  std::erase_if(sets, [](const MirrorSet& set) { return !set.auxiliary_nodes.empty(); });
  std::ranges::stable_sort(sets, std::greater(),
                           [&](const MirrorSet& set) { return GetUtilization(set, nodes); });
  for (const MirrorSet& set : sets) {
    const std::vector<NodeIndex> chosen_nodes = ChooseCopyNodes(set, nodes);
    for (size_t index = 0; index < chosen_nodes.size(); ++index) {
      internal::Assignment& assignment =
          *update.table.mutable_nodes(static_cast<int>(chosen_nodes[index]))->add_assignments();
      assignment.set_segment_digest(set.segments[index]->digest());
      assignment.set_size_bytes(cluster::GetIndexBytes(*set.segments[index]));
      assignment.set_is_auxiliary(true);
      assignment.set_repair(true);
      assignment.set_table_number(update.table.number());
      nodes[chosen_nodes[index]].has_auxiliary_replicas = true;
    }
  }
}

}  // namespace

bool HasAuxiliaryReplicas(const internal::NodeEntry& node) {
  return std::ranges::any_of(node.assignments(), &internal::Assignment::is_auxiliary);
}

double ComputeAuxiliaryShare(const internal::NodeEntry& node) {
  double auxiliary_bytes = 0;
  double total_bytes = 0;
  for (const internal::Assignment& assignment : node.assignments()) {
    total_bytes += assignment.size_bytes();
    if (assignment.is_auxiliary()) auxiliary_bytes += assignment.size_bytes();
  }
  return total_bytes > 0 ? auxiliary_bytes / total_bytes : 0;
}

void AuxiliaryPlanner::UpdateReplicas(TableUpdate& update, bool is_write_waiting) {
  RecordUtilizations(update);
  RemoveDrainedReplicas(update);
  std::map<std::string, TimePoint> useful_times = std::exchange(useful_times_, {});
  if (is_write_waiting) pause_end_time_ = update.now + kPauseDuration;
  const auto is_saturated = [](const auto& entry) { return entry.second >= kSaturatedUtilization; };
  if (std::ranges::none_of(utilizations_, is_saturated) &&
      std::ranges::none_of(update.table.nodes(), HasAuxiliaryReplicas)) {
    return;
  }

  std::vector<NodeState> nodes = ReadNodes(update, utilizations_);
  // During a freeze, a copy yields only to a need for its memory. See also PromoteLastReplicas.
  const bool is_frozen = IsFrozen(update.table);
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const NodeState& node = nodes[index];
    const bool lacks_memory = node.auxiliary_bytes > 0 && !HasMemory(node, 0, kReserveToKeep);
    const auto [table_number, is_auxiliary] = node.last_addition;
    if (node.has_failed_auxiliary_replica ||
        (lacks_memory && is_auxiliary &&
         update.observations.GetTableAge(table_number, update.now) < kPauseDuration)) {
      pause_end_time_ = update.now + kPauseDuration;
    }
    if (is_write_waiting || lacks_memory || node.has_failed_auxiliary_replica ||
        (!node.is_eligible && !is_frozen)) {
      DrainReplicasIf(update, index, [](const std::string&) { return true; });
    }
  }
  if (is_frozen) return;

  std::vector<MirrorSet> sets = ListMirrorSets(update.table);
  for (size_t index = 0; index < sets.size(); ++index) {
    const bool has_copy = !sets[index].auxiliary_nodes.empty() &&
                          EstimateDemand(sets[index], nodes) >= kSaturatedUtilization;
    for (const NodeIndex node : sets[index].holders) {
      nodes[node].set_index = std::min(nodes[node].set_index, index);
      nodes[node].has_copy |= has_copy;
    }
  }
  const bool is_contended = std::ranges::any_of(
      sets, [&](const MirrorSet& set) { return LacksNodesForCopy(set, nodes); });
  std::set<std::string_view> kept_digests;
  for (const MirrorSet& set : sets) {
    if (set.auxiliary_nodes.size() != set.segments.size()) continue;
    const std::string& digest = set.segments.front()->digest();
    TimePoint useful_time = useful_times.try_emplace(digest, update.now).first->second;
    if (IsCopyUseful(set, nodes, is_contended ? kContendedUtilization : kRetainedUtilization))
      useful_time = update.now;
    const bool is_idle = EstimateDemand(set, nodes) < kIdleUtilization &&
                         offered_qps_ < kIdleRateShare * peak_offered_qps_;
    if (update.now - useful_time >= (is_contended || is_idle ? kShortRetention : kRetention))
      continue;
    useful_times_[digest] = useful_time;
    for (const internal::SegmentEntry* segment : set.segments)
      kept_digests.insert(segment->digest());
  }
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    DrainReplicasIf(update, node,
                    [&](const std::string& digest) { return !kept_digests.contains(digest); });
  }
  if (update.now >= pause_end_time_) AddCopies(update, std::move(sets), nodes);
}

void AuxiliaryPlanner::RecordUtilizations(const TableUpdate& update) {
  const double elapsed_seconds = ToSeconds(update.now - std::min(update.now, sample_time_));
  sample_time_ = update.now;
  const double old_weight = std::exp2(-elapsed_seconds / kUtilizationHalfLifeSeconds);
  std::map<std::string, double> utilizations;
  for (const auto& [name, report] : update.reports.nodes) {
    const double utilization = report->busy_thread_count() / GetAvailableThreadCount(*report);
    utilizations[name] = std::lerp(utilization, utilizations_[name], old_weight);
  }
  utilizations_ = std::move(utilizations);
  double qps = 0;
  for (const auto& [name, router] : update.reports.routers)
    qps += router->query_qps() + router->failed_qps();
  offered_qps_ = std::lerp(qps, offered_qps_, old_weight);
  const bool has_copies = std::ranges::any_of(update.table.nodes(), HasAuxiliaryReplicas);
  peak_offered_qps_ = std::max(offered_qps_, has_copies ? peak_offered_qps_ : 0);
}

}  // namespace lockstep::controller
