#include "controller/core/rollouts/rollback.h"

#include <random>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::Contains;
using ::testing::HasSubstr;

class RollbackTest : public TwoVersionFixture {
 protected:
  // Refreshes the active version.
  Candidate RollOutRefresh(const std::string& name) {
    Candidate refresh = MakeRefresh(name, {.version = GetActive(GetTable())}, {0});
    RunRollout(refresh);
    EXPECT_EQ(GetActiveName(), name);
    return refresh;
  }

  // Garbage collection keeps `target`, one command activates it, and its repetition does nothing.
  void ExpectRollback(const std::string& withdrawn_name, const Candidate& target) {
    const v1::ListReferencesResponse references = ListStoreReferences(GetTable());
    std::vector kept_names(references.versions().begin(), references.versions().end());
    kept_names.insert(kept_names.end(), references.validating_versions().begin(),
                      references.validating_versions().end());
    EXPECT_THAT(kept_names, Contains(target.version.name()));
    const uint64_t epoch = GetTable().epoch();
    for (int attempt = 0; attempt < 2; ++attempt) {
      RunCommand(MakeRollbackFromCommand(withdrawn_name, target));
      EXPECT_EQ(GetActiveName(), target.version.name());
      EXPECT_EQ(GetTable().epoch(), epoch + 1);
    }
    EXPECT_THAT(cluster_.last_response.message(), HasSubstr("nothing changed"));
  }

  // Returns a full build whose last shard has the same bytes as that of v2.
  Candidate MakeVersionWithEqualShard(const std::string& name) const {
    Candidate candidate = MakeVersion(name);
    *candidate.version.mutable_segments()->rbegin() = *second_.version.segments().rbegin();
    return candidate;
  }
};

TEST_F(RollbackTest, ChangesNothingForAVersionThatWasRejectedAbortedOrReplaced) {
  Candidate rejected = third_;
  rejected.content_check = absl::DataLossError("corrupt");
  RunRollout(rejected);
  RunRollout(MakeVersion("v4"), MakeHoldOptions());
  RunCommand(MakeAbortCommand("v4"));
  for (const std::string name : {"v1", "v3", "v4", "never-built"}) {
    RunCommand(MakeRollbackFromCommand(name));
    EXPECT_EQ(cluster_.last_response.rollout_id(), 0);
    EXPECT_THAT(cluster_.last_response.message(), HasSubstr("the active version is v2"));
  }
  EXPECT_EQ(GetTable().epoch(), 2);
}

TEST_F(RollbackTest, AbortsAStagingOrHeldVersion) {
  cluster_.GetNode(0).stalled = true;
  for (const v1::RolloutOptions& options : {v1::RolloutOptions(), MakeHoldOptions()}) {
    RunRollout(third_, options);
    RunCommand(MakeRollbackFromCommand("v3"));
    EXPECT_THAT(cluster_.last_response.message(), HasSubstr("v3 is aborted"));
    EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_ABORTED);
    EXPECT_EQ(GetTable().epoch(), 2);
  }
}

TEST_F(RollbackTest, AbortsAValidationSoThatItsRequestActivatesNothing) {
  const Validation validation = MakeValidation("v3");
  RunCommand(
      [&](TableUpdate& update) { return StartRollbackFrom(update, {&validation, 1}, "v3", {}); });
  Candidate candidate = third_;
  candidate.checked_epoch = 2;
  ASSERT_OK(cluster_.ApplyCommand(
      [&](TableUpdate& update) { return StartRollout(update, candidate, {}); },
      validation.request.header()));
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_ABORTED);
  EXPECT_EQ(GetActiveName(), "v2");
}

TEST_F(RollbackTest, WithdrawsAnActivationThatARouterHasNotConfirmed) {
  RunRollout(third_, MakeHoldOptions());
  cluster_.routers.at("router-1").stalled = true;
  RunCommand(MakeActivateCommand("v3"));
  const absl::StatusOr<uint64_t> id = cluster_.ApplyCommand(MakeRollbackFromCommand("v3"));
  EXPECT_EQ(GetActiveName(), "v2");
  // The repetition waits for the routers too.
  EXPECT_EQ(cluster_.ApplyCommand(MakeRollbackFromCommand("v3")), id);
}

