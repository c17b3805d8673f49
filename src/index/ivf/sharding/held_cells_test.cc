#include "index/ivf/sharding/held_cells.h"

#include <algorithm>

#include "common/testing/assertions.h"
#include "index/ivf/format/ivf_quantizer.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 32;
constexpr uint32_t kCellCount = 200;
constexpr uint32_t kShardCount = 8;

TestIvfVersion BuildVersion(std::span<const TestItem> items) {
  return BuildTestIvfVersion(Metric::kL2, items, MakeClusteredItems(200, kDimension, 2),
                             kShardCount, 0.95, kCellCount);
}

HeldCells FindCells(const TestIvfVersion& version, size_t shard_count) {
  HeldCells cells;
  cells.FindCells(std::span(version.segments).first(shard_count),
                  static_cast<const IvfQuantizer&>(*version.quantizer).GetModel().GetCellCount());
  return cells;
}

TEST(HeldCellsTest, RandomShardsHoldEveryCell) {
  EXPECT_FALSE(FindCells(BuildVersion(MakeClusteredItems(16'000, kDimension, 1)), 1).IsSubset());
}

TEST(HeldCellsTest, AShardOfOneRegionIsSearchedInItsOwnCells) {
  std::vector<TestItem> items = MakeClusteredItems(32'000, kDimension, 1);
  std::ranges::sort(items, {}, [](const TestItem& item) { return item.vector[0]; });
  const TestIvfVersion version = BuildVersion(items);
  const HeldCells cells = FindCells(version, 1);
  ASSERT_TRUE(cells.IsSubset());
  EXPECT_FALSE(FindCells(version, kShardCount).IsSubset());

  // Most of the queries are far from the shard.
  Searcher searcher;
  size_t found_count = 0;
  constexpr uint32_t kK = 30;
  const std::vector<TestItem> queries = MakeClusteredItems(100, kDimension, 3);
  for (const TestItem& item : queries) {
    const QueryPlan plan = version.planner->PlanQueries({{PlanRequest{item.vector, kK}}}).front();
    std::array<SearchQuery, 2> searches;
    searches.fill({.segments = std::span(version.segments).first(1),
                   .vector = item.vector,
                   .plan = plan.bytes,
                   .limit = kK});
    searches[1].is_brute_force = true;
    const auto results = searcher.Search(searches, version.quantizer.get());
    ASSERT_OK(results[0]);
    EXPECT_LE(results[0]->probed_cell_count, cells.GetCount());
    found_count += std::ranges::count_if(results[0]->hits, [&](const Hit& hit) {
      return hit.score >= results[1]->hits.back().score;
    });
  }
  EXPECT_GE(found_count, 0.93 * kK * queries.size());
}

}  // namespace
}  // namespace lockstep::index
