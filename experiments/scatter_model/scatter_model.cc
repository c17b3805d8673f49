// Simulates the main job in virtual time: the real engines of all servers, the real choice of
// routers in 16 clients, nodes with a circular scan, 1% stragglers, and hosts whose stalls come in
// periods of seconds. Prints the latency at the client. To judge a rule, remove it and compare the
// output. See journal/noisy-hosts.md.
//
//   cmake --build --preset release --target scatter_model && build/release/scatter_model [NAME]

#include <algorithm>

#include "client/attempt_policy.h"
#include "cluster/testing/default_alias.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kShardCount = 48;
constexpr uint32_t kSetCount = 8;
constexpr uint32_t kServerCount = 3 * kSetCount;
constexpr size_t kLoopsPerServer = 2;
constexpr size_t kClientCount = 16;
constexpr int kGroupSize = 8;
// Of a search of six shards, as measured in the three roles of a rollout.
constexpr double kFixedWorkShare = 0.45;
constexpr Duration kGroupInterval = 1600us;
constexpr Duration kStep = 100us;
constexpr Duration kWarmUpTime = 1s;
constexpr Duration kEndTime = kWarmUpTime + 5s;

enum class Cuts : uint8_t {
  kEqual,
  // In each set, one host has all shards, one has two thirds, and one the rest.
  kRollout,
  // A node shares two thirds of its shards with one node of the next zone.
  kUnequal,
  // Equal, and one host each of the sets 1 to 3 also has two shards of set 0.
  kAuxiliary,
};

struct Scenario {
  const char* name;
  // The median fraction of its time in which a server's host is stalled.
  double stalled_fraction = 0.008;
  // The busy fraction of an average node with equal cuts, outside the bursts.
  double utilization = 0.3;
  Cuts cuts = Cuts::kEqual;
  // The last servers stop answering after the warm-up, and their connections stay open.
  uint32_t lost_server_count = 0;
  // These hosts of set 0 take three times as long for a search.
  uint32_t slow_host_count = 0;
  // Multiplies the length of the stalls, and not their sum.
  double stall_length_factor = 1;
  // The simulated queries that stand for a client's group of calls. Admission control counts them.
  int query_count = 1;
};

constexpr std::array<Scenario, 21> kScenarios = {{
    {"quiet", 0.002},
    {"usual"},
    {"noisy", 0.025, 0.25},
    {"busy", 0.008, 0.42},
    {"dead host", 0.008, 0.28, Cuts::kEqual, 1},
    {"rollout", 0.008, 0.22, Cuts::kRollout},
    {"rollout, busy", 0.004, 0.33, Cuts::kRollout},
    {"rollout, dead host", 0.008, 0.15, Cuts::kRollout, 1},
    {"unequal cuts", 0.008, 0.3, Cuts::kUnequal},
    {"long stalls", 0.03, 0.3, Cuts::kEqual, 0, 0, 8, 4},
    {"rollout, lost zone", 0.02, 0.14, Cuts::kRollout, kSetCount, 0, 8, 4},
    {"slow hosts", 0.004, 0.45, Cuts::kEqual, 0, 2, 1, 4},
    {"slow set", 0.004, 0.25, Cuts::kEqual, 0, 3, 1, 4},
    {"auxiliary, idle", 0.004, 0.3, Cuts::kAuxiliary},
    {"auxiliary, slow set", 0.004, 0.42, Cuts::kAuxiliary, 0, 3, 1, 4},
    {"auxiliary, overload", 0.004, 0.8, Cuts::kAuxiliary, 0, 3},
    {"rollout, peak", 0.004, 0.5, Cuts::kRollout, 0, 0, 1, 4},
    {"rollout, slow host", 0.004, 0.3, Cuts::kRollout, 0, 1, 1, 4},
    {"overload", 0.004, 1.6, Cuts::kEqual, 0, 0, 1, 4},
    {"slight overload", 0.004, 1.1, Cuts::kEqual, 0, 0, 1, 8},
    {"rollout, overload", 0.004, 1, Cuts::kRollout, 0, 0, 1, 4},
}};

Duration DrawLogNormal(Duration median, double sigma, std::mt19937_64& random) {
  return FromSeconds(std::lognormal_distribution(std::log(ToSeconds(median)), sigma)(random));
}

// The index of the loop, and its request id.
using BatchId = std::pair<size_t, uint64_t>;

