#include "validation/space_check.h"

#include <algorithm>

#include "builder/testing/test_version.h"
#include "common/testing/assertions.h"
#include "store/testing/test_store.h"
#include "validation/testing/test_log.h"

namespace lockstep::validation {
namespace {

using absl::StatusCode;

constexpr size_t kValueCount = 3000 * 16;

class SpaceCheckTest : public ::testing::Test {
 protected:
  absl::Status CheckCandidate(const LogReplayer& replay_log = MakeTestLog()) {
    const store::TestStore store;
    return CheckSameSpace(*store, BuildTestVersion(*store, reference_).manifest,
                          BuildTestVersion(*store, candidate_).manifest, replay_log);
  }

  // Gives new vectors to the first `fraction` of the candidate's items.
  void ReplaceItems(double fraction) {
    std::ranges::copy(builder::MakeGaussianValues(candidate_.values.size() * fraction, 2),
                      candidate_.values.begin());
  }

  static auto IsMislabelled() { return HasError(StatusCode::kFailedPrecondition, "another space"); }

  builder::TestVersion reference_{.name = "v1",
                                  .values = builder::MakeGaussianValues(kValueCount, 1)};
  builder::TestVersion candidate_{.name = "v2", .values = reference_.values};
};

TEST_F(SpaceCheckTest, AcceptsNoiseAndAMinorityOfChangedItems) {
  const std::vector<float> noise = builder::MakeGaussianValues(kValueCount, 3);
  for (size_t index = 0; index < kValueCount; ++index) candidate_.values[index] += noise[index] / 5;
  ReplaceItems(0.3);
  EXPECT_OK(CheckCandidate());
}

TEST_F(SpaceCheckTest, RefusesOtherVectorsWhateverTheShardCount) {
  ReplaceItems(1);
  for (const uint32_t shard_count : {1, 3, 100}) {
    candidate_.shard_count = shard_count;
    EXPECT_THAT(CheckCandidate(), IsMislabelled());
  }
}

TEST_F(SpaceCheckTest, RefusesOtherVectorsThatShareALargeMean) {
  ReplaceItems(1);
  for (float& value : reference_.values) value += 10;
  for (float& value : candidate_.values) value += 10;
  EXPECT_THAT(CheckCandidate(), IsMislabelled());
}

TEST_F(SpaceCheckTest, RefusesOtherVectorsInATinyCatalog) {
  reference_.values.resize(2 * 16);
  candidate_.values = builder::MakeGaussianValues(2 * 16, 2);
  EXPECT_THAT(CheckCandidate(), IsMislabelled());
}

TEST_F(SpaceCheckTest, ScaleMattersExceptForCosine) {
  for (float& value : candidate_.values) value *= 3;
  EXPECT_THAT(CheckCandidate(), IsMislabelled());
  reference_.metric = candidate_.metric = index::Metric::kCosine;
  EXPECT_OK(CheckCandidate());
}

TEST_F(SpaceCheckTest, RefusesAnotherDimensionOnlyUnderTheSameLabel) {
  candidate_.dimension = 8;
  EXPECT_THAT(CheckCandidate(), IsMislabelled());
  candidate_.space = "model-b";
  EXPECT_OK(CheckCandidate());
}

TEST_F(SpaceCheckTest, AcceptsVersionsWithoutCommonIds) {
  ReplaceItems(1);
  candidate_.first_id = 1'000'000;
  EXPECT_OK(CheckCandidate());
}

TEST_F(SpaceCheckTest, SkipsOnlyTheVectorsThatTheLogReplaced) {
  ReplaceItems(0.8);
  EXPECT_OK(CheckCandidate(MakeTestLog(MakeChanges(0, 2400, SetPut))));
  EXPECT_THAT(CheckCandidate(MakeTestLog(MakeChanges(2400, 3000, SetPut))), IsMislabelled());
  EXPECT_THAT(CheckCandidate(MakeTestLog(MakeChanges(0, 3000, SetPriceUpdate))), IsMislabelled());
}

TEST_F(SpaceCheckTest, ReusedSegmentsDoNotOutvoteAChangedOne) {
  const store::TestStore store;
  ReplaceItems(1);
  const internal::Manifest reference = BuildTestVersion(*store, reference_).manifest;
  internal::Manifest mixed = reference;
  *mixed.mutable_segments(2) = BuildTestVersion(*store, candidate_).manifest.segments(2);
  EXPECT_THAT(CheckSameSpace(*store, reference, mixed, MakeTestLog()),
              HasError(StatusCode::kFailedPrecondition, "in shard 2"));

  ASSERT_OK(store->DeleteObject(store::GetBlobKey(mixed.segments(2).fingerprint().digest())));
  EXPECT_THAT(CheckSameSpace(*store, reference, mixed, MakeTestLog()),
              HasError(StatusCode::kDataLoss, "missing"));
}

}  // namespace
}  // namespace lockstep::validation
