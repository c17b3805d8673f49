#include "manifest/cell_shards.h"

#include <cmath>
#include <numeric>

#include "common/testing/assertions.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::manifest {
namespace {

constexpr uint32_t kDimension = 8;
constexpr uint32_t kK = 30;

class CellShardsTest : public ::testing::TestWithParam<index::Metric> {
 protected:
  // Shard 0 has all items.
  CellShardsTest() {
    manifest_.set_dimension(kDimension);
    manifest_.set_cell_shards("unused");
    AddShard(index::ListSegmentCells(GetModel(), *version_.segments[0], items_.size()));
  }

  const index::IvfModel& GetModel() const { return version_.quantizer->GetModel(); }

  void AddShard(const index::SegmentCells& cells) {
    internal::SegmentReference& segment = *manifest_.add_segments();
    segment.set_cells(SerializeSegmentCells(cells));
    segment.set_row_count(std::reduce(cells.row_counts.begin(), cells.row_counts.end()) +
                          cells.outlier_values.size() / kDimension);
  }

  std::vector<float> PredictHits(std::span<const float> vector) const {
    const auto predictor = index::GetValue(CreateHitPredictor(manifest_, version_.quantizer));
    const index::PlanRequest request = {.vector = vector, .k = kK};
    index::CellRanker ranker(index::GetInstructionSet());
    index::QueryScores scores;
    predictor->ScoreQuery(vector, version_.planner->PlanQueries({&request, 1})[0].bytes, ranker,
                          scores);
    std::vector<float> hit_counts;
    predictor->PredictHits(scores, predictor->PredictThreshold(scores, kK), hit_counts);
    return hit_counts;
  }

  const std::vector<index::TestItem> items_ = index::MakeClusteredItems(3000, kDimension, 1);
  const index::TestIvfVersion version_ = index::BuildTestIvfVersion(
      GetParam(), items_, index::MakeClusteredItems(30, kDimension, 2), 1);
  internal::Manifest manifest_;
};

TEST_P(CellShardsTest, OutliersDecideWhetherTheirShardCanBeSkipped) {
  std::vector<float> query = items_[0].vector;
  for (float& value : query) value *= 10;
  std::vector<float> opposite = query;
  for (float& value : opposite) value = -value;
  AddShard({.outlier_values = query});
  AddShard({.outlier_values = opposite});
  AddShard({.cells = {GetModel().GetOutlierCell()}, .row_counts = {1000}});
  const std::vector<float> hit_counts = PredictHits(query);
  EXPECT_GE(hit_counts[0], kK);
  EXPECT_TRUE(std::isinf(hit_counts[1]));
  EXPECT_EQ(hit_counts[2], 0);
  EXPECT_TRUE(std::isinf(hit_counts[3]));
}

TEST_P(CellShardsTest, ASearchKeepsToACompleteRanking) {
  const auto predictor = index::GetValue(CreateHitPredictor(manifest_, version_.quantizer));
  index::SearchQuery query = {.vector = items_[0].vector, .limit = kK};
  query.segments = version_.segments;
  const index::PlanRequest request = {.vector = query.vector, .k = kK};
  index::CellRanker ranker(index::GetInstructionSet());
  index::QueryScores scores;
  predictor->ScoreQuery(query.vector, version_.planner->PlanQueries({&request, 1})[0].bytes, ranker,
                        scores);
  const auto search_with_plan = [&](const std::string& plan) {
    index::SearchQuery planned = query;
    planned.plan = plan;
    return *index::Searcher().Search({&planned, 1}, version_.quantizer.get())[0];
  };
  std::vector<index::Hit> found;
  std::ranges::set_intersection(
      search_with_plan(predictor->CompleteRanking(3 * kK, ranker, scores)).hits,
      index::SearchByBruteForce(GetParam(), items_, query).hits, std::back_inserter(found),
      index::RanksBefore);
  EXPECT_GE(found.size(), 0.9 * kK);

  query.limit = 500;
  scores.plan.best_cells.resize(1);
  EXPECT_EQ(search_with_plan(index::SerializeSearchPlan(scores.plan)).probed_cell_count, 1);
  scores.plan.is_ranking_complete = false;
  EXPECT_GT(search_with_plan(index::SerializeSearchPlan(scores.plan)).probed_cell_count, 1);
}

TEST_P(CellShardsTest, RefusesCellsThatDoNotDescribeTheRows) {
  AddShard({.cells = {GetModel().GetOutlierCell() + 1}, .row_counts = {1}});
  EXPECT_THAT(CreateHitPredictor(manifest_, version_.quantizer),
              HasError(absl::StatusCode::kDataLoss, "shard 1 do not fit"));
  manifest_.mutable_segments(0)->clear_cells();
  EXPECT_THAT(CreateHitPredictor(manifest_, version_.quantizer),
              HasError(absl::StatusCode::kDataLoss, "do not list its 3000 rows"));
}

INSTANTIATE_TEST_SUITE_P(Metrics, CellShardsTest,
                         ::testing::Values(index::Metric::kDot, index::Metric::kCosine,
                                           index::Metric::kL2));

}  // namespace
}  // namespace lockstep::manifest
