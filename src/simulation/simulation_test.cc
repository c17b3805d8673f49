// The long form: simulation_test --first-seed 1000 --seed-count 10000 --large
// One failure:   simulation_test --first-seed SEED --seed-count 1 --trace

#include "simulation/simulation.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "common/testing/assertions.h"

namespace lockstep::simulation {
namespace {

struct Flags {
  uint64_t first_seed = 1;
  uint64_t seed_count = 10;
  bool traces = false;
  bool runs_large_cluster = false;
} flags;

TEST(SimulationTest, KeepsThePromises) {
  Outcome total;
  for (uint64_t seed = flags.first_seed; seed < flags.first_seed + flags.seed_count; ++seed) {
    Scenario scenario = DrawScenario(seed);
    scenario.traces = flags.traces;
    const absl::StatusOr<Outcome> outcome = RunSimulation(scenario);
    if (!outcome.ok()) {
      ADD_FAILURE() << "seed " << seed << ": " << outcome.status().message();
      continue;
    }
    total.epoch += outcome->epoch;
    total.answer_count += outcome->answer_count;
    total.fault_count += outcome->fault_count;
    total.blocklist_change_count += outcome->blocklist_change_count;
    total.write_count += outcome->write_count;
    total.restore_count += outcome->restore_count;
    total.collected_blob_count += outcome->collected_blob_count;
    total.simulated_seconds += outcome->simulated_seconds;
  }
  fmt::print(
      "{:.1f} simulated hours, {} activations, {} faults, {} restores, {} blocklist changes, {} "
      "writes, {} answers\n",
      total.simulated_seconds / 3600, total.epoch, total.fault_count, total.restore_count,
      total.blocklist_change_count, total.write_count, total.answer_count);
  EXPECT_GT(total.answer_count, 0);
  EXPECT_GT(total.fault_count, 0);
  EXPECT_GT(total.write_count, 0);
  EXPECT_GT(total.blocklist_change_count, 0);
  EXPECT_GT(total.collected_blob_count, 0);
}

TEST(SimulationTest, KeepsThePromisesWhileItReplacesWholeCopies) {
  for (uint64_t index = 0; index <= flags.seed_count / 5; ++index) {
    Scenario scenario = DrawScenario(flags.first_seed + index);
    scenario.shape.node_count = scenario.shape.core.placement.replicas = 6;
    scenario.shape.shard_count = 12;
    scenario.traces = flags.traces;
    EXPECT_OK(RunSimulation(scenario)) << "seed " << scenario.seed;
  }
}

TEST(SimulationTest, KeepsThePromisesWithTwoAliases) {
  for (uint64_t index = 0; index < flags.seed_count / 2 + 1; ++index) {
    Scenario scenario = DrawScenario(flags.first_seed + index);
    scenario.shape.has_second_alias = true;
    scenario.traces = flags.traces;
    EXPECT_OK(RunSimulation(scenario)) << "seed " << scenario.seed;
  }
}

TEST(SimulationTest, EqualSeedsGiveEqualRuns) {
  const absl::StatusOr<Outcome> first = RunSimulation(DrawScenario(1));
  const absl::StatusOr<Outcome> second = RunSimulation(DrawScenario(1));
  ASSERT_OK(first);
  ASSERT_OK(second);
  EXPECT_EQ(first->answer_count, second->answer_count);
  EXPECT_EQ(first->simulated_seconds, second->simulated_seconds);
}

// Above 16 nodes, members and the leader spread and defer their work.
TEST(SimulationTest, RollsOutOnAClusterThatSpreadsItsWork) {
  const absl::StatusOr<Outcome> outcome =
      RunSimulation({.seed = flags.first_seed,
                     .shape = {.node_count = 36, .shard_count = 72, .memory_factor = 1.45},
                     .duration = std::chrono::seconds(60)});
  ASSERT_OK(outcome);
  EXPECT_GT(outcome->epoch, 1);
}

TEST(SimulationTest, RollsOutOnAThousandNodes) {
  if (!flags.runs_large_cluster) GTEST_SKIP() << "needs --large";
  const absl::StatusOr<Outcome> outcome =
      RunSimulation({.seed = flags.first_seed,
                     .shape = {.node_count = 1000, .shard_count = 480, .memory_factor = 1.45},
                     .fault_mode = FaultMode::kTolerated,
                     .duration = std::chrono::seconds(30)});
  ASSERT_OK(outcome);
  fmt::print("{} activations, {} faults, {} answers\n", outcome->epoch, outcome->fault_count,
             outcome->answer_count);
}

}  // namespace
}  // namespace lockstep::simulation

int main(int argc, char** argv) {
  using lockstep::simulation::flags;
  testing::InitGoogleMock(&argc, argv);
  CLI::App command("Runs the cluster simulation");
  command.add_option("--first-seed", flags.first_seed);
  command.add_option("--seed-count", flags.seed_count);
  command.add_flag("--trace", flags.traces, "Print every fault, command and table");
  command.add_flag("--large", flags.runs_large_cluster, "Also run 1,000 nodes and 480 shards");
  CLI11_PARSE(command, argc, argv);
  spdlog::set_level(flags.traces ? spdlog::level::info : spdlog::level::off);
  return RUN_ALL_TESTS();
}
