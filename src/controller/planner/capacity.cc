#include "controller/planner/capacity.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <utility>
#include <vector>

namespace lockstep::controller {
namespace {

// Brings the prediction within a few percent of the best division of the load.
constexpr int kBalancingRoundCount = 20;
// A node whose share of the bytes is this close to 1/n still needs only n nodes per query.
constexpr double kShareTolerance = 0.95;
// As in node/core/merge_planner.cc.
constexpr size_t kMaxDivisionCount = 4;
// Limits the time of a prediction on a large cluster.
constexpr size_t kMaxFailureCount = 12;
// A host that runs below this share of its nominal speed counts as the failed node: its slowness
// and the failure of a mirror are two faults. See journal/capacity-gate.md.
constexpr double kMinHealthyShare = 0.8;

enum class NodeModel : uint8_t {
  // Equally fast, with one merged list each.
  kEqual,
  kMeasured,
  // As measured, but at least kMinHealthyShare of the nominal speed.
  kHealthy,
};

double GetSpeed(const PlacementNode& node, NodeModel model) {
  if (model == NodeModel::kEqual) return 1;
  return std::max(node.speed,
                  model == NodeModel::kHealthy ? kMinHealthyShare * node.nominal_speed : 0);
}

// A node and the queries per second that it answers for each of its segments.
struct NodeRates {
  NodeIndex node = 0;
  double thread_count = 1;
  std::vector<SegmentIndex> segments;
  std::vector<double> rates;
  // Where each merged list ends in `segments`.
  std::vector<size_t> list_ends;
  // Per query for its most searched segment. Above 1 if the nodes of a query hold more shards than
  // it needs, so that each searches a part.
  double sub_query_count = 1;
};

struct Bottleneck {
  SegmentIndex segment = 0;
  double qps = 0;
};

class CapacityModel {
 public:
  CapacityModel(const Placement& placement, bool PlacementSegment::* role, NodeModel model)
      : load_(placement.GetPolicy().load),
        shares_(placement.GetSegments().size()),
        warm_counts_(placement.GetNodes().size()) {
    double version_bytes = 0;
    for (SegmentIndex segment = 0; segment < shares_.size(); ++segment) {
      if (!(placement.GetSegments()[segment].*role)) continue;
      segments_.push_back(segment);
      version_bytes += placement.GetSize(segment);
    }
    for (const SegmentIndex segment : segments_) {
      shares_[segment] = placement.GetSize(segment) / version_bytes;
      for (const Replica& replica : placement.GetReplicas(segment))
        warm_counts_[replica.node] += replica.status == ReplicaStatus::kWarm ? 1 : 0;
    }
    for (NodeIndex node = 0; node < placement.GetNodes().size(); ++node) {
      const double speed = GetSpeed(placement.GetNodes()[node], model);
      NodeRates entry{.node = node, .thread_count = speed * load_.threads_per_node};
      double share = 0;
      for (const SegmentIndex segment : placement.GetNodeSegments(node)) {
        if (shares_[segment] == 0 ||
            placement.FindReplica(segment, node)->status != ReplicaStatus::kWarm)
          continue;
        entry.segments.push_back(segment);
        share += shares_[segment];
      }
      if (share == 0 || placement.GetNodes()[node].health != NodeHealth::kLive) continue;
      entry.list_ends = {entry.segments.size()};
      if (model != NodeModel::kEqual && load_.list_seconds > 0) DivideLists(placement, entry);
      entry.rates.assign(entry.segments.size(), 1);
      entry.sub_query_count = share * std::ceil(kShareTolerance / share);
      nodes_.push_back(std::move(entry));
    }
  }

  // Returns the segment with the lowest total rate when all nodes but `failed_node` are saturated.
  // In each round, a node shifts its time towards its segments with the lowest totals, as routers
  // do when they avoid busy nodes.
  Bottleneck FindBottleneck(std::optional<NodeIndex> failed_node) const {
    std::vector<NodeRates> nodes = nodes_;
    std::erase_if(nodes, [&](const NodeRates& node) { return node.node == failed_node; });
    Bottleneck best;
    std::vector<double> totals(shares_.size(), 1);
    for (int round = 0; round < kBalancingRoundCount && !segments_.empty(); ++round) {
      for (NodeRates& node : nodes) ShiftRates(totals, node);
      std::ranges::fill(totals, 0);
      for (const NodeRates& node : nodes) {
        for (size_t index = 0; index < node.rates.size(); ++index)
          totals[node.segments[index]] += node.rates[index];
      }
      const SegmentIndex segment =
          std::ranges::min(segments_, {}, [&](SegmentIndex other) { return totals[other]; });
      if (totals[segment] > best.qps) best = {segment, totals[segment]};
    }
    return best;
  }

