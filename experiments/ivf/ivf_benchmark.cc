// Measures the recall, the work and the CPU time of ivf searches without a service.
// Its flags replace the choices of training and of the node, to show what each is worth.
//
//   build/release/ivf_benchmark DIRECTORY [--metric dot] [--filters] [--no-merge] ...

#include <oneapi/tbb/parallel_for.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <thread>

#include "catalog.h"
#include "common/process.h"
#include "index/filter/id_set.h"
#include "index/ivf/calibration/calibration.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/query_planner.h"
#include "index/searcher.h"
#include "manifest/id_hash.h"

namespace lockstep::experiments {
namespace {

struct Options {
  CatalogOptions catalog;
  std::vector<uint32_t> ks = {300};
  // A query is divided among this many sub-queries, as among nodes.
  std::vector<size_t> node_counts = {1};
  size_t thread_count = 1;
  // The shards that share merged lists.
  size_t group_size = 48;
  float search_depth_factor = 1;
  size_t checked_count = 200;
  size_t timed_count = 4096;
  size_t calibrated_shard_count = 48;
  bool measures_unusual_queries = false;
  bool skips_merge = false;
};

class Benchmark {
 public:
  Benchmark(const Options& options, const Catalog& catalog) : options_(options), catalog_(catalog) {
    const std::string calibration = LoadOrCompute(options.catalog, "calibration", [&] {
      const size_t count = std::min(options.calibrated_shard_count, catalog.segments.size());
      return index::CalibrateIndex(
                 {.quantizer = catalog.quantizer.get(),
                  .segments = std::span(catalog.segments).first(count),
                  .item_segment_count = count,
                  .row_fraction = GetShare() * static_cast<double>(count) / catalog.segments.size(),
                  .queries = {catalog.calibration_queries, catalog.schema.dimension},
                  .target_recall = 0.95})
          .value()
          .bytes;
    });
    const index::CalibratedParameters parameters = index::ParseCalibration(calibration).value();
    for (const auto& levels : {parameters.vector_queries.levels, parameters.item_queries.levels}) {
      for (const index::SearchParameters& level : levels) {
        fmt::print("({:.3f} {:.2f} {:.1f} {:.2f}%) ", level.miss_tolerance, level.spread_factor,
                   level.fine_margin + level.coarse_offset, 100 * level.scanned_fraction);
      }
      fmt::print("tolerance, spread factor, margin and rows by k\n");
    }
    std::fflush(stdout);
    planner_ = index::QueryPlanner::Create(catalog.schema, catalog.quantizer, calibration).value();
    for (size_t first = 0; !options.skips_merge && first < catalog.segments.size();
         first += options.group_size) {
      const auto group = std::span(catalog.segments).subspan(first, options.group_size);
      const Duration start_time = GetProcessCpuTime();
      merged_lists_.push_back(index::MergedLists::Merge(group, catalog.quantizer.get()).value());
      if (first > 0) continue;
      fmt::print("merging takes {:.0f} ns per row\n",
                 1e9 * ToSeconds(GetProcessCpuTime() - start_time) /
                     static_cast<double>(merged_lists_[0]->GetRowSources().size()));
    }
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
    if (options_.checked_count > 0) PrintRecall(name, query);
    for (const size_t node_count : options_.node_counts) PrintTime(query, node_count);
    fmt::print("\n");
    std::fflush(stdout);
  }

 private:
  // The part of the catalog of --total-items that the segments are.
  double GetShare() const {
    return static_cast<double>(catalog_.row_count) / catalog_.quantizer->GetModel().row_count;
  }

  std::span<const float> GetVector(size_t query_index) const {
    const index::MatrixView queries = {queries_, catalog_.schema.dimension};
    return queries.GetRow(query_index % queries.GetRowCount());
  }

  index::QueryPlan PlanQuery(const index::SearchQuery& query, uint32_t k, size_t node_count) const {
    const index::PlanRequest request = {.vector = query.vector,
                                        .k = k,
                                        .filter = query.filter,
                                        .search_depth_factor = options_.search_depth_factor,
                                        .is_item_vector = are_items_,
                                        .node_count = static_cast<float>(node_count)};
    return planner_->PlanQueries({&request, 1}).front();
  }

  // Searches as a router does. Returns the hits of all sub-queries, and adds their work.
  std::vector<index::Hit> SearchNodes(index::SearchQuery query, size_t node_count,
                                      index::Searcher& searcher, index::SearchResult& work) const {
    const index::QueryPlan plan = PlanQuery(query, query.limit, node_count);
    const double hit_count = std::round(GetShare() * query.limit);
    const size_t shard_count = catalog_.segments.size() / node_count;
    const double share = hit_count / static_cast<double>(node_count);
    query.limit = std::min<uint32_t>(query.limit, share + 3 * std::sqrt(share) + 2);
    const auto search_round = [&](std::string_view plan_bytes, float minimum_score) {
      index::SearchQuery sub_query = query;
      sub_query.plan = plan_bytes;
      sub_query.minimum_score = minimum_score;
      std::vector<index::Hit> hits;
      for (size_t node = 0; node < node_count; ++node) {
        sub_query.segments = std::span(catalog_.segments).subspan(node * shard_count, shard_count);
        if (shard_count == options_.group_size && !merged_lists_.empty())
          sub_query.merged_lists = std::span(merged_lists_).subspan(node, 1);
        const auto results = searcher.Search({&sub_query, 1}, catalog_.quantizer.get());
        AddWork(results[0].value(), work);
        hits.insert(hits.end(), results[0]->hits.begin(), results[0]->hits.end());
      }
      return hits;
    };
    if (!plan.first_round_bytes.empty()) {
      std::vector<index::Hit> hits = search_round(plan.first_round_bytes, plan.minimum_score);
      if (static_cast<double>(hits.size()) >= hit_count) return hits;
    }
    return search_round(plan.bytes, query.minimum_score);
  }

