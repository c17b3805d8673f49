#include "index/ivf/format1/effort.h"

#include <gtest/gtest.h>

#include "index/types.h"

namespace lockstep::index::format1 {
namespace {

TEST(EffortTest, UsesTheHigherEffortBetweenLevelsAndMoreBeyondThem) {
  const std::vector<Effort> levels = {{.k = 10, .log_tolerance = -20},
                                      {.k = 300, .log_tolerance = -5}};
  EXPECT_EQ(GetEffort(levels, 1).k, 10);
  EXPECT_EQ(GetEffort(levels, 299).log_tolerance, -20);
  EXPECT_EQ(GetEffort(levels, 300).log_tolerance, -5);
  EXPECT_LT(GetEffort(levels, 301).log_tolerance, -10);
  EXPECT_TRUE(GetEffort(levels, kMaxK).IsValid());
}

}  // namespace
}  // namespace lockstep::index::format1