  // Returns the nodes whose failure leaves some segment the fewest threads per byte to search.
  std::vector<NodeIndex> ListCriticalNodes() const {
    const auto get_rate = [&](const NodeRates& node) {
      double share = 0;
      for (const SegmentIndex segment : node.segments) share += shares_[segment];
      return node.thread_count / share;
    };
    std::vector<double> totals(shares_.size());
    for (const NodeRates& node : nodes_) {
      const double rate = get_rate(node);
      for (const SegmentIndex segment : node.segments) totals[segment] += rate;
    }
    std::vector<std::pair<double, NodeIndex>> ranking;
    for (const NodeRates& node : nodes_) {
      const SegmentIndex segment =
          std::ranges::min(node.segments, {}, [&](SegmentIndex other) { return totals[other]; });
      ranking.emplace_back(totals[segment] - get_rate(node), node.node);
    }
    std::ranges::sort(ranking);
    std::vector<NodeIndex> nodes;
    for (const auto& [rate, node] : ranking | std::views::take(kMaxFailureCount))
      nodes.push_back(node);
    return nodes;
  }

 private:
  // A node gives a list of its own to the segments that another node holds, if that holds no
  // others. Sorts the node's segments by list.
  void DivideLists(const Placement& placement, NodeRates& node) const {
    std::map<NodeIndex, size_t> shared_counts;
    for (const SegmentIndex segment : node.segments) {
      for (const Replica& replica : placement.GetReplicas(segment)) {
        if (replica.status == ReplicaStatus::kWarm) ++shared_counts[replica.node];
      }
    }
    std::erase_if(shared_counts, [&](const auto& entry) {
      return entry.second < warm_counts_[entry.first] ||
             kMaxDivisionCount * entry.second < node.segments.size();
    });
    std::map<std::set<NodeIndex>, std::vector<SegmentIndex>> lists;
    for (const SegmentIndex segment : std::exchange(node.segments, {})) {
      std::set<NodeIndex> holders;
      for (const Replica& replica : placement.GetReplicas(segment)) {
        if (shared_counts.contains(replica.node)) holders.insert(replica.node);
      }
      lists[holders].push_back(segment);
    }
    node.list_ends.clear();
    for (const auto& [holders, segments] : lists) {
      node.segments.insert(node.segments.end(), segments.begin(), segments.end());
      node.list_ends.push_back(node.segments.size());
    }
  }

  // A node answers at least as many sub-queries as its most searched segment gets queries.
  void ShiftRates(const std::vector<double>& totals, NodeRates& node) const {
    double seconds = 0;
    for (size_t index = 0; index < node.rates.size(); ++index) {
      node.rates[index] /= totals[node.segments[index]];
      seconds += node.rates[index] * shares_[node.segments[index]] * load_.search_seconds;
    }
    seconds += std::ranges::max(node.rates) * node.sub_query_count * load_.sub_query_seconds;
    for (size_t start = 0; const size_t end : node.list_ends) {
      const double rate = std::ranges::max(std::span(node.rates).subspan(start, end - start));
      seconds += rate * node.sub_query_count * load_.list_seconds;
      start = end;
    }
    for (double& rate : node.rates) rate *= node.thread_count / seconds;
  }

  const QueryLoad load_;
  // By segment: its part of the version's bytes.
  std::vector<double> shares_;
  // By node: its warm replicas of the version.
  std::vector<size_t> warm_counts_;
  std::vector<SegmentIndex> segments_;
  std::vector<NodeRates> nodes_;
};

double PredictWithFailure(const Placement& placement, bool PlacementSegment::* role,
                          NodeModel node_model) {
  const CapacityModel model(placement, role, node_model);
  auto [segment, capacity_qps] = model.FindBottleneck(std::nullopt);
  if (capacity_qps == 0 || !placement.AreAllNodesLive()) return capacity_qps;
  // Among unequal nodes, the worst failure may be far from the bottleneck.
  std::vector<NodeIndex> nodes;
  if (node_model != NodeModel::kEqual) nodes = model.ListCriticalNodes();
  for (const Replica& replica : placement.GetReplicas(segment)) nodes.push_back(replica.node);
  for (const NodeIndex node : nodes) {
    // The loss of a shard's only replica gives 0 QPS, and min_replicas already covers that case.
    if (const double qps = model.FindBottleneck(node).qps; qps > 0)
      capacity_qps = std::min(capacity_qps, qps);
  }
  return capacity_qps;
}

}  // namespace

double PredictCapacity(const Placement& placement, bool PlacementSegment::* role) {
  return PredictWithFailure(placement, role, NodeModel::kEqual);
}

MeasuredCapacity PredictMeasuredCapacity(const Placement& placement,
                                         bool PlacementSegment::* role) {
  const double full_qps =
      CapacityModel(placement, role, NodeModel::kMeasured).FindBottleneck(std::nullopt).qps;
  return {full_qps, std::min(full_qps, PredictWithFailure(placement, role, NodeModel::kHealthy))};
}

}  // namespace lockstep::controller
