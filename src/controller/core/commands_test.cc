#include "controller/core/commands.h"

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class CommandsTest : public TwoVersionFixture {
 protected:
  void AbortValidation(const std::string& version) {
    RunCommand([&](TableUpdate& update) {
      return AbortRollout(update, std::vector{MakeValidation(version)}, version);
    });
  }
  const v1::Rollout& GetRollout(uint64_t id) const {
    return *std::ranges::find(GetTable().controller().rollouts(), id, &v1::Rollout::id);
  }
};

TEST_F(CommandsTest, StagedRollbackTargetHasNoEpoch) {
  cluster_.routers.at("router-0").prepares_versions = false;
  RunCommand(MakeRollbackFromCommand("v2"));
  ASSERT_EQ(GetStaged(GetTable()).name(), first_.version.name());
  EXPECT_EQ(GetStaged(GetTable()).activation_epoch(), 0);
}

TEST_F(CommandsTest, RemovalOfARouterWithALeaseNamesTheCause) {
  EXPECT_THAT(
      cluster_.ApplyCommand([](TableUpdate& update) { return RemoveNode(update, "router-0"); }),
      HasError(StatusCode::kFailedPrecondition, "router router-0 holds a lease"));
}

TEST_F(CommandsTest, AbortedValidationDoesNotHideAHeldRollout) {
  RunRollout(third_, MakeHoldOptions());
  AbortValidation("v4");
  EXPECT_EQ(cluster_.GetStatus().rollout().version(), "v3");
  EXPECT_EQ(cluster_.GetStatus().full_rollout().version(), "v3");
}

TEST_F(CommandsTest, FailedReplicasOfThePreviousVersionRejectOnlyIfTheyFailAgain) {
  const Candidate refresh = MakeRefresh("r1", second_, {0});
  for (const bool fails_again : {false, true}) {
    RunRollout(refresh, MakeForceOptions());
    RunRollout(third_);
    const std::string digest = second_.version.segments(1).digest();
    cluster_.corrupt_digests = {digest};
    for (auto& [name, node] : cluster_.nodes) node.warm_digests.erase(digest);
    cluster_.RunUntilStable();
    ASSERT_OK(cluster_.BeginRollout(second_));
    if (!fails_again) cluster_.corrupt_digests.clear();
    cluster_.RunUntilStable();
    EXPECT_EQ(GetActiveName(), fails_again ? "v3" : "v2");
    EXPECT_FALSE(HasStaged(GetTable()));
  }
}

TEST_F(CommandsTest, RollbackNeedsNoReplicaThatHasNoMemory) {
  cluster_.LimitMemory(1.5);
  v1::RolloutOptions options;
  options.set_retain_ms(3'600'000);
  RunRollout(third_, options);
  cluster_.GetNode(0).live = false;
  cluster_.AdvanceTime(CoreOptions().repair_grace_period);
  ASSERT_EQ(cluster_.GetStatus().previous().min_serving_replica_count(), 1);
  ASSERT_OK(cluster_.ApplyCommand(MakeRollbackFromCommand("v3")));
  EXPECT_EQ(GetActiveName(), "v2");
  cluster_.RunUntilStable();
  EXPECT_GE(cluster_.GetStatus().active().min_serving_replica_count(), 2);
}

TEST_F(CommandsTest, RouterThatDoesNotConfirmAnAbortLosesItsLease) {
  RunRollout(third_, MakeHoldOptions());
  cluster_.AdvanceTime(std::chrono::hours(1));
  cluster_.routers.at("router-1").stalled = true;
  RunCommand(MakeAbortCommand("v3"));
  EXPECT_TRUE(cluster_.routers.contains("router-1"));
  cluster_.AdvanceTime(CoreOptions().confirmation_timeout);
  EXPECT_FALSE(cluster_.routers.contains("router-1"));
}

TEST_F(CommandsTest, UnnamedCommandsAreAnsweredWithTheNamedOne) {
  RunRollout(third_, MakeHoldOptions());
  EXPECT_THAT(MakeUnnamedCommandError(GetTable(), "activate"),
              HasError(StatusCode::kInvalidArgument, "activate v3"));
  EXPECT_THAT(MakeUnnamedCommandError(GetTable(), "rollback"),
              HasError(StatusCode::kInvalidArgument, "rollback --from v2"));
}

TEST_F(CommandsTest, ActivateAndAbortRefuseTheSuccessorOfTheNamedVersion) {
  RunRollout(third_, MakeHoldOptions());
  RunCommand(MakeAbortCommand("v3"));
  RunRollout(MakeVersion("v4"), MakeHoldOptions());
  EXPECT_THAT(cluster_.ApplyCommand(MakeActivateCommand("v3")),
              HasError(StatusCode::kFailedPrecondition, "the held version is v4"));
  EXPECT_THAT(cluster_.ApplyCommand(MakeAbortCommand("v3")),
              HasError(StatusCode::kFailedPrecondition, "no rollout of version"));
  EXPECT_EQ(GetStaged(GetTable()).name(), "v4");
}

