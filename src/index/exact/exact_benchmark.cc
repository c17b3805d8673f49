// The CPU time of the exact search on one core. LOCKSTEP_INSTRUCTION_SET selects the kernels.

#include <benchmark/benchmark.h>

#include <limits>
#include <optional>
#include <vector>

#include "index/exact/exact_index.h"
#include "index/exact/scan_kernel.h"
#include "index/searcher.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

// 12 segments hold 154 MB of codes at dimension 128, which no cache keeps.
constexpr size_t kSegmentCount = 12;
constexpr size_t kValuesPerSegment = 100'000 * 128;
constexpr size_t kQueryCount = 1024;

enum class Shape : uint8_t { kGaussian, kFarFromOrigin, kOutliers, kIdentical };

struct CatalogOptions {
  Metric metric = Metric::kDot;
  uint32_t dimension = 128;
  Shape shape = Shape::kGaussian;

  bool operator==(const CatalogOptions&) const = default;
};

struct Catalog {
  CatalogOptions options;
  std::vector<TestSegment> shards;
  std::vector<const Segment*> segments;
  std::vector<TestItem> queries;
  size_t row_count = 0;
};

void ApplyShape(Shape shape, TestItem& item) {
  for (float& value : item.vector) {
    if (shape == Shape::kFarFromOrigin) value += 10'000;
    if (shape == Shape::kOutliers && item.id % 1000 == 0) value *= 10'000;
    if (shape == Shape::kIdentical) value = 1;
  }
}

Catalog BuildCatalog(const CatalogOptions& options) {
  Catalog catalog = {.options = options};
  for (uint32_t shard = 0; shard < kSegmentCount; ++shard) {
    std::vector<TestItem> items = MakeGaussianItems(kValuesPerSegment / options.dimension,
                                                    options.dimension, shard, catalog.row_count);
    for (TestItem& item : items) {
      ApplyShape(options.shape, item);
      for (const int divisor : {2, 50, 1000}) {
        if (item.id % divisor == 0) item.tags.push_back(fmt::format("1/{}", divisor));
      }
    }
    catalog.shards.push_back(
        BuildTestSegment({.metric = options.metric, .dimension = options.dimension}, items, shard));
    catalog.segments.push_back(catalog.shards.back().segment.get());
    catalog.row_count += items.size();
  }
  catalog.queries = MakeGaussianItems(kQueryCount, options.dimension, kSegmentCount);
  for (TestItem& query : catalog.queries) ApplyShape(options.shape, query);
  return catalog;
}

// Keeps the latest catalog only, to bound the memory.
const Catalog& GetCatalog(const CatalogOptions& options) {
  static std::optional<Catalog> catalog;
  if (!catalog || catalog->options != options) {
    catalog.reset();
    catalog = BuildCatalog(options);
  }
  return *catalog;
}

void ReportRate(benchmark::State& state, const std::string& name, double count_per_iteration) {
  state.counters[name] = {count_per_iteration, benchmark::Counter::kIsIterationInvariantRate};
}

// Searches all segments with the fields of `query`. Argument 0 is the batch size.
void MeasureSearch(benchmark::State& state, const CatalogOptions& options, SearchQuery query) {
  const Catalog& catalog = GetCatalog(options);
  query.segments = catalog.segments;
  std::vector<SearchQuery> batch(state.range(0), query);
  Searcher searcher;
  size_t next_query = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    for (SearchQuery& element : batch) {
      element.vector = catalog.queries[next_query++ % kQueryCount].vector;
    }
    benchmark::DoNotOptimize(searcher.Search(batch, nullptr));
  }
  ReportRate(state, "queries", batch.size());
  ReportRate(state, "MAC", batch.size() * catalog.row_count * options.dimension);
}

// The roofline: the kernel on one cached tile, without a match.
void MeasureKernel(benchmark::State& state) {
  constexpr uint32_t kDimension = 128;
  const size_t query_count = state.range(0);
  const std::vector<TestItem> items = MakeGaussianItems(kTileRowCount, kDimension, 1);
  const TestSegment shard = BuildTestSegment({.dimension = kDimension}, items);
  const std::vector<int8_t> query_codes(query_count * kDimension, 37);
  const std::vector<int32_t> thresholds(query_count, std::numeric_limits<int32_t>::max());
  std::vector<TileMatch> matches(query_count);
  const uint8_t* const tile = shard.segment->GetExactIndex().GetTileCodes(0);
  const TileScan scan = {.tile = tile,
                         .later_tile = tile,
                         .group_count = GetGroupCount(kDimension),
                         .query_count = query_count,
                         .query_codes = query_codes.data(),
                         .thresholds = thresholds.data()};
  const ScanKernel kernel = GetScanKernel(GetInstructionSet());
  for ([[maybe_unused]] const auto iteration : state) {
    benchmark::DoNotOptimize(kernel.scan_tile(scan, matches.data()));
  }
  ReportRate(state, "MAC", query_count * kTileRowCount * kDimension);
}
BENCHMARK(MeasureKernel)->Arg(96);

void MeasureBatch(benchmark::State& state) {
  MeasureSearch(state, {}, {.limit = static_cast<uint32_t>(state.range(1))});
}
BENCHMARK(MeasureBatch)
    ->ArgNames({"batch", "limit"})
    ->ArgsProduct({{1, 4, 8, 16, 32, 64, 128}, {110}})
    ->ArgsProduct({{64}, {10, 300, 1000, 10'000}});

void MeasureFilter(benchmark::State& state) {
  const TagFilter filter = {.all_of = {fmt::format("1/{}", state.range(1))}};
  MeasureSearch(state, {}, {.limit = 110, .filter = &filter});
}
BENCHMARK(MeasureFilter)->ArgNames({"batch", "one_in"})->ArgsProduct({{64}, {2, 50, 1000}});

// A million ids, of which every tenth id of the catalog is one.
void MeasureBlocklist(benchmark::State& state) {
  std::vector<uint64_t> ids(1'000'000);
  for (size_t i = 0; i < ids.size(); ++i) ids[i] = i * 10;
  MeasureSearch(state, {}, {.limit = 110, .blocked_ids = ids});
}
BENCHMARK(MeasureBlocklist)->Arg(64);

void MeasureCatalog(benchmark::State& state, const CatalogOptions& options) {
  MeasureSearch(state, options, {.limit = 110});
}
BENCHMARK_CAPTURE(MeasureCatalog, dimension_100, {.dimension = 100})->Arg(64);
BENCHMARK_CAPTURE(MeasureCatalog, dimension_768, {.dimension = 768})->Arg(64);
BENCHMARK_CAPTURE(MeasureCatalog, cosine, {.metric = Metric::kCosine})->Arg(64);
BENCHMARK_CAPTURE(MeasureCatalog, l2, {.metric = Metric::kL2})->Arg(64);
BENCHMARK_CAPTURE(MeasureCatalog, l2_far, {Metric::kL2, 128, Shape::kFarFromOrigin})->Arg(64);
BENCHMARK_CAPTURE(MeasureCatalog, l2_outliers, {Metric::kL2, 128, Shape::kOutliers})->Arg(64);
BENCHMARK_CAPTURE(MeasureCatalog, identical, {.shape = Shape::kIdentical})->Arg(64);

}  // namespace
}  // namespace lockstep::index
