// Measures the recall, the work and the CPU time of ivf searches in one thread, without a service.
// Its flags replace the choices of training and of the node, to show what each is worth.
//
//   build/release/ivf_benchmark DIRECTORY [--metric dot] [--filters] [--no-merge] ...

#include <oneapi/tbb/parallel_for.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>
#include <random>

#include "catalog.h"
#include "common/process.h"
#include "index/filter/id_set.h"
#include "index/ivf/calibration/calibration.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/searcher.h"
#include "manifest/id_hash.h"

namespace lockstep::experiments {
namespace {

struct Options {
  CatalogOptions catalog;
  std::vector<uint32_t> ks = {300};
  std::vector<size_t> batch_sizes = {1};
  size_t checked_count = 200;
  size_t timed_count = 4096;
  size_t calibrated_shard_count = 0;
  bool measures_unusual_queries = false;
  bool skips_merge = false;
  index::IvfOptions search;
};

class Benchmark {
 public:
  Benchmark(const Options& options, const Catalog& catalog)
      : options_(options),
        catalog_(catalog),
        searcher_(index::GetInstructionSet(), options.search) {
    const size_t shard_count = options.calibrated_shard_count > 0 ? options.calibrated_shard_count
                                                                  : catalog.segments.size();
    const index::Calibration calibration =
        index::CalibrateIndex(
            {.quantizer = catalog.quantizer.get(),
             .segments = std::span(catalog.segments).first(shard_count),
             .item_segment_count = shard_count,
             .row_fraction = static_cast<double>(shard_count) / catalog.segments.size(),
             .queries = {catalog.calibration_queries, catalog.schema.dimension},
             .target_recall = 0.95})
            .value();
    const index::CalibratedParameters parameters =
        index::ParseCalibration(calibration.bytes).value();
    for (const auto& levels : {parameters.vector_queries.levels, parameters.item_queries.levels}) {
      for (const index::SearchParameters& level : levels) {
        fmt::print("({:.3f} {:.2f} {:.1f} {:.2f}%) ", level.miss_tolerance, level.spread_factor,
                   level.coarse_offset, 100 * level.scanned_fraction);
      }
      fmt::print("tolerance, spread factor, coarse offset and rows by k\n");
    }
    std::fflush(stdout);
    planner_ = catalog.quantizer->CreatePlanner(calibration.bytes).value();
    if (!options.skips_merge)
      merged_lists_.push_back(index::MergedLists::Merge(catalog.segments).value());
  }

  // The following cases search for these row-major `vectors`.
  void SetQueries(std::vector<float> vectors, bool are_items) {
    queries_ = std::move(vectors);
    are_items_ = are_items;
  }

  // `query` has the limit and the conditions.
  void MeasureCase(std::string_view name, index::SearchQuery query) {
    query.segments = catalog_.segments;
    query.merged_lists = merged_lists_;
    fmt::print("{:16} k={:<4} ", name, query.limit);
    if (options_.checked_count > 0) PrintRecall(query);
    for (size_t i = 0; i < options_.batch_sizes.size(); ++i)
      PrintTime(query, options_.batch_sizes[i], /*prints_work=*/i == 0);
    fmt::print("\n");
    std::fflush(stdout);
  }

 private:
  std::span<const float> GetVector(size_t query_index) const {
    const index::MatrixView queries = {queries_, catalog_.schema.dimension};
    return queries.GetRow(query_index % queries.GetRowCount());
  }

  std::string PlanQuery(const index::SearchQuery& query) const {
    const index::PlanRequest request = {.vector = query.vector,
                                        .k = query.limit,
                                        .filter = query.filter,
                                        .is_item_vector = are_items_};
    return planner_->PlanQueries({&request, 1}).front().bytes;
  }

  void PrintRecall(const index::SearchQuery& conditions) const {
    std::vector<double> recalls(options_.checked_count);
    tbb::parallel_for(size_t{0}, recalls.size(), [&](size_t i) {
      index::SearchQuery query = conditions;
      query.vector = GetVector(i);
      const std::string plan = PlanQuery(query);
      query.plan = plan;
      index::Searcher searcher(index::GetInstructionSet(), options_.search);
      const std::vector<index::Hit> hits =
          searcher.Search({&query, 1}, catalog_.quantizer.get())[0].value().hits;
      query.is_brute_force = true;
      const std::vector<index::Hit> expected =
          searcher.Search({&query, 1}, nullptr)[0].value().hits;
      const auto is_expected = [&](const index::Hit& hit) {
        return hit.score >= expected.back().score;
      };
      recalls[i] = static_cast<double>(std::ranges::count_if(hits, is_expected)) / expected.size();
    });
    std::ranges::sort(recalls);
    fmt::print("recall {:.3f} p1 {:.2f}  ",
               std::accumulate(recalls.begin(), recalls.end(), 0.0) / recalls.size(),
               recalls[recalls.size() / 100]);
  }

