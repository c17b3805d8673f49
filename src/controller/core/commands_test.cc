#include "controller/core/commands.h"

#include <gtest/gtest-spi.h>

#include "cluster/lost_commands.h"
#include "common/testing/assertions.h"
#include "controller/core/validations.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using absl::StatusCode;
using ::testing::Contains;
using ::testing::HasSubstr;

absl::StatusOr<uint64_t> RollBackPastUpserts(TableUpdate& update) {
  return StartRollbackPastUpserts(update, "", /*discards_upserts=*/true);
}

absl::StatusOr<uint64_t> RollBackFromActive(TableUpdate& update) {
  return StartRollbackFrom(update, update.table.active().name());
}

v1::RolloutOptions MakeForceOptions() {
  v1::RolloutOptions options;
  options.set_force(true);
  return options;
}

CommandFunction MakeActivateCommand(const std::string& version) {
  return [version](TableUpdate& update) { return ReleaseHoldOf(update, version); };
}

Candidate MakeVersion(const std::string& name) {
  return MakeCandidate(name, "a", MakeEvenSizes(12));
}

// Returns a full build whose last shard has the same bytes as that of `other`.
Candidate MakeVersionWithEqualShard(const std::string& name, const Candidate& other) {
  Candidate candidate = MakeVersion(name);
  *candidate.version.mutable_segments()->rbegin() = *other.version.segments().rbegin();
  return candidate;
}

Validation MakeValidation(const std::string& version) {
  Validation validation;
  validation.request.set_version(version);
  validation.request.mutable_header()->set_request_id("validation-" + version);
  return validation;
}

class CommandsTest : public RolloutFixture {
 protected:
  CommandsTest() {
    EXPECT_OK(cluster_.CompleteRollout(first_));
    EXPECT_OK(cluster_.CompleteRollout(second_));
  }

  // Each is an upsert of the active version.
  void RollOutUpserts(int count) {
    for (int index = 0; index < count; ++index) {
      Candidate base{.version = GetTable().active()};
      for (auto& segment : *base.version.mutable_segments()) segment.clear_deltas();
      const std::string name = fmt::format("u{}", ++upsert_count_);
      RunRollout(MakeUpsert(name, base));
      ASSERT_EQ(GetActiveName(), name);
    }
  }
  void ExpectRefusedRollbacks(const std::string& failed_version) {
    for (const CommandFunction& command : {CommandFunction(StartRollback), {RollBackPastUpserts}}) {
      EXPECT_THAT(cluster_.ApplyCommand(command),
                  HasError(StatusCode::kFailedPrecondition, failed_version + " failed"));
    }
  }
  // Refreshes the active version.
  void ExpectVersionBeforeBuild(const std::string& name) {
    Candidate refresh = MakeRefresh("last-refresh", {.version = GetTable().active()}, {0});
    refresh.version.set_upsert(false);
    RunRollout(refresh);
    ASSERT_EQ(GetActiveName(), "last-refresh");
    EXPECT_THAT(ListStoreReferences(GetTable()).validating_versions(), Contains(name));
    EXPECT_THAT(cluster_.ApplyCommand(RollBackPastUpserts),
                HasError(StatusCode::kFailedPrecondition, fmt::format("rollout {} ", name)));
  }
  void AbortValidation(const std::string& version) {
    RunCommand([&](TableUpdate& update) {
      return AbortValidatingOrPendingRollout(update, std::vector{MakeValidation(version)}, version);
    });
  }
  const v1::Rollout& GetRollout(uint64_t id) const {
    return *std::ranges::find(GetTable().controller().rollouts(), id, &v1::Rollout::id);
  }
  std::string GetActiveName() const { return GetTable().active().name(); }

  const Candidate first_ = MakeVersion("v1");
  const Candidate second_ = MakeVersion("v2");
  const Candidate third_ = MakeVersion("v3");
  int upsert_count_ = 0;
};

TEST_F(CommandsTest, StagedRollbackTargetHasNoEpoch) {
  cluster_.routers.at("router-0").prepares_versions = false;
  RunCommand(StartRollback);
  ASSERT_EQ(GetTable().next().name(), first_.version.name());
  EXPECT_EQ(GetTable().next().activation_epoch(), 0);
}

