// Nodes that join, and leases that expire.

#include "controller/core/nodes/membership.h"

#include "controller/testing/core_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::SizeIs;

TEST_F(CoreTest, IgnoresNodeReportsFromBeforeAnAdoptedTable) {
  const Reports& reports = cluster_.GetSnapshot().reports;
  EXPECT_THAT(SelectValidReports(reports, GetTable()).nodes, SizeIs(6));
  internal::RoutingTable adopted = GetTable();
  adopted.mutable_controller()->set_adoption_table_number(adopted.number() + 1);
  EXPECT_THAT(SelectValidReports(reports, adopted).nodes, SizeIs(0));
}

TEST_F(CoreTest, NodesMissingInTwoZonesStopActivation) {
  RunRollout(second_, MakeHoldOptions());
  cluster_.GetNode(0).live = cluster_.GetNode(4).live = false;
  RunCommand(MakeActivateCommand("v2"));
  cluster_.AdvanceTime(1h);
  EXPECT_EQ(GetTable().epoch(), 1);
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("node-0, node-4"));
  RunCommand([](TableUpdate& update) { return RemoveNode(update, "node-0"); });
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CoreTest, ExpiryOfEveryLeaseUnloadsNothing) {
  RunRollout(second_);
  const uint64_t load_count = cluster_.CountLoads();
  cluster_.routers.clear();
  for (auto& [name, node] : cluster_.nodes) node.live = false;
  cluster_.AdvanceTime(1h);
  EXPECT_TRUE(HasPrevious(GetTable()));
  for (const internal::NodeEntry& node : GetTable().nodes()) {
    EXPECT_TRUE(node.suspect());
    EXPECT_EQ(std::ranges::count_if(node.assignments(), &internal::Assignment::routable), 12);
  }
  for (auto& [name, node] : cluster_.nodes) {
    node.live = true;
    cluster_.RunStep();
  }
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.CountLoads(), load_count);
}

// No time passes, so no repair grace period ends.
TEST(JoinTest, NewNodeIsReadyOnlyOnceAnotherMayStop) {
  for (const bool stops_first : {false, true}) {
    for (const bool has_staged_version : {false, true}) {
      SCOPED_TRACE(fmt::format("stops_first={} staged={}", stops_first, has_staged_version));
      TestCluster cluster(6);
      ASSERT_OK(cluster.CompleteRollout(MakeVersion("v1", "a")));
      if (has_staged_version) {
        ASSERT_OK(cluster.BeginRollout(MakeVersion("v2", "b"), MakeHoldOptions()));
        cluster.RunUntilStable();
      }
      for (uint32_t index = 0; index < 6; ++index) {
        if (stops_first) cluster.GetNode(index).live = false;
        cluster.AddNode(index % 3);
        cluster.RunStep();
        for (int step = 0; HasJoiningNode(cluster.GetTable()); ++step) {
          ASSERT_LT(step, 1000);
          cluster.RunStep();
        }
        EXPECT_THAT(cluster.ListHolders(GetActive(cluster.GetTable())), Each(SizeIs(3)));
        cluster.GetNode(index).live = false;
        cluster.RunStep();
        EXPECT_FALSE(IsFrozen(cluster.GetTable()));
      }
      EXPECT_GE(cluster.fewest_active_replicas, 2);
    }
  }
}

TEST_F(CoreTest, NewNodeIsNotReadyWhileARepairLoads) {
  cluster_.GetNode(0).live = false;
  cluster_.AddNode(0);
  cluster_.GetNode(6).stalled = true;
  cluster_.RunUntilStable();
  EXPECT_TRUE(HasJoiningNode(GetTable()));
  cluster_.GetNode(6).stalled = false;
  cluster_.RunUntilStable();
  EXPECT_FALSE(HasJoiningNode(GetTable()));
  EXPECT_EQ(cluster_.GetAssignedBytes("node-0"), 0);
}

class ScaleOutTest : public TwoVersionFixture {
 protected:
  void AddNodes() {
    for (const uint32_t zone : {0, 1, 2}) cluster_.AddNode(zone);
    cluster_.RunUntilStable();
  }

  void ExpectEqualSharesBesideThePreviousVersion() const {
    EXPECT_THAT(cluster_.ListHolders(GetPrevious(GetTable())), Each(SizeIs(3)));
    std::map<std::string, int> shard_counts;
    for (const auto& holders : cluster_.ListHolders(GetActive(GetTable()))) {
      for (const std::string& name : holders) ++shard_counts[name];
    }
    EXPECT_THAT(shard_counts, testing::AllOf(SizeIs(9), Each(testing::Pair(testing::_, 4))));
  }
};

TEST_F(ScaleOutTest, NewNodesTakeTheirShareWhileThePreviousVersionIsResident) {
  RunRollout(third_);
  AddNodes();
  ExpectEqualSharesBesideThePreviousVersion();
}

TEST_F(ScaleOutTest, RollbackFromTheDiskCachesOfTheOldNodesSpreadsToTheNewOnes) {
  AddNodes();
  RunCommand(MakeRollbackFromCommand("v2"));
  ASSERT_EQ(GetActiveName(), "v1");
  ExpectEqualSharesBesideThePreviousVersion();
}

TEST(LargeClusterTest, LeaseExpiriesShareOneTableWrite) {
  TestCluster cluster(144);
  cluster.AdvanceTime(1min);
  cluster.write_count = 0;
  for (uint32_t index = 0; index < 10; ++index) {
    cluster.GetNode(index).live = false;
    cluster.RunUntilStable();
  }
  EXPECT_EQ(cluster.write_count, 1);
  cluster.AdvanceTime(cluster::GetSpreadPeriod(cluster.GetTable()));
  EXPECT_EQ(cluster.write_count, 2);
  EXPECT_EQ(std::ranges::count(cluster.GetTable().nodes(), true, &internal::NodeEntry::suspect),
            10);
}

}  // namespace
}  // namespace lockstep::controller
