// A router under load on a FakeCluster. All times are virtual.

#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "router/testing/fake_cluster.h"

namespace lockstep::router {

using Results = std::vector<const CallResult*>;

inline constexpr FakeCluster::Layout kTwelveNodes = {.shard_count = 48, .rows_per_shard = 1};
// A query takes 4 of the 12 nodes for 1 ms each, which gives a capacity of 3,000 QPS.
inline constexpr Duration kShardTime =
    Duration(std::chrono::milliseconds(1)) / (12 + FakeCluster::kOverheadShardCount);
inline constexpr double kCapacityQps = 3000;

inline double GetLateFraction(const Results& results,
                              Duration threshold = std::chrono::milliseconds(30)) {
  const auto is_late = [&](const CallResult* result) {
    return !result->status.ok() || result->latency > threshold;
  };
  return static_cast<double>(std::ranges::count_if(results, is_late)) / results.size();
}

inline size_t CountFailures(const Results& results) {
  return std::ranges::count_if(results, [](const auto* result) { return !result->status.ok(); });
}

inline double GetExtraWork(const Statistics& statistics) {
  return static_cast<double>(statistics.hedged_shard_count) /
         static_cast<double>(statistics.shard_count - statistics.hedged_shard_count);
}

class DispatcherTest : public ::testing::Test {
 protected:
  FakeCluster& StartCluster(const EngineOptions& options = {},
                            const FakeCluster::Layout& layout = kTwelveNodes) {
    cluster_.emplace(layout, options);
    for (FakeNode& node : cluster_->nodes) node.shard_time = kShardTime;
    return *cluster_;
  }

  Results RunLoad(double qps, Duration duration) {
    for (FakeNode& node : cluster_->nodes) node.received_queries.clear();
    cluster_->engine.TakeStatistics();
    return cluster_->RunLoad(MakeRequest(1), qps, duration);
  }

  // Returns the node's sub-queries in the last load, relative to the mean of all nodes.
  double GetShare(NodeIndex node) const {
    size_t total = 0;
    for (const FakeNode& other : cluster_->nodes) total += other.received_queries.size();
    return static_cast<double>(cluster_->nodes[node].received_queries.size()) *
           cluster_->nodes.size() / total;
  }

  std::optional<FakeCluster> cluster_;
};

}  // namespace lockstep::router
