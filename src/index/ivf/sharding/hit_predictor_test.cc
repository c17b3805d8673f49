#include "index/ivf/sharding/hit_predictor.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 16;
constexpr uint32_t kNodeCount = 48;
constexpr size_t kQueryCount = 300;

// Each node has one shard of cells, and gets the plan and the minimum score that a router sends.
TEST(HitPredictorTest, ManyNodesTogetherHoldTheRecallOfASmallK) {
  const std::vector<TestItem> items = MakeGaussianItems(20'000, kDimension, 1);
  const TestIvfVersion version =
      BuildTestIvfVersion(Metric::kDot, items, MakeGaussianItems(300, kDimension, 2), 1);
  const Quantizer& quantizer = *version.quantizer;
  const std::vector<uint16_t> cell_shards = GroupCells(quantizer.GetModel(), kNodeCount);
  const std::vector<uint32_t> cells = FindNearestCells(quantizer, {JoinVectors(items), kDimension});
  std::vector<std::vector<TestItem>> shard_items(kNodeCount);
  for (size_t row = 0; row < items.size(); ++row)
    shard_items[cell_shards[cells[row]]].push_back(items[row]);
  std::vector<TestSegment> shards;
  std::vector<SegmentCells> shard_cells;
  for (uint32_t shard = 0; shard < kNodeCount; ++shard) {
    shards.push_back(BuildTestSegment(version.schema, shard_items[shard], shard, &quantizer));
    shard_cells.push_back(ListSegmentCells(quantizer.GetModel(), *shards.back().segment, 0));
  }
  const auto predictor = GetValue(HitPredictor::Create(version.quantizer, kNodeCount, shard_cells));
  CellRanker ranker(GetInstructionSet());
  QueryScores scores;
  Searcher searcher;
  for (const uint32_t k : {1, 10}) {
    double found_count = 0;
    for (const TestItem& item : MakeGaussianItems(kQueryCount, kDimension, 3)) {
      SearchQuery query = {.vector = item.vector, .limit = k};
      const float last_score = SearchByBruteForce(Metric::kDot, items, query).hits.back().score;
      const PlanRequest request = {item.vector, k};
      const std::string plan = version.planner->PlanQueries({&request, 1}).front().bytes;
      predictor->ScoreQuery(item.vector, plan, ranker, scores);
      const std::string complete_plan = predictor->CompleteRanking(3.0F * k, ranker, scores);
      query.plan = complete_plan.empty() ? plan : complete_plan;
      if (!complete_plan.empty())
        query.minimum_score = std::min(static_cast<float>(scores.complete_score), last_score);
      for (const TestSegment& shard : shards) {
        const Segment* const segment = shard.segment.get();
        query.segments = {&segment, 1};
        const SearchResult result = GetValue(searcher.Search({&query, 1}, &quantizer).front());
        for (const Hit& hit : result.hits) found_count += hit.score >= last_score ? 1 : 0;
      }
    }
    EXPECT_GE(found_count / (k * kQueryCount), 0.95) << "k " << k;
  }
}

}  // namespace
}  // namespace lockstep::index