TEST_F(CommandsTest, RepeatedActivationSucceeds) {
  RunRollout(third_, MakeHoldOptions());
  RunCommand(MakeActivateCommand("v3"));
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_EQ(GetTable().epoch(), 3);
}

TEST_F(CommandsTest, DropsARolloutOrAStagedVersionThatLacksTheOther) {
  RunRollout(third_, MakeHoldOptions());
  RunCommand([](TableUpdate& update) {
    update.table.clear_staged_versions();
    return MakeResponse(0);
  });
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_REJECTED);
  RunCommand([&](TableUpdate& update) {
    EditStaged(update.table) = third_.version;
    return MakeResponse(0);
  });
  EXPECT_FALSE(HasStaged(GetTable()));
}

TEST_F(CommandsTest, RepeatedRolloutJoinsItsUnconfirmedActivation) {
  RunRollout(third_, MakeHoldOptions());
  cluster_.routers.at("router-1").stalled = true;
  const absl::StatusOr<uint64_t> id = cluster_.BeginRollout(third_);
  cluster_.RunUntilStable();
  ASSERT_EQ(GetActiveName(), "v3");
  ASSERT_EQ(GetRollout(id.value()).phase(), v1::ROLLOUT_PHASE_STAGED);
  EXPECT_EQ(cluster_.BeginRollout(third_), id);
  EXPECT_OK(cluster_.PredictWaves(third_));
}

TEST_F(CommandsTest, HeldResidentVersionIsJoined) {
  RunRollout(third_);
  const absl::StatusOr<uint64_t> id = cluster_.BeginRollout(second_, MakeHoldOptions());
  EXPECT_EQ(cluster_.BeginRollout(second_, MakeHoldOptions()), id);
  EXPECT_OK(cluster_.PredictWaves(second_));
  RunCommand(MakeActivateCommand("v2"));
  EXPECT_EQ(GetActiveName(), "v2");
}

TEST_F(CommandsTest, StaleBaseIsNotBusyBesideAHeldVersion) {
  RunRollout(third_, MakeHoldOptions());
  EXPECT_THAT(cluster_.BeginRollout(MakeRefresh("r1", first_, {0})),
              HasError(StatusCode::kFailedPrecondition, "not the active version"));
}

TEST_F(CommandsTest, RolloutThatIsWithdrawnBeforeItsConfirmationDoesNotSucceed) {
  RunRollout(third_, MakeHoldOptions());
  const uint64_t id = cluster_.GetRollout().id();
  cluster_.routers.at("router-0").stalled = true;
  RunCommand(MakeActivateCommand("v3"));
  ASSERT_EQ(GetActiveName(), "v3");
  RunCommand(MakeRollbackFromCommand("v3"));
  EXPECT_EQ(GetActiveName(), "v2");
  const auto& rollouts = GetTable().controller().rollouts();
  EXPECT_EQ(std::ranges::find(rollouts, id, &v1::Rollout::id)->phase(), v1::ROLLOUT_PHASE_ABORTED);
  cluster_.routers.at("router-0").stalled = false;
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CommandsTest, RouterThatStopsInOrderLeavesTheStatus) {
  cluster_.routers["router-2"] = {};
  cluster_.routers.at("router-1").report.set_stopping(true);
  cluster_.RunUntilStable();
  cluster_.routers.erase("router-1");
  cluster_.RunUntilStable();
  EXPECT_THAT(cluster_.GetStatus().missing_routers(), IsEmpty());
  EXPECT_THAT(cluster_.GetStatus().problems(), IsEmpty());
}

TEST_F(CommandsTest, LostRouterIsListedUntilItReturnsIsRemovedOrADayHasPassed) {
  const std::vector<std::function<void()>> endings = {
      [&] { cluster_.routers["router-1"]; },
      [&] { RunCommand([](TableUpdate& update) { return RemoveNode(update, "router-1"); }); },
      [&] { cluster_.AdvanceTime(24h); }};
  for (const auto& end_absence : endings) {
    cluster_.routers["router-1"];
    cluster_.RunUntilStable();
    cluster_.routers.erase("router-1");
    cluster_.RunUntilStable();
    cluster_.ReplaceLeader();
    cluster_.RunUntilStable();
    EXPECT_THAT(cluster_.GetStatus().missing_routers(), SizeIs(1));
    end_absence();
    cluster_.RunUntilStable();
    EXPECT_THAT(cluster_.GetStatus().missing_routers(), IsEmpty());
  }
}

TEST_F(CommandsTest, ManyLostRoutersTakeBoundedSpace) {
  for (int index = 0; index < 300; ++index) {
    cluster_.routers = {{fmt::format("pod-{}", index), {}}};
    cluster_.RunUntilStable();
  }
  EXPECT_THAT(cluster_.GetStatus().missing_routers(), SizeIs(100));
}

}  // namespace
}  // namespace lockstep::controller
