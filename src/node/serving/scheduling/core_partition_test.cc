#include "node/serving/scheduling/core_partition.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

std::vector<std::vector<int>> PartitionCoreList(const std::vector<int>& cores,
                                                size_t thread_count) {
  cpu_set_t allowed{};
  for (const int core : cores) CPU_SET(core, &allowed);
  std::vector<std::vector<int>> lists;
  for (const cpu_set_t& mask : PartitionCores(allowed, thread_count)) {
    lists.emplace_back();
    for (int core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &mask)) lists.back().push_back(core);
    }
  }
  return lists;
}

TEST(CorePartitionTest, EachAllowedCoreBelongsToOneThread) {
  EXPECT_THAT(PartitionCoreList({2, 3, 8, 9, 70}, 3),
              UnorderedElementsAre(ElementsAre(2, 9), ElementsAre(3, 70), ElementsAre(8)));
  EXPECT_THAT(PartitionCoreList({2, 3}, 1), ElementsAre(ElementsAre(2, 3)));
}

TEST(CorePartitionTest, MoreThreadsThanCoresShareAllCores) {
  EXPECT_THAT(PartitionCoreList({2, 3}, 3),
              ElementsAre(ElementsAre(2, 3), ElementsAre(2, 3), ElementsAre(2, 3)));
}

}  // namespace
}  // namespace lockstep::node
