// Simulates all servers of a cluster with three copies at 80,000 QPS, in virtual time: the real
// engines, nodes with a circular scan, 1% stragglers, and hosts that stall. Prints the latency at
// the client. To judge a rule, remove it and compare the output. See journal/scatter-in-batches.md.
//
//   cmake --build --preset release --target scatter_model && build/release/scatter_model [NAME]

#include <algorithm>

#include "cluster/testing/default_alias.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kShardCount = 48;
// Each simulated query stands for 8, of 80,000 a second. A client sends 16 of those in one packet,
// on average.
constexpr double kQps = 10'000;
constexpr double kGroupSize = 2;
constexpr Duration kStep = 200us;
constexpr Duration kWarmUpTime = 1500ms;
constexpr Duration kEndTime = kWarmUpTime + 6s;
constexpr Duration kMinRevolutionTime = 3ms;
constexpr size_t kClientCount = 8;

struct Scenario {
  const char* name;
  uint32_t group_count;
  // The busy fraction of a node at kQps and three copies, without the fixed cost of a revolution.
  double utilization;
  double stalls_per_second = 3;
  uint32_t copy_count = 3;
  // The last server stops answering after the warm-up, and its connections stay open.
  bool loses_host = false;
  bool has_equal_cuts = true;
  // The slowest host takes this many times as long as the fastest.
  double speed_ratio = 1;
};

constexpr std::array<Scenario, 13> kScenarios = {{
    {"12 servers", 4, 0.4},
    {"24 servers", 8, 0.3},
    {"12 servers, quiet", 4, 0.4, 0.5},
    {"24 servers, noisy", 8, 0.3, 7},
    {"12 servers, busy", 4, 0.55},
    {"24 servers, two copies", 8, 0.3, 3, 2},
    {"12 servers, dead host", 4, 0.38, 3, 3, true},
    {"24 servers, two copies, dead host", 8, 0.19, 3, 2, true},
    {"12 servers, unequal cuts", 4, 0.4, 3, 3, false, false},
    {"24 servers, unequal cuts", 8, 0.3, 3, 3, false, false},
    {"12 servers, unequal cuts, dead host", 4, 0.38, 3, 3, true, false},
    {"24 servers, unequal hosts", 8, 0.4, 7, 3, false, true, 2},
    {"24 servers, unequal cuts and hosts", 8, 0.4, 7, 3, false, false, 2},
}};

class Host {
 public:
  Host(double stalls_per_second, TimePoint time, std::mt19937_64& random) {
    for (const TimePoint end = time + kEndTime + 5s; time < end;) {
      time += FromSeconds(std::exponential_distribution(stalls_per_second)(random));
      const TimePoint start = time;
      time += FromSeconds(std::exponential_distribution(1 / 0.005)(random));
      stall_starts_[time] = start;
    }
  }

  // Returns the first time from `time` on at which the host is not stalled.
  TimePoint FindRunningTime(TimePoint time) const {
    const auto stall = stall_starts_.upper_bound(time);
    return stall != stall_starts_.end() && stall->second <= time ? stall->first : time;
  }

  // Adds `work`, and returns the time of its revolution. That grows with the work in the scan.
  Duration ScanBatch(Duration work, TimePoint now) {
    constexpr Duration kFixedTime = 2ms;
    active_work_.erase(active_work_.begin(), active_work_.upper_bound(now));
    Duration time = kFixedTime + work;
    for (const auto& [end, other_work] : active_work_) time += other_work;
    time = std::max(time, kMinRevolutionTime);
    active_work_.emplace(now + time, work);
    return FindRunningTime(now + time) - now;
  }

 private:
  // By the end of the stall.
  std::map<TimePoint, TimePoint> stall_starts_;
  std::multimap<TimePoint, Duration> active_work_;
};

class Model {
 public:
  explicit Model(const Scenario& scenario) : scenario_(scenario) {
    const uint32_t server_count = 3 * scenario.group_count;
    for (uint32_t server = 0; server < server_count; ++server) {
      clusters_.emplace_back(FakeCluster::Layout{.shard_count = kShardCount,
                                                 .nodes_per_zone = scenario.group_count,
                                                 .rows_per_shard = 1,
                                                 .is_server = true,
                                                 .local_node = server},
                             EngineOptions{.seed = server + 1});
    }
    while (hosts_.size() < server_count + kClientCount) {
      hosts_.emplace_back(scenario.stalls_per_second, clusters_[0].GetTime(), random_);
    }
    for (uint32_t server = 0; server < server_count; ++server) ConnectServer(server);
  }

  std::string Run() {
    for (FakeCluster& cluster : clusters_) cluster.AdvanceTime(kSlowStartDuration);
    for (Duration time{}; time < kEndTime; time += kStep) {
      if (time == kWarmUpTime) EndWarmUp();
      // A burst of 1.5 times the rate takes a tenth of each second.
      const double qps = kQps * (time % 1s < 100ms ? 1.5 : 0.945);
      for (int count = std::poisson_distribution(qps / kGroupSize * ToSeconds(kStep))(random_);
           count > 0; --count) {
        SendGroup(time >= kWarmUpTime);
      }
      for (FakeCluster& cluster : clusters_) cluster.AdvanceTime(kStep);
    }
    for (FakeCluster& cluster : clusters_) cluster.AdvanceTime(2s);
    return DescribeResults();
  }

 private:
  struct Call {
    size_t server = 0;
    size_t client = 0;
    TimePoint send_time;
    TimePoint arrival_time;
    const CallResult* result = nullptr;
  };