TEST_F(CommandsTest, RemovalOfARouterWithALeaseNamesTheCause) {
  EXPECT_THAT(
      cluster_.ApplyCommand([](TableUpdate& update) { return RemoveNode(update, "router-0"); }),
      HasError(StatusCode::kFailedPrecondition, "router router-0 holds a lease"));
}

TEST(DrainCommandTest, AJoiningNodeDrainsAfterAReplayedDrainButNotAfterItsRemoval) {
  TestCluster cluster(4);
  cluster.RunUntilStable();
  ASSERT_OK(cluster.ApplyCommand([](TableUpdate& update) -> absl::StatusOr<uint64_t> {
    cluster::RecordDrainCommand("node-4", true, update.wall_time_ms, update.GetMutableState());
    return 0;
  }));
  cluster.AddNode(0);
  cluster.RunUntilStable();
  ASSERT_EQ(cluster.GetTable().nodes_size(), 5);
  EXPECT_TRUE(cluster.GetTable().nodes(4).draining());

  cluster.GetNode(4).live = false;
  cluster.RunUntilStable();
  ASSERT_OK(cluster.ApplyCommand([](TableUpdate& update) { return RemoveNode(update, "node-4"); }));
  cluster.GetNode(4).live = true;
  cluster.RunUntilStable();
  ASSERT_EQ(cluster.GetTable().nodes_size(), 5);
  EXPECT_FALSE(cluster.GetTable().nodes(4).draining());
}

TEST_F(CommandsTest, RefusesARollbackToTheActiveVersion) {
  const Candidate first_upsert = MakeUpsert("u1", second_);
  const Candidate second_upsert = MakeUpsert("u2", first_upsert);
  RunRollout(first_upsert);
  RunRollout(second_upsert);
  ASSERT_OK(cluster_.CompleteRollout(second_));
  RunRollout(first_upsert);
  RunRollout(second_upsert);
  EXPECT_THAT(cluster_.ApplyCommand(RollBackPastUpserts),
              HasError(StatusCode::kFailedPrecondition, "u2 is the active version"));
}

TEST_F(CommandsTest, DropsARolloutOrAStagedVersionThatLacksTheOther) {
  RunRollout(third_, MakeHoldOptions());
  RunCommand([](TableUpdate& update) {
    update.table.clear_next();
    *update.table.mutable_next_upsert() = update.table.active();
    return 0;
  });
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_REJECTED);
  EXPECT_FALSE(GetTable().has_next_upsert());
}

TEST_F(CommandsTest, UpsertsDoNotHideAnAbortedRollout) {
  for (const v1::RolloutOptions& options : {v1::RolloutOptions(), MakeHoldOptions()}) {
    cluster_.GetNode(0).stalled = true;
    RunRollout(third_, options);
    RollOutUpserts(1);
    RunCommand(AbortRollout);
    ExpectRefusedRollbacks("v3");
  }
}

TEST_F(CommandsTest, UpsertsDoNotHideARejectedRollout) {
  Candidate rejected = third_;
  rejected.content_check = absl::DataLossError("corrupt");
  RunRollout(rejected);
  RollOutUpserts(40);
  ExpectRefusedRollbacks("v3");
  RunRollout(MakeVersion("v4"));
  RunCommand(StartRollback);
  EXPECT_EQ(GetActiveName(), "u40");
}

TEST_F(CommandsTest, UpsertSupersedesAFailedUpsert) {
  RunRollout(MakeUpsert("stale", first_));
  ExpectRefusedRollbacks("stale");
  RollOutUpserts(1);
  RunCommand(StartRollback);
  EXPECT_EQ(GetActiveName(), "v2");
}