  void PrintTime(const index::SearchQuery& conditions, size_t batch_size, bool prints_work) {
    std::vector<index::SearchQuery> queries(batch_size, conditions);
    std::vector<std::string> plans(batch_size);
    const size_t count = options_.timed_count / batch_size * batch_size;
    index::SearchResult work;
    const Duration start_time = GetThreadCpuTime();
    for (size_t first = 0; first < count; first += batch_size) {
      for (size_t i = 0; i < batch_size; ++i) {
        queries[i].vector = GetVector(first + i);
        queries[i].plan = plans[i] = PlanQuery(queries[i]);
      }
      for (const auto& result : searcher_.Search(queries, catalog_.quantizer.get())) {
        work.scanned_row_count += result.value().scanned_row_count;
        work.refined_row_count += result->refined_row_count;
        work.rescored_row_count += result->rescored_row_count;
        work.probed_cell_count += result->probed_cell_count;
      }
    }
    const double seconds = ToSeconds(GetThreadCpuTime() - start_time);
    if (prints_work) {
      fmt::print("rows {:7} cells {:5} refined {:5} rescored {:5} ", work.scanned_row_count / count,
                 work.probed_cell_count / count, work.refined_row_count / count,
                 work.rescored_row_count / count);
    }
    fmt::print(" {:5.0f} us at {}", 1e6 * seconds / count, batch_size);
  }

  const Options& options_;
  const Catalog& catalog_;
  std::unique_ptr<index::QueryPlanner> planner_;
  std::vector<std::shared_ptr<const index::MergedLists>> merged_lists_;
  index::Searcher searcher_;
  std::vector<float> queries_;
  bool are_items_ = false;
};

void MeasureFilters(const Catalog& catalog, uint32_t k, Benchmark& benchmark) {
  for (const std::string_view kind : {"random", "correlated", "unusual"}) {
    for (const double percentage : kTagPercentages) {
      const index::TagFilter filter = {.all_of = {fmt::format("{}-{}", kind, percentage)}};
      benchmark.MeasureCase(filter.all_of.front(), {.limit = k, .filter = &filter});
    }
  }
  for (const uint64_t percentage : {20, 90}) {
    std::vector<uint64_t> blocked_ids;
    for (uint64_t id = 0; id < catalog.row_count; ++id) {
      if (manifest::GetSamplingHash(id + 1) % 100 < percentage) blocked_ids.push_back(id);
    }
    const index::IdSet id_set(blocked_ids);
    benchmark.MeasureCase(fmt::format("blocked-{}", percentage),
                          {.limit = k, .blocked_ids = blocked_ids, .blocked_id_set = &id_set});
  }
}

// These resemble neither the sample queries nor the items.
void MeasureUnusualQueries(const Catalog& catalog, uint32_t k, Benchmark& benchmark) {
  const size_t dimension = catalog.schema.dimension;
  std::vector<float> shuffled = catalog.queries;
  std::vector<float> negated = catalog.queries;
  std::vector<float> averaged = catalog.queries;
  std::mt19937_64 random(1);
  for (size_t first = 0; first < shuffled.size(); first += dimension)
    std::ranges::shuffle(std::span(shuffled).subspan(first, dimension), random);
  for (float& value : negated) value = -value;
  for (size_t i = 0; i + dimension < averaged.size(); ++i)
    averaged[i] = (averaged[i] + averaged[i + dimension]) / 2;
  for (const auto& [name, vectors] :
       {std::pair{"shuffled", &shuffled}, {"negated", &negated}, {"averaged", &averaged}}) {
    for (const bool are_items : {false, true}) {
      benchmark.SetQueries(*vectors, are_items);
      benchmark.MeasureCase(fmt::format("{}{}", name, are_items ? "-item" : ""), {.limit = k});
    }
  }
}

int RunBenchmark(int argc, char** argv) {
  Options options;
  CLI::App app("Measures ivf searches");
  app.add_option("directory", options.catalog.directory)->required();
  app.add_option("--metric", options.catalog.metric);
  app.add_option("--shards", options.catalog.shard_count);
  app.add_flag("--float16", options.catalog.uses_float16);
  app.add_option("--quantizer-file", options.catalog.quantizer_file);
  app.add_option("--cells", options.catalog.training.cell_count);
  app.add_option("--coarse-dimension", options.catalog.training.coarse_dimension);
  app.add_option("--query-metric", options.catalog.training.uses_query_metric);
  app.add_option("--total-items", options.catalog.training.total_row_count,
                 "Trains as for a larger catalog");
  app.add_option("--calibrated-shards", options.calibrated_shard_count);
  app.add_option("--k", options.ks);
  app.add_option("--batch-sizes", options.batch_sizes);
  app.add_option("--checked-queries", options.checked_count);
  app.add_option("--timed-queries", options.timed_count);
  app.add_flag("--filters", options.catalog.has_tags);
  app.add_flag("--unusual-queries", options.measures_unusual_queries);
  app.add_flag("--no-merge", options.skips_merge);
  app.add_flag("--share-reads", options.search.shares_reads);
  app.add_flag("--no-coarse-codes", options.search.skips_coarse_codes);
  CLI11_PARSE(app, argc, argv);
  const Catalog catalog = BuildCatalog(options.catalog);
  Benchmark benchmark(options, catalog);
  for (const uint32_t k : options.ks) {
    benchmark.SetQueries(catalog.queries, false);
    benchmark.MeasureCase("unfiltered", {.limit = k});
    if (options.catalog.has_tags) MeasureFilters(catalog, k, benchmark);
    if (options.measures_unusual_queries) MeasureUnusualQueries(catalog, k, benchmark);
  }
  return 0;
}

}  // namespace
}  // namespace lockstep::experiments

int main(int argc, char** argv) { return lockstep::experiments::RunBenchmark(argc, argv); }
