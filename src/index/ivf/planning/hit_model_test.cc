#include "index/ivf/planning/hit_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <vector>

#include "index/ivf/training/training.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 32;
constexpr uint32_t kClusterCount = 3000;
constexpr size_t kItemCount = size_t{32} * kClusterCount;

// Row i is in cluster i % kClusterCount.
std::vector<float> MakeClusteredRows(size_t row_count, uint64_t seed) {
  const std::vector<float> centers = MakeGaussianVector(size_t{kClusterCount} * kDimension, 1);
  std::vector<float> values = MakeGaussianVector(row_count * kDimension, seed);
  for (size_t i = 0; i < values.size(); ++i)
    values[i] = centers[i % centers.size()] + values[i] / 3;
  return values;
}

// The model has more than kMaxUnrankedCellCount cells.
class ManyCellsTest : public ::testing::TestWithParam<Metric> {
 protected:
  const Quantizer& GetQuantizer() const {
    static std::map<Metric, std::shared_ptr<const Quantizer>> quantizers;
    if (!quantizers.contains(GetParam())) {
      quantizers[GetParam()] =
          GetValue(TrainQuantizer({.schema = {GetParam(), IndexType::kIvf, kDimension},
                                   .rows = {MakeClusteredRows(kItemCount, 2), kDimension},
                                   .queries = {queries_, kDimension},
                                   .total_row_count = kItemCount,
                                   .cell_count = kClusterCount,
                                   .has_prior = false}));
    }
    return *quantizers[GetParam()];
  }

  void StartQuery(size_t index, InstructionSet instruction_set = GetInstructionSet()) {
    quantizer_.GetTransform().TransformQuery(MatrixView{queries_, kDimension}.GetRow(index),
                                             terms_);
    model_.StartQuery(instruction_set, quantizer_, terms_, quantizer_.GetListSizes(), kItemCount, 1,
                      1);
  }

  // Returns the lists that are added for all but 2% of the best `hit_count` rows.
  std::vector<CellSelection> SelectLists(float hit_count) {
    model_.PredictHits(model_.PredictScore(hit_count, {}).score, {});
    model_.SelectLists({.max_row_count = kItemCount, .max_missed_hit_count = 0.02F * hit_count});
    std::vector<CellSelection> cells;
    model_.TakeSelection(/*repeats_lists=*/false, cells);
    return cells;
  }

  std::vector<float> queries_ = MakeClusteredRows(100, 3);
  const Quantizer& quantizer_ = GetQuantizer();
  const uint32_t cell_count_ = quantizer_.GetModel().GetCellCount();
  QueryTerms terms_;
  HitModel model_;
};

TEST_P(ManyCellsTest, RanksFewCellsAndSelectsTheBestOfAll) {
  ASSERT_GT(cell_count_, kMaxUnrankedCellCount);
  size_t ranked_count = 0;
  for (size_t query = 0; query < 100; ++query) {
    StartQuery(query);
    const std::vector<CellSelection> cells = SelectLists(10);
    ranked_count += model_.GetRankedCellCount();
    CellDistributions all_cells;
    quantizer_.GetCentroidTable().ScoreCells(GetInstructionSet(), terms_, {}, all_cells);
    const uint32_t best_cell = std::ranges::max_element(all_cells.means) - all_cells.means.begin();
    EXPECT_EQ(std::ranges::count(cells, best_cell, &CellSelection::cell), 1) << "query " << query;
  }
  EXPECT_LT(ranked_count / 100, cell_count_ / 5);
}

TEST_P(ManyCellsTest, RanksMoreCellsForADeeperPassAndSelectsNoListTwice) {
  StartQuery(0);
  std::vector<uint16_t> scanned_bands(cell_count_);
  const auto add_lists = [&](float hit_count) {
    const std::vector<CellSelection> cells = SelectLists(hit_count);
    EXPECT_TRUE(std::ranges::is_sorted(cells, {}, &CellSelection::cell));
    for (const CellSelection& cell : cells) {
      EXPECT_EQ(cell.scanned_bands, scanned_bands[cell.cell]);
      EXPECT_EQ(cell.bands & cell.scanned_bands, 0);
      scanned_bands[cell.cell] |= cell.bands;
    }
  };
  add_lists(10);
  EXPECT_LT(model_.GetRankedCellCount(), cell_count_);
  add_lists(5000);
  EXPECT_EQ(model_.GetRankedCellCount(), cell_count_);
  add_lists(kItemCount);
  model_.SelectLists({.min_row_count = 2 * kItemCount});
  EXPECT_NEAR(model_.GetScannedRowCount(), kItemCount, 0.02 * kItemCount);

  std::vector<CellSelection> cells;
  model_.TakeSelection(/*repeats_lists=*/true, cells);
  ASSERT_EQ(cells.size(), cell_count_);
  for (const CellSelection& cell : cells)
    EXPECT_EQ(cell.bands & scanned_bands[cell.cell], scanned_bands[cell.cell]);
}

TEST_P(ManyCellsTest, SelectsNoListOfAnEarlierPlanWithMoreRankedCells) {
  StartQuery(0);
  const std::vector<CellSelection> planned_cells = SelectLists(2000);
  std::vector<uint16_t> planned_bands(cell_count_);
  for (const CellSelection& cell : planned_cells) planned_bands[cell.cell] = cell.bands;
  StartQuery(0);
  ASSERT_LT(model_.GetRankedCellCount(), planned_cells.size());

  model_.AddScannedLists(planned_cells);

  const std::vector<CellSelection> cells = SelectLists(5000);
  EXPECT_FALSE(cells.empty());
  for (const CellSelection& cell : cells) {
    EXPECT_EQ(cell.scanned_bands, planned_bands[cell.cell]);
    EXPECT_EQ(cell.bands & cell.scanned_bands, 0);
  }
}

TEST_P(ManyCellsTest, PredictsTheSameScoreOnEveryInstructionSet) {
  StartQuery(1);
  const size_t ranked_count = model_.GetRankedCellCount();
  const float score = model_.PredictScore(100, {}).score;
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    StartQuery(1, instruction_set);
    EXPECT_EQ(model_.GetRankedCellCount(), ranked_count);
    EXPECT_EQ(model_.PredictScore(100, {}).score, score);
  }
}

TEST_P(ManyCellsTest, SelectsListsForQueriesOfExtremeMagnitude) {
  const std::vector<float> queries = queries_;
  for (const float factor : {0.0F, 1e-30F, 1e15F}) {
    for (size_t i = 0; i < kDimension; ++i) queries_[i] = factor * queries[i];
    StartQuery(0);
    EXPECT_FALSE(SelectLists(10).empty()) << factor;
  }
}

INSTANTIATE_TEST_SUITE_P(Metrics, ManyCellsTest, ::testing::Values(Metric::kDot, Metric::kL2),
                         [](const auto& info) { return std::string(GetMetricName(info.param)); });

}  // namespace
}  // namespace lockstep::index
