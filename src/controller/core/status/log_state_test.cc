#include "controller/core/status/log_state.h"

#include <gtest/gtest-spi.h>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/core/nodes/takedown_confirmation.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

class LogStateTest : public TwoVersionFixture {
 protected:
  // Every node reports these counts for shards 0 and 1 of `version`.
  void SetMissingVectors(const std::string& version, uint64_t count, uint64_t overdue_count) {
    for (auto& [name, node] : cluster_.nodes) {
      node.missing_vectors[version].resize(2);
      for (uint32_t shard = 0;
           internal::MissingVectorCount & entry : node.missing_vectors[version]) {
        entry.set_shard(shard++);
        entry.set_count(count);
        entry.set_overdue_count(overdue_count);
      }
    }
  }
  void SetFollowsLog(bool follows_log) {
    for (auto& [name, node] : cluster_.nodes) node.follows_log = follows_log;
  }
  std::vector<std::string> ListProblems() {
    cluster_.RunUntilStable();
    std::vector<std::string> names;
    const v1::ClusterStatus status = cluster_.GetStatus();
    for (const v1::Problem& problem : status.problems()) names.push_back(problem.name());
    return names;
  }
  std::vector<std::string> ListUnconfirmed(uint64_t position) {
    cluster_.RunUntilStable();
    return ListUnconfirmedNodes(cluster_.GetSnapshot(), position);
  }
};

TEST_F(LogStateTest, RolloutWaitsForMissingVectorsOfAnyAgeAboveItsLimit) {
  SetMissingVectors("v3", 2, 0);
  v1::RolloutOptions options;
  options.set_max_missing_vectors(3);
  RunRollout(third_, options);
  cluster_.AdvanceTime(1h);
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("missing vectors of 4 items"));
  EXPECT_OK(CheckNotHeldAgain(cluster_.GetRollout()));
  EXPECT_EQ(cluster_.GetStatus().next().missing_vector_count(), 4);
  SetMissingVectors("v3", 1, 1);
  EXPECT_THAT(ListProblems(), ElementsAre("vectors_missing"));
  EXPECT_EQ(GetActiveName(), "v3");
}

TEST_F(LogStateTest, RolloutDoesNotWaitForTheItemsThatTheActiveVersionOmitsToo) {
  SetMissingVectors("v2", 5, 5);
  SetMissingVectors("v3", 5, 5);
  RunRollout(third_);
  EXPECT_EQ(GetActiveName(), "v3");
}

TEST_F(LogStateTest, ActivateWaitsForTheReportsOfAnEarlierWrite) {
  RunRollout(third_, MakeHoldOptions());
  SetFollowsLog(false);
  cluster_.AppendLogEntry();
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_EQ(GetActiveName(), "v2");
  SetMissingVectors("v3", 1, 0);
  SetFollowsLog(true);
  cluster_.RunUntilStable();
  EXPECT_THAT(CheckNotHeldAgain(cluster_.GetRollout()), HasError(StatusCode::kAborted, "2 items"));
}

TEST_F(LogStateTest, RolloutIntoAnotherSpaceIgnoresTheCountsOfLaggingNodes) {
  SetMissingVectors("v3", 1, 0);
  RunRollout(MakeCandidate("v3", "b", MakeEvenSizes(12)));
  SetFollowsLog(false);
  cluster_.AppendLogEntry();
  cluster_.RunUntilStable();
  cluster_.AdvanceTime(3s);
  SetMissingVectors("v3", 0, 0);
  cluster_.RunUntilStable();
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("the nodes to count"));
  SetFollowsLog(true);
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "v3");
}