TEST_F(RollbackTest, AbortsAStagingRefreshButIsBusyBesideAnotherBuild) {
  RunRollout(third_, MakeHoldOptions());
  EXPECT_THAT(cluster_.ApplyCommand(MakeRollbackFromCommand("v2")),
              HasError(StatusCode::kAborted, "abort v3"));
  RunCommand(MakeAbortCommand("v3"));
  RunRollout(MakeRefresh("r1", second_, {0}), MakeHoldOptions());
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, RepetitionJoinsTheStagingOfTheTarget) {
  cluster_.GetNode(0).stalled = true;
  const absl::StatusOr<uint64_t> id = cluster_.ApplyCommand(MakeRollbackFromCommand("v2"));
  EXPECT_EQ(cluster_.ApplyCommand(MakeRollbackFromCommand("v2")), id);
  EXPECT_EQ(cluster_.ApplyCommand(MakeRollbackToCommand("v1")), id);
  EXPECT_THAT(cluster_.ApplyCommand(MakeRollbackToCommand("v2")),
              HasError(StatusCode::kAborted, "abort v1"));
}

TEST_F(RollbackTest, WithdrawsARefreshAndThenItsBuild) {
  const Candidate refresh = RollOutRefresh("r1");
  RollOutRefresh("r2");
  ExpectRollback("r2", refresh);
  ExpectRollback("r1", second_);
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, WithdrawsARefreshWithTheLaterOnes) {
  for (const std::string name : {"r1", "r2", "r3"}) RollOutRefresh(name);
  ExpectRollback("r1", second_);
}

TEST_F(RollbackTest, WithdrawsABuildAfterAnyNumberOfRefreshes) {
  for (int index = 0; index < 100; ++index) RollOutRefresh(fmt::format("r{}", index));
  EXPECT_LE(GetTable().controller().activated_versions_size(), 34);
  EXPECT_EQ(FindUnlistedRollbackTarget(GetTable(), "v2", RollbackDirection::kFrom)->name(), "v1");
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, ReturnsToTheLastRefreshOfTheEarlierBuild) {
  const Candidate refresh = RollOutRefresh("r1");
  RunRollout(third_);
  RollOutRefresh("r2");
  ExpectRollback("v3", refresh);
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, ReversesARollbackOnlyUntilItsVersionIsRefreshed) {
  RunRollout(third_);
  ExpectRollback("v3", second_);
  ExpectRollback("v2", third_);
  ExpectRollback("v3", second_);
  RollOutRefresh("r1");
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, SecondRolloutOfABuildRecordsWhatItReplaced) {
  ExpectRollback("v2", first_);
  const Candidate refresh = RollOutRefresh("r1");
  RunRollout(second_);
  RollOutRefresh("r2");
  ExpectRollback("v2", refresh);
}

TEST_F(RollbackTest, RolloutOfTheBaseOfARefreshKeepsWhatTheBuildReplaced) {
  RollOutRefresh("r1");
  RollOutRefresh("r2");
  RunRollout(second_);
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, EqualSegmentsDoNotMakeTwoBuildsOne) {
  RollOutRefresh("r1");
  const Candidate refresh = RollOutRefresh("r2");
  RunRollout(MakeVersionWithEqualShard("v3"));
  RunCommand(MakeRollbackFromCommand("v2", first_));
  EXPECT_EQ(GetActiveName(), "v3");
  RollOutRefresh("r3");
  ExpectRollback("v3", refresh);
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, WithdrawsABuildOfWhichOnlyARefreshWasActive) {
  RunRollout(MakeRefresh("r1", third_, {0}), MakeForceOptions());
  ExpectRollback("v3", second_);
}

TEST_F(RollbackTest, UsesTheRollbackTargetOfAMigratedTable) {
  RunCommand([](TableUpdate& update) {
    update.GetMutableState().clear_activated_versions();
    return MakeResponse(0);
  });
  RollOutRefresh("r1");
  ExpectRollback("v2", first_);
}