TEST_F(CommandsTest, ReadsTheGuardsOfATableThatLacksThem) {
  RunRollout(third_, MakeHoldOptions());
  RunCommand(AbortRollout);
  RunRollout(MakeVersion("v4"), MakeHoldOptions());
  RunRollout(MakeUpsert("u1", second_));
  RunCommand([](TableUpdate& update) {
    update.GetMutableState().clear_command_guards();
    update.GetMutableState().set_refused_version("v5");
    return 0;
  });
  ExpectRefusedRollbacks("v5");
  EXPECT_THAT(cluster_.ApplyCommand(ReleaseHold), HasError(StatusCode::kFailedPrecondition, "v3"));
}

TEST_F(CommandsTest, UpsertsDoNotHideAnAbortedHold) {
  RunRollout(third_, MakeHoldOptions());
  RunCommand(AbortRollout);
  RollOutUpserts(40);
  RunRollout(MakeVersion("v4"), MakeHoldOptions());
  EXPECT_THAT(cluster_.ApplyCommand(ReleaseHold),
              HasError(StatusCode::kFailedPrecondition, "activate v4"));
}

TEST_F(CommandsTest, ActivateDoesNotReleaseTheSuccessorOfAnAbortedUpsert) {
  RunRollout(MakeUpsert("reviewed", second_), MakeHoldOptions());
  RunCommand(AbortRollout);
  RunRollout(MakeUpsert("unreviewed", second_), MakeHoldOptions());
  EXPECT_THAT(cluster_.ApplyCommand(ReleaseHold),
              HasError(StatusCode::kFailedPrecondition, "activate unreviewed"));
}

TEST_F(CommandsTest, RollbackPastUpsertsAfterRefreshesNamesTheVersionBeforeTheBuild) {
  const Candidate refresh = MakeRefresh("r1", second_, {0});
  RunRollout(refresh);
  RunRollout(MakeRefresh("r2", refresh, {1}));
  for (const int count : {0, 1}) {
    RollOutUpserts(count);
    EXPECT_THAT(cluster_.ApplyCommand(RollBackPastUpserts),
                HasError(StatusCode::kFailedPrecondition, "rollout v1 "));
  }
  EXPECT_THAT(ListStoreReferences(GetTable()).validating_versions(), Contains("v1"));
  RunRollout(third_);
  RunCommand(RollBackPastUpserts);
  EXPECT_EQ(GetActiveName(), "u1");
}

TEST_F(CommandsTest, WithdrawnVersionIsNotTheVersionBeforeTheBuild) {
  Candidate base = second_;
  for (const std::string name : {"r1", "r2"}) {
    RunRollout(MakeVersion("withdrawn-" + name));
    RunCommand(StartRollback);
    base = MakeRefresh(name, base, {0});
    RunRollout(base);
    EXPECT_THAT(cluster_.ApplyCommand(RollBackPastUpserts),
                HasError(StatusCode::kFailedPrecondition, "rollout v1 "));
  }
}

TEST_F(CommandsTest, RollbackOfAnUpsertKeepsTheVersionBeforeTheBuild) {
  RollOutUpserts(1);
  RunCommand(StartRollback);
  RunRollout(MakeRefresh("r1", second_, {0}));
  EXPECT_THAT(ListStoreReferences(GetTable()).validating_versions(), Contains("v1"));
}

TEST_F(CommandsTest, VersionThatARolloutWithdrewIsNotAdvised) {
  RunRollout(first_);
  RunRollout(MakeRefresh("r1", first_, {0}));
  const absl::Status status = cluster_.ApplyCommand(RollBackPastUpserts).status();
  EXPECT_THAT(status.ToString(), testing::AllOf(HasSubstr("--from r1"), Not(HasSubstr("v2"))));
}

TEST_F(CommandsTest, SecondRolloutOfABuildKeepsTheVersionBeforeIt) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    RunCommand(RollBackPastUpserts);
    ASSERT_EQ(GetActiveName(), "v1");
    RunRollout(second_);
  }
  ExpectVersionBeforeBuild("v1");
}

TEST_F(CommandsTest, VersionBeforeASecondRolloutIsTheLastUpsert) {
  RunCommand(StartRollback);
  RollOutUpserts(1);
  RunRollout(second_);
  ExpectVersionBeforeBuild("u1");
}

