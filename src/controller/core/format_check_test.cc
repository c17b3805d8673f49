#include "controller/core/format_check.h"

#include "common/testing/assertions.h"
#include "controller/testing/test_cluster.h"

namespace lockstep::controller {
namespace {

using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::SizeIs;

class FormatCheckTest : public testing::Test {
 protected:
  FormatCheckTest() {
    third_format_.version.set_format_version(3);
    EXPECT_OK(cluster_.CompleteRollout(MakeCandidate("v1", "a", MakeEvenSizes(12))));
  }

  Candidate third_format_ = MakeCandidate("v2", "b", MakeEvenSizes(12));
  TestCluster cluster_{6};
};

TEST_F(FormatCheckTest, RefusesBeforeStagingAndNamesTheOldProcesses) {
  cluster_.GetNode(4).max_format_version = 2;
  cluster_.routers.at("router-1").report.set_max_format_version(2);
  const auto refusal =
      HasError(absl::StatusCode::kFailedPrecondition, ": node node-4, router router-1");
  EXPECT_THAT(cluster_.PredictWaves(third_format_), refusal);
  EXPECT_THAT(cluster_.BeginRollout(third_format_), refusal);
  EXPECT_FALSE(cluster_.GetTable().has_next());
  EXPECT_OK(cluster_.CompleteRollout(MakeCandidate("v3", "b", MakeEvenSizes(12))));
}

TEST_F(FormatCheckTest, RejectsWhenAnOldProcessJoinsDuringStaging) {
  v1::RolloutOptions options;
  options.set_hold(true);
  ASSERT_OK(cluster_.BeginRollout(third_format_, options));
  cluster_.RunUntilStable();
  cluster_.routers["late"].report.set_max_format_version(2);
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_REJECTED);
  EXPECT_THAT(cluster_.GetRollout().reason(), HasSubstr("router late"));
}

TEST_F(FormatCheckTest, AnOldNodeThatJoinsLaterGetsNoReplicaUntilItIsUpgraded) {
  ASSERT_OK(cluster_.CompleteRollout(third_format_));
  cluster_.AddNode(0);
  cluster_.GetNode(6).max_format_version = 2;
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.GetAssignedBytes("node-6"), 0);
  cluster_.GetNode(6).max_format_version = 3;
  cluster_.RunUntilStable();
  EXPECT_GT(cluster_.GetAssignedBytes("node-6"), 0);
}

TEST_F(FormatCheckTest, TheReplicasOfADowngradedNodeMoveElsewhere) {
  ASSERT_OK(cluster_.CompleteRollout(third_format_));
  cluster_.GetNode(0).max_format_version = 2;
  cluster_.GetNode(0).warm_digests.clear();
  cluster_.GetNode(0).stalled = true;
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.GetAssignedBytes("node-0"), 0);
  EXPECT_THAT(cluster_.ListHolders(cluster_.GetTable().active()), Each(SizeIs(3)));
}

}  // namespace
}  // namespace lockstep::controller
