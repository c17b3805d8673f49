// Simulates one of 24 routers of 144 single-replica nodes at 10,000 QPS with 1% stragglers, in
// virtual time, on a network with the jitter of shared virtual machines. Prints the latency at the
// client for each hedging mode. See journal/hedging.md.
//
//   cmake --build --preset release --target wide_hedging && build/release/wide_hedging

#include <algorithm>

#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kShardCount = 48;
constexpr Duration kGroupInterval = 3ms;
constexpr double kQueriesPerGroup = 1.25;
constexpr int kGroupCount = 40'000;

// A host passes one packet at a time, and none while the hypervisor has preempted it.
class Host {
 public:
  explicit Host(uint64_t seed) : random_(seed) {}

  TimePoint PassPacket(TimePoint now) {
    constexpr Duration kPacketTime = 42us;
    constexpr double kStallsPerSecond = 7;
    constexpr double kMeanStallSeconds = 0.005;
    if (now - stall_end_ > 10s) stall_end_ = now;
    while (stall_end_ <= now) {
      stall_start_ =
          stall_end_ + FromSeconds(std::exponential_distribution(kStallsPerSecond)(random_));
      stall_end_ =
          stall_start_ + FromSeconds(std::exponential_distribution(1 / kMeanStallSeconds)(random_));
    }
    return busy_until_ =
               std::max(busy_until_, now >= stall_start_ ? stall_end_ : now) + kPacketTime;
  }

 private:
  // Its own, so that all modes meet the same stalls.
  std::mt19937_64 random_;
  TimePoint stall_start_;
  TimePoint stall_end_;
  TimePoint busy_until_;
};

Duration DrawLinkDelay(std::mt19937_64& random) {
  return FromSeconds(std::lognormal_distribution(std::log(0.0015), 0.4)(random));
}

void PrintLatencies(std::string_view name, std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  const auto get_milliseconds = [&](size_t percent) {
    return 1e3 * ToSeconds(latencies[latencies.size() * percent / 100]);
  };
  const auto late_count = latencies.end() - std::ranges::upper_bound(latencies, 30ms);
  fmt::print("{}: p50 {:.1f} ms, p99 {:.1f} ms, {:.2f}% above 30 ms\n", name, get_milliseconds(50),
             get_milliseconds(99), 100.0 * late_count / latencies.size());
}

void SimulateLoad(std::string_view name, const EngineOptions& options) {
  FakeCluster cluster({kShardCount, 3, kShardCount, 1}, options);
  std::mt19937_64& random = cluster.random;
  for (FakeNode& node : cluster.nodes) {
    node.straggler_probability = 0.01;
    node.shard_time = 60us;
  }
  // One for each direction, because a packet passes its receiver at a time in the future.
  std::array router_hosts = {Host(1000), Host(1000)};
  std::vector<Host> node_hosts;
  while (node_hosts.size() < cluster.nodes.size()) node_hosts.emplace_back(node_hosts.size());
  cluster.transmit_frame = [&](NodeIndex node, bool is_reply, TimePoint now) {
    const TimePoint send_time = router_hosts[is_reply].PassPacket(now);
    return std::max(send_time, node_hosts[node].PassPacket(now)) + DrawLinkDelay(random);
  };
  std::vector<const CallResult*> results;
  for (int group = 0; group < kGroupCount; ++group) {
    const int query_count = std::poisson_distribution(kQueriesPerGroup)(random);
    std::ranges::copy(cluster.StartCalls(MakeRequest(1), query_count), std::back_inserter(results));
    cluster.AdvanceTime(kGroupInterval);
    for (FakeNode& node : cluster.nodes) node.received_queries.clear();
  }
  std::array client_path = {Host(1001), Host(1002), Host(1003), Host(1004)};
  std::vector<Duration> round_trips;
  std::vector<Duration> latencies;
  for (const CallResult* result : results) {
    const TimePoint start_time = TimePoint(1h) + latencies.size() * 100ms;
    Duration round_trip = DrawLinkDelay(random) + DrawLinkDelay(random);
    for (Host& host : client_path) round_trip += host.PassPacket(start_time) - start_time;
    round_trips.push_back(round_trip);
    latencies.push_back(round_trip + kGroupInterval / 2 + cluster.WaitForCall(*result).latency);
  }
  if (options.hedging == HedgingMode::kOff) PrintLatencies("bare round trip", round_trips);
  const Statistics statistics = cluster.engine.TakeStatistics();
  PrintLatencies(fmt::format("{} ({:.2f} hedges and {:.1f} frames per query, delay {:.1f} ms)",
                             name, 1.0 * statistics.hedge_count / results.size(),
                             1.0 * statistics.frame_count / results.size(),
                             1e3 * ToSeconds(cluster.engine.GetHedgeDelay())),
                 latencies);
}

}  // namespace
}  // namespace lockstep::router

int main() {
  using lockstep::router::HedgingMode;
  using lockstep::router::SimulateLoad;
  SimulateLoad("off", {.hedging = HedgingMode::kOff});
  SimulateLoad("default", {});
}
