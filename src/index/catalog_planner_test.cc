#include "index/catalog_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "index/ivf/planning/plan_codec.h"
#include "index/rescorer.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 16;
constexpr uint32_t kK = 100;

class CatalogPlannerTest : public ::testing::Test {
 protected:
  static const TestIvfVersion& GetVersion() {
    static const TestIvfVersion kVersion =
        BuildTestIvfVersion(Metric::kDot, MakeClusteredItems(8000, kDimension, 1),
                            MakeClusteredItems(150, kDimension, 2), 4, 0.95, 100);
    return kVersion;
  }

  static std::vector<Hit> SearchHits(const SearchQuery& query) {
    return GetValue(Searcher().Search({&query, 1}, GetVersion().quantizer.get())[0]).hits;
  }

  // Returns the first query that has a plan, and whose hits agree with it.
  SearchQuery PlanQuery() {
    for (const TestItem& item : queries_) {
      SearchQuery query = {.segments = GetVersion().segments,
                           .vector = item.vector,
                           .calibration = &GetVersion().parameters,
                           .k = kK,
                           .limit = kK,
                           .merged_lists = GetVersion().merged_lists};
      if (!planner_.PlanQuery(catalog_, query)) continue;
      query.plan = planner_.GetPlan();
      if (planner_.AcceptsHits(SearchHits(query))) return query;
    }
    FailCheck("no query has an accepted plan");
  }

  const std::vector<TestItem> queries_ = MakeClusteredItems(10, kDimension, 3);
  const PlannedCatalog catalog_ = {GetVersion().quantizer.get(), 8000, true};
  CatalogPlanner planner_;
};

TEST_F(CatalogPlannerTest, RejectsHitsThatContradictThePlan) {
  SearchQuery query = PlanQuery();
  const std::vector<Hit> hits = SearchHits(query);
  const auto accepts_hits = [&](std::span<const Hit> changed_hits) {
    return planner_.PlanQuery(catalog_, query) && planner_.AcceptsHits(changed_hits);
  };
  EXPECT_TRUE(accepts_hits(hits));
  EXPECT_FALSE(accepts_hits({}));
  EXPECT_FALSE(accepts_hits(std::span(hits).first(kK - 1)));
  for (const size_t raised_count : {3U, kK}) {
    std::vector<Hit> raised_hits = hits;
    for (Hit& hit : std::span(raised_hits).first(raised_count)) hit.score += 100 * hits[0].score;
    EXPECT_FALSE(accepts_hits(raised_hits)) << raised_count;
  }
}

TEST_F(CatalogPlannerTest, SearchOmitsTheHitsBelowTheFloor) {
  SearchQuery query = PlanQuery();
  query.limit = 2000;
  EXPECT_LT(SearchHits(query).size(), 1000);
  query.plan = {};
  EXPECT_EQ(SearchHits(query).size(), 2000);
}

TEST_F(CatalogPlannerTest, SearchIgnoresAnInvalidPlan) {
  SearchQuery query = PlanQuery();
  query.limit = 2000;
  std::string other_quantizer_plan(query.plan);
  ++other_quantizer_plan[0];
  const std::string_view short_plan = query.plan.substr(0, query.plan.size() - 1);
  query.plan = {};
  const std::vector<Hit> expected = SearchHits(query);
  for (const std::string_view plan : {std::string_view(other_quantizer_plan), short_plan}) {
    query.plan = plan;
    EXPECT_EQ(SearchHits(query), expected);
  }
}

TEST_F(CatalogPlannerTest, PlansNoQueryThatNeedsSeveralPasses) {
  const SearchQuery query = PlanQuery();
  SearchQuery deep_query = query;
  deep_query.k = kCalibratedKs.back() + 1;
  EXPECT_FALSE(planner_.PlanQuery(catalog_, deep_query));
  const std::vector<float> zero(kDimension);
  EXPECT_FALSE(
      planner_.PlanQuery(catalog_, {.vector = zero, .calibration = query.calibration, .k = kK}));
  CalibratedParameters calibration = *query.calibration;
  calibration.vector_queries.distances = {0, 0};
  EXPECT_FALSE(
      planner_.PlanQuery(catalog_, {.vector = query.vector, .calibration = &calibration, .k = kK}));
}

