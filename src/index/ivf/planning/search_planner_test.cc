#include "index/ivf/planning/search_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "index/ivf/format/ivf_index.h"
#include "index/ivf/format/list_directory.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/kernels/score.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 32;
constexpr size_t kItemCount = 20'000;

struct ScoredRow {
  float score;
  uint32_t list_key;
};

struct SimulatedSearch {
  // Descending.
  std::vector<float> scores;
  std::vector<PassPlan> passes;
  double recall = 0;
};

// Runs the planner's passes with true scores in place of the codes' estimates.
class SearchPlannerTest : public ::testing::TestWithParam<Metric> {
 protected:
  SearchPlannerTest() {
    list_sizes_.resize(version_.quantizer->GetModel().GetCellCount() + 1);
    for (const Segment* segment : version_.segments) {
      for (const uint32_t cell : segment->GetLists().ListCells()) {
        const uint32_t* const offsets = segment->GetLists().FindOffsets(cell);
        for (uint32_t band = 0; band < segment->GetLists().GetBandCount(); ++band) {
          list_sizes_[cell][band] += static_cast<float>(offsets[band + 1] - offsets[band]);
          for (uint32_t row = offsets[band]; row < offsets[band + 1]; ++row)
            list_keys_[segment->GetIds()[row]] = GetListKey(cell, band);
        }
      }
    }
  }

  const TestIvfVersion& GetVersion() const {
    static std::map<Metric, TestIvfVersion> versions;
    if (!versions.contains(GetParam())) {
      versions[GetParam()] =
          BuildTestIvfVersion(GetParam(), items_, MakeClusteredItems(200, kDimension, 2), 1);
    }
    return versions.at(GetParam());
  }

  // The best `rejected_count` rows are never observed.
  SimulatedSearch SimulateSearch(std::span<const float> vector, PlannerInput input,
                                 size_t rejected_count = 0,
                                 InstructionSet instruction_set = GetInstructionSet()) {
    QueryTerms terms;
    version_.quantizer->GetTransform().TransformQuery(vector, terms);
    std::vector<ScoredRow> rows;
    rows.reserve(items_.size());
    for (const TestItem& item : items_) {
      rows.push_back(
          {terms.ScaleScore(ComputeScore(GetParam(), vector, item.vector)), list_keys_[item.id]});
    }
    std::ranges::sort(rows, std::greater(), &ScoredRow::score);
    rows.erase(rows.begin(), rows.begin() + static_cast<ptrdiff_t>(rejected_count));
    const std::span<const BandValues> list_sizes = list_sizes_;
    input.quantizer = version_.quantizer.get();
    input.calibration = &version_.parameters;
    input.query = &terms;
    input.list_sizes = {&list_sizes, 1};
    input.row_count = kItemCount;
    input.limit = input.k;

    SimulatedSearch search;
    std::vector<uint16_t> scanned_bands(list_sizes_.size());
    planner_.StartQuery(instruction_set, input);
    do {
      const PassPlan& pass = search.passes.emplace_back(planner_.GetPass());
      if (pass.restarts) {
        search.scores.clear();
        std::ranges::fill(scanned_bands, 0);
      }
      std::vector<uint16_t> bands(list_sizes_.size());
      for (const CellSelection& selection : pass.cells) {
        EXPECT_EQ(selection.scanned_bands, scanned_bands[selection.cell]);
        EXPECT_EQ(selection.bands & selection.scanned_bands, 0);
        scanned_bands[selection.cell] |= bands[selection.cell] = selection.bands;
      }
      EXPECT_LE(pass.floor, pass.threshold);
      for (const auto [score, key] : rows) {
        if (score >= pass.floor && (bands[key / kBandCount] >> key % kBandCount & 1) != 0)
          search.scores.push_back(score);
      }
    } while (planner_.PlanNextPass(search.scores, [] { return std::span<const uint32_t>(); }) &&
             search.passes.size() < 100);
    std::ranges::sort(search.scores, std::greater());
    const size_t hit_count = std::min<size_t>(input.k, rows.size());
    search.scores.resize(std::min(search.scores.size(), hit_count));
    search.recall =
        static_cast<double>(std::ranges::count_if(
            search.scores, [&](float score) { return score >= rows[hit_count - 1].score; })) /
        static_cast<double>(hit_count);
    return search;
  }

  std::vector<TestItem> items_ = MakeClusteredItems(kItemCount, kDimension, 1);
  const TestIvfVersion& version_ = GetVersion();
  std::vector<TestItem> queries_ = MakeClusteredItems(40, kDimension, 3);
  std::vector<uint32_t> list_keys_ = std::vector<uint32_t>(kItemCount);
  std::vector<BandValues> list_sizes_;

  SearchPlanner planner_;
};

TEST_P(SearchPlannerTest, MeetsTheTargetInAProbeAndOnePass) {
  double recall = 0;
  size_t pass_count = 0;
  double row_count = 0;
  for (const TestItem& query : queries_) {
    const SimulatedSearch search = SimulateSearch(query.vector, {.k = 100});
    recall += search.recall / static_cast<double>(queries_.size());
    pass_count += search.passes.size();
    for (const PassPlan& pass : search.passes) row_count += pass.row_count;
  }
  EXPECT_GE(recall, 0.95);
  EXPECT_LE(pass_count, 2.2 * static_cast<double>(queries_.size()));
  EXPECT_LT(row_count, queries_.size() * kItemCount / 5);
}

