// Compares the layouts on 6 and on 12 nodes, with 48 shards. The real planner places
// the replicas and the router's real replica choice sends queries to a queueing model of the nodes.
//
//   cmake --build --preset release --target replica_layout && build/release/replica_layout

#include <algorithm>
#include <numeric>
#include <queue>
#include <random>

#include "controller/testing/test_cluster.h"
#include "router/core/dispatch/replica_chooser.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using controller::TestCluster;

constexpr uint32_t kShardCount = 48;
// A node is one server. These are the times of a search of 45M items divided among 6 threads.
constexpr Duration kShardTime = 2us;
constexpr Duration kSubQueryTime = 3us;
constexpr Duration kNetworkTime = 1ms;
constexpr Duration kMaxMeanLatency = 3ms;
constexpr int kQueryCount = 40'000;

// Each node serves one sub-query of all its shards for every third query.
double GetIdealQps(const TestCluster& cluster) {
  return 3.0s / ((3 * kShardCount / cluster.nodes.size() * kShardTime) + kSubQueryTime);
}

struct Measurement {
  double fan_out = 0;
  double busiest_utilization = 0;
  Duration mean_latency{};
};

Measurement SendQueries(const TestCluster& cluster, double qps) {
  const router::RoutesPointer routes =
      router::BuildRoutes(cluster.GetSnapshot().table, {}, nullptr, nullptr, TimePoint());
  const TimePoint start_time = TimePoint() + 1min;
  router::NodeMonitor monitor;
  monitor.SetRoutes(routes, TimePoint());
  internal::ReplyFrame announcement;
  announcement.mutable_log_end();
  for (router::NodeIndex node = 0; node < cluster.nodes.size(); ++node) {
    monitor.RecordFrame(node, announcement, /*is_table_valid=*/true, TimePoint());
    if (routes->nodes[node].suspect) monitor.RecordDisconnect(node, TimePoint());
  }
  router::ReplicaChooser chooser(/*seed=*/1, monitor);
  std::vector<uint32_t> shards(kShardCount);
  std::iota(shards.begin(), shards.end(), 0);

  using Reply = std::tuple<TimePoint, router::NodeIndex, Duration>;
  std::priority_queue<Reply, std::vector<Reply>, std::greater<>> replies;
  std::vector<TimePoint> idle_times(cluster.nodes.size());
  std::vector<Duration> busy_times(cluster.nodes.size());
  std::mt19937_64 random(1);
  Measurement result;
  TimePoint now = start_time;
  for (int query = 0; query < kQueryCount; ++query) {
    now += FromSeconds(std::exponential_distribution(qps)(random));
    for (; !replies.empty() && std::get<0>(replies.top()) <= now; replies.pop()) {
      const auto [time, node, latency] = replies.top();
      monitor.RemoveFrame(node);
      monitor.RecordLatency(node, latency, time);
    }
    Duration query_latency{};
    for (const auto& group :
         chooser.ChooseReplicas(routes->versions.front(), shards, {}, now).groups) {
      const Duration work = kSubQueryTime + (group.shard_count * kShardTime);
      busy_times[group.node] += work;
      idle_times[group.node] = std::max(idle_times[group.node], now) + work;
      const Duration latency = idle_times[group.node] + kNetworkTime - now;
      monitor.AddFrame(group.node);
      replies.emplace(now + latency, group.node, latency);
      query_latency = std::max(query_latency, latency);
      result.fan_out += 1.0 / kQueryCount;
    }
    result.mean_latency += query_latency / kQueryCount;
  }
  result.busiest_utilization =
      ToSeconds(std::ranges::max(busy_times)) / ToSeconds(now - start_time);
  return result;
}

// Returns the highest load within kMaxMeanLatency, as a fraction of the ideal one.
double MeasureCapacity(const TestCluster& cluster) {
  double low = 0;
  double high = 1.05;
  while (high - low > 0.005) {
    const double middle = (low + high) / 2;
    (SendQueries(cluster, middle * GetIdealQps(cluster)).mean_latency < kMaxMeanLatency ? low
                                                                                        : high) =
        middle;
  }
  return low;
}

// Returns `cluster` without the node whose loss costs the most capacity.
TestCluster KillWorstNode(const TestCluster& cluster) {
  std::map<double, TestCluster> outcomes;
  for (uint32_t node = 0; node < cluster.nodes.size(); ++node) {
    TestCluster damaged = cluster;
    damaged.GetNode(node).live = false;
    damaged.GetNode(node).warm_digests.clear();
    // A large cluster delays a table that changes only a lease.
    damaged.AdvanceTime(5s);
    outcomes.emplace(MeasureCapacity(damaged), damaged);
  }
  return outcomes.begin()->second;
}

void PrintState(std::string_view layout, std::string_view state, const TestCluster& cluster) {
  const Measurement half = SendQueries(cluster, GetIdealQps(cluster) / 2);
  fmt::print("| {} | {} | {} | {:.1f} | {:.2f} | {:.2f} |\n", cluster.nodes.size(), state, layout,
             half.fan_out, half.busiest_utilization, MeasureCapacity(cluster));
}

void CompareStates(uint32_t node_count, std::string_view name, bool is_grouped) {
  TestCluster cluster(node_count, {.placement = {.is_grouped = is_grouped}});
  const auto print_with_failed_node = [&](std::string_view state) {
    PrintState(name, state, cluster);
    TestCluster damaged = KillWorstNode(cluster);
    PrintState(name, fmt::format("{}, one failed", state), damaged);
    return damaged;
  };
  const auto make_version = [](const std::string& version, uint64_t seed) {
    return controller::MakeCandidate(version, version,
                                     controller::MakeEvenSizes(kShardCount, seed));
  };
  LOCKSTEP_CHECK(cluster.CompleteRollout(make_version("v1", 1)).ok());
  cluster.LimitMemory(1.4);
  print_with_failed_node("steady");

  v1::RolloutOptions hold;
  hold.set_hold(true);
  LOCKSTEP_CHECK(cluster.BeginRollout(make_version("v2", 2), hold).ok());
  cluster.RunUntilStable();
  const auto release_hold = [](controller::TableUpdate& update) {
    v1::VersionRequest request;
    request.set_version("v2");
    return controller::ReleaseHold(update, request);
  };
  TestCluster damaged = print_with_failed_node("staged");
  damaged.AdvanceTime(1min);
  PrintState(name, "staged, one failed, repaired", damaged);
  for (auto& [node_name, node] : damaged.nodes) node.live = true;
  damaged.RunUntilStable();
  PrintState(name, "staged, returned empty", damaged);
  LOCKSTEP_CHECK(damaged.ApplyCommand(release_hold).ok());
  damaged.RunUntilStable();
  PrintState(name, "activated after the return", damaged);
  damaged.AdvanceTime(1h);
  PrintState(name, "complete after the return", damaged);

  LOCKSTEP_CHECK(cluster.ApplyCommand(release_hold).ok());
  cluster.RunUntilStable();
  print_with_failed_node("activated");
  cluster.AdvanceTime(1h);
  print_with_failed_node("complete");
}

}  // namespace
}  // namespace lockstep

int main() {
  fmt::print(
      "| Nodes | State | Layout | Nodes per query | Busiest node at half load | Capacity |\n");
  for (const uint32_t node_count : {6, 12, 24}) {
    lockstep::CompareStates(node_count, "grouped", /*is_grouped=*/true);
    lockstep::CompareStates(node_count, "spread", /*is_grouped=*/false);
  }
}
