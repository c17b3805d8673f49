// Small ivf catalogs, and searches of them that are checked against a brute-force search.

#pragma once

#include <gtest/gtest.h>

#include <span>
#include <vector>

#include "index/testing/test_ivf_version.h"

namespace lockstep::index {

inline constexpr uint32_t kDimension = 32;
inline constexpr size_t kItemCount = 20'000;

struct TestCatalog {
  std::vector<TestItem> items;
  TestIvfVersion version;
};

TestCatalog BuildCatalog(Metric metric, std::vector<TestItem> items, uint32_t shard_count,
                         std::span<const TestItem> queries);

// "random-N" and "correlated-N" each mark one item in N.
const TestCatalog& GetTaggedCatalog(Metric metric);

// Completes `query`, and checks that all instruction sets give one result. Returns it, after
// checking that it is ordered and has true scores.
SearchResult SearchCatalog(const TestCatalog& catalog, SearchQuery query,
                           float search_depth_factor = 1);

// Also checks that no hit is better than the true ones, which an omitted item's would be.
double MeasureRecall(const TestCatalog& catalog, const SearchQuery& query);

double MeasureMeanRecall(const TestCatalog& catalog, SearchQuery query, size_t query_count);

// Item i is in cluster i % `cluster_count`.
std::vector<TestItem> MakeSeparatedClusters(size_t count, uint32_t cluster_count, uint64_t seed);

// ivf_search_test.cc instantiates it for every metric.
class IvfSearchTest : public ::testing::TestWithParam<Metric> {
 protected:
  const TestCatalog& GetCatalog() { return GetTaggedCatalog(GetParam()); }

  std::vector<float> vector_ = MakeClusteredItems(1, kDimension, 4).front().vector;
};

}  // namespace lockstep::index
