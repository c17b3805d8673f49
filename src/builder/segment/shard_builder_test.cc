#include "builder/segment/shard_builder.h"

#include <algorithm>

#include "builder/testing/test_version.h"
#include "common/testing/assertions.h"
#include "index/kernels/score.h"
#include "store/testing/test_store.h"
#include "version/id_hash.h"

namespace lockstep::builder {
namespace {

using ::testing::ElementsAreArray;

TEST(ShardBuilderTest, ExpectedAnswersAreEachShardsTrueBestHits) {
  const store::TestStore store;
  TestVersion version{.name = "v1", .metric = index::Metric::kL2, .dimension = 2};
  // Rounding gives many tied scores.
  for (const float value : MakeGaussianValues(600, 1)) version.values.push_back(std::round(value));
  const index::MatrixView items{version.values, version.dimension};
  const ManifestBuilder builder =
      LoadManifestBuilder(*store, BuildTestVersion(*store, version).manifest).value();

  for (uint32_t shard = 0; shard < version.shard_count; ++shard) {
    const auto& answers = builder.samples.segment_answers(shard).answers();
    ASSERT_EQ(answers.size(), 8);
    for (int query = 0; query < answers.size(); ++query) {
      std::vector<index::Hit> expected;
      for (uint64_t id = 0; id < items.GetRowCount(); ++id) {
        if (version::GetDefaultShard(id, version.shard_count) != shard) continue;
        expected.push_back(
            {id, index::ComputeScore(version.metric, builder.GetQueries().GetRow(query),
                                     items.GetRow(id))});
      }
      std::ranges::sort(expected, index::RanksBefore);
      expected.resize(builder.samples.answer_k());
      std::vector<index::Hit> actual(answers[query].ids_size());
      for (size_t rank = 0; rank < actual.size(); ++rank) {
        actual[rank] = {answers[query].ids(rank), answers[query].scores(rank)};
      }
      EXPECT_THAT(actual, ElementsAreArray(expected));
    }
  }
}

}  // namespace
}  // namespace lockstep::builder