class Host {
 public:
  // The logarithm of the odds of being stalled is a random walk that forgets in two seconds.
  Host(double stalled_fraction, double length_factor, TimePoint time, std::mt19937_64& random) {
    constexpr double kSigma = 1.7;
    constexpr Duration kTick = 1ms;
    const double memory = std::exp(-ToSeconds(kTick) / 2);
    std::normal_distribution normal(0.0, kSigma);
    double level = normal(random);
    TimePoint stall_end;
    for (const TimePoint end = time + kEndTime + 5s; time < end; time += kTick) {
      level = level * memory + normal(random) * std::sqrt(1 - memory * memory);
      const double odds = std::min(3.0, stalled_fraction * std::exp(level));
      const Duration median = FromSeconds(length_factor * (0.003 + 0.006 * odds / (1 + odds)));
      const double probability = odds * ToSeconds(kTick) / (1.4 * ToSeconds(median));
      if (time < stall_end || !std::bernoulli_distribution(probability)(random)) continue;
      stall_end = time + DrawLogNormal(median, 0.8, random);
      stall_starts_[stall_end] = time;
    }
  }

  // Returns when the host has run for `duration` from `time` on.
  TimePoint Run(TimePoint time, Duration duration) const {
    for (auto stall = stall_starts_.upper_bound(time);
         stall != stall_starts_.end() && stall->second < time + duration; ++stall) {
      duration -= std::max(Duration(), stall->second - time);
      time = stall->first;
    }
    return time + duration;
  }

  // Adds `work`, and returns its time in the node. That grows with the work in the scan.
  Duration ScanBatch(BatchId id, Duration work, Duration min_time, TimePoint now) {
    constexpr Duration kFixedTime = 1ms;
    constexpr Duration kMaxRevolutionTime = 8ms;
    std::erase_if(batches_, [&](const Batch& batch) { return batch.end_time <= now; });
    Duration time = kFixedTime + work;
    for (const Batch& batch : batches_) time += batch.work;
    const TimePoint start_time = std::max(backlog_end_, now);
    backlog_end_ = Run(start_time, work);
    const TimePoint end_time =
        Run(start_time, std::max(min_time, std::min(time, kMaxRevolutionTime)));
    batches_.push_back({id, work, start_time, end_time});
    return end_time - now;
  }

  // Only later batches gain from it.
  void CancelBatch(BatchId id, TimePoint now) {
    const auto batch = std::ranges::find(batches_, id, &Batch::id);
    if (batch == batches_.end()) return;
    if (batch->start_time > now) backlog_end_ -= batch->work;
    batches_.erase(batch);
  }

 private:
  struct Batch {
    BatchId id;
    Duration work{};
    TimePoint start_time;
    TimePoint end_time;
  };

  // By the end of the stall.
  std::map<TimePoint, TimePoint> stall_starts_;
  std::vector<Batch> batches_;
  TimePoint backlog_end_;
};

struct Results {
  // Of the answered queries.
  std::vector<Duration> latencies;
  std::vector<Duration> round_trips;
  double failure_count = 0;
  double sub_query_count = 0;
  double hedge_count = 0;
  double frame_count = 0;
  Duration deferral{};
};

bool HoldsAuxiliaryShard(Cuts cuts, uint32_t node, uint32_t shard) {
  return cuts == Cuts::kAuxiliary && shard % kSetCount == 0 && node == 1 + shard / kSetCount / 2;
}

bool HoldsShard(Cuts cuts, uint32_t node, uint32_t shard) {
  if (HoldsAuxiliaryShard(cuts, node, shard)) return true;
  const uint32_t zone = node / kSetCount;
  const bool is_in_small_part = shard / kSetCount % 3 == 0;
  if (cuts == Cuts::kUnequal && is_in_small_part) shard += zone;
  if (cuts == Cuts::kRollout && zone > 0 && is_in_small_part != (zone == 2)) return false;
  return shard % kSetCount == node % kSetCount;
}