TEST_F(RollbackTest, FirstVersionCannotBeWithdrawn) {
  RunCommand(MakeRollbackToCommand("v1"));
  RollOutRefresh("r1");
  EXPECT_THAT(cluster_.ApplyCommand(MakeRollbackFromCommand("v1")),
              HasError(StatusCode::kFailedPrecondition, "no other version has been active"));
}

TEST_F(RollbackTest, ReturnsOnlyToTheContentThatWasActive) {
  RunRollout(third_);
  EXPECT_THAT(cluster_.ApplyCommand(MakeRollbackToCommand("v4", MakeVersion("v4"))),
              HasError(StatusCode::kFailedPrecondition, "rollout v4"));
  Candidate rebuilt = first_;
  rebuilt.version.mutable_manifest()->set_digest("other");
  EXPECT_THAT(cluster_.ApplyCommand(MakeRollbackToCommand("v1", rebuilt)),
              HasError(StatusCode::kFailedPrecondition, "not the one that was active"));
  for (int attempt = 0; attempt < 2; ++attempt) RunCommand(MakeRollbackToCommand("v1", first_));
  EXPECT_EQ(GetActiveName(), "v1");
  EXPECT_EQ(GetTable().epoch(), 4);
}

TEST_F(RollbackTest, PassesNoCapacityGate) {
  cluster_.cpu_seconds_per_shard_query = {{"v1", 1}, {"v2", 1e-4}};
  cluster_.routers.at("router-0").query_qps = 1e6;
  cluster_.AdvanceTime(1min);
  ExpectRollback("v2", first_);
}

// The order in which the nodes return and report their failures decides where the repairs put the
// lost segments.
TEST(LostVersionTest, RollbackFitsInRationedMemoryAfterAnyOrderOfFailures) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool loses_node = seed >= 12;
    TestCluster cluster(seed % 3 == 0 || loses_node ? 3 : 12);
    const Candidate intact = MakeCandidate("v1", "a", MakeSkewedSizes(24, 1.1, seed));
    const Candidate lost = MakeCandidate("v2", "b", MakeSkewedSizes(24, 1.1, seed + 1));
    ASSERT_OK(cluster.CompleteRollout(intact));
    uint64_t total_bytes = 0;
    for (const auto& [name, node] : cluster.nodes) total_bytes += cluster.GetAssignedBytes(name);
    for (auto& [name, node] : cluster.nodes)
      node.limit_bytes = 1.4 * total_bytes / cluster.nodes.size();
    ASSERT_OK(cluster.CompleteRollout(lost));
    for (const auto& segment : lost.version.segments())
      cluster.corrupt_digests.insert(segment.digest());
    for (auto& [name, node] : cluster.nodes) {
      node.warm_digests.clear();
      node.live = false;
    }
    const auto run_random_steps = [&] {
      for (uint64_t step = random() % 40; step > 0; --step) {
        for (auto& [name, node] : cluster.nodes) {
          node.live |= random() % 4 == 0;
          node.stalled = random() % 3 == 0;
        }
        cluster.RunStep();
      }
    };
    cluster.RunUntilStable();
    run_random_steps();
    for (auto& [name, node] : cluster.nodes) node.live = true;
    const auto id = cluster.ApplyCommand(MakeRollbackFromCommand("v2", intact));
    EXPECT_TRUE(id.ok()) << id.status();
    if (!id.ok()) continue;
    run_random_steps();
    for (auto& [name, node] : cluster.nodes) node.stalled = false;
    cluster.GetNode(seed % 3).live = !loses_node;
    for (int step = 0; step < 200 && GetActive(cluster.GetTable()).name() != "v1"; ++step)
      cluster.RunStep();
    EXPECT_EQ(GetActive(cluster.GetTable()).name(), "v1")
        << cluster.GetRollout().ShortDebugString();
    cluster.RunUntilStable();
    EXPECT_THAT(cluster.ListHolders(intact.version),
                testing::Each(testing::SizeIs(testing::Ge(2))));
  }
}

}  // namespace
}  // namespace lockstep::controller
