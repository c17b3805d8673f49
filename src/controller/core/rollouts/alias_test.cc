// Two aliases in one cluster.

#include "cluster/testing/default_alias.h"
#include "controller/core/rollouts/versions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::SizeIs;
using testing::UnorderedElementsAre;

// `default` serves a1, and `trial` serves b1.
class AliasTest : public RolloutFixture {
 protected:
  AliasTest() {
    RunRollout(MakeDefaultVersion("a1"));
    RunRollout(MakeTrialVersion("b1"));
  }

  static Candidate MakeDefaultVersion(const std::string& name, const std::string& space = "a") {
    return MakeCandidate(name, space, MakeEvenSizes(24));
  }
  static Candidate MakeTrialVersion(const std::string& name, const std::string& space = "b") {
    Candidate candidate = MakeCandidate(name, space, MakeEvenSizes(24));
    candidate.version.set_alias("trial");
    return candidate;
  }
  static CommandResult RetireTrialVersion(TableUpdate& update) {
    LOCKSTEP_RETURN_IF_ERROR(SelectAlias(update, "trial"));
    return RetireNow(update);
  }

  cluster::Alias GetTrial() const { return {GetTable(), "trial"}; }
  v1::Rollout GetTrialRollout() const { return cluster_.GetStatus().aliases(1).rollout(); }
  void SetStalled(bool is_stalled) {
    for (auto& [name, node] : cluster_.nodes) node.stalled = is_stalled;
  }
};

