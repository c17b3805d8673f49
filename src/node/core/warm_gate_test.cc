#include "node/core/warm_gate.h"

#include <gtest/gtest.h>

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

WarmRound MakeRound(double scan_cost) { return {.scan_cost = scan_cost, .warm_scan_cost = 1}; }

TEST(WarmGateTest, CostOfWarmMemoryPassesAfterOneWindow) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(1.1); }), 4);
}

TEST(WarmGateTest, ColdPlateauNeverPasses) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t) { return MakeRound(5); }), kNever);
}

TEST(WarmGateTest, SpikesOfTheReferenceDoNotPassAColdReplica) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t i) {
              WarmRound round = MakeRound(5);
              if (i % 4 != 0) round.warm_scan_cost = 10;
              return round;
            }),
            kNever);
}

TEST(WarmGateTest, PageFaultsKeepTheGateClosed) {
  EXPECT_EQ(CountRoundsUntilWarm([](size_t i) {
              WarmRound round = MakeRound(1);
              round.had_page_fault = i < 20;
              return round;
            }),
            24);
}

}  // namespace
}  // namespace lockstep::node