class Model {
 public:
  Model(const Scenario& scenario, uint64_t seed, Results& results)
      : scenario_(scenario), results_(results), random_(seed) {
    for (uint32_t loop = 0; loop < kServerCount * kLoopsPerServer; ++loop) {
      loops_.emplace_back(FakeCluster::Layout{.shard_count = kShardCount,
                                              .nodes_per_zone = kSetCount,
                                              .rows_per_shard = 1,
                                              .is_server = true,
                                              .local_node = loop % kServerCount},
                          EngineOptions{.seed = seed * 100 + loop});
    }
    while (hosts_.size() < kServerCount + kClientCount) {
      // The clients' hosts have less to do.
      hosts_.emplace_back(scenario.stalled_fraction / (hosts_.size() < kServerCount ? 1 : 4),
                          scenario.stall_length_factor, GetTime() + kSlowStartDuration, random_);
    }
    for (size_t loop = 0; loop < loops_.size(); ++loop) ConnectLoop(loop);
  }

  void Run() {
    for (FakeCluster& loop : loops_) loop.AdvanceTime(kSlowStartDuration);
    for (; time_ < kEndTime; time_ += kStep) {
      if (time_ == kWarmUpTime) EndWarmUp();
      SendGroup(time_ / kStep % kClientCount);
      for (FakeCluster& loop : loops_) loop.AdvanceTime(kStep);
    }
    for (FakeCluster& loop : loops_) {
      loop.AdvanceTime(2s);
      const Statistics statistics = loop.engine.TakeStatistics();
      results_.sub_query_count += statistics.sub_query_count;
      results_.hedge_count += statistics.hedge_count;
      results_.frame_count += statistics.frame_count;
      results_.deferral += statistics.all_stages.times.wait;
    }
  }

 private:
  static_assert(kStep * kClientCount == kGroupInterval);

  TimePoint GetTime() const { return loops_.front().GetTime(); }
  bool IsDead(size_t server) const {
    return server >= kServerCount - scenario_.lost_server_count && time_ >= kWarmUpTime;
  }

  TimePoint Transmit(size_t source, size_t target, TimePoint now) {
    constexpr Duration kHostTime = 150us;
    now = hosts_[source].Run(now, kHostTime);
    if (source == target) return now;
    return hosts_[target].Run(now + DrawLogNormal(900us, 0.7, random_), kHostTime);
  }

  void ConnectLoop(size_t index) {
    FakeCluster& loop = loops_[index];
    for (uint32_t node = 0; node < kServerCount; ++node) {
      auto& assignments = *loop.table.mutable_nodes(node)->mutable_assignments();
      assignments.Clear();
      for (uint32_t shard = 0; shard < kShardCount; ++shard) {
        if (!HoldsShard(scenario_.cuts, node, shard)) continue;
        assignments.Add()->set_segment_digest(GetActive(loop.table).segments(shard).digest());
        assignments.rbegin()->set_routable(true);
        assignments.rbegin()->set_is_auxiliary(HoldsAuxiliaryShard(scenario_.cuts, node, shard));
      }
      // The slowest host takes 1.7 times as long as the fastest.
      const bool is_slow = node % kSetCount == 0 && node / kSetCount < scenario_.slow_host_count;
      const double slowness = is_slow ? 3 : std::pow(1.7, node * 7 % 11 / 10.0 - 0.5);
      const double seconds = 3 * scenario_.utilization * slowness * ToSeconds(kStep);
      loop.nodes[node].straggler_probability = 0.01;
      loop.nodes[node].scan_batch = [=, this, &loop](const internal::RequestFrame& frame) {
        loop.nodes[node].received_queries.clear();
        // A burst of 1.5 times the rate takes a tenth of each second.
        const double size =
            frame.queries_size() * (time_ % 1s >= 900ms ? 1.5 : 0.945) / scenario_.query_count;
        const double work = std::lerp(frame.shards_size() / 6.0, 1.0, kFixedWorkShare);
        return hosts_[node].ScanBatch({index, frame.request_id()},
                                      FromSeconds(seconds * size * work),
                                      DrawLogNormal(2300us, 0.25, random_), loop.GetTime());
      };
      loop.nodes[node].cancel_batch = [=, this, &loop](uint64_t request_id) {
        hosts_[node].CancelBatch({index, request_id}, loop.GetTime());
      };
      loop.nodes[node].edit_frame = [](const internal::RequestFrame&, internal::ReplyFrame& reply) {
        reply.set_queue_microseconds(std::max(8000U, reply.search_microseconds()) - 8000);
        reply.set_search_microseconds(reply.search_microseconds() - reply.queue_microseconds());
      };
    }
    loop.PublishTable();
    loop.transmit_frame = [server = index % kServerCount, this](NodeIndex node, bool is_reply,
                                                                TimePoint now) {
      return is_reply ? Transmit(node, server, now) : Transmit(server, node, now);
    };
  }

