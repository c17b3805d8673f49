#include "index/testing/ivf_search_fixture.h"

#include <algorithm>
#include <map>

#include "index/searcher.h"

namespace lockstep::index {

TestCatalog BuildCatalog(Metric metric, std::vector<TestItem> items, uint32_t shard_count,
                         std::span<const TestItem> queries) {
  TestIvfVersion version = BuildTestIvfVersion(metric, items, queries, shard_count);
  return {std::move(items), std::move(version)};
}

const TestCatalog& GetTaggedCatalog(Metric metric) {
  static std::map<Metric, TestCatalog> catalogs;
  if (catalogs.contains(metric)) return catalogs.at(metric);
  std::vector<TestItem> items = MakeClusteredItems(kItemCount, kDimension, 1);
  std::ranges::sort(items, {}, [](const TestItem& item) { return item.vector[0]; });
  for (size_t i = 0; i < items.size(); ++i) {
    for (const size_t period : {2, 5, 1000}) {
      if (items[i].id % period == 0) items[i].tags.push_back(fmt::format("random-{}", period));
      if (i < items.size() / period) items[i].tags.push_back(fmt::format("correlated-{}", period));
    }
  }
  std::ranges::sort(items, {}, &TestItem::id);
  return catalogs[metric] =
             BuildCatalog(metric, std::move(items), 4, MakeClusteredItems(600, kDimension, 2));
}

SearchResult SearchCatalog(const TestCatalog& catalog, SearchQuery query,
                           float search_depth_factor) {
  query.segments = catalog.version.segments;
  query.calibration = &catalog.version.parameters;
  query.search_depth_factor = search_depth_factor;
  const Quantizer* const quantizer = catalog.version.quantizer.get();
  const auto search_on_every_instruction_set = [&] {
    SearchResult result = Searcher().Search({&query, 1}, quantizer).front().value();
    for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
      if (instruction_set == GetInstructionSet()) continue;
      EXPECT_EQ(Searcher(instruction_set).Search({&query, 1}, quantizer).front()->hits, result.hits)
          << GetInstructionSetName(instruction_set);
    }
    return result;
  };
  const SearchResult unmerged = search_on_every_instruction_set();
  query.merged_lists = catalog.version.merged_lists;
  const SearchResult merged = search_on_every_instruction_set();
  EXPECT_EQ(merged.hits.size(), unmerged.hits.size());
  const std::vector<Hit>& hits = merged.hits;
  EXPECT_EQ(std::ranges::adjacent_find(hits, std::not_fn(RanksBefore)), hits.end());
  for (const Hit& hit : hits) {
    const auto item = std::ranges::lower_bound(catalog.items, hit.id, {}, &TestItem::id);
    EXPECT_EQ(hit.score, ComputeQueryScore(catalog.version.schema.metric, query, item->vector));
  }
  return merged;
}

double MeasureRecall(const TestCatalog& catalog, const SearchQuery& query) {
  const std::vector<Hit> expected =
      SearchByBruteForce(catalog.version.schema.metric, catalog.items, query).hits;
  const std::vector<Hit> hits = SearchCatalog(catalog, query).hits;
  std::vector<Hit> unexpected;
  std::ranges::set_difference(hits, expected, std::back_inserter(unexpected), RanksBefore);
  if (!unexpected.empty()) EXPECT_LE(unexpected.front().score, expected.back().score);
  return static_cast<double>(hits.size() - unexpected.size()) / expected.size();
}

double MeasureMeanRecall(const TestCatalog& catalog, SearchQuery query, size_t query_count) {
  double sum = 0;
  for (const TestItem& item :
       MakeClusteredItems(query_count, catalog.version.schema.dimension, 3)) {
    query.vector = item.vector;
    sum += MeasureRecall(catalog, query);
  }
  return sum / query_count;
}

std::vector<TestItem> MakeSeparatedClusters(size_t count, uint32_t cluster_count, uint64_t seed) {
  const std::vector<TestItem> centres = MakeGaussianItems(cluster_count, 48, 1);
  std::vector<TestItem> items = MakeGaussianItems(count, 48, seed);
  for (TestItem& item : items) {
    std::ranges::transform(item.vector, centres[item.id % cluster_count].vector,
                           item.vector.begin(),
                           [](float noise, float centre) { return centre + noise / 2; });
  }
  return items;
}

}  // namespace lockstep::index