TEST_F(LogStateTest, RolloutIntoAnotherSpaceCountsEachUnreportedRemoval) {
  v1::RolloutOptions options;
  options.set_max_missing_vectors(3);
  SetMissingVectors("v3", 2, 0);
  RunRollout(MakeCandidate("v3", "b", MakeEvenSizes(12)), options);
  cluster_.AppendLogEntry();
  cluster_.RunUntilStable();
  SetFollowsLog(false);
  cluster_.AppendLogEntry();
  cluster_.AppendLogEntry();
  SetMissingVectors("v3", 1, 0);
  cluster_.RunUntilStable();
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("the nodes to count"));
  SetMissingVectors("v3", 0, 0);
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "v3");
  EXPECT_EQ(cluster_.GetSnapshot().table->active_versions(0).max_vector_removal_count(), 1 + 3);
}

TEST_F(LogStateTest, ActivationWaitsForTheNodesThatHoldBackTheRoutersPosition) {
  // One node loads its new replicas at an entry that the others have not applied.
  SetFollowsLog(false);
  TestNode& current_node = cluster_.nodes.begin()->second;
  current_node.follows_log = true;
  cluster_.AppendLogEntry();
  cluster_.RunUntilStable();
  current_node.first_log_position = current_node.log.end().position();
  RunRollout(MakeRefresh("r1", second_, {0, 1, 2}));
  EXPECT_EQ(GetActiveName(), "v2");
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("nodes to apply log position"));

  // Routers leave out one replica that lags.
  SetFollowsLog(true);
  cluster_.nodes.rbegin()->second.follows_log = false;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "r1");
}

TEST_F(LogStateTest, ActivationCountsAReplicaWithoutALeaseAsOneThatRoutersUse) {
  RunRollout(third_, MakeHoldOptions());
  const std::string current_zone = cluster_.nodes.begin()->second.zone;
  const auto is_in_other_zone = [&](const auto& entry) {
    return entry.second.zone != current_zone;
  };
  const std::string lagging_zone =
      std::ranges::find_if(cluster_.nodes, is_in_other_zone)->second.zone;
  for (auto& [name, node] : cluster_.nodes) {
    node.follows_log = node.zone != lagging_zone;
    node.live = node.zone == current_zone || node.zone == lagging_zone;
  }
  cluster_.AppendLogEntry();
  cluster_.nodes.begin()->second.first_log_position =
      cluster_.GetSnapshot().log->history().end().position();
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("nodes to apply log position"));
  SetFollowsLog(true);
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "v3");
}

// An expected failure; see the README's known issues.
TEST_F(LogStateTest, DrainKeepsItsReplicasUntilRoutersCanPinTheirSuccessors) {
  // The drained node's successors load their replicas at an entry that the others have not applied.
  SetFollowsLog(false);
  const auto& [drained_name, drained_node] = *cluster_.nodes.begin();
  cluster_.AppendLogEntry();
  for (auto& [name, node] : cluster_.nodes) {
    if (node.zone != drained_node.zone || name == drained_name) continue;
    node.follows_log = true;
    node.first_log_position = cluster_.GetSnapshot().log->history().end().position();
  }
  RunCommand([&](TableUpdate& update) { return SetNodeDraining(update, drained_name, true); });
  cluster_.RunUntilStable();
  const bool has_replicas = cluster_.GetAssignedBytes(drained_name) > 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_replicas), "has_replicas");
}

TEST_F(LogStateTest, ActivationDoesNotWaitForAnExportPositionThatTheLogHasLost) {
  for (auto& [name, node] : cluster_.nodes) node.first_log_position = 1'000'000;
  RunRollout(third_);
  EXPECT_EQ(GetActiveName(), "v3");
}

TEST_F(LogStateTest, RefreshWaitsOnlyForTheVectorsOfTheShardsThatItReplaces) {
  SetMissingVectors("r1", 1, 1);
  RunRollout(MakeRefresh("r1", second_, {1, 2}));
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("missing vectors of 1 items"));
  for (auto& [name, node] : cluster_.nodes) node.missing_vectors["r1"].pop_back();
  EXPECT_THAT(ListProblems(), ElementsAre("vectors_missing"));
  EXPECT_EQ(GetActiveName(), "r1");
}

