// What the status says about conditions that no decision depends on.

#include "controller/core/status/status.h"

#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class StatusTest : public TwoVersionFixture {
 protected:
  static std::vector<std::string> ListProblems(const v1::ClusterStatus& status) {
    std::vector<std::string> names;
    for (const v1::Problem& problem : status.problems()) names.push_back(problem.name());
    return names;
  }
  std::vector<std::string> ListProblems() const { return ListProblems(cluster_.GetStatus()); }
  internal::RouterReport& GetRouterReport() { return cluster_.routers.at("router-0").report; }
};

TEST_F(StatusTest, ActivationReplacesAFailureDuringItsHoldAsTheLatestRollout) {
  RunRollout(third_, MakeHoldOptions());
  const uint64_t held_id = cluster_.GetRollout().id();
  RunCommand([](TableUpdate& update) {
    return AbortRollout(update, std::vector{MakeValidation("v4")}, "v4");
  });
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_EQ(cluster_.GetRollout().version(), "v3");
  EXPECT_EQ(cluster_.BeginRollout(MakeVersion("v5")).value(), held_id + 2);
}

TEST_F(StatusTest, RejectedFirstVersionOfAnAliasIsListed) {
  Candidate candidate = MakeCandidate("b1", "b", MakeEvenSizes(12));
  candidate.version.set_alias("trial");
  cluster_.corrupt_digests.insert("b1/0");
  RunRollout(candidate);
  const v1::ClusterStatus status = cluster_.GetStatus();
  EXPECT_EQ(status.aliases_size(), 1);
  ASSERT_EQ(status.refused_rollouts_size(), 1);
  EXPECT_THAT(status.refused_rollouts(0).reason(), testing::HasSubstr("checksum mismatch"));
}

TEST_F(StatusTest, HighLatencyIsAProblemOnceItLastsUnlessBulkCallsCauseIt) {
  cluster_.routers.at("router-0").query_qps = 5;
  GetRouterReport().set_p99_seconds(0.4);
  cluster_.AdvanceTime(4s);
  EXPECT_THAT(ListProblems(), IsEmpty());
  cluster_.AdvanceTime(1s);
  EXPECT_THAT(ListProblems(), ElementsAre("latency_high"));
  GetRouterReport().set_bulk_qps(1);
  cluster_.AdvanceTime(10s);
  EXPECT_THAT(ListProblems(), IsEmpty());
}

TEST_F(StatusTest, ShutdownThatLeavesOneRouterIsAProblemForAnHour) {
  cluster_.routers["router-2"] = {};
  for (const std::string name : {"router-2", "router-1"}) {
    cluster_.routers.at(name).report.set_stopping(true);
    cluster_.RunUntilStable();
    EXPECT_THAT(ListProblems(), IsEmpty());
    cluster_.routers.erase(name);
    cluster_.RunUntilStable();
  }
  EXPECT_THAT(ListProblems(), ElementsAre("one_router"));
  cluster_.AdvanceTime(1h);
  EXPECT_THAT(ListProblems(), IsEmpty());
}

TEST_F(StatusTest, LoadThatWaitsIsAProblemUnlessItsNodeIsFreeingMemory) {
  Snapshot snapshot = cluster_.GetSnapshot();
  auto report = std::make_shared<internal::NodeReport>(*snapshot.reports.nodes.at("node-0"));
  snapshot.reports.nodes["node-0"] = report;
  report->mutable_replicas(0)->set_state(internal::REPLICA_STATE_FETCHING);
  report->mutable_replicas(0)->set_error("waiting for 1000 bytes");
  EXPECT_THAT(ListProblems(DescribeCluster(snapshot, {}, {}, true)), ElementsAre("replica_errors"));
  internal::ReplicaReport& evicted = *report->add_replicas();
  evicted.set_segment_digest("evicted");
  evicted.set_state(internal::REPLICA_STATE_UNLOADING);
  EXPECT_THAT(ListProblems(DescribeCluster(snapshot, {}, {}, true)), IsEmpty());
}

TEST_F(StatusTest, LogPositionIsZeroUntilTheLeaderHasReadTheLog) {
  cluster_.AppendLogEntry();
  const uint64_t position = cluster_.AppendLogEntry();
  cluster_.RunUntilStable();
  Snapshot snapshot = cluster_.GetSnapshot();
  EXPECT_EQ(DescribeCluster(snapshot, {}, {}, true).log_position(), position);
  snapshot.log = std::make_shared<internal::LogState>();
  EXPECT_EQ(DescribeCluster(snapshot, {}, {}, true).log_position(), 0);
  auto table = std::make_shared<internal::RoutingTable>(*snapshot.table);
  table->mutable_log_point()->set_position(position + 1);
  snapshot.table = table;
  EXPECT_EQ(DescribeCluster(snapshot, {}, {}, true).log_position(), 0);
}

TEST_F(StatusTest, RepairNamesTheMemoryThatItLacks) {
  cluster_.LimitMemory(1);
  cluster_.GetNode(0).live = false;
  cluster_.RunUntilStable();
  cluster_.AdvanceTime(1h);
  EXPECT_THAT(cluster_.GetStatus().warnings(),
              testing::Contains(testing::ContainsRegex("the repair waits for .* of index memory")));
}

}  // namespace
}  // namespace lockstep::controller
