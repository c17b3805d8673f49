#include "node/replicas/list_merger.h"

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

// A restarted node. Segment a0 has passed the warm gate, but its merge waits for the load of a1.
class ListMergerTest : public testing::Test {
 protected:
  ListMergerTest() {
    EditActive(table_) = MakeVersionEntry("a", {90, 90});
    for (auto& segment : *EditActive(table_).mutable_segments()) {
      segment.set_merged_size_bytes(10);
    }
    AssignSegments(table_, {"a0", "a1"});
    reconciler_.ReconcileReplicas(table_, {});
    reconciler_.SetState("a0", internal::REPLICA_STATE_WARM);
    merger_.HoldReplica("a0", {});
  }

  // Returns the state that the node reports for a0.
  internal::ReplicaState RunStep() {
    merger_.RunStep(table_, {}, {});
    EXPECT_TRUE(merger_.IsAwaitingMerge(GetActive(table_)));
    internal::NodeReport report;
    reconciler_.FillReport(report);
    merger_.AmendReport(report);
    EXPECT_EQ(report.replicas(0).segment_digest(), "a0");
    return report.replicas(0).state();
  }

  internal::RoutingTable table_;
  Reconciler reconciler_{kTestNodeName, 400, /*fetch_concurrency=*/4};
  PagePool page_pool_{kDefaultReleaseRate};
  boost::asio::thread_pool unmapper_{1};
  ListMerger merger_{{kTestNodeName, reconciler_, page_pool_, unmapper_,
                      [](const std::function<void()>& change) { change(); }}};
};

TEST_F(ListMergerTest, ReplicaWithAServingPeerIsNotWarmBeforeItsMerge) {
  for (auto& assignment : *AssignSegments(table_, {"a0", "a1"}, "other").mutable_assignments())
    assignment.set_routable(true);
  EXPECT_EQ(RunStep(), internal::REPLICA_STATE_WARMING);
}

TEST_F(ListMergerTest, SoleReplicaIsNotWarmBeforeItsMerge) {
  EXPECT_EQ(RunStep(), internal::REPLICA_STATE_WARMING);
}

TEST_F(ListMergerTest, HeldReplicaAwaitsTheOtherLoadsOfItsGroup) {
  RunStep();
  EXPECT_THAT(merger_.ListReplicasAwaitingLoads(), testing::ElementsAre("a0"));
  merger_.RunStep(table_, {}, TimePoint() + ListMerger::kMaxHoldTime);
  EXPECT_THAT(merger_.ListReplicasAwaitingLoads(), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::node