TEST_F(LogStateTest, RefreshDoesNotWaitForAMissingVectorThatMovesBetweenShards) {
  SetMissingVectors("v2", 1, 0);
  SetMissingVectors("r1", 1, 0);
  for (auto& [name, node] : cluster_.nodes) {
    node.missing_vectors["v2"].pop_back();
    node.missing_vectors["r1"].front().set_count(0);
  }
  RunRollout(MakeRefresh("r1", second_, {1, 2}));
  EXPECT_EQ(GetActiveName(), "r1");
}

TEST_F(LogStateTest, ActivateKeepsTheHoldWhileVectorsAreMissing) {
  SetMissingVectors("v3", 1, 1);
  // The command arrives while the version is still staging.
  ASSERT_OK(cluster_.BeginRollout(third_, MakeHoldOptions()));
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_THAT(CheckNotHeldAgain(cluster_.GetRollout()),
              HasError(StatusCode::kAborted, "missing-vectors --space a"));
  SetMissingVectors("v3", 0, 0);
  cluster_.AdvanceTime(1h);
  EXPECT_EQ(GetActiveName(), "v2");
  EXPECT_THAT(CheckNotHeldAgain(cluster_.GetRollout()),
              HasError(StatusCode::kAborted, "have been written since"));
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_EQ(GetActiveName(), "v3");
  EXPECT_OK(CheckNotHeldAgain(cluster_.GetRollout()));
}

TEST_F(LogStateTest, ActivateWaitsForTheReportsOfAnEarlierBackfill) {
  SetMissingVectors("v3", 1, 1);
  RunRollout(third_, MakeHoldOptions());
  SetFollowsLog(false);
  cluster_.AppendLogEntry();
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_OK(CheckNotHeldAgain(cluster_.GetRollout()));
  // The replicas on node 0 lag, and their counts are ignored.
  const auto stale_counts = cluster_.GetNode(0).missing_vectors;
  SetMissingVectors("v3", 0, 0);
  SetFollowsLog(true);
  cluster_.GetNode(0).follows_log = false;
  cluster_.GetNode(0).missing_vectors = stale_counts;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "v3");
}

TEST_F(LogStateTest, RollbackDoesNotWaitForMissingVectors) {
  SetMissingVectors("v1", 5, 5);
  RunCommand(MakeRollbackFromCommand("v2"));
  EXPECT_EQ(GetActiveName(), "v1");
  EXPECT_EQ(cluster_.GetStatus().active().missing_vector_count(), 10);
}

TEST_F(LogStateTest, NodeThatIsNotCaughtUpOrHasDivergedServesNothing) {
  TestNode& node = cluster_.GetNode(0);
  for (const bool is_diverged : {false, true}) {
    node.follows_log = false;
    node.log.set_is_caught_up(is_diverged);
    node.log.set_is_diverged(is_diverged);
    EXPECT_THAT(ListProblems(), Contains("log_diverged").Times(is_diverged ? 1 : 0));
    EXPECT_THAT(cluster_.ListHolders(second_.version), Each(Not(Contains("node-0"))));
    node.follows_log = true;
    EXPECT_THAT(ListProblems(), IsEmpty());
    EXPECT_THAT(cluster_.ListHolders(second_.version), Each(SizeIs(3)));
  }
}

TEST_F(LogStateTest, StoreOutageStopsActivationsAndRejectionsButNotRepairs) {
  for (const bool is_corrupt : {true, false}) {
    cluster_.corrupt_digests.clear();
    if (is_corrupt) cluster_.corrupt_digests.insert("v3/5");
    ASSERT_OK(cluster_.BeginRollout(third_));
    cluster_.SetLogHealth(absl::UnavailableError("timeout"));
    cluster_.logged_table_count = 0;
    cluster_.GetNode(0).live = false;
    cluster_.AdvanceTime(1min);
    EXPECT_EQ(cluster_.logged_table_count, 0);
    EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("the store"));
    // Replicas above min_replicas are replaced only beside a staged version that is complete.
    EXPECT_THAT(cluster_.ListHolders(second_.version),
                Each(SizeIs(testing::Ge(is_corrupt ? 2 : 3))));
    cluster_.SetLogHealth(absl::OkStatus());
    cluster_.RunUntilStable();
    EXPECT_EQ(GetActiveName(), is_corrupt ? "v2" : "v3");
    EXPECT_FALSE(HasStaged(GetTable()));
  }
}

