#include "node/core/warm_gate.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace lockstep::node {
namespace {

constexpr size_t kNever = 0;

size_t CountRoundsUntilWarm(const std::function<WarmRound(size_t round_index)>& make_round) {
  WarmGate gate;
  for (size_t i = 0; i < 1000; ++i) {
    gate.AddRound(make_round(i));
    if (gate.IsWarm()) return i + 1;
  }
  return kNever;
}

WarmRound MakeRound(double search_cost, std::optional<double> serving_cost, double scan_cost = 1) {
  return {.search_cost = search_cost,
          .serving_search_cost = serving_cost,
          .scan_cost = scan_cost,
          .warm_scan_cost = 1};
}

TEST(WarmGateTest, CostOfTheServingReplicaPassesAfterOneWindow) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(1.1, 1); }), 4);
}

TEST(WarmGateTest, ColdPlateauNeverPasses) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(5, 1, 5); }), kNever);
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(5, std::nullopt, 5); }), kNever);
  // The serving replica is just as cold.
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(5, 5, 5); }), kNever);
}

TEST(WarmGateTest, SpikesOfTheReferenceDoNotPassAColdReplica) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t i) {
              WarmRound round = MakeRound(5, 1, 5);
              if (i % 4 != 0) round.warm_scan_cost = 10;
              return round;
            }),
            kNever);
}

TEST(WarmGateTest, DearerVersionPassesOnceItsCostIsStable) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(3, 1); }), 16);
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(3, std::nullopt); }), 8);
}

TEST(WarmGateTest, FallingCostKeepsTheGateClosed) {
  EXPECT_GT(CountRoundsUntilWarm(
                [](size_t i) { return MakeRound(1 + 100 * std::pow(0.9, i), std::nullopt); }),
            40);
}

TEST(WarmGateTest, PageFaultsKeepTheGateClosed) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t i) {
              WarmRound round = MakeRound(1, 1);
              round.had_page_fault = i < 20;
              return round;
            }),
            24);
}

}  // namespace
}  // namespace lockstep::node
