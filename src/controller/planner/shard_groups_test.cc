// The fan-out of the grouped layout through a rollout and a failure.

#include <algorithm>
#include <bit>
#include <climits>
#include <map>
#include <set>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Pair;
using ::testing::SizeIs;

Candidate MakeVersion(uint64_t number) {
  const std::string name = fmt::format("v{}", number);
  return MakeCandidate(name, name, MakeEvenSizes(48, number));
}

// Returns the fewest live nodes that have every shard of `version` between them.
int FindSmallestCover(const TestCluster& cluster, const internal::VersionEntry& version) {
  std::vector<uint32_t> holder_masks;
  for (const std::vector<std::string>& holders : cluster.ListHolders(version)) {
    uint32_t& mask = holder_masks.emplace_back();
    for (const std::string& name : holders) {
      mask |= 1U << std::distance(cluster.nodes.begin(), cluster.nodes.find(name));
    }
  }
  int smallest = INT_MAX;
  for (uint32_t cover = 1; cover < 1U << cluster.nodes.size(); ++cover) {
    if (std::ranges::all_of(holder_masks, [&](uint32_t mask) { return (mask & cover) != 0; })) {
      smallest = std::min(smallest, std::popcount(cover));
    }
  }
  return smallest;
}

void KillNode(TestCluster& cluster, uint32_t index) {
  cluster.GetNode(index).live = false;
  cluster.GetNode(index).warm_digests.clear();
  cluster.RunUntilStable();
}

struct Shape {
  uint32_t node_count;
  uint32_t zone_count;
  uint32_t replicas;
  int steady_cover;
  int rationed_cover;
};

class ShardGroupsTest : public testing::TestWithParam<Shape> {
 protected:
  ShardGroupsTest() {
    EXPECT_OK(cluster_.CompleteRollout(MakeVersion(1)));
    cluster_.LimitMemory(1.4);
  }

  int FindActiveCover() const {
    return FindSmallestCover(cluster_, GetActive(cluster_.GetTable()));
  }

  TestCluster cluster_{GetParam().node_count,
                       {.placement = {.replicas = GetParam().replicas}},
                       GetParam().zone_count};
};

TEST_P(ShardGroupsTest, GroupsStayWholeThroughRolloutsAndAnyFailure) {
  for (uint64_t number = 2; number <= 4; ++number) {
    EXPECT_EQ(FindActiveCover(), GetParam().steady_cover);
    ASSERT_OK(cluster_.BeginRollout(MakeVersion(number), MakeHoldOptions()));
    cluster_.RunUntilStable();
    for (uint32_t index = 0; index < GetParam().node_count; ++index) {
      TestCluster damaged = cluster_;
      KillNode(damaged, index);
      EXPECT_LE(FindSmallestCover(damaged, GetActive(damaged.GetTable())),
                GetParam().rationed_cover);
      EXPECT_LE(FindSmallestCover(damaged, GetStaged(damaged.GetTable())),
                GetParam().rationed_cover);
    }
    ASSERT_OK(cluster_.ApplyCommand(MakeActivateCommand(GetStaged(cluster_.GetTable()).name())));
    cluster_.AdvanceTime(1h);
    ASSERT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
  }
  EXPECT_EQ(cluster_.CountLoads(), 3 * 48 * GetParam().replicas);
}

TEST_P(ShardGroupsTest, GroupsAreWholeAgainAfterANodeReturnsDuringStaging) {
  for (int step_count = 0; step_count < 10; ++step_count) {
    SCOPED_TRACE(step_count);
    TestCluster cluster = cluster_;
    ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
    for (int step = 0; step < step_count; ++step) cluster.RunStep();
    const uint32_t index = step_count % GetParam().node_count;
    KillNode(cluster, index);
    cluster.AdvanceTime(1min);
    cluster.GetNode(index).live = true;
    cluster.RunUntilStable();
    EXPECT_LE(FindSmallestCover(cluster, GetActive(cluster.GetTable())), GetParam().rationed_cover);
    EXPECT_LE(FindSmallestCover(cluster, GetStaged(cluster.GetTable())), GetParam().rationed_cover);
    ASSERT_OK(cluster.ApplyCommand(MakeActivateCommand(GetStaged(cluster.GetTable()).name())));
    cluster.AdvanceTime(1h);
    EXPECT_EQ(FindSmallestCover(cluster, GetActive(cluster.GetTable())), GetParam().steady_cover);
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, ShardGroupsTest,
                         testing::Values(Shape{3, 3, 3, 1, 2}, Shape{4, 4, 4, 1, 2},
                                         Shape{6, 3, 6, 1, 3}, Shape{6, 3, 3, 2, 3},
                                         Shape{6, 1, 3, 2, 3}, Shape{12, 3, 3, 4, 5}));

// The main layout: 48 shards on 24 nodes in three zones, with 1.4 times the steady memory.
class MirrorTest : public testing::Test {
 protected:
  MirrorTest() {
    EXPECT_OK(cluster_.CompleteRollout(MakeVersion(1)));
    cluster_.LimitMemory(1.4);
  }

  // A part is the shards that have the same holders. Returns the number of parts of each size.
  std::map<int, int> CountPartsBySize(const internal::VersionEntry& version) const {
    std::map<std::vector<std::string>, int> part_sizes;
    for (const auto& holders : cluster_.ListHolders(version)) ++part_sizes[holders];
    std::map<int, int> part_counts;
    for (const auto& [holders, size] : part_sizes) ++part_counts[size];
    return part_counts;
  }

  void ExpectEqualCuts(int node_shard_count = 6) const {
    EXPECT_THAT(CountPartsBySize(GetActive(cluster_.GetTable())),
                ElementsAre(Pair(node_shard_count, 48 / node_shard_count)));
    EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable())), Each(SizeIs(3)));
  }

  TestCluster cluster_{24};
};