TEST_F(CatalogPlannerTest, DecodesTheEncodedCells) {
  const Quantizer& quantizer = *GetVersion().quantizer;
  const uint32_t outlier_cell = quantizer.GetModel().GetOutlierCell();
  for (const uint32_t stride : {1, 3, 70, 1000}) {
    PassPlan pass = {.threshold = 2, .coarse_margin = 1.5, .floor = 1, .fine_margin = 0.5};
    for (uint32_t cell = stride - 1; cell < outlier_cell; cell += stride)
      pass.cells.push_back({cell, static_cast<uint16_t>(1 + cell % 40 * 1000)});
    pass.cells.push_back({outlier_cell, UINT16_MAX});
    std::string bytes;
    EncodePlan(quantizer, pass, NearestCells{1, 1, 7}, bytes);
    EXPECT_LE(bytes.size(), 130 + pass.cells.size());
    PassPlan decoded;
    std::optional<NearestCells> nearest_cells;
    ASSERT_TRUE(DecodePlan(bytes, quantizer, decoded, nearest_cells));
    EXPECT_EQ(nearest_cells, (NearestCells{1, 1, 7}));
    EXPECT_EQ(
        std::tie(decoded.threshold, decoded.coarse_margin, decoded.floor, decoded.fine_margin),
        std::tie(pass.threshold, pass.coarse_margin, pass.floor, pass.fine_margin));
    EXPECT_TRUE(std::ranges::equal(decoded.cells, pass.cells, [](auto left, auto right) {
      return left.cell == right.cell && left.bands == right.bands;
    })) << stride;

    ++pass.cells.back().cell;
    EncodePlan(quantizer, pass, std::nullopt, bytes);
    EXPECT_FALSE(DecodePlan(bytes, quantizer, decoded, nearest_cells)) << stride;
  }
}

std::vector<TestItem> MakeItemsWithHeavyTailedNorms() {
  std::vector<TestItem> items = MakeGaussianItems(30'000, 32, 1);
  const std::vector<float> exponents = MakeGaussianVector(items.size(), 2);
  for (size_t i = 0; i < items.size(); ++i) {
    for (float& value : items[i].vector) value *= std::exp(0.8F * exponents[i]);
  }
  return items;
}

// The parameter is the number of nodes. Several follow a router's plan.
class RejectedRowsTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint32_t kHitCount = 300;

  struct Measurement {
    double recall = 0;
    // Per sub-query.
    double pass_count = 0;
  };

  // Each query has the conditions of `query`, and its best `best_count` items in `omitted_ids`.
  Measurement MeasureQueries(SearchQuery query, uint32_t best_count = 0,
                             std::span<const uint64_t> SearchQuery::* omitted_ids = nullptr) const {
    Measurement measurement;
    for (const TestItem& item : queries_) {
      query.vector = item.vector;
      std::vector<uint64_t> ids;
      if (best_count > 0) {
        for (const Hit& hit :
             SearchByBruteForce(Metric::kDot, items_, {.vector = item.vector, .limit = best_count})
                 .hits)
          ids.push_back(hit.id);
        std::ranges::sort(ids);
        query.*omitted_ids = ids;
      }
      query.k = query.limit = kHitCount;
      const std::vector<Hit> expected = SearchByBruteForce(Metric::kDot, items_, query).hits;
      const SearchResult result = SearchNodes(query);
      EXPECT_EQ(std::ranges::adjacent_find(result.hits), result.hits.end());
      std::vector<Hit> found;
      std::ranges::set_intersection(result.hits, expected, std::back_inserter(found), RanksBefore);
      measurement.recall += static_cast<double>(found.size()) / kHitCount / queries_.size();
      measurement.pass_count +=
          static_cast<double>(result.round_count) / GetParam() / queries_.size();
    }
    return measurement;
  }

 private:
  SearchResult SearchNodes(SearchQuery query) const {
    query.calibration = &version_.parameters;
    query.merged_lists = version_.merged_lists;
    CatalogPlanner planner;
    if (GetParam() > 1) {
      if (planner.PlanQuery({version_.quantizer.get(), items_.size()}, query))
        query.plan = planner.GetPlan();
      query.limit = 3 * kHitCount / GetParam() / 2;
    }
    SearchResult result;
    for (const Segment* segment : version_.segments) {
      query.segments = {&segment, 1};
      MergeResults({.limit = kHitCount},
                   GetValue(Searcher().Search({&query, 1}, version_.quantizer.get())[0]), result);
    }
    return result;
  }

  const std::vector<TestItem> items_ = MakeItemsWithHeavyTailedNorms();
  const std::vector<TestItem> queries_ = MakeGaussianItems(40, 32, 4);
  const TestIvfVersion version_ = BuildTestIvfVersion(
      Metric::kDot, items_, MakeGaussianItems(900, 32, 3), GetParam(), 0.95, 16);
};

