// Nodes that join, and leases that expire.

#include "controller/core/nodes/membership.h"

#include "controller/core/nodes/takedown_confirmation.h"
#include "controller/testing/core_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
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

class NodeProcessTest : public testing::Test {
 protected:
  NodeProcessTest() {
    snapshot_.log = std::make_shared<internal::LogState>();
    snapshot_.table = std::make_shared<internal::RoutingTable>();
    ApplyReports({MakeReport("a", 1), MakeReport("b", 2)});
  }

  // All processes of one name have one address.
  static internal::NodeReport MakeReport(const std::string& name, uint64_t process_id) {
    internal::NodeReport report;
    report.set_name(name);
    report.set_grpc_address(name + ":1");
    report.set_incarnation(process_id);
    report.set_disk_id(process_id);
    report.set_network_id(process_id);
    return report;
  }

  static internal::NodeReport MakeExitReport(const std::string& name, uint64_t process_id) {
    internal::NodeReport report = MakeReport(name, process_id);
    report.set_stopping(true);
    report.set_has_exited(true);
    return report;
  }

  // Returns the nodes for which a takedown waits once all of `reports` have confirmed it.
  std::vector<std::string> ApplyReports(const std::vector<internal::NodeReport>& reports) {
    snapshot_.reports.nodes.clear();
    for (const internal::NodeReport& report : reports) {
      snapshot_.reports.nodes[report.name()] = std::make_shared<internal::NodeReport>(report);
    }
    snapshot_.table = std::make_shared<internal::RoutingTable>(core_.BeginUpdate(snapshot_).table);
    return ListUnconfirmedNodes(snapshot_, /*takedown_position=*/0);
  }

  Core core_{CoreOptions()};
  Snapshot snapshot_;
};

TEST_F(NodeProcessTest, TakedownWaitsForANodeWhoseLeaseEndsWhileItDrains) {
  internal::NodeReport draining = MakeReport("a", 1);
  draining.set_stopping(true);
  ApplyReports({draining, MakeExitReport("b", 2)});
  EXPECT_THAT(ApplyReports({}), ElementsAre("a"));
}

TEST_F(NodeProcessTest, SuccessorOnTheSameDiskOrNetworkProvesTheExit) {
  internal::NodeReport same_disk = MakeReport("a", 3);
  same_disk.set_disk_id(1);
  internal::NodeReport same_network = MakeReport("b", 4);
  same_network.set_network_id(2);
  EXPECT_THAT(ApplyReports({same_disk, same_network}), IsEmpty());
}

TEST_F(NodeProcessTest, TakedownWaitsForEachProcessWhoseAddressWasReassigned) {
  ApplyReports({MakeExitReport("b", 2)});
  EXPECT_THAT(ApplyReports({MakeReport("a", 3), MakeReport("b", 4)}), ElementsAre("a@a:1"));
  EXPECT_TRUE(cluster::FindNode(*snapshot_.table, "a@a:1")->is_address_reassigned());
  EXPECT_THAT(ApplyReports({MakeReport("a", 5), MakeReport("b", 4)}),
              ElementsAre("a.2@a:1", "a@a:1"));
  ApplyReports({MakeExitReport("a", 5), MakeReport("b", 4)});
  EXPECT_THAT(ApplyReports({MakeReport("a", 1), MakeReport("b", 4)}), ElementsAre("a.2@a:1"));
}

TEST_F(NodeProcessTest, SuccessorOnTheSameDiskProvesTheExitOnceTheAddressIsReassigned) {
  internal::NodeReport first = MakeReport("a", 3);
  first.set_grpc_address("b:1");
  first.set_disk_id(1);
  internal::NodeReport second = MakeReport("b", 4);
  second.set_grpc_address("a:1");
  second.set_disk_id(2);
  // The disk may be a copy, and the first process of "a" may still listen at a:1.
  EXPECT_THAT(ApplyReports({first}), ElementsAre("a@a:1", "b"));
  EXPECT_THAT(ApplyReports({first, second}), IsEmpty());
}

TEST_F(NodeProcessTest, RestartIsNotLostWithTheExitOfThePeerThatRecordedIt) {
  internal::NodeReport peer = MakeExitReport("b", 2);
  internal::RestartedNode& restart = *peer.add_restarted_nodes();
  restart.set_name("a");
  restart.set_stopped_incarnation(1);
  ApplyReports({MakeExitReport("a", 1), peer});
  EXPECT_THAT(ApplyReports({}), ElementsAre("b"));
  ApplyReports({peer});
  EXPECT_THAT(ApplyReports({}), ElementsAre("a"));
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
