#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "common/testing/assertions.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 32;
constexpr uint32_t kNodeCount = 4;
constexpr uint32_t kCellCount = 400;
// Calibration then prefers chosen lists, whatever they cost.
constexpr float kPlannedNodeCount = 1000;

class ListPlannerTest : public ::testing::TestWithParam<Metric> {
 protected:
  static const std::vector<TestItem>& GetItems() {
    static const std::vector<TestItem> kItems = MakeClusteredItems(20'000, kDimension, 1);
    return kItems;
  }

  static const TestIvfVersion& GetVersion() {
    static std::map<Metric, TestIvfVersion> versions;
    if (!versions.contains(GetParam())) {
      versions[GetParam()] =
          BuildTestIvfVersion(GetParam(), GetItems(), MakeClusteredItems(600, kDimension, 2),
                              kNodeCount, 0.95, kCellCount);
    }
    return versions.at(GetParam());
  }

  static QueryPlan PlanQuery(const PlanRequest& request) {
    return GetVersion().planner->PlanQueries({&request, 1}).front();
  }

  // Returns the merged hits of one sub-query per shard.
  static std::vector<Hit> SearchNodes(SearchQuery query, std::string_view plan,
                                      float minimum_score) {
    query.plan = plan;
    query.minimum_score = minimum_score;
    query.merged_lists = GetVersion().merged_lists;
    std::vector<Hit> hits;
    for (const Segment* segment : GetVersion().segments) {
      SearchQuery sub_query = query;
      sub_query.segments = {&segment, 1};
      std::ranges::copy(
          GetValue(Searcher().Search({&sub_query, 1}, GetVersion().quantizer.get())[0]).hits,
          std::back_inserter(hits));
    }
    std::ranges::sort(hits, RanksBefore);
    hits.resize(std::min<size_t>(hits.size(), query.limit));
    return hits;
  }

  // Searches as a router does, after blocking every other one of each query's `blocked_depth` best
  // items.
  double MeasureRecall(std::span<const TestItem> queries, uint32_t k, uint32_t blocked_depth = 0) {
    size_t found_count = 0;
    first_round_count_ = 0;
    for (const TestItem& item : queries) {
      std::vector<uint64_t> blocked_ids;
      std::vector<Hit> expected;
      const std::vector<Hit> best =
          SearchByBruteForce(GetParam(), GetItems(),
                             {.vector = item.vector, .limit = k + blocked_depth})
              .hits;
      for (size_t rank = 0; rank < best.size(); ++rank) {
        if (rank < blocked_depth && rank % 2 == 0) {
          blocked_ids.push_back(best[rank].id);
        } else if (expected.size() < k) {
          expected.push_back(best[rank]);
        }
      }
      std::ranges::sort(blocked_ids);
      const SearchQuery query = {.vector = item.vector, .limit = k, .blocked_ids = blocked_ids};
      const QueryPlan plan =
          PlanQuery({.vector = item.vector, .k = k, .node_count = kPlannedNodeCount});
      std::vector<Hit> hits;
      if (!plan.first_round_bytes.empty())
        hits = SearchNodes(query, plan.first_round_bytes, plan.minimum_score);
      first_round_count_ += hits.size() == k ? 1 : 0;
      if (hits.size() < k) hits = SearchNodes(query, plan.bytes, query.minimum_score);
      std::vector<Hit> found;
      std::ranges::set_intersection(hits, expected, std::back_inserter(found), RanksBefore);
      found_count += found.size();
    }
    return static_cast<double>(found_count) / static_cast<double>(k * queries.size());
  }

  std::vector<TestItem> queries_ = MakeClusteredItems(60, kDimension, 3);
  // The queries of the last MeasureRecall that their chosen lists answered.
  size_t first_round_count_ = 0;
};

TEST_P(ListPlannerTest, MeetsTheTargetRecallInOneRound) {
  for (const uint32_t k : {100, 200, 300, 1000}) {
    EXPECT_GE(MeasureRecall(queries_, k), 0.95) << "k " << k;
    // Calibration may find fewer hits too unpredictable.
    if (k >= 300) EXPECT_GE(first_round_count_, queries_.size() - 2) << "k " << k;
  }
}

TEST_P(ListPlannerTest, HoldsRecallForTheMeanOfTwoQueries) {
  for (size_t i = 1; i < queries_.size(); ++i) {
    std::vector<float>& vector = queries_[i - 1].vector;
    std::ranges::transform(vector, queries_[i].vector, vector.begin(),
                           [](float left, float right) { return (left + right) / 2; });
  }
  EXPECT_GE(MeasureRecall(queries_, 300), 0.95);
}

TEST_P(ListPlannerTest, HoldsRecallWhenTheBestItemsAreBlocked) {
  for (const uint32_t blocked_depth : {20, 60, 200, 600}) {
    EXPECT_GE(MeasureRecall(queries_, 300, blocked_depth), 0.95) << blocked_depth;
  }
}

TEST_P(ListPlannerTest, LeavesTheListsToTheNodesUnlessTheRequestIsCalibrated) {
  const std::span<const float> vector = queries_.front().vector;
  const TagFilter filter = {.all_of = {"tag"}};
  for (const PlanRequest& request : std::vector<PlanRequest>{
           {.vector = vector, .k = 300},
           {.vector = vector, .k = 5, .node_count = kPlannedNodeCount},
           {.vector = vector, .k = 2000, .node_count = kPlannedNodeCount},
           {.vector = vector, .k = 300, .filter = &filter, .node_count = kPlannedNodeCount},
           {.vector = vector, .k = 300, .is_item_vector = true, .node_count = kPlannedNodeCount}}) {
    EXPECT_EQ(PlanQuery(request).first_round_bytes, "");
  }
}

TEST_P(ListPlannerTest, RefusesRepeatedAndUnknownCells) {
  for (const uint16_t second_cell : {5, 4, 60'000}) {
    const std::string plan = SerializeSearchPlan(
        {.parameters = {.fine_margin = 2}, .planned_cells = {{5, 1, 0}, {second_cell, 1, 0}}});
    const SearchQuery query = {.segments = GetVersion().segments,
                               .vector = queries_.front().vector,
                               .plan = plan,
                               .limit = 10};
    EXPECT_THAT(Searcher().Search({&query, 1}, GetVersion().quantizer.get()).front(),
                HasError(absl::StatusCode::kInvalidArgument, "is not valid for a quantizer"));
  }
}

TEST_P(ListPlannerTest, PausesASearchThatIsOutOfDistributionEarlier) {
  SearchPlan plan;
  const std::span<const float> vector = queries_.front().vector;
  ASSERT_TRUE(ParseSearchPlan(PlanQuery({vector, 300}).bytes, kCellCount, plan).ok());
  for (const bool is_out_of_distribution : {false, true}) {
    plan.is_out_of_distribution = is_out_of_distribution;
    const std::string bytes = SerializeSearchPlan(plan);
    SearchQuery query = {.segments = GetVersion().segments,
                         .vector = vector,
                         .plan = bytes,
                         .limit = 300,
                         .merged_lists = GetVersion().merged_lists};
    const Quantizer* const quantizer = GetVersion().quantizer.get();
    query.max_scanned_row_count = 2 * Searcher().Search({&query, 1}, quantizer)[0]->GetCost();
    EXPECT_EQ(Searcher().Search({&query, 1}, quantizer)[0].ok(), !is_out_of_distribution);
  }
}

INSTANTIATE_TEST_SUITE_P(AllMetrics, ListPlannerTest,
                         ::testing::Values(Metric::kDot, Metric::kCosine, Metric::kL2),
                         [](const auto& info) { return std::string(GetMetricName(info.param)); });

}  // namespace
}  // namespace lockstep::index