TEST_P(RejectedRowsTest, KeepsTheRecallAndAddsAPassOnlyForUnexpectedRejections) {
  const Measurement plain = MeasureQueries({});
  EXPECT_GE(plain.recall, 0.95);
  const Measurement blocked = MeasureQueries({}, 30, &SearchQuery::blocked_ids);
  EXPECT_GE(blocked.recall, plain.recall);
  EXPECT_LE(blocked.pass_count, plain.pass_count + 1.25);

  const Measurement excluded = MeasureQueries({}, 60, &SearchQuery::exclude_ids);
  EXPECT_GE(excluded.recall, plain.recall);
  EXPECT_LE(excluded.pass_count, plain.pass_count + 0.05);

  std::vector<uint64_t> uniform_ids;
  for (uint64_t id = 0; id < 30'000; id += 20) uniform_ids.push_back(id);
  const Measurement uniform = MeasureQueries({.blocked_ids = uniform_ids});
  EXPECT_GE(uniform.recall, 0.95);
  EXPECT_LE(uniform.pass_count, plain.pass_count + 0.05);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, RejectedRowsTest, ::testing::Values(1, 4));

// Each list of a part is shorter than a block, whose rows then differ widely in norm.
TEST(SmallPartTest, PlannedSearchKeepsItsRecallWithHeavyTailedNorms) {
  const std::vector<TestItem> items = MakeItemsWithHeavyTailedNorms();
  const TestIvfVersion version =
      BuildTestIvfVersion(Metric::kDot, items, MakeGaussianItems(900, 32, 3), 48, 0.95, 16);
  std::vector<std::shared_ptr<const MergedLists>> merged_lists;
  merged_lists.reserve(version.segments.size());
  for (const Segment* segment : version.segments)
    merged_lists.push_back(GetValue(MergedLists::Merge({&segment, 1}, version.quantizer.get())));
  CatalogPlanner planner;
  int planned_count = 0;
  double split_recall_sum = 0;
  double whole_recall_sum = 0;
  for (const TestItem& item : MakeGaussianItems(60, 32, 4)) {
    SearchQuery query = {.segments = version.segments,
                         .vector = item.vector,
                         .calibration = &version.parameters,
                         .k = 300,
                         .limit = 300,
                         .merged_lists = merged_lists};
    if (!planner.PlanQuery({version.quantizer.get(), items.size()}, query)) continue;
    ++planned_count;
    query.plan = planner.GetPlan();
    const std::vector<Hit> expected = SearchByBruteForce(Metric::kDot, items, query).hits;
    const auto measure_recall = [&] {
      std::vector<Hit> found;
      std::ranges::set_intersection(
          GetValue(Searcher().Search({&query, 1}, version.quantizer.get())[0]).hits, expected,
          std::back_inserter(found), RanksBefore);
      return static_cast<double>(found.size()) / query.k;
    };
    split_recall_sum += measure_recall();
    query.merged_lists = version.merged_lists;
    whole_recall_sum += measure_recall();
  }
  EXPECT_GE(planned_count, 50);
  EXPECT_GE(split_recall_sum / planned_count,
            std::max(0.95, whole_recall_sum / planned_count - 0.005));
}

}  // namespace
}  // namespace lockstep::index