TEST_F(AliasTest, EachAliasHasItsOwnVersionsAndTheEpochIsShared) {
  RunRollout(MakeTrialVersion("b2"));
  EXPECT_EQ(GetTable().epoch(), 3);
  const v1::ClusterStatus status = cluster_.GetStatus();
  EXPECT_EQ(status.active().version(), "a1");
  EXPECT_FALSE(status.has_previous());
  EXPECT_EQ(status.rollout().version(), "a1");
  EXPECT_EQ(status.aliases(1).active().version(), "b2");
  EXPECT_EQ(status.aliases(1).previous().version(), "b1");
  RunCommand(RetireNow);
  EXPECT_TRUE(GetTrial().HasPrevious());
  RunCommand(RetireTrialVersion);
  EXPECT_EQ(GetTrialRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
  EXPECT_THAT(ListStoreReferences(GetTable()).versions(), UnorderedElementsAre("a1", "b1", "b2"));
}

TEST_F(AliasTest, RollbackActsOnTheAliasOfItsVersion) {
  RunRollout(MakeTrialVersion("b2"));
  RunRollout(MakeDefaultVersion("a2"));
  RunCommand(RetireTrialVersion);
  RunCommand(MakeRollbackFromCommand("b2"));
  EXPECT_EQ(GetTrial().GetActive().name(), "b1");
  EXPECT_EQ(GetActive(GetTable()).name(), "a2");
  RunCommand(MakeRollbackToCommand("a1"));
  RunCommand(MakeRollbackToCommand("b2"));
  EXPECT_EQ(GetTrial().GetActive().name(), "b2");
  EXPECT_EQ(GetActive(GetTable()).name(), "a1");
}

TEST_F(AliasTest, SpaceBelongsToOneAliasWhileItIsResident) {
  EXPECT_THAT(cluster_.BeginRollout(MakeDefaultVersion("a2", "b")).status().message(),
              HasSubstr("belongs to alias trial"));
  ASSERT_OK(cluster_.CompleteRollout(MakeDefaultVersion("a2", "c")));
  RunRollout(MakeTrialVersion("b2", "a"));
  EXPECT_EQ(GetTrial().GetActive().name(), "b2");
  EXPECT_THAT(cluster_.ApplyCommand(MakeRollbackFromCommand("a2")).status().message(),
              HasSubstr("belongs to alias trial"));
}

TEST_F(AliasTest, HeldVersionLeavesTheOtherAliasItsReplicasAndItsMemory) {
  cluster_.LimitMemory(1.45);
  RunRollout(MakeTrialVersion("b2"), MakeHoldOptions());
  ASSERT_EQ(GetTrialRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
  EXPECT_EQ(cluster_.fewest_active_replicas, 3);
  ASSERT_OK(cluster_.CompleteRollout(MakeDefaultVersion("a2")));
  EXPECT_THAT(cluster_.ListHolders(GetActive(GetTable())), Each(SizeIs(3)));
  RunCommand(MakeActivateCommand("b2"));
  EXPECT_EQ(GetTrial().GetActive().name(), "b2");
}

TEST_F(AliasTest, RolloutTakesTheFreeMemoryOfTheOtherAliasIfItsShareIsTooSmall) {
  cluster_.LimitMemory(1.22);
  const v1::RolloutPlan plan = cluster_.PredictWaves(MakeTrialVersion("b2")).value();
  EXPECT_EQ(plan.nodes(0).index_bytes(), cluster_.GetAssignedBytes(plan.nodes(0).name()));
  RunRollout(MakeTrialVersion("b2"));
  EXPECT_EQ(GetTrial().GetActive().name(), "b2");
  EXPECT_EQ(cluster_.fewest_active_replicas, 3);
  EXPECT_TRUE(absl::IsResourceExhausted(cluster_.BeginRollout(MakeDefaultVersion("a2")).status()));
  RunCommand(RetireTrialVersion);
  EXPECT_OK(cluster_.CompleteRollout(MakeDefaultVersion("a2")));
}

TEST_F(AliasTest, OneVersionLoadsAtATime) {
  SetStalled(true);
  RunRollout(MakeDefaultVersion("a2"));
  RunRollout(MakeTrialVersion("b2"));
  EXPECT_EQ(GetTrialRollout().waiting_for(), "version a2 of alias default to load");
  EXPECT_EQ(GetTrialRollout().warm_replica_count(), 0);
  SetStalled(false);
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActive(GetTable()).activation_epoch(), 3);
  EXPECT_EQ(GetTrial().GetActive().activation_epoch(), 4);
}

TEST_F(AliasTest, ActivationAndRollbackDoNotWaitForTheLoadsOfTheOtherAlias) {
  RunRollout(MakeTrialVersion("b2"), MakeHoldOptions());
  SetStalled(true);
  RunRollout(MakeDefaultVersion("a2"));
  RunCommand(MakeActivateCommand("b2"));
  EXPECT_EQ(GetTrial().GetActive().name(), "b2");
  RunCommand(MakeRollbackFromCommand("b2"));
  EXPECT_EQ(GetTrial().GetActive().name(), "b1");
}

TEST_F(AliasTest, OnlyAnActivationInTheSameAliasOutdatesAValidation) {
  const uint64_t epoch = GetTable().epoch();
  RunRollout(MakeTrialVersion("b2"));
  const auto start_rollout = [&](Candidate candidate) {
    candidate.checked_epoch = epoch;
    return cluster_.ApplyCommand(
        [&](TableUpdate& update) { return StartRollout(update, candidate, {}); });
  };
  EXPECT_TRUE(absl::IsAborted(start_rollout(MakeTrialVersion("b3")).status()));
  EXPECT_OK(start_rollout(MakeDefaultVersion("a2")));
}

TEST_F(AliasTest, RepairEvictsTheExtraReplicasOfTheOtherAlias) {
  cluster_.LimitMemory(1.01);
  for (const uint32_t node : {0, 1}) {
    cluster_.GetNode(node).live = false;
    cluster_.AdvanceTime(1min);
    RunCommand(
        [&](TableUpdate& update) { return RemoveNode(update, fmt::format("node-{}", node)); });
  }
  for (const internal::VersionEntry& version : GetTable().active_versions())
    EXPECT_THAT(cluster_.ListHolders(version), Each(SizeIs(Ge(2)))) << version.name();
}

TEST_F(AliasTest, AliasesShareEqualSegments) {
  Candidate copy = MakeTrialVersion("b2");
  *copy.version.mutable_segments() = GetActive(GetTable()).segments();
  RunRollout(copy);
  RunCommand(RetireTrialVersion);
  ASSERT_OK(cluster_.CompleteRollout(MakeDefaultVersion("a2")));
  EXPECT_EQ(GetTrial().GetActive().name(), "b2");
  EXPECT_THAT(cluster_.ListHolders(GetTrial().GetActive()), Each(SizeIs(3)));
}

TEST_F(AliasTest, DeletionFreesTheVersionsAndTheSpaces) {
  const auto delete_alias = [&](const std::string& name) {
    return cluster_.ApplyCommand([&](TableUpdate& update) { return DeleteAlias(update, name); })
        .status();
  };
  const uint64_t steady_bytes = cluster_.GetAssignedBytes("node-0");
  RunRollout(MakeTrialVersion("b2"), MakeHoldOptions());
  EXPECT_TRUE(absl::IsFailedPrecondition(delete_alias("default")));
  EXPECT_OK(delete_alias("trial"));
  EXPECT_TRUE(absl::IsNotFound(delete_alias("trial")));
  cluster_.RunUntilStable();
  EXPECT_EQ(GetTable().controller().rollouts().rbegin()->phase(), v1::ROLLOUT_PHASE_ABORTED);
  EXPECT_THAT(cluster_.GetStatus().aliases(), SizeIs(1));
  EXPECT_THAT(ListStoreReferences(GetTable()).versions(), UnorderedElementsAre("a1"));
  EXPECT_NEAR(cluster_.GetAssignedBytes("node-0"), steady_bytes / 2.0, kTestSegmentBytes);
  EXPECT_OK(cluster_.CompleteRollout(MakeDefaultVersion("a2", "b")));
}

TEST_F(AliasTest, AliasCountIsLimited) {
  absl::Status status;
  for (int index = 2; index < 9 && status.ok(); ++index) {
    const std::string name = fmt::format("model-{}", index);
    Candidate candidate = MakeCandidate(name, name, MakeEvenSizes(3));
    candidate.version.set_alias(name);
    status = cluster_.BeginRollout(candidate).status();
  }
  EXPECT_THAT(status.message(), HasSubstr("at most 8 aliases"));
  cluster_.RunUntilStable();
  EXPECT_EQ(GetTable().active_versions_size(), 8);
}

}  // namespace
}  // namespace lockstep::controller