TEST_F(LogStateTest, PreviousVersionStaysResidentWhileARollbackMayBePendingInTheLog) {
  RunRollout(third_);
  cluster_.SetLogHealth(absl::UnavailableError("an append is pending"));
  cluster_.AdvanceTime(1h);
  EXPECT_THAT(cluster_.ListHolders(second_.version), Each(SizeIs(3)));
  cluster_.SetLogHealth(absl::OkStatus());
  cluster_.RunUntilStable();
  EXPECT_FALSE(HasPrevious(GetTable()));
}

TEST_F(LogStateTest, OnlyANodeThatLacksAnOldEntryIsLagging) {
  cluster_.GetNode(0).follows_log = cluster_.GetNode(1).follows_log = false;
  for (int second = 0; second < 12; ++second) {
    // Node 1 is always one entry behind.
    *cluster_.GetNode(1).log.mutable_end() = cluster_.GetSnapshot().log->history().end();
    cluster_.AppendLogEntry();
    cluster_.AdvanceTime(1s);
  }
  const v1::ClusterStatus status = cluster_.GetStatus();
  EXPECT_EQ(status.log_position(), 12);
  EXPECT_EQ(status.nodes(0).log_lag(), 12);
  EXPECT_THAT(status.warnings(), ElementsAre(testing::StartsWith("node-0 lag")));
}

TEST_F(LogStateTest, ReportsFullMemoryAndANeededRestore) {
  EXPECT_OK(CheckMemoryForWrites(cluster_.GetSnapshot()));
  cluster_.GetNode(2).is_memory_full = true;
  cluster_.SetLogHealth(absl::DataLossError("entry 7 is lost"));
  EXPECT_THAT(ListProblems(), ElementsAre("restore_needed", "memory_full"));
  EXPECT_THAT(CheckMemoryForWrites(cluster_.GetSnapshot()),
              HasError(StatusCode::kResourceExhausted, "node-2"));
}

TEST_F(LogStateTest, MissingNodeMayDropOnlyReplicasThatOthersServe) {
  const auto list_unchecked_nodes = [&] {
    cluster_.RunUntilStable();
    return DescribeClusterMemory(cluster_.GetSnapshot()).unchecked_node_names;
  };
  EXPECT_THAT(list_unchecked_nodes(), IsEmpty());
  cluster_.GetNode(0).live = false;
  EXPECT_THAT(list_unchecked_nodes(), ElementsAre("node-0"));
  for (auto& [name, node] : cluster_.nodes) node.live = false;
  EXPECT_THAT(list_unchecked_nodes(), IsEmpty());
}

TEST_F(LogStateTest, WavesLeaveMemoryForChangesUnlessTheRolloutNeedsIt) {
  cluster_.LimitMemory(2.05);
  for (const uint64_t live_bytes : {kTestSegmentBytes, 5 * kTestSegmentBytes}) {
    for (auto& [name, node] : cluster_.nodes) node.live_bytes = live_bytes;
    const std::string version = std::to_string(live_bytes);
    RunRollout(MakeVersion(version));
    ASSERT_EQ(GetActiveName(), version);
    for (const auto& [name, node] : cluster_.nodes) {
      EXPECT_EQ(cluster_.GetAssignedBytes(name) + (2 * live_bytes) <= node.limit_bytes,
                live_bytes == kTestSegmentBytes);
    }
    RunCommand(RetireNow);
    EXPECT_THAT(cluster_.ListHolders(GetActive(GetTable())), Each(SizeIs(3)));
  }
}