  // Returns the score of the last true hit of each checked query, and their number of hits.
  std::string FindTrueThresholds(index::SearchQuery query) const {
    std::vector<std::pair<float, uint32_t>> thresholds(options_.checked_count);
    query.is_brute_force = true;
    tbb::parallel_for(size_t{0}, thresholds.size(), [&](size_t i) {
      index::SearchQuery copy = query;
      copy.vector = GetVector(i);
      const std::vector<index::Hit> hits = index::Searcher().Search({&copy, 1}, nullptr)[0]->hits;
      thresholds[i] = {hits.back().score, hits.size()};
    });
    return {reinterpret_cast<const char*>(thresholds.data()), std::span(thresholds).size_bytes()};
  }

  void PrintRecall(std::string_view name, index::SearchQuery conditions) const {
    const uint32_t k = conditions.limit;
    conditions.limit = std::lround(GetShare() * k);
    const std::string thresholds =
        LoadOrCompute(options_.catalog, fmt::format("{}-{}-{}", name, k, options_.checked_count),
                      [&] { return FindTrueThresholds(conditions); });
    std::vector<double> recalls(options_.checked_count);
    tbb::parallel_for(size_t{0}, recalls.size(), [&](size_t i) {
      index::SearchQuery query = conditions;
      query.vector = GetVector(i);
      query.limit = k;
      const auto [threshold, count] =
          reinterpret_cast<const std::pair<float, uint32_t>*>(thresholds.data())[i];
      const auto is_expected = [&](const index::Hit& hit) { return hit.score >= threshold; };
      index::Searcher searcher;
      index::SearchResult work;
      const auto hits = SearchNodes(query, options_.node_counts.back(), searcher, work);
      recalls[i] =
          std::min(1.0, static_cast<double>(std::ranges::count_if(hits, is_expected)) / count);
    });
    std::ranges::sort(recalls);
    fmt::print("recall {:.3f} p1 {:.2f}  ",
               std::accumulate(recalls.begin(), recalls.end(), 0.0) / recalls.size(),
               recalls[recalls.size() / 100]);
  }

  // Returns the work of all sub-queries of the queries from `first` on, in steps of the thread
  // count.
  index::SearchResult RunQueries(index::SearchQuery query, size_t node_count, size_t first) const {
    index::Searcher searcher;
    index::SearchResult work;
    for (size_t i = first; i < options_.timed_count; i += options_.thread_count) {
      query.vector = GetVector(i);
      SearchNodes(query, node_count, searcher, work);
    }
    return work;
  }

  static void AddWork(const index::SearchResult& result, index::SearchResult& work) {
    work.scanned_row_count += result.scanned_row_count;
    work.refined_row_count += result.refined_row_count;
    work.rescored_row_count += result.rescored_row_count;
    work.probed_cell_count += result.probed_cell_count;
    work.round_count += result.round_count;
  }

  void PrintTime(const index::SearchQuery& conditions, size_t node_count) const {
    std::vector<index::SearchResult> results(options_.thread_count);
    const Duration start_time = GetProcessCpuTime();
    {
      std::vector<std::jthread> threads;
      threads.reserve(results.size());
      for (size_t i = 0; i < results.size(); ++i) {
        threads.emplace_back([&, i] { results[i] = RunQueries(conditions, node_count, i); });
      }
    }
    const double seconds = ToSeconds(GetProcessCpuTime() - start_time);
    index::SearchResult work;
    for (const index::SearchResult& result : results) AddWork(result, work);
    const auto count = static_cast<double>(options_.timed_count);
    fmt::print(
        "{}rows {:7.0f} cells {:5.0f} rounds {:4.1f} refined {:5.0f} rescored {:5.0f} {:5.0f} us",
        node_count > 1 ? fmt::format("\n{:>38} nodes: ", node_count) : "",
        work.scanned_row_count / count, work.probed_cell_count / count, work.round_count / count,
        work.refined_row_count / count, work.rescored_row_count / count, 1e6 * seconds / count);
  }

  const Options& options_;
  const Catalog& catalog_;
  std::unique_ptr<index::QueryPlanner> planner_;
  std::vector<std::shared_ptr<const index::MergedLists>> merged_lists_;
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
  app.add_option("--cache", options.catalog.cache_directory);
  app.add_option("--depth-factor", options.search_depth_factor);
  app.add_option("--cells", options.catalog.training.cell_count);
  app.add_option("--prior", options.catalog.training.has_prior);
  app.add_option("--total-items", options.catalog.training.total_row_count,
                 "Trains as for a larger catalog");
  app.add_option("--calibrated-shards", options.calibrated_shard_count);
  app.add_option("--k", options.ks);
  app.add_option("--nodes", options.node_counts);
  app.add_option("--threads", options.thread_count);
  app.add_option("--group-size", options.group_size);
  app.add_option("--checked-queries", options.checked_count);
  app.add_option("--timed-queries", options.timed_count);
  app.add_flag("--filters", options.catalog.has_tags);
  app.add_flag("--unusual-queries", options.measures_unusual_queries);
  app.add_flag("--no-merge", options.skips_merge);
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
