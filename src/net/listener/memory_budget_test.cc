#include "net/listener/memory_budget.h"

#include <list>

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

constexpr size_t kMebibyte = 1 << 20;

TEST(MemoryBudgetTest, LargeHoldersLeaveMemoryForSmallOnes) {
  MemoryBudget budget(100 * kMebibyte);
  std::list<MemoryReservation> holders;
  while (holders.emplace_back(budget).Resize(20 * kMebibyte).ok()) {
  }
  EXPECT_EQ(budget.GetUsedBytes(), 80 * kMebibyte);
  EXPECT_OK(holders.back().Resize(10 * kMebibyte));
  EXPECT_THAT(holders.back().Resize(14 * kMebibyte),
              HasError(absl::StatusCode::kResourceExhausted, "others hold 80"));
  EXPECT_EQ(budget.GetUsedBytes(), 90 * kMebibyte);
  holders.clear();
  EXPECT_EQ(budget.GetUsedBytes(), 0);
}

TEST(MemoryBudgetTest, OrdinaryQueryNeedsNoBudget) {
  MemoryBudget budget(0);
  EXPECT_OK(MemoryReservation(budget).Resize(MemoryReservation::kUnitBytes - 1));
}

}  // namespace
}  // namespace lockstep