TEST_F(CommandsTest, VersionBeforeASecondRolloutIsTheLastRefresh) {
  RunCommand(StartRollback);
  RunRollout(MakeRefresh("r1", first_, {0}));
  RunRollout(second_);
  ExpectVersionBeforeBuild("r1");
}

TEST_F(CommandsTest, SecondRolloutAfterAReturnByRolloutKeepsTheVersionBeforeIt) {
  RunRollout(MakeRefresh("r1", second_, {0}));
  RunRollout(first_);
  RunRollout(second_);
  ExpectVersionBeforeBuild("v1");
}

TEST_F(CommandsTest, RolloutOfTheBaseOfARefreshKeepsTheVersionBeforeTheBuild) {
  RunRollout(MakeRefresh("r1", second_, {0}));
  RunRollout(second_);
  ExpectVersionBeforeBuild("v1");
}

TEST_F(CommandsTest, UpsertOfTheRollbackTargetInheritsTheVersionBeforeItsBuild) {
  RunRollout(third_);
  RunRollout(MakeUpsert("v2-1", second_), MakeForceOptions());
  ExpectVersionBeforeBuild("v1");
}

TEST_F(CommandsTest, BuildThatAnUpsertOfItsPredecessorWithdrewIsNotAdvised) {
  RunRollout(MakeRefresh("withdrawn", second_, {0}));
  const Candidate upsert = MakeUpsert("v1-1", first_);
  RunRollout(upsert, MakeForceOptions());
  Candidate refresh = MakeRefresh("r1", upsert, {0});
  refresh.version.set_upsert(false);
  RunRollout(refresh);
  ASSERT_EQ(GetActiveName(), "r1");
  EXPECT_EQ(GetTable().controller().version_before_build().name(), "");
}

TEST_F(CommandsTest, SecondRolloutOfABuildWithAnEqualShardIsNoReturn) {
  const Candidate build = MakeVersionWithEqualShard("v3", second_);
  RunRollout(build);
  RunCommand(RollBackFromActive);
  RunRollout(MakeRefresh("r1", second_, {0}));
  RunRollout(build);
  RunCommand(RollBackPastUpserts);
  ASSERT_EQ(GetActiveName(), "r1");
  RunRollout(build);
  ExpectVersionBeforeBuild("r1");
}

TEST_F(CommandsTest, RollbackToARefreshWithAnEqualShardRestoresTheVersionBeforeItsBuild) {
  RunRollout(MakeRefresh("r1", second_, {0}));
  RunRollout(MakeVersionWithEqualShard("v3", second_));
  RunCommand(RollBackPastUpserts);
  ExpectVersionBeforeBuild("v1");
}

TEST_F(CommandsTest, RolloutOfAnIndirectBaseKeepsTheVersionBeforeTheBuild) {
  const Candidate refresh = MakeRefresh("r1", second_, {0});
  RunRollout(refresh);
  RunRollout(MakeRefresh("r2", refresh, {1}));
  RunRollout(second_);
  ExpectVersionBeforeBuild("v1");
}

TEST_F(CommandsTest, WithdrawnBuildIsNotAdvisedAfterItsUpsertsFilledTheHistory) {
  RollOutUpserts(1);
  const Candidate upsert{.version = GetTable().active()};
  RunRollout(third_);
  RollOutUpserts(32);
  Candidate refresh = MakeRefresh("withdrawn", {.version = GetTable().active()}, {0});
  refresh.version.set_upsert(false);
  RunRollout(refresh);
  RunRollout(upsert, MakeForceOptions());
  refresh = MakeRefresh("r1", upsert, {0});
  refresh.version.set_upsert(false);
  RunRollout(refresh);
  ASSERT_EQ(GetActiveName(), "r1");
  EXPECT_NE(GetTable().controller().version_before_build().name(), "withdrawn");
}

TEST_F(CommandsTest, AbortedValidationDoesNotHideAHeldRollout) {
  RunRollout(third_, MakeHoldOptions());
  AbortValidation("v4");
  EXPECT_EQ(cluster_.GetStatus().rollout().version(), "v3");
  EXPECT_EQ(cluster_.GetStatus().full_rollout().version(), "v3");
}