TEST_F(LogStateTest, WavesLeavePartOfTheMemoryForChangesIfAllDoesNotFit) {
  cluster_.LimitMemory(2.05);
  // With --min-replicas of both versions, a node has 4.3 segments' memory free.
  for (auto& [name, node] : cluster_.nodes) node.live_bytes = 4 * kTestSegmentBytes;
  RunRollout(MakeVersion("new"));
  ASSERT_EQ(GetActiveName(), "new");
  for (const auto& [name, node] : cluster_.nodes) {
    EXPECT_LE(cluster_.GetAssignedBytes(name) + (2 * kTestSegmentBytes), node.limit_bytes);
  }
}

TEST_F(LogStateTest, RolloutIsRefusedIfItDoesNotFitBesideTheChanges) {
  cluster_.LimitMemory(2.05);
  for (auto& [name, node] : cluster_.nodes) node.live_bytes = 14 * kTestSegmentBytes;
  EXPECT_THAT(cluster_.BeginRollout(MakeVersion("new")),
              HasError(StatusCode::kResourceExhausted, "changes take"));
}

TEST_F(LogStateTest, ReplicasOfARepairYieldToChangesWhenTheNodeReturns) {
  cluster_.LimitMemory(2.05);
  for (auto& [name, node] : cluster_.nodes) node.live_bytes = kTestSegmentBytes;
  RunRollout(MakeVersion("new"), MakeHoldOptions());
  cluster_.GetNode(0).live = false;
  cluster_.RunUntilStable();
  cluster_.AdvanceTime(1min);
  cluster_.RunUntilStable();
  const auto has_free_memory = [&](const auto& item) {
    return cluster_.GetAssignedBytes(item.first) + (2 * kTestSegmentBytes) <=
           item.second.limit_bytes;
  };
  ASSERT_FALSE(std::ranges::all_of(cluster_.nodes, has_free_memory));
  cluster_.GetNode(0).live = true;
  cluster_.RunUntilStable();
  cluster_.AdvanceTime(1min);
  cluster_.RunUntilStable();
  EXPECT_TRUE(std::ranges::all_of(cluster_.nodes, has_free_memory));
}

TEST_F(LogStateTest, TakedownWaitsForEveryNodeThatMayRunAndForNoRouter) {
  cluster_.routers.at("router-0").stalled = true;
  cluster_.routers.erase("router-1");
  cluster_.GetNode(0).follows_log = false;
  cluster_.GetNode(1).live = false;
  const uint64_t position = cluster_.AppendLogEntry();
  EXPECT_THAT(ListUnconfirmed(position), ElementsAre("node-0", "node-1"));
  cluster_.GetNode(0).follows_log = true;
  RunCommand([](TableUpdate& update) { return RemoveNode(update, "node-1"); });
  EXPECT_THAT(ListUnconfirmed(position), IsEmpty());
}

TEST_F(LogStateTest, StoppedNodeDelaysNoTakedownUntilItHasRestarted) {
  TestNode& node = cluster_.GetNode(0);
  node.stopping = true;
  node.follows_log = false;
  const uint64_t position = cluster_.AppendLogEntry();
  EXPECT_THAT(ListUnconfirmed(position), ElementsAre("node-0"));
  node.live = false;
  cluster_.ReplaceLeader();
  EXPECT_THAT(ListUnconfirmed(position), IsEmpty());
  node.stopping = false;
  node.live = node.follows_log = true;
  EXPECT_THAT(ListUnconfirmed(position), IsEmpty());
  node.live = false;
  EXPECT_THAT(ListUnconfirmed(cluster_.AppendLogEntry()), ElementsAre("node-0"));
}

TEST_F(LogStateTest, PositionOfALostEntryConfirmsNoTakedown) {
  TestNode& node = cluster_.GetNode(0);
  node.follows_log = false;
  node.log.mutable_end()->set_position(1);
  node.log.mutable_end()->set_term(99);
  node.log.set_takedown_position(1);
  const uint64_t position = cluster_.AppendLogEntry();
  EXPECT_THAT(ListUnconfirmed(position), ElementsAre("node-0"));
  node.log.set_is_diverged(true);
  EXPECT_THAT(ListUnconfirmed(position), IsEmpty());
}

}  // namespace
}  // namespace lockstep::controller