TEST_P(SearchPlannerTest, FillsTheLimitWhenTheBestRowsAreRejectedUnannounced) {
  for (const size_t rejected_count : {size_t{200}, size_t{5000}, kItemCount - 30}) {
    const SimulatedSearch search = SimulateSearch(queries_[0].vector, {.k = 50}, rejected_count);
    EXPECT_EQ(search.scores.size(), std::min<size_t>(50, kItemCount - rejected_count));
    EXPECT_GE(search.recall, 0.95) << rejected_count << " rejected rows";
    EXPECT_LE(search.passes.size(), 7) << rejected_count << " rejected rows";
  }
}

TEST_P(SearchPlannerTest, PlansTheSamePassesOnEveryInstructionSet) {
  const SimulatedSearch expected = SimulateSearch(queries_[0].vector, {.k = 300}, 500);
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const SimulatedSearch search =
        SimulateSearch(queries_[0].vector, {.k = 300}, 500, instruction_set);
    ASSERT_EQ(search.passes.size(), expected.passes.size());
    for (size_t i = 0; i < search.passes.size(); ++i) {
      EXPECT_EQ(search.passes[i].threshold, expected.passes[i].threshold);
      EXPECT_EQ(search.passes[i].row_count, expected.passes[i].row_count);
    }
  }
}

TEST_P(SearchPlannerTest, EndsForQueriesOfExtremeMagnitude) {
  for (const float factor : {0.0F, 1e-30F, 1e15F}) {
    std::vector<float> vector = queries_[0].vector;
    for (float& value : vector) value *= factor;
    const SimulatedSearch search = SimulateSearch(vector, {.k = 20});
    EXPECT_EQ(search.scores.size(), 20) << factor;
    EXPECT_LE(search.passes.size(), 10) << factor;
  }
}

TEST_P(SearchPlannerTest, NoRowExceedsTheBoundOfItsCell) {
  const Quantizer& quantizer = *version_.quantizer;
  const uint32_t dimension = quantizer.GetModel().centroids.dimension;
  std::vector<float> vectors = JoinVectors(items_);
  std::vector<float> points(items_.size() * dimension);
  std::vector<RowTerms> row_terms(items_.size());
  quantizer.GetTransform().TransformRows(vectors, points, row_terms);
  QueryTerms query;
  quantizer.GetTransform().TransformQuery(queries_[0].vector, query);
  std::vector<float> bounds;
  quantizer.GetCentroidTable().FindUpperBounds(GetInstructionSet(), query, {}, bounds);
  // The value of the query itself.
  const float max_value = GetParam() == Metric::kL2 ? query.norm * query.norm / 4 : query.norm;
  EXPECT_LT(std::ranges::min(bounds), 0.9 * max_value);
  for (const TestItem& item : items_) {
    const uint32_t cell = list_keys_[item.id] / kBandCount;
    if (cell == quantizer.GetModel().GetOutlierCell()) continue;
    const float value =
        ComputeScore(Metric::kDot, query.vector, {&points[item.id * dimension], dimension}) +
        (GetParam() == Metric::kL2 ? row_terms[item.id].bias : 0);
    ASSERT_LE(value, bounds[cell] + 1e-3 * max_value) << "item " << item.id;
  }
}

TEST_P(SearchPlannerTest, CountsTheHitsInTheOuterHalfOfTheScannedRows) {
  QueryTerms query;
  version_.quantizer->GetTransform().TransformQuery(queries_[0].vector, query);
  const std::span<const BandValues> list_sizes = list_sizes_;
  HitModel model;
  model.StartQuery(GetInstructionSet(), *version_.quantizer, query, {&list_sizes, 1}, kItemCount, 1,
                   1);
  model.PredictHits(model.PredictScore(100, {}).score, {});
  // Returns the list of each further row.
  const auto select_rows = [&](float row_count) {
    model.SelectLists({.min_row_count = row_count});
    std::vector<CellSelection> cells;
    model.TakeSelection(/*repeats_lists=*/false, cells);
    std::vector<uint32_t> keys;
    std::ranges::copy_if(list_keys_, std::back_inserter(keys), [&](uint32_t key) {
      const auto cell = std::ranges::find(cells, key / kBandCount, &CellSelection::cell);
      return cell != cells.end() && (cell->bands >> key % kBandCount & 1) != 0;
    });
    return keys;
  };
  const std::vector<uint32_t> inner_keys = select_rows(100);
  select_rows(6000);
  const std::vector<uint32_t> outer_keys = select_rows(100);
  EXPECT_FALSE(model.HasHitsInOuterHalf(inner_keys, 0));
  EXPECT_TRUE(model.HasHitsInOuterHalf(outer_keys, 50));
  EXPECT_FALSE(model.HasHitsInOuterHalf(outer_keys, static_cast<float>(outer_keys.size())));
}

INSTANTIATE_TEST_SUITE_P(AllMetrics, SearchPlannerTest,
                         ::testing::Values(Metric::kDot, Metric::kCosine, Metric::kL2),
                         [](const auto& info) { return std::string(GetMetricName(info.param)); });

}  // namespace
}  // namespace lockstep::index