// An expected failure; see "Known issues" in README.md.
TEST_F(CommandsTest, ReturnPastARefreshKeepsTheVersionBeforeTheBuild) {
  RunRollout(third_);
  RunRollout(MakeRefresh("r1", third_, {0}));
  RunRollout(second_);
  RunRollout(MakeRefresh("r2", second_, {0}));
  ASSERT_EQ(GetActiveName(), "r2");
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(ListStoreReferences(GetTable()).validating_versions(), Contains("v1")), "v1");
}

// An expected failure; see "Known issues" in README.md.
TEST_F(CommandsTest, RollbackPastUpsertsIsRefusedWithoutAVersionBeforeTheBuild) {
  RunRollout(first_);
  RunRollout(MakeRefresh("r1", first_, {0}));
  RunCommand(RollBackFromActive);
  ASSERT_EQ(GetActiveName(), "v1");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster_.ApplyCommand(RollBackPastUpserts).ok()), "ok()");
}

// An expected failure; see "Known issues" in README.md.
TEST_F(CommandsTest, ReturnToAnEarlierRefreshWithAnEqualShardChangesTheBuild) {
  const Candidate refresh = MakeRefresh("r1", second_, {0});
  RunRollout(refresh);
  RunRollout(MakeRefresh("r2", refresh, {1}));
  RunRollout(MakeVersionWithEqualShard("v3", second_));
  RunRollout(refresh, MakeForceOptions());
  ASSERT_EQ(GetActiveName(), "r1");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_.ApplyCommand(RollBackPastUpserts).ok()), "ok()");
}

// An expected failure; see "Known issues" in README.md.
TEST_F(CommandsTest, UpsertEndsTheRefusalForAnUnreadUpsert) {
  AbortValidation("unread-upsert");
  RollOutUpserts(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_.ApplyCommand(StartRollback).ok()), "ok()");
}

// An expected failure; see "Known issues" in README.md.
TEST_F(CommandsTest, LaterRolloutEndsTheRefusalForACancelledValidation) {
  Validation validation = MakeValidation("v4");
  validation.is_cancelled = true;
  RunRollout(third_);
  ASSERT_EQ(GetActiveName(), "v3");
  const auto roll_back = [&](TableUpdate& update) {
    RecordCancelledValidations(update, std::vector{validation});
    return StartRollback(update);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_.ApplyCommand(roll_back).ok()), "ok()");
}

TEST_F(CommandsTest, RollbackPastUpsertsAfterAWithdrawnRefreshNamesTheVersionBeforeTheBuild) {
  RunRollout(MakeRefresh("r1", second_, {0}));
  RunCommand(RollBackFromActive);
  for (const int count : {0, 1}) {
    RollOutUpserts(count);
    EXPECT_THAT(cluster_.ApplyCommand(RollBackPastUpserts),
                HasError(StatusCode::kFailedPrecondition, "rollout v1 "));
  }
}

TEST_F(CommandsTest, RepeatedRollbackPastUpsertsChangesNothing) {
  RunRollout(third_);
  RunCommand(RollBackPastUpserts);
  RunCommand(RollBackPastUpserts);
  EXPECT_EQ(GetActiveName(), "v2");
}

TEST_F(CommandsTest, OnlyANamedRollbackWithdrawsAnUpsertWhileAFullVersionStages) {
  for (const v1::RolloutOptions& options : {v1::RolloutOptions(), MakeHoldOptions()}) {
    RollOutUpserts(1);
    cluster_.GetNode(0).stalled = true;
    RunRollout(third_, options);
    EXPECT_THAT(cluster_.ApplyCommand(StartRollback),
                HasError(StatusCode::kFailedPrecondition, "version v3 is not yet active"));
    RunCommand(RollBackFromActive);
    EXPECT_EQ(GetActiveName(), "v2");
    RunCommand(AbortRollout);
  }
}

