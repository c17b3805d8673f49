// The time of the controller's decisions during a whole rollout, on model nodes.

#include <benchmark/benchmark.h>

#include "controller/testing/test_cluster.h"

namespace lockstep::controller {
namespace {

// Arguments: nodes, shards, the limit in percent of steady memory, and the skew of shard sizes.
void MeasureRollout(benchmark::State& state) {
  const auto make_version = [&](const std::string& name, uint64_t seed) {
    return MakeCandidate(name, name, MakeSkewedSizes(state.range(1), state.range(3) * 1.005, seed));
  };
  for ([[maybe_unused]] auto iteration : state) {
    TestCluster cluster(state.range(0));
    LOCKSTEP_CHECK(cluster.CompleteRollout(make_version("v1", 1)).ok());
    cluster.LimitMemory(state.range(2) / 100.0);
    const Candidate version = make_version("v2", 2);

    TimePoint start_time = Clock::now();
    const absl::StatusOr<v1::RolloutPlan> plan = cluster.PredictWaves(version);
    state.SetIterationTime(ToSeconds(Clock::now() - start_time));
    state.SetLabel(plan.ok() ? fmt::format("{} waves", plan->waves_size()) : "refused");
    state.counters["table_kB"] = cluster.GetTable().ByteSizeLong() / 1e3;
    if (!plan.ok()) continue;

    cluster.slowest_decision = {};
    LOCKSTEP_CHECK(cluster.CompleteRollout(version).ok());
    state.counters["slowest_ms"] = ToSeconds(cluster.slowest_decision) * 1e3;
    state.counters["writes"] = cluster.write_count;
    cluster.slowest_decision = {};
    cluster.RunStep();
    state.counters["idle_ms"] = ToSeconds(cluster.slowest_decision) * 1e3;
  }
}

BENCHMARK(MeasureRollout)
    ->Args({12, 48, 140, 1})
    ->Args({12, 48, 140, 9})
    ->Args({12, 48, 130, 1})
    ->Args({144, 48, 200, 1})
    ->Args({120, 480, 140, 1})
    ->Args({1000, 480, 200, 1})
    ->Args({1000, 480, 101, 1})
    ->Args({1000, 480, 101, 9})
    ->Args({720, 480, 140, 1})
    ->UseManualTime()
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace lockstep::controller
