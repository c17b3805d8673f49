// Runs replica choice, hedging and admission control through faults and overloads in virtual time:
// the real engine, and nodes that are each one queue. To judge a rule, remove it and compare the
// output. Each line gives means over several layouts. See journal/admission-control.md.
//
//   cmake --build --preset release --target replica_choice && build/release/replica_choice

#include <algorithm>

#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShardTime = Duration(1ms) / (12 + FakeCluster::kOverheadShardCount);
// Of the default layout.
constexpr double kCapacityQps = 3000;
constexpr uint64_t kSeedCount = 4;

struct Scenario {
  const char* name;
  double load;
  // Runs after 500 ms at this load, or at half the capacity if that is less.
  void (*inject_fault)(FakeCluster&);
  FakeCluster::Layout layout = {.shard_count = 48, .rows_per_shard = 1};
  Duration duration = 3s;
};

void KillNode(FakeCluster& cluster) { cluster.KillNode(1); }

void SlowDownNodes(FakeCluster& cluster) {
  for (FakeNode& node : cluster.nodes) node.shard_time *= 40;
}

// 1% of the replies straggle, and a round trip to another host has a p99 of about 12 ms.
void AddNetworkNoise(FakeCluster& cluster) {
  for (FakeNode& node : cluster.nodes) node.straggler_probability = 0.01;
  cluster.transmit_frame = [&cluster](NodeIndex node, bool, TimePoint now) {
    if (node == 0) return now;
    return now + FromSeconds(std::lognormal_distribution(std::log(0.001), 0.9)(cluster.random));
  };
}

constexpr std::array<Scenario, 16> kScenarios = {{
    {"no fault", 0.85, [](FakeCluster&) {}},
    {"killed", 0.68, KillNode},
    {"paused", 0.6,
     [](FakeCluster& cluster) { cluster.nodes[1].state = FakeNode::State::kPaused; }},
    {"5x slower", 0.6, [](FakeCluster& cluster) { cluster.nodes[1].shard_time *= 5; }},
    {"one node refuses", 0.6,
     [](FakeCluster& cluster) { cluster.nodes[1].max_queue_delay = Duration(-1); }},
    {"7% stragglers",
     0.03,
     [](FakeCluster& cluster) {
       for (FakeNode& node : cluster.nodes) node.straggler_probability = 0.07;
     },
     {48, 12, 1, 1},
     30s},
    {"noise", 0.6, AddNetworkNoise},
    {"noise, whole copies", 0.03, AddNetworkNoise, {48, 12, 1, 1, /*is_server=*/true}, 30s},
    {"noise, 144 nodes", 0.1, AddNetworkNoise, {48, 3, 48, 1}},
    {"hot shard",
     0.17,
     [](FakeCluster& cluster) {
       for (const NodeIndex node : cluster.ListReplicas(0)) cluster.nodes[node].shard_time = 840us;
     },
     {48, 3, 48, 1}},
    {"stall", 0.6,
     [](FakeCluster& cluster) {
       for (FakeNode& node : cluster.nodes) node.busy_until += 170ms;
     }},
    {"overload", 2, [](FakeCluster&) {}},
    {"overload, killed", 2, KillNode},
    {"overload, nodes refuse", 5,
     [](FakeCluster& cluster) {
       for (FakeNode& node : cluster.nodes) node.max_queue_delay = 250ms;
     }},
    {"long searches, 48 nodes", 0.08, SlowDownNodes, {48, 12, 4, 1}, 20s},
    {"overload, long searches", 0.05, SlowDownNodes, {48, 3, 4, 1}, 20s},
}};

void RunScenario(const Scenario& scenario) {
  double query_count = 0;
  double sub_query_count = 0;
  std::vector<Duration> latencies;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    FakeCluster cluster(scenario.layout, {.seed = seed});
    for (FakeNode& node : cluster.nodes) node.shard_time = kShardTime;
    cluster.RunLoad(MakeRequest(1), std::min(0.5, scenario.load) * kCapacityQps, 500ms);
    cluster.engine.TakeStatistics();
    scenario.inject_fault(cluster);
    for (const CallResult* result :
         cluster.RunLoad(MakeRequest(1), scenario.load * kCapacityQps, scenario.duration)) {
      ++query_count;
      if (result->status.ok()) latencies.push_back(result->latency);
    }
    sub_query_count += cluster.engine.TakeStatistics().sub_query_count;
  }
  std::ranges::sort(latencies);
  fmt::print("{}, load {}: {:.1f}% answered, with p99 {:.1f} ms and {:.2f} sub-queries each\n",
             scenario.name, scenario.load, 100 * latencies.size() / query_count,
             1e3 * ToSeconds(latencies.at(latencies.size() * 99 / 100)),
             sub_query_count / latencies.size());
}

}  // namespace
}  // namespace lockstep::router

int main() { std::ranges::for_each(lockstep::router::kScenarios, lockstep::router::RunScenario); }
