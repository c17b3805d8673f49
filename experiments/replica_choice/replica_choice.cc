// Compares the replica policies in virtual time: the real engine, 12 nodes that are each one queue,
// and a fault in one node. Prints the percentage of queries over 30 ms and, after the slash, the
// sub-queries per query, as means over several layouts.
//
//   cmake --build --preset release --target replica_choice && build/release/replica_choice

#include <algorithm>

#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShardTime = Duration(1ms) / (12 + FakeCluster::kOverheadShardCount);
constexpr double kCapacityQps = 3000;
constexpr uint64_t kSeedCount = 6;

struct Scenario {
  const char* name;
  double load;
  void (*inject_fault)(FakeCluster&);
};

void KillFirstNode(FakeCluster& cluster) { cluster.KillNode(0); }

constexpr std::array<Scenario, 5> kScenarios = {{
    {"no fault", 0.85, [](FakeCluster&) {}},
    {"killed", 0.6, KillFirstNode},
    {"killed", 0.68, KillFirstNode},
    {"paused", 0.6,
     [](FakeCluster& cluster) { cluster.nodes[0].state = FakeNode::State::kPaused; }},
    {"5x slower", 0.6, [](FakeCluster& cluster) { cluster.nodes[0].shard_time *= 5; }},
}};

void PrintResult(ReplicaPolicy policy, const Scenario& scenario) {
  double query_count = 0;
  double late_count = 0;
  double sub_query_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    FakeCluster cluster({.shard_count = 48, .rows_per_shard = 1},
                        {.replica_policy = policy, .seed = seed});
    for (FakeNode& node : cluster.nodes) node.shard_time = kShardTime;
    cluster.ScheduleEvent(500ms, [&] { scenario.inject_fault(cluster); });
    for (const CallResult* result :
         cluster.RunLoad(MakeRequest(1), scenario.load * kCapacityQps, 3s)) {
      ++query_count;
      if (!result->status.ok() || result->latency > 30ms) ++late_count;
    }
    sub_query_count += cluster.engine.TakeStatistics().sub_query_count;
  }
  fmt::print(" {:.2f} / {:.1f} |", 100 * late_count / query_count, sub_query_count / query_count);
}

void ComparePolicies() {
  fmt::print("| Policy |");
  for (const Scenario& scenario : kScenarios) {
    fmt::print(" {}, load {} |", scenario.name, scenario.load);
  }
  for (const auto& [name, policy] : {std::pair("latency", ReplicaPolicy::kLatencyAndLoad),
                                     std::pair("outstanding", ReplicaPolicy::kLeastOutstanding),
                                     std::pair("random", ReplicaPolicy::kRandom)}) {
    fmt::print("\n| {} |", name);
    for (const Scenario& scenario : kScenarios) PrintResult(policy, scenario);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace lockstep::router

int main() { lockstep::router::ComparePolicies(); }