TEST_F(CommandsTest, OnlyANamedRollbackWithdrawsAFullVersionWhileAnUpsertStages) {
  cluster_.GetNode(0).loads_deltas = false;
  RunRollout(MakeUpsert("u1", second_));
  EXPECT_THAT(cluster_.ApplyCommand(StartRollback),
              HasError(StatusCode::kFailedPrecondition, "version u1 is not yet active"));
  RunCommand(RollBackFromActive);
  EXPECT_EQ(GetActiveName(), "v1");
}

TEST_F(CommandsTest, RollbackWithdrawsAnUpsertBesideAStagedHold) {
  RollOutUpserts(1);
  RunRollout(third_, MakeHoldOptions());
  RunCommand(StartRollback);
  EXPECT_EQ(GetActiveName(), "v2");
}

TEST_F(CommandsTest, RepeatedRolloutJoinsItsUnconfirmedActivation) {
  for (const Candidate& candidate : {third_, MakeUpsert("u1", third_)}) {
    RunRollout(candidate, MakeHoldOptions());
    cluster_.routers.at("router-1").stalled = true;
    const absl::StatusOr<uint64_t> id = cluster_.BeginRollout(candidate);
    cluster_.RunUntilStable();
    ASSERT_EQ(GetActiveName(), candidate.version.name());
    ASSERT_EQ(GetRollout(id.value()).phase(), v1::ROLLOUT_PHASE_STAGED);
    EXPECT_EQ(cluster_.BeginRollout(candidate), id);
    EXPECT_OK(cluster_.PredictWaves(candidate));
    cluster_.routers.at("router-1").stalled = false;
    cluster_.RunUntilStable();
  }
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
    EXPECT_FALSE(GetTable().has_next());
  }
}

TEST_F(CommandsTest, RefreshesDoNotDisplaceTheLogOfAnEarlierBuild) {
  const auto roll_out_upsert = [&](const std::string& name) {
    Candidate upsert = MakeUpsert(name, {.version = GetTable().active()}, {0}, 0);
    for (auto& segment : *upsert.version.mutable_segments()) segment.clear_deltas();
    upsert.version.mutable_upsert_history()->mutable_sample()->set_digest(name);
    RunRollout(upsert);
    return upsert;
  };
  v1::RolloutOptions options;
  options.set_discard_upserts(true);
  roll_out_upsert("deletion");
  RunRollout(third_, options);
  for (int step = 0; step < 3; ++step) {
    const Candidate upsert = roll_out_upsert(fmt::format("u{}", step));
    Candidate refresh = MakeRefresh(fmt::format("r{}", step), upsert, {1});
    refresh.version.set_upsert(false);
    RunRollout(refresh, options);
  }
  ASSERT_EQ(GetActiveName(), "r2");
  std::vector<std::string> digests;
  for (const auto& log : ListUpsertLogs(GetTable())) digests.push_back(log.blob().digest());
  EXPECT_THAT(digests, testing::ElementsAre("u2", "deletion"));
}

TEST_F(CommandsTest, RetentionOfAWithdrawnLogStartsAtItsWithdrawal) {
  // An end time of 0 means none.
  cluster_.AdvanceTime(std::chrono::hours(1));
  Candidate upsert = MakeUpsert("u1", second_);
  upsert.version.mutable_upsert_history()->mutable_sample()->set_digest("u1");
  RunRollout(upsert);
  const auto roll_out_export = [&](const std::string& name, bool discards_upserts) {
    Candidate candidate = MakeVersion(name);
    candidate.upserts = {.manifest_digest = name, .history = GetTable().active().upsert_history()};
    v1::RolloutOptions options;
    options.set_discard_upserts(discards_upserts);
    RunRollout(candidate, options);
    ASSERT_EQ(GetActiveName(), name);
  };
  roll_out_export("current", /*discards_upserts=*/false);
  cluster_.AdvanceTime(std::chrono::days(6));
  roll_out_export("stale", /*discards_upserts=*/true);
  cluster_.AdvanceTime(std::chrono::days(6));
  roll_out_export("later", /*discards_upserts=*/false);
  EXPECT_EQ(GetTable().controller().withdrawn_upsert_logs_size(), 1);
  cluster_.AdvanceTime(std::chrono::days(2));
  roll_out_export("last", /*discards_upserts=*/false);
  EXPECT_EQ(GetTable().controller().withdrawn_upsert_logs_size(), 0);
}