  void EndWarmUp() {
    for (FakeCluster& loop : loops_) {
      loop.engine.TakeStatistics();
      for (size_t server = 0; server < kServerCount; ++server) {
        if (IsDead(server)) loop.nodes[server].state = FakeNode::State::kPaused;
      }
    }
  }

  void SendGroup(size_t client) {
    const TimePoint now = GetTime();
    const size_t host = kServerCount + client;
    const size_t server = clients_[client].ChooseFirstRouter(now, kGroupSize);
    for (int call = 0; call < kGroupSize; ++call) clients_[client].RecordAttemptStart(server, now);
    // The model has no hedges of clients, which would answer these few calls.
    if (IsDead(server)) return;
    const bool is_measured = time_ >= kWarmUpTime;
    if (const size_t probed = random_() % kServerCount; is_measured) {
      results_.round_trips.push_back(Transmit(probed, host, Transmit(host, probed, now)) - now);
    }
    FakeCluster& loop = loops_[server + kServerCount * (client % kLoopsPerServer)];
    const auto receive_response = [=, this, &loop](absl::StatusCode code) {
      const Duration latency = loop.GetTime() - now;
      for (int call = 0; call < kGroupSize / scenario_.query_count; ++call) {
        clients_[client].RecordAttemptResult(server, code, latency, loop.GetTime());
        if (code == absl::StatusCode::kOk) clients_[client].RecordCallLatency(latency);
      }
      if (!is_measured) return;
      if (code != absl::StatusCode::kOk) {
        ++results_.failure_count;
      } else {
        results_.latencies.push_back(latency + kGroupInterval * (random_() % 100) / 100);
      }
    };
    loop.ScheduleEvent(Transmit(host, server, now) - now, [=, this, &loop] {
      for (int query = 0; query < scenario_.query_count; ++query) {
        SearchCall call = {.arrival_time = loop.GetTime()};
        *call.batch.add_requests() = MakeRequest(1);
        call.on_finish = [=, this, &loop](const absl::Status& status, v1::BatchSearchResponse&) {
          loop.ScheduleEvent(Transmit(server, host, loop.GetTime()) - loop.GetTime(),
                             std::bind_front(receive_response, status.code()));
        };
        loop.engine.StartCall(std::move(call), loop.GetTime());
      }
    });
  }

  const Scenario scenario_;
  Results& results_;
  std::mt19937_64 random_;
  Duration time_{};
  std::deque<FakeCluster> loops_;
  // The servers, and then the clients.
  std::vector<Host> hosts_;
  std::vector<client::AttemptPolicy> clients_{kClientCount, {kServerCount, {}}};
};

double FindQuantileMs(std::vector<Duration>& values, double fraction) {
  const auto position = values.begin() + std::lround(fraction * values.size());
  std::ranges::nth_element(values, position);
  return 1e3 * ToSeconds(*position);
}

void RunScenario(const Scenario& scenario) {
  constexpr uint64_t kSeedCount = 2;
  Results results;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) Model(scenario, seed, results).Run();
  std::vector<Duration>& latencies = results.latencies;
  const double count = latencies.size();
  const double late_count = std::ranges::count_if(latencies, [](auto time) { return time > 30ms; });
  const double first_count = results.sub_query_count - results.hedge_count;
  fmt::print(
      "{:19} round trip p99 {:4.1f}; p50 {:4.1f}, p99 {:5.1f}, p99.9 {:5.1f} ms; {:5.2f}% late; "
      "{:5.2f} nodes; {:5.2f} frames; {:4.1f}% hedges; deferral {:.2f} ms; {:.2f}% failed\n",
      scenario.name, FindQuantileMs(results.round_trips, 0.99), FindQuantileMs(latencies, 0.5),
      FindQuantileMs(latencies, 0.99), FindQuantileMs(latencies, 0.999), 100 * late_count / count,
      first_count / count, results.frame_count / count, 100 * results.hedge_count / first_count,
      1e3 * ToSeconds(results.deferral) / count,
      100 * results.failure_count / (count + results.failure_count));
}

}  // namespace
}  // namespace lockstep::router

int main(int argument_count, char** arguments) {
  for (const auto& scenario : lockstep::router::kScenarios) {
    if (argument_count == 1 || std::string_view(scenario.name) == arguments[1]) {
      lockstep::router::RunScenario(scenario);
    }
  }
}
