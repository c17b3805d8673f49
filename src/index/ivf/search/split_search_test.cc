// The recall of a query that several nodes answer, each for its shards.

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "index/catalog_planner.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 32;
constexpr uint32_t kNodeCount = 4;
constexpr uint32_t kCellCount = 400;

class SplitSearchTest : public ::testing::TestWithParam<Metric> {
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

  // Returns the merged hits of one sub-query per shard, each with about the router's limit.
  static std::vector<Hit> SearchNodes(SearchQuery query) {
    const double share = static_cast<double>(query.k) / kNodeCount;
    query.limit = static_cast<uint32_t>(share + 4 * std::sqrt(share));
    query.calibration = &GetVersion().parameters;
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
    return hits;
  }

  // Searches as a router does.
  std::vector<Hit> SearchWithPlan(SearchQuery query) {
    query.calibration = &GetVersion().parameters;
    CatalogPlanner planner;
    if (planner.PlanQuery({GetVersion().quantizer.get(), GetItems().size()}, query)) {
      SearchQuery planned_query = query;
      planned_query.plan = planner.GetPlan();
      std::vector<Hit> hits = SearchNodes(planned_query);
      hits.resize(std::min<size_t>(hits.size(), query.k));
      if (planner.AcceptsHits(hits)) {
        ++accepted_plan_count_;
        return hits;
      }
      query.plan = kFailedPlan;
    }
    return SearchNodes(query);
  }

  // Blocks every other one of each query's `blocked_depth` best items. Returns the lower of the
  // recalls with and without a router's plan.
  double MeasureRecall(uint32_t k, uint32_t blocked_depth = 0) {
    size_t found_count = 0;
    size_t planned_found_count = 0;
    for (const TestItem& item : queries_) {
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
      const auto count_expected_hits = [&](const std::vector<Hit>& hits) {
        std::vector<Hit> found;
        std::ranges::set_intersection(hits, expected, std::back_inserter(found), RanksBefore);
        return found.size();
      };
      const SearchQuery query = {.vector = item.vector, .k = k, .blocked_ids = blocked_ids};
      found_count += count_expected_hits(SearchNodes(query));
      planned_found_count += count_expected_hits(SearchWithPlan(query));
    }
    return static_cast<double>(std::min(found_count, planned_found_count)) /
           static_cast<double>(k * queries_.size());
  }

  std::vector<TestItem> queries_ = MakeClusteredItems(60, kDimension, 3);
  size_t accepted_plan_count_ = 0;
};

TEST_P(SplitSearchTest, MeetsTheTargetRecall) {
  for (const uint32_t k : {100, 200, 300, 1000}) EXPECT_GE(MeasureRecall(k), 0.95) << "k " << k;
  EXPECT_GE(accepted_plan_count_, 3 * queries_.size());
}

TEST_P(SplitSearchTest, PlansSeveralVectorsAndChecksTheirMergedHits) {
  // If the best items are blocked, the plans end above the last hit.
  for (const uint32_t blocked_count : {0, 3000}) {
    size_t found_count = 0;
    accepted_plan_count_ = 0;
    for (const TestItem& item : queries_) {
      const std::vector<float> further_vectors =
          JoinVectors(MakeClusteredItems(1 + item.id % 3, kDimension, 100 + item.id));
      SearchQuery query = {.vector = item.vector,
                           .further_vectors = further_vectors,
                           .k = 300,
                           .limit = blocked_count};
      std::vector<uint64_t> blocked_ids;
      for (const Hit& hit : SearchByBruteForce(GetParam(), GetItems(), query).hits) {
        blocked_ids.push_back(hit.id);
      }
      std::ranges::sort(blocked_ids);
      query.blocked_ids = blocked_ids;
      query.limit = query.k;
      std::vector<Hit> found;
      std::ranges::set_intersection(SearchWithPlan(query),
                                    SearchByBruteForce(GetParam(), GetItems(), query).hits,
                                    std::back_inserter(found), RanksBefore);
      found_count += found.size();
    }
    EXPECT_GE(found_count, 0.95 * 300 * queries_.size()) << blocked_count;
    EXPECT_EQ(accepted_plan_count_ > queries_.size() / 2, blocked_count == 0)
        << accepted_plan_count_;
  }
}

TEST_P(SplitSearchTest, HoldsRecallForTheMeanOfTwoQueries) {
  for (size_t i = 1; i < queries_.size(); ++i) {
    std::vector<float>& vector = queries_[i - 1].vector;
    std::ranges::transform(vector, queries_[i].vector, vector.begin(),
                           [](float left, float right) { return (left + right) / 2; });
  }
  EXPECT_GE(MeasureRecall(300), 0.95);
}

TEST_P(SplitSearchTest, HoldsRecallWhenTheBestItemsAreBlocked) {
  for (const uint32_t blocked_depth : {20, 60, 200, 600}) {
    EXPECT_GE(MeasureRecall(300, blocked_depth), 0.95) << blocked_depth;
  }
}

INSTANTIATE_TEST_SUITE_P(AllMetrics, SplitSearchTest,
                         ::testing::Values(Metric::kDot, Metric::kCosine, Metric::kL2),
                         [](const auto& info) { return std::string(GetMetricName(info.param)); });

}  // namespace
}  // namespace lockstep::index
