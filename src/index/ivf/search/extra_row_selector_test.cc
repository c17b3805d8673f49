#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "index/ivf/planning/list_planner.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 64;
constexpr uint32_t kLimit = 10;

// Item i is `centres[i % centres.size()]` plus noise of `deviation`.
std::vector<TestItem> MakeNearItems(std::span<const TestItem> centres, size_t count,
                                    float deviation, uint64_t seed) {
  std::vector<TestItem> items = MakeGaussianItems(count, kDimension, seed);
  for (TestItem& item : items) {
    std::ranges::transform(item.vector, centres[item.id % centres.size()].vector,
                           item.vector.begin(),
                           [&](float noise, float centre) { return centre + deviation * noise; });
  }
  return items;
}

struct Recalls {
  double calibrated = 0;
  double complete = 0;
};

// Returns the mean recalls without and with the extra rounds. Also checks that these rounds repeat
// no hit, lose none, and give the same hits after a pause.
Recalls MeasureRecalls(const TestIvfVersion& version, std::span<const TestItem> items,
                       std::span<const TestItem> queries, bool has_chosen_lists) {
  const SearchParameters parameters =
      GetValue(ParseCalibration(version.calibration.bytes)).vector_queries.levels.front();
  Recalls recalls;
  for (const TestItem& item : queries) {
    ListPlanner planner;
    SearchPlan plan = planner.StartQuery(*version.quantizer, item.vector, parameters, kLimit);
    if (has_chosen_lists) planner.ChooseLists(kLimit, plan);
    const std::string plan_bytes = SerializeSearchPlan(plan);
    SearchQuery query = {.segments = version.segments,
                         .vector = item.vector,
                         .plan = plan_bytes,
                         .limit = kLimit,
                         .merged_lists = version.merged_lists};
    const float min_score = SearchByBruteForce(Metric::kDot, items, query).hits.back().score;
    const auto run_search = [&] {
      return Searcher().Search({&query, 1}, version.quantizer.get()).front();
    };
    const auto get_recall = [&](const SearchResult& result) {
      return static_cast<double>(std::ranges::count_if(
                 result.hits, [&](const Hit& hit) { return hit.score >= min_score; })) /
             kLimit;
    };
    query.skips_extra_rounds = true;
    const SearchResult calibrated = GetValue(run_search());
    query.skips_extra_rounds = false;
    const SearchResult complete = GetValue(run_search());
    EXPECT_EQ(std::ranges::adjacent_find(complete.hits, std::not_fn(RanksBefore)),
              complete.hits.end());
    EXPECT_GE(get_recall(complete), get_recall(calibrated));
    EXPECT_LE(complete.scanned_row_count, items.size());
    recalls.calibrated += get_recall(calibrated) / queries.size();
    recalls.complete += get_recall(complete) / queries.size();

    std::shared_ptr<IvfSearch> paused_search;
    query.paused_search = &paused_search;
    query.max_scanned_row_count = calibrated.GetCost();
    absl::StatusOr<SearchResult> resumed = run_search();
    query.max_scanned_row_count = SearchQuery().max_scanned_row_count;
    if (!resumed.ok()) resumed = run_search();
    EXPECT_EQ(GetValue(resumed).hits, complete.hits);
  }
  return recalls;
}

TEST(ExtraRowSelectorTest, FindsTheVariantsNextToAQuery) {
  const std::vector<TestItem> topics = MakeGaussianItems(60, kDimension, 1);
  const std::vector<TestItem> products = MakeNearItems(topics, 40, 0.5F, 2);
  std::vector<TestItem> items = MakeNearItems(topics, 18'000, 0.5F, 3);
  std::ranges::copy(MakeNearItems(products, 12 * products.size(), 0.1F, 4), items.begin());
  const TestIvfVersion version =
      BuildTestIvfVersion(Metric::kDot, items, MakeNearItems(topics, 600, 0.5F, 5), 2);
  const std::vector<TestItem> queries = MakeNearItems(products, products.size(), 0.14F, 6);
  for (const bool has_chosen_lists : {false, true}) {
    const Recalls recalls = MeasureRecalls(version, items, queries, has_chosen_lists);
    EXPECT_LT(recalls.calibrated, 0.95) << has_chosen_lists;
    EXPECT_GE(recalls.complete, 0.99) << has_chosen_lists;
  }
}

}  // namespace
}  // namespace lockstep::index