TEST_F(MirrorTest, RefreshAndRolloutLoadEachReplicaOnce) {
  ExpectEqualCuts();
  ASSERT_OK(cluster_.CompleteRollout(MakeRefresh("r1", MakeVersion(1), {0, 1, 2, 3, 4, 5})));
  ExpectEqualCuts();
  ASSERT_OK(cluster_.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster_.RunUntilStable();
  for (const auto& version : {GetActive(cluster_.GetTable()), GetStaged(cluster_.GetTable())})
    EXPECT_THAT(CountPartsBySize(version), ElementsAre(Pair(2, 8), Pair(4, 8)));
  ASSERT_OK(cluster_.ApplyCommand(MakeActivateCommand("v2")));
  cluster_.AdvanceTime(1h);
  ExpectEqualCuts();
  EXPECT_EQ(cluster_.CountLoads(), 3 * (6 + 48));
}

TEST_F(MirrorTest, CutsAreEqualAgainAfterANodeReturnsEmptyInAnyPhase) {
  const TestCluster steady = cluster_;
  for (uint32_t step_count = 0; step_count < 12; ++step_count) {
    SCOPED_TRACE(step_count);
    cluster_ = steady;
    if (step_count > 0) ASSERT_OK(cluster_.BeginRollout(MakeVersion(2)));
    for (uint32_t step = 0; step < step_count; ++step) cluster_.RunStep();
    KillNode(cluster_, step_count);
    cluster_.AdvanceTime(1min);
    cluster_.GetNode(step_count).live = true;
    cluster_.AdvanceTime(1h);
    EXPECT_EQ(cluster_.GetTable().epoch(), step_count > 0 ? 2 : 1);
    ExpectEqualCuts();
  }
}

TEST_F(MirrorTest, ReplacementOfADrainedNodeTakesOnlyItsShards) {
  ASSERT_OK(cluster_.ApplyCommand(
      [](TableUpdate& update) { return SetNodeDraining(update, "node-0", true); }));
  cluster_.RunUntilStable();
  cluster_.AddNode(0, cluster_.GetNode(0).limit_bytes);
  cluster_.RunUntilStable();
  ExpectEqualCuts();
  EXPECT_EQ(cluster_.GetNode(24).load_count, 6);
  EXPECT_EQ(cluster_.CountLoads(), 2 * 6);
}

TEST_F(MirrorTest, ReplacementOfALostNodeTakesItsShardsAndItsRoleInRollouts) {
  KillNode(cluster_, 0);
  cluster_.AdvanceTime(1min);
  cluster_.AddNode(0, cluster_.GetNode(0).limit_bytes);
  cluster_.AdvanceTime(1min);
  ExpectEqualCuts();
  ASSERT_OK(cluster_.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster_.RunUntilStable();
  EXPECT_THAT(CountPartsBySize(GetStaged(cluster_.GetTable())),
              ElementsAre(Pair(2, 8), Pair(4, 8)));
}

TEST_F(MirrorTest, NodesThatJoinOneByOneEndWithEqualCuts) {
  for (uint32_t index = 24; index < 36; ++index) {
    cluster_.AddNode(index % 3, cluster_.GetNode(0).limit_bytes);
    cluster_.RunUntilStable();
  }
  ExpectEqualCuts(4);
  EXPECT_EQ(cluster_.fewest_active_replicas, 3);
}

TEST(ReturningNodeTest, LoadsOnlyTheOldReplicasThatTheRolloutKeeps) {
  TestCluster cluster(6);
  ASSERT_OK(cluster.CompleteRollout(MakeVersion(1)));
  cluster.LimitMemory(1.4);
  cluster.GetNode(0).live = false;
  cluster.GetNode(0).warm_digests.clear();
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  cluster.GetNode(0).live = true;
  cluster.GetNode(0).stalled = true;
  cluster.RunUntilStable();
  cluster.GetNode(0).stalled = false;
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
  EXPECT_EQ(cluster.GetNode(0).load_count, cluster.GetNode(0).warm_digests.size());
}

TEST(LayoutChoiceTest, ExpensiveSearchesSpreadTheLoadOfAFailedNode) {
  TestCluster cluster(12);
  cluster.cpu_seconds_per_shard_query = {{"v1", 1e-3}, {"v2", 1e-3}};
  ASSERT_OK(cluster.CompleteRollout(MakeVersion(1)));
  cluster.LimitMemory(1.4);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  std::set<std::string> partners;
  for (const auto& holders : cluster.ListHolders(GetStaged(cluster.GetTable()))) {
    if (std::ranges::count(holders, "node-0") > 0) partners.insert(holders.begin(), holders.end());
  }
  EXPECT_GE(partners.size(), 5);
  EXPECT_THAT(cluster.ListHolders(GetStaged(cluster.GetTable())), Each(SizeIs(testing::Ge(2))));
}

}  // namespace
}  // namespace lockstep::controller