  TimePoint Transmit(size_t source, size_t target, TimePoint now) {
    if (source == target) return hosts_[source].FindRunningTime(now);
    const Duration delay = FromSeconds(std::lognormal_distribution(std::log(0.0015), 0.4)(random_));
    return hosts_[target].FindRunningTime(hosts_[source].FindRunningTime(now) + delay);
  }

  void ConnectServer(size_t server) {
    FakeCluster& cluster = clusters_[server];
    const uint32_t group_count = scenario_.group_count;
    for (uint32_t node = 0; node < cluster.nodes.size(); ++node) {
      // The first zone has no copy while it stages.
      const uint32_t zone = node / group_count;
      auto& assignments = *cluster.table.mutable_nodes(node)->mutable_assignments();
      assignments.Clear();
      for (uint32_t shard = 0; shard < kShardCount && zone >= 3 - scenario_.copy_count; ++shard) {
        // With unequal cuts, a node shares two thirds of its shards with one node of the next zone.
        const uint32_t shift = !scenario_.has_equal_cuts && shard / group_count % 3 == 0 ? zone : 0;
        if ((shard + shift) % group_count != node % group_count) continue;
        assignments.Add()->set_segment_digest(GetActive(cluster.table).segments(shard).digest());
        assignments.rbegin()->set_routable(true);
      }
      const double slowness = std::pow(scenario_.speed_ratio, node * 7 % 11 / 10.0 - 0.5);
      const Duration query_time = FromSeconds(3 * scenario_.utilization * slowness / kQps);
      cluster.nodes[node].straggler_probability = 0.01;
      cluster.nodes[node].scan_batch = [=, this, &cluster](const internal::RequestFrame& frame) {
        cluster.nodes[node].received_queries.clear();
        return hosts_[node].ScanBatch(query_time * frame.queries_size(), cluster.GetTime());
      };
    }
    cluster.PublishTable();
    cluster.transmit_frame = [server, this](NodeIndex node, bool is_reply, TimePoint now) {
      return is_reply ? Transmit(node, server, now) : Transmit(server, node, now);
    };
  }

  void EndWarmUp() {
    for (FakeCluster& cluster : clusters_) {
      cluster.engine.TakeStatistics();
      if (scenario_.loses_host) cluster.nodes.back().state = FakeNode::State::kPaused;
    }
  }

  void SendGroup(bool is_measured) {
    const size_t server = random_() % (clusters_.size() - (scenario_.loses_host ? 1 : 0));
    const size_t client = clusters_.size() + random_() % kClientCount;
    FakeCluster& cluster = clusters_[server];
    const Call call = {server, client, cluster.GetTime(),
                       Transmit(client, server, cluster.GetTime())};
    const int count = std::poisson_distribution(kGroupSize)(random_);
    cluster.ScheduleEvent(call.arrival_time - call.send_time, [=, this, &cluster] {
      for (const CallResult* result : cluster.StartCalls(MakeRequest(1), count)) {
        if (is_measured) calls_.emplace_back(call).result = result;
      }
    });
  }

  std::string DescribeResults() {
    // The mean wait for a group in the client.
    constexpr Duration kGatherTime = 800us;
    std::vector<Duration> latencies;
    std::vector<Duration> round_trips;
    size_t failure_count = 0;
    for (const Call& call : calls_) {
      if (!call.result->status.ok()) ++failure_count;
      latencies.push_back(
          kGatherTime +
          Transmit(call.server, call.client, call.arrival_time + call.result->latency) -
          call.send_time);
      round_trips.push_back(Transmit(call.server, call.client, call.arrival_time) - call.send_time);
    }
    const auto get_quantile = [](std::vector<Duration>& values, double fraction) {
      const auto position = values.begin() + std::lround(fraction * values.size());
      std::ranges::nth_element(values, position);
      return 1e3 * ToSeconds(*position);
    };
    Statistics total;
    for (FakeCluster& cluster : clusters_) {
      const Statistics statistics = cluster.engine.TakeStatistics();
      total.sub_query_count += statistics.sub_query_count;
      total.hedge_count += statistics.hedge_count;
    }
    const double first_count = total.sub_query_count - total.hedge_count;
    const double late_count =
        std::ranges::count_if(latencies, [](Duration time) { return time > 30ms; });
    return fmt::format(
        "{:36} round trip p99 {:4.1f}; p50 {:4.1f}, p99 {:5.1f}, p99.9 {:5.1f} ms; {:5.2f}% late; "
        "{:.2f} nodes; {:4.1f}% hedges; {} failed",
        scenario_.name, get_quantile(round_trips, 0.99), get_quantile(latencies, 0.5),
        get_quantile(latencies, 0.99), get_quantile(latencies, 0.999),
        100 * late_count / calls_.size(), first_count / calls_.size(),
        100 * total.hedge_count / first_count, failure_count);
  }

  const Scenario scenario_;
  std::mt19937_64 random_{1};
  // One per server.
  std::deque<FakeCluster> clusters_;
  // The servers, and then the clients.
  std::vector<Host> hosts_;
  std::vector<Call> calls_;
};

}  // namespace
}  // namespace lockstep::router

int main(int argument_count, char** arguments) {
  using namespace lockstep::router;
  for (const Scenario& scenario : kScenarios) {
    if (argument_count > 1 && !std::string_view(scenario.name).starts_with(arguments[1])) continue;
    fmt::print("{}\n", Model(scenario).Run());
  }
}
