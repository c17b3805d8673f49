// Builds an ivf version in memory, and prints recall and CPU time per query on one thread. Queries
// are split into sub-queries and merged as a router does it. docs/benchmarks/index.md has results.

#include <fmt/ranges.h>
#include <oneapi/tbb/global_control.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <ctime>
#include <numeric>
#include <random>

#include "catalog.h"
#include "index/filter/id_set.h"
#include "index/query_planner.h"
#include "index/searcher.h"

namespace lockstep::experiments {
namespace {

struct RunOptions {
  std::vector<uint32_t> ks = {300};
  std::vector<float> effort_multipliers = {1};
  size_t node_count = 4;
  size_t batch_size = 4;
  size_t recall_query_count = 2000;
  size_t repeat_count = 1;
  std::vector<size_t> blocked_row_counts;
};

struct Blocklist {
  std::vector<uint64_t> ids;
  index::IdSet id_set;
};

// Returns a list of the maximum size that holds `blocked_row_count` random rows of the catalog.
Blocklist MakeBlocklist(const Catalog& catalog, size_t blocked_row_count) {
  constexpr size_t kIdCount = 1'000'000;
  std::vector<uint64_t> ids;
  for (const auto& segment : catalog.segments) {
    ids.insert(ids.end(), segment->GetIds().begin(), segment->GetIds().end());
  }
  uint64_t absent_id = std::ranges::max(ids);
  std::ranges::shuffle(ids, std::mt19937_64(blocked_row_count));
  ids.resize(std::min(ids.size(), blocked_row_count));
  while (ids.size() < kIdCount) ids.push_back(++absent_id);
  std::ranges::sort(ids);
  return {ids, index::IdSet(ids)};
}

struct Costs {
  double plan_seconds = 0;
  double search_seconds = 0;
  double plan_bytes = 0;
  double scanned_row_count = 0;
  double second_round_count = 0;
};

double GetThreadCpuSeconds() {
  timespec time = {};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

class Benchmark {
 public:
  Benchmark(const Catalog& catalog, const RunOptions& options)
      : catalog_(catalog),
        options_(options),
        planner_(GetValue(index::QueryPlanner::Create(catalog.schema, catalog.quantizer,
                                                      catalog.calibration.bytes))),
        nodes_(options.node_count) {
    for (size_t shard = 0; shard < catalog.segments.size(); ++shard) {
      nodes_[shard * nodes_.size() / catalog.segments.size()].push_back(
          catalog.segments[shard].get());
    }
  }

  void PrintRows(const std::vector<std::string>& tags, size_t query_count) {
    const index::TagFilter filter = {.all_of = tags};
    const index::TagFilter* const used_filter = tags.empty() ? nullptr : &filter;
    const auto true_hits =
        FindTrueHits(catalog_, std::min(query_count, options_.recall_query_count),
                     std::ranges::max(options_.ks), used_filter);
    for (size_t repeat = 0; repeat < options_.repeat_count; ++repeat) {
      for (const uint32_t k : options_.ks) {
        for (const float multiplier : options_.effort_multipliers) {
          fmt::print("| {} | {} | {} ", fmt::join(tags, " and "), k, multiplier);
          PrintRow({.k = k, .filter = used_filter, .effort_multiplier = multiplier}, query_count,
                   true_hits);
        }
      }
    }
  }

  // Prints the recall with the blocklist, and then its cost for the first queries after it has
  // changed, for later ones, and for queries whose candidates have all been looked up before.
  void PrintBlocklistRows(size_t blocked_row_count, size_t query_count) {
    const index::PlanRequest request = {.k = options_.ks.front()};
    Blocklist blocklist = MakeBlocklist(catalog_, blocked_row_count);
    blocklist_ = &blocklist;
    fmt::print("| {} blocked | {} | 1 ", blocked_row_count, request.k);
    PrintRow(request, query_count,
             FindTrueHits(catalog_, std::min(query_count, options_.recall_query_count), request.k,
                          nullptr, blocklist.ids));
    for (size_t repeat = 0; repeat < options_.repeat_count; ++repeat) {
      blocklist = MakeBlocklist(catalog_, blocked_row_count);
      PrintBlocklistCost("first queries", blocklist, request, std::min<size_t>(query_count, 1000));
      PrintBlocklistCost("later queries", blocklist, request, query_count);
      PrintBlocklistCost("repeated queries", blocklist, request, query_count);
    }
    blocklist_ = nullptr;
  }

 private:
  // Short blocks of queries with and without the blocklist alternate, so that other work on the
  // machine slows both alike. A second pass swaps them.
  void PrintBlocklistCost(std::string_view label, const Blocklist& blocklist,
                          index::PlanRequest request, size_t query_count) {
    constexpr size_t kBlockSize = 100;
    std::vector<index::QueryPlan> plans;
    for (size_t i = 0; i < query_count; ++i) {
      request.vector = catalog_.GetTestQueries().GetRow(i);
      plans.push_back(planner_->PlanQueries({&request, 1}).front());
    }
    std::array<Costs, 2> costs;
    for (const size_t pass : {0, 1}) {
      for (size_t i = 0; i < query_count; ++i) {
        const size_t side = (i / kBlockSize + pass) % 2;
        blocklist_ = side == 1 ? &blocklist : nullptr;
        request.vector = catalog_.GetTestQueries().GetRow(i);
        SearchNodes(request, plans[i].bytes, costs[side]);
      }
    }
    fmt::print("{}: search {:.1f} us without the blocklist, {:+.1f} us with it\n", label,
               1e6 * costs[0].search_seconds / query_count,
               1e6 * (costs[1].search_seconds - costs[0].search_seconds) / query_count);
  }

  void PrintRow(const index::PlanRequest& request, size_t query_count,
                std::span<const std::vector<index::Hit>> true_hits) {
    // All planning comes first, because routers and nodes do not share caches.
    Costs costs;
    std::vector<index::PlanRequest> requests(query_count, request);
    for (size_t i = 0; i < query_count; ++i)
      requests[i].vector = catalog_.GetTestQueries().GetRow(i);
    std::vector<index::QueryPlan> plans;
    const double start = GetThreadCpuSeconds();
    for (size_t first = 0; first < query_count; first += options_.batch_size) {
      const size_t count = std::min(options_.batch_size, query_count - first);
      std::ranges::move(planner_->PlanQueries({&requests[first], count}),
                        std::back_inserter(plans));
    }
    costs.plan_seconds = GetThreadCpuSeconds() - start;
    std::vector<double> recalls;
    for (size_t i = 0; i < query_count; ++i) {
      const std::vector<index::Hit> hits = SearchNodes(requests[i], plans[i].bytes, costs);
      if (i >= true_hits.size()) continue;
      // By score, so that equal vectors are interchangeable.
      const size_t count = std::min<size_t>(request.k, true_hits[i].size());
      const double found_count = std::ranges::count_if(
          hits, [&](const index::Hit& hit) { return hit.score >= true_hits[i][count - 1].score; });
      recalls.push_back(count == 0 ? 1 : found_count / count);
    }
    std::ranges::sort(recalls);
    fmt::print("| {:.4f} | {:.3f} | {:.0f} | {:.0f} | {:.3f} | {:.1f} | {:.1f} |\n",
               std::reduce(recalls.begin(), recalls.end()) / recalls.size(),
               recalls[recalls.size() / 100], costs.scanned_row_count / query_count,
               costs.plan_bytes / query_count, costs.second_round_count / query_count,
               1e6 * costs.plan_seconds / query_count, 1e6 * costs.search_seconds / query_count);
    std::fflush(stdout);
  }

  std::vector<index::SearchResult> Search(std::span<const index::SearchQuery> queries,
                                          Costs& costs) {
    const double start = GetThreadCpuSeconds();
    auto replies = searcher_.Search(queries, catalog_.quantizer.get());
    costs.search_seconds += GetThreadCpuSeconds() - start;
    std::vector<index::SearchResult> results;
    for (auto& reply : replies) {
      results.push_back(GetValue(std::move(reply)));
      costs.scanned_row_count += results.back().scanned_row_count;
    }
    return results;
  }

  std::vector<index::Hit> SearchNodes(const index::PlanRequest& request, std::string_view plan,
                                      Costs& costs) {
    costs.plan_bytes += plan.size();
    const double share = 1.0 / nodes_.size();
    const auto limit = std::min<uint32_t>(
        request.k,
        std::ceil(request.k * share + 3 * std::sqrt(request.k * share * (1 - share)) + 1));
    std::vector<index::SearchQuery> queries;
    queries.reserve(nodes_.size());
    for (const auto& segments : nodes_) {
      queries.push_back({.segments = segments,
                         .vector = request.vector,
                         .plan = plan,
                         .limit = limit,
                         .filter = request.filter});
      if (blocklist_ == nullptr) continue;
      queries.back().blocked_ids = blocklist_->ids;
      queries.back().blocked_id_set = &blocklist_->id_set;
    }
    std::vector<index::SearchResult> results = Search(queries, costs);
    const auto merge_results = [&] {
      std::vector<index::Hit> hits;
      for (const auto& result : results)
        hits.insert(hits.end(), result.hits.begin(), result.hits.end());
      std::ranges::sort(
          hits, [](const auto& left, const auto& right) { return RanksBefore(left, right); });
      hits.resize(std::min<size_t>(hits.size(), request.k));
      return hits;
    };
    const std::vector<index::Hit> hits = merge_results();
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (!results[node].truncated ||
          (hits.size() == request.k && !RanksBefore(results[node].hits.back(), hits.back()))) {
        continue;
      }
      queries[node].limit = request.k;
      results[node] = std::move(Search({&queries[node], 1}, costs).front());
      ++costs.second_round_count;
    }
    return merge_results();
  }

  const Catalog& catalog_;
  const RunOptions& options_;
  std::unique_ptr<index::QueryPlanner> planner_;
  std::vector<std::vector<const index::Segment*>> nodes_;
  const Blocklist* blocklist_ = nullptr;
  index::Searcher searcher_;
};

int RunBenchmark(int argument_count, char** arguments) {
  CatalogOptions catalog_options;
  RunOptions options;
  size_t thread_count = 8;
  CLI::App app("Recall and CPU time per query of the ivf index");
  app.add_option("--data", catalog_options.data, "two-tower, gaussian or a vector file");
  app.add_option("--metric", catalog_options.metric);
  app.add_option("--items", catalog_options.row_count);
  app.add_option("--dimension", catalog_options.dimension);
  app.add_option("--shards", catalog_options.shard_count);
  app.add_flag("--skewed", catalog_options.is_skewed, "Shard by category");
  app.add_flag("--filters", catalog_options.has_tags, "Also measure tag filters");
  app.add_option("--blocked-rows", options.blocked_row_counts,
                 "Also measure blocklists of 1,000,000 ids with this many in the catalog")
      ->delimiter(',');
  app.add_option("--calibration-queries", catalog_options.calibration_query_count);
  app.add_option("--queries", catalog_options.test_query_count);
  app.add_option("--recall", catalog_options.target_recall);
  app.add_option("--k", options.ks)->delimiter(',');
  app.add_option("--efforts", options.effort_multipliers)->delimiter(',');
  app.add_option("--nodes", options.node_count, "Sub-queries per query");
  app.add_option("--batch", options.batch_size, "Queries per call of the planner");
  app.add_option("--repeats", options.repeat_count);
  app.add_option("--threads", thread_count, "For the build");
  CLI11_PARSE(app, argument_count, arguments);

  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, thread_count);
  const Catalog catalog = GetValue(BuildCatalog(catalog_options));
  fmt::print(
      "| Filter | k | Effort | Mean recall | First percentile | Rows scanned | Plan bytes "
      "| Second rounds | Plan us | Search us |\n");
  Benchmark benchmark(catalog, options);
  benchmark.PrintRows({}, catalog_options.test_query_count);
  for (const size_t count : options.blocked_row_counts) {
    benchmark.PrintBlocklistRows(count, catalog_options.test_query_count);
  }
  if (!catalog_options.has_tags) return 0;
  const size_t query_count = std::min(catalog_options.test_query_count, 500U);
  for (const std::string_view kind : {"random", "correlated"}) {
    for (const int period : kTagPeriods) {
      benchmark.PrintRows({fmt::format("{}-{}", kind, period)}, query_count);
    }
  }
  benchmark.PrintRows({"random-2", "correlated-2"}, query_count);
  return 0;
}

}  // namespace
}  // namespace lockstep::experiments

int main(int argument_count, char** arguments) {
  return lockstep::experiments::RunBenchmark(argument_count, arguments);
}