TEST_F(CommandsTest, ReplacedHoldIsNotReportedAsActive) {
  const uint64_t id = cluster_.BeginRollout(third_, MakeHoldOptions()).value();
  cluster_.RunUntilStable();
  RunRollout(MakeUpsert("v3-1", third_), MakeHoldOptions());
  EXPECT_EQ(GetRollout(id).phase(), v1::ROLLOUT_PHASE_ABORTED);
  EXPECT_THAT(GetRollout(id).reason(), HasSubstr("v3-1"));
  RunCommand(ReleaseHold);
  EXPECT_EQ(GetActiveName(), "v3-1");
}

TEST_F(CommandsTest, RepeatedActivationOfANamedVersionSucceeds) {
  RunRollout(third_, MakeHoldOptions());
  RunCommand(MakeActivateCommand("v3"));
  RunCommand(MakeActivateCommand("v3"));
  EXPECT_EQ(GetTable().epoch(), 3);
  EXPECT_FALSE(cluster_.ApplyCommand(ReleaseHold).ok());
}

TEST_F(CommandsTest, RetriedJobEndsWithoutAHold) {
  const Candidate upsert = MakeUpsert("v3-1", third_);
  RunRollout(third_, MakeHoldOptions());
  RunRollout(upsert, MakeHoldOptions());
  RunCommand(MakeActivateCommand("v3-1"));
  RunRollout(third_, MakeHoldOptions());
  EXPECT_THAT(cluster_.BeginRollout(upsert), HasError(StatusCode::kAborted, "v3 "));
  const uint64_t id = cluster_.BeginRollout(upsert, MakeHoldOptions()).value();
  EXPECT_EQ(GetRollout(id).version(), "v3-1");
  EXPECT_FALSE(GetTable().has_next());
  EXPECT_EQ(GetTable().epoch(), 3);
}

TEST_F(CommandsTest, HeldResidentVersionIsJoinedAndReplacedByItsUpsert) {
  RunRollout(third_);
  const absl::StatusOr<uint64_t> id = cluster_.BeginRollout(second_, MakeHoldOptions());
  EXPECT_EQ(cluster_.BeginRollout(second_, MakeHoldOptions()), id);
  EXPECT_OK(cluster_.PredictWaves(second_));
  RunRollout(MakeUpsert("v2-1", second_), MakeHoldOptions());
  RunCommand(ReleaseHold);
  EXPECT_EQ(GetActiveName(), "v2-1");
}

TEST_F(CommandsTest, RollbackNeedsNoReplicaThatHasNoMemory) {
  cluster_.RationMemory(1.5);
  v1::RolloutOptions options;
  options.set_retain_ms(3'600'000);
  RunRollout(third_, options);
  cluster_.GetNode(0).live = false;
  cluster_.AdvanceTime(CoreOptions().repair_grace_period);
  ASSERT_EQ(cluster_.GetStatus().previous().min_serving_replica_count(), 1);
  ASSERT_OK(cluster_.ApplyCommand(StartRollback));
  EXPECT_EQ(GetActiveName(), "v2");
  cluster_.RunUntilStable();
  EXPECT_GE(cluster_.GetStatus().active().min_serving_replica_count(), 2);
}

TEST_F(CommandsTest, RouterThatDoesNotConfirmAnAbortLosesItsLease) {
  RunRollout(third_, MakeHoldOptions());
  cluster_.AdvanceTime(std::chrono::hours(1));
  cluster_.routers.at("router-1").stalled = true;
  RunCommand(AbortRollout);
  EXPECT_TRUE(cluster_.routers.contains("router-1"));
  cluster_.AdvanceTime(CoreOptions().confirmation_timeout);
  EXPECT_FALSE(cluster_.routers.contains("router-1"));
}

}  // namespace
}  // namespace lockstep::controller
