// Measures the recall, the work and the CPU time of ivf searches without a service. For each number
// of parts and each batch size, it prints the CPU time of a query on one part, by step, and that of
// the router's plan. A query whose plan fails is searched twice, as in the service.
//
//   build/release/ivf_benchmark DIRECTORY --float16 --parts 1 8 --batch 1 32 256 [--filters] ...
//
// LOCKSTEP_INSTRUCTION_SET=avx2 selects the kernels of a processor without AVX-512.
// DIRECTORY is described in catalog.h. If it also has truth_rows.npy and truth_scores.npy, with the
// best rows of the first queries as uint32, plain queries need no exhaustive search.

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <filesystem>
#include <numeric>
#include <random>
#include <regex>
#include <thread>

#include "builder/input/vector_file.h"
#include "catalog.h"
#include "common/file.h"
#include "common/process.h"
#include "index/binary_format.h"
#include "index/catalog_planner.h"
#include "index/filter/id_set.h"
#include "index/ivf/calibration/calibration.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/query_search.h"
#include "index/searcher.h"
#include "version/id_hash.h"

namespace lockstep::experiments {
namespace {

struct Options {
  CatalogOptions catalog;
  std::vector<uint32_t> ks = {300};
  // The loaded shards are divided into this many parts, as among nodes.
  std::vector<size_t> part_counts = {1};
  // The number of concurrent queries.
  std::vector<size_t> batch_sizes = {256};
  // These search independently, and share only the memory bandwidth.
  size_t thread_count = 1;
  size_t build_thread_count = std::thread::hardware_concurrency();
  float search_depth_factor = 1;
  size_t checked_count = 1000;
  size_t timed_count = 4096;
  size_t repetition_count = 1;
  // Each is a case with that many vectors per query.
  std::vector<size_t> vector_counts;
  // Each is a case without that many of each query's best items. Needs truth_rows.npy.
  std::vector<size_t> omitted_best_counts;
  std::string case_pattern = ".*";
  bool measures_unusual_queries = false;
  bool plans_in_each_part = false;
  // The plans have the cells for written rows, as in a cluster with a change log.
  bool plans_for_written_rows = false;
};

// The shards of one node.
struct Part {
  std::span<const index::Segment* const> segments;
  std::shared_ptr<const index::MergedLists> lists;
};

// What the router sends to all parts.
struct Request {
  size_t query_index = 0;
  std::string plan;
};

// Sums over searches.
struct Measurement {
  void AddWork(const index::SearchResult& result) {
    work.scanned_row_count += result.scanned_row_count;
    work.refined_row_count += result.refined_row_count;
    work.rescored_row_count += result.rescored_row_count;
    work.probed_cell_count += result.probed_cell_count;
    work.round_count += result.round_count;
  }

  index::SearchResult work;
  size_t pass_count = 0;
  Duration start_time = {};
  Duration scan_time = {};
  Duration finish_time = {};
};

class Benchmark {
 public:
  Benchmark(const Options& options, const Catalog& catalog) : options_(options), catalog_(catalog) {
    const std::string calibration = LoadOrCompute(options.catalog, "calibration", [&] {
      index::StreamedCatalog loaded(catalog.segments);
      return index::CalibrateIndex(
                 loaded, {.quantizer = catalog.quantizer.get(),
                          .item_segment_count = catalog.segments.size(),
                          .queries = {catalog.calibration_queries, catalog.schema.dimension},
                          .target_recall = 0.95})
          .value()
          .bytes;
    });
    calibration_ = index::ParseCalibration(calibration).value();
    const std::string prefix = options.catalog.directory + "/truth_";
    if (options.catalog.training.total_row_count > 0 ||
        !std::filesystem::exists(prefix + "rows.npy")) {
      return;
    }
    const auto shape = builder::OpenVectorFile(prefix + "scores.npy").value();
    const std::string bytes = ReadFile(prefix + "rows.npy").value();
    best_rows_.resize(shape->GetRowCount());
    auto input = std::string_view(bytes).substr(
        bytes.size() - best_rows_.size() * shape->GetDimension() * sizeof(uint32_t));
    for (std::vector<uint32_t>& rows : best_rows_)
      LOCKSTEP_CHECK(index::ReadArray(input, shape->GetDimension(), rows));
  }

  // The following cases block or exclude each query's best `count` items.
  void OmitBestItems(size_t count, bool excludes_ids) {
    excludes_ids_ = excludes_ids;
    omitted_ids_.clear();
    for (size_t i = 0; count > 0 && i < best_rows_.size(); ++i)
      std::ranges::sort(
          omitted_ids_.emplace_back(best_rows_[i].begin(), best_rows_[i].begin() + count));
  }

  void MergeParts(size_t part_count) {
    parts_.clear();
    const Duration start_time = GetProcessCpuTime();
    const size_t shard_count = catalog_.segments.size() / part_count;
    size_t row_count = 0;
    for (size_t i = 0; i < part_count; ++i) {
      const auto segments = std::span(catalog_.segments).subspan(i * shard_count, shard_count);
      parts_.push_back(
          {segments, index::MergedLists::Merge(segments, catalog_.quantizer.get()).value()});
      row_count += parts_.back().lists->GetRowCount();
    }
    fmt::print("{} parts of {} rows in {} lists; merging takes {:.0f} ns per row\n", part_count,
               row_count / part_count, parts_[0].lists->GetLists().size(),
               1e9 * ToSeconds(GetProcessCpuTime() - start_time) / static_cast<double>(row_count));
  }

  // The following cases search for these row-major `vectors`.
  void SetQueries(std::vector<float> vectors, bool are_items) {
    queries_ = std::move(vectors);
    are_items_ = are_items;
  }

  // `query` has the limit and the conditions.
  void MeasureCase(std::string_view name, index::SearchQuery query) {
    if (!std::regex_match(name.begin(), name.end(), std::regex(options_.case_pattern))) return;
    query.calibration = &calibration_;
    query.k = query.limit;
    query.search_depth_factor = options_.search_depth_factor;
    query.is_item_vector = are_items_;
    fmt::print("{} k={}", name, query.k);
    if (options_.checked_count > 0) PrintRecall(name, query);
    fmt::print("\n");
    PlanTimedQueries(query);
    for (size_t i = 0; i < options_.repetition_count; ++i) {
      for (const size_t batch_size : options_.batch_sizes) PrintTime(query, batch_size);
    }
  }

 private:
  // The part of the catalog of --total-items that `shard_count` shards are.
  double GetShare(size_t shard_count) const {
    return static_cast<double>(catalog_.row_count * shard_count) / options_.catalog.shard_count /
           catalog_.quantizer->GetModel().row_count;
  }

  // Returns the sub-query that a router sends to `part`.
  index::SearchQuery MakeSubQuery(index::SearchQuery query, size_t query_index,
                                  const Part& part) const {
    const index::MatrixView queries = {queries_, catalog_.schema.dimension};
    if (!omitted_ids_.empty()) {
      query_index %= omitted_ids_.size();
      (excludes_ids_ ? query.exclude_ids : query.blocked_ids) = omitted_ids_[query_index];
    }
    query.vector = queries.GetRow(query_index % queries.GetRowCount());
    // The case sets only the number of further vectors.
    const size_t further_count = query.further_vectors.size();
    query.further_vectors = queries.values.subspan(
        (query_index + 1) * 7919 * queries.dimension % (queries_.size() - further_count),
        further_count);
    // About that of router::ComputeLimit.
    const double hit_count = GetShare(part.segments.size()) * query.k;
    query.limit = std::min<uint32_t>(query.k, hit_count + 3.4 * std::sqrt(hit_count) + 5);
    query.segments = part.segments;
    query.merged_lists = {&part.lists, 1};
    return query;
  }

  bool PlanQuery(const index::SearchQuery& conditions, size_t query_index,
                 index::CatalogPlanner& planner) const {
    const index::Quantizer& quantizer = *catalog_.quantizer;
    return !options_.plans_in_each_part && GetShare(parts_[0].segments.size()) < 0.99 &&
           conditions.filter == nullptr && conditions.max_group_count == 0 &&
           conditions.blocked_ids.size() <= quantizer.GetModel().row_count * 0.11 &&
           planner.PlanQuery({&quantizer, static_cast<uint64_t>(quantizer.GetModel().row_count),
                              options_.plans_for_written_rows},
                             MakeSubQuery(conditions, query_index, parts_[0]));
  }

  // Returns the best k hits of all parts.
  std::vector<index::Hit> SearchParts(const index::SearchQuery& conditions,
                                      const Request& request) const {
    thread_local index::Searcher searcher;
    std::vector<index::Hit> hits;
    for (const Part& part : parts_) {
      index::SearchQuery query = MakeSubQuery(conditions, request.query_index, part);
      query.plan = request.plan;
      const auto results = searcher.Search({&query, 1}, catalog_.quantizer.get());
      std::ranges::copy(results[0].value().hits, std::back_inserter(hits));
    }
    std::ranges::sort(hits, index::RanksBefore);
    hits.resize(std::min<size_t>(hits.size(), conditions.k));
    return hits;
  }

  // Returns the requests of one query; only the last has the answer. A plan cannot be checked
  // without all shards, and is then accepted.
  std::vector<Request> ListRequests(const index::SearchQuery& conditions,
                                    size_t query_index) const {
    thread_local index::CatalogPlanner planner;
    if (!PlanQuery(conditions, query_index, planner)) return {{query_index}};
    const Request request = {query_index, std::string(planner.GetPlan())};
    if (GetShare(catalog_.segments.size()) < 0.99 ||
        planner.AcceptsHits(SearchParts(conditions, request)))
      return {request};
    return {request, {query_index, std::string(index::kFailedPlan)}};
  }

  void PlanTimedQueries(const index::SearchQuery& conditions) {
    std::vector<std::vector<Request>> requests(options_.timed_count);
    tbb::parallel_for(size_t{0}, requests.size(),
                      [&](size_t i) { requests[i] = ListRequests(conditions, i); });
    requests_.clear();
    for (const auto& query_requests : requests)
      std::ranges::copy(query_requests, std::back_inserter(requests_));
    index::CatalogPlanner planner;
    size_t plan_count = 0;
    size_t plan_bytes = 0;
    const Duration start_time = GetThreadCpuTime();
    for (size_t i = 0; i < requests.size(); ++i) {
      if (!PlanQuery(conditions, i, planner)) continue;
      ++plan_count;
      plan_bytes += planner.GetPlan().size();
    }
    if (plan_count == 0) return;
    const auto count = static_cast<double>(requests.size());
    fmt::print("  router: {:.1f} us; planned {:.4f}, failed {:.4f}, {} bytes\n",
               1e6 * ToSeconds(GetThreadCpuTime() - start_time) / count, plan_count / count,
               requests_.size() / count - 1, plan_bytes / plan_count);
  }

  // Returns the ids of the true hits in the loaded shards, by checked query.
  std::vector<std::vector<uint32_t>> FindTrueHits(std::string_view name,
                                                  const index::SearchQuery& conditions) const {
    std::vector<std::vector<uint32_t>> true_hits(options_.checked_count);
    if ((name == "plain" && !best_rows_.empty()) || !omitted_ids_.empty()) {
      for (size_t i = 0; i < true_hits.size(); ++i) {
        const auto rows =
            std::span(best_rows_.at(i)).subspan(omitted_ids_.empty() ? 0 : omitted_ids_[i].size());
        LOCKSTEP_CHECK(rows.size() >= conditions.k);
        true_hits[i].assign(rows.begin(), rows.begin() + conditions.k);
        std::erase_if(true_hits[i], [&](uint32_t id) {
          return version::GetDefaultShard(id, options_.catalog.shard_count) >=
                 catalog_.segments.size();
        });
      }
      return true_hits;
    }
    const auto search_exhaustively = [&] {
      std::vector<std::string> records(true_hits.size());
      tbb::parallel_for(size_t{0}, records.size(), [&](size_t i) {
        index::SearchQuery query = MakeSubQuery(conditions, i, parts_[0]);
        query.segments = catalog_.segments;
        query.limit = std::lround(GetShare(catalog_.segments.size()) * query.k);
        query.is_brute_force = true;
        const std::vector<index::Hit> hits =
            index::Searcher().Search({&query, 1}, nullptr)[0]->hits;
        index::AppendValue(records[i], hits.size());
        for (const index::Hit& hit : hits) index::AppendValue<uint32_t>(records[i], hit.id);
      });
      return std::accumulate(records.begin(), records.end(), std::string());
    };
    const std::string bytes = LoadOrCompute(
        options_.catalog,
        fmt::format("{}-{}-{}-{}", name, conditions.k, true_hits.size(), catalog_.segments.size()),
        search_exhaustively);
    std::string_view input = bytes;
    for (std::vector<uint32_t>& ids : true_hits) {
      size_t count = 0;
      LOCKSTEP_CHECK(index::ReadValue(input, count) && index::ReadArray(input, count, ids));
    }
    return true_hits;
  }

  void PrintRecall(std::string_view name, const index::SearchQuery& conditions) const {
    const std::vector<std::vector<uint32_t>> true_hits = FindTrueHits(name, conditions);
    std::vector<double> recalls(true_hits.size());
    tbb::parallel_for(size_t{0}, recalls.size(), [&](size_t i) {
      size_t missed_count = true_hits[i].size();
      for (const index::Hit& hit : SearchParts(conditions, ListRequests(conditions, i).back()))
        missed_count -= std::ranges::count(true_hits[i], hit.id);
      recalls[i] = 1 - static_cast<double>(missed_count) / std::max<double>(true_hits[i].size(), 1);
    });
    std::ranges::sort(recalls);
    fmt::print(
        ": recall {:.4f}, first percentile {:.2f}, {:.2f}% below 0.8",
        std::accumulate(recalls.begin(), recalls.end(), 0.0) / recalls.size(),
        recalls[recalls.size() / 100],
        100.0 * (std::ranges::lower_bound(recalls, 0.7999) - recalls.begin()) / recalls.size());
  }

  // Keeps all `searches` of `part` in progress, as a node does, from `request_index` on and in
  // steps of the thread count.
  void RunQueries(const index::SearchQuery& conditions, const Part& part, size_t request_index,
                  std::span<index::QuerySearch> searches, index::SearchScratch& scratch,
                  Measurement& measurement) const {
    std::vector<index::QuerySearch*> idle_searches;
    std::vector<index::QuerySearch*> running_searches;
    for (index::QuerySearch& search : searches) idle_searches.push_back(&search);
    Duration last_time = GetThreadCpuTime();
    const auto add_time = [&](Duration& sum) {
      const Duration time = GetThreadCpuTime();
      sum += time - std::exchange(last_time, time);
    };
    while (request_index < requests_.size() || !running_searches.empty()) {
      for (; !idle_searches.empty() && request_index < requests_.size();
           request_index += options_.thread_count) {
        running_searches.push_back(idle_searches.back());
        idle_searches.pop_back();
        index::SearchQuery query =
            MakeSubQuery(conditions, requests_[request_index].query_index, part);
        query.plan = requests_[request_index].plan;
        LOCKSTEP_CHECK(
            running_searches.back()->StartSearch(query, catalog_.quantizer.get(), scratch).ok());
      }
      add_time(measurement.start_time);
      std::vector<index::QuerySearch*> scanning_searches = running_searches;
      std::erase_if(scanning_searches, std::mem_fn(&index::QuerySearch::IsFinished));
      for (size_t partition = 0; partition < index::kPartitionCount; ++partition) {
        index::ScanPartition(scanning_searches, partition, scratch);
      }
      measurement.pass_count += scanning_searches.size();
      add_time(measurement.scan_time);
      std::erase_if(running_searches, [&](index::QuerySearch* search) {
        if (!search->IsFinished()) search->FinishPass(scratch);
        if (!search->IsFinished()) return false;
        measurement.AddWork(search->TakeResult());
        idle_searches.push_back(search);
        return true;
      });
      add_time(measurement.finish_time);
    }
  }

  void PrintTime(const index::SearchQuery& conditions, size_t batch_size) const {
    std::vector<Measurement> measurements(options_.thread_count);
    std::vector<std::jthread> threads;
    threads.reserve(measurements.size());
    for (size_t i = 0; i < measurements.size(); ++i) {
      threads.emplace_back([&, i] {
        index::SearchScratch scratch;
        std::vector<index::QuerySearch> searches(batch_size);
        for (const Part& part : parts_) {
          RunQueries(conditions, part, i, searches, scratch, measurements[i]);
        }
      });
    }
    threads.clear();
    Measurement total;
    for (const Measurement& measurement : measurements) {
      total.AddWork(measurement.work);
      total.pass_count += measurement.pass_count;
      total.start_time += measurement.start_time;
      total.scan_time += measurement.scan_time;
      total.finish_time += measurement.finish_time;
    }
    const auto count = static_cast<double>(options_.timed_count * parts_.size());
    const auto get_microseconds = [count](Duration time) { return 1e6 * ToSeconds(time) / count; };
    fmt::print(
        "  {:6} batch {:3}: {:6.1f} us = start {:5.1f} + scan {:6.1f} + finish {:5.1f}; rows "
        "{:.0f}, "
        "cells {:.0f}, rounds {:.2f}, shared {:.3f}, refined {:.0f}, rescored {:.0f}\n",
        index::GetInstructionSetName(index::GetInstructionSet()), batch_size,
        get_microseconds(total.start_time + total.scan_time + total.finish_time),
        get_microseconds(total.start_time), get_microseconds(total.scan_time),
        get_microseconds(total.finish_time), total.work.scanned_row_count / count,
        total.work.probed_cell_count / count, total.work.round_count / count,
        total.pass_count / count, total.work.refined_row_count / count,
        total.work.rescored_row_count / count);
    std::fflush(stdout);
  }

  const Options& options_;
  const Catalog& catalog_;
  index::CalibratedParameters calibration_;
  // Of the timed queries.
  std::vector<Request> requests_;
  std::vector<Part> parts_;
  std::vector<float> queries_;
  bool are_items_ = false;
  // By query: the content of truth_rows.npy, and the ascending ids of OmitBestItems.
  std::vector<std::vector<uint32_t>> best_rows_;
  std::vector<std::vector<uint64_t>> omitted_ids_;
  bool excludes_ids_ = false;
};

void MeasureAttributeFilters(uint32_t k, Benchmark& benchmark) {
  const auto make_range = [](int64_t percentage) {
    return index::ValueRange{"price", index::EncodeInteger(2500),
                             index::EncodeInteger(2499 + 100 * percentage)};
  };
  for (const int64_t percentage : {50, 10, 1}) {
    const index::TagFilter filter = {.ranges = {make_range(percentage)}};
    benchmark.MeasureCase(fmt::format("range-{}", percentage), {.limit = k, .filter = &filter});
  }
  // These pass 6%, 0.01%, 17% and 0.3%.
  for (const auto& [first, count] : {std::pair{1, 1}, {1000, 1}, {2, 100}, {3000, 100}}) {
    index::TagFilter filter = {.value_sets = {{"seller"}}};
    for (int i = 0; i < count; ++i) {
      filter.value_sets[0].values.push_back(index::EncodeInteger(first + 3 * i));
    }
    benchmark.MeasureCase(fmt::format("{}-sellers-from-{}", count, first),
                          {.limit = k, .filter = &filter});
  }
  // A router's first pass for a group limit has half as many hits again, and the second twice that.
  const index::TagFilter filter = {.all_of = {"random-50"}, .ranges = {make_range(50)}};
  benchmark.MeasureCase("group", {.limit = k + k / 2});
  benchmark.MeasureCase("tag-range-group", {.limit = k + k / 2, .filter = &filter});
  benchmark.MeasureCase("second-group-pass",
                        {.limit = 3 * k, .max_group_count = 3, .group_attribute = "seller"});
}

void MeasureFilters(const Catalog& catalog, uint32_t k, Benchmark& benchmark) {
  for (const std::string_view kind : {"random", "correlated", "unusual"}) {
    for (const double percentage : kTagPercentages) {
      const index::TagFilter filter = {.all_of = {fmt::format("{}-{}", kind, percentage)}};
      benchmark.MeasureCase(filter.all_of.front(), {.limit = k, .filter = &filter});
    }
  }
  MeasureAttributeFilters(k, benchmark);
  for (const uint64_t percentage : {10, 20, 90}) {
    std::vector<uint64_t> blocked_ids;
    // A search derives the blocked fraction from the size of the catalog of --total-items.
    const auto item_count = static_cast<uint64_t>(catalog.quantizer->GetModel().row_count);
    for (uint64_t id = 0; id < item_count; ++id) {
      if (version::GetSamplingHash(id + 1) % 100 < percentage) blocked_ids.push_back(id);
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
  app.add_option("--loaded-shards", options.catalog.loaded_shard_count);
  app.add_flag("--float16", options.catalog.uses_float16);
  app.add_option("--cache", options.catalog.cache_directory);
  app.add_option("--depth-factor", options.search_depth_factor);
  app.add_option("--cells", options.catalog.training.cell_count);
  app.add_option("--prior", options.catalog.training.has_prior);
  app.add_option("--total-items", options.catalog.training.total_row_count,
                 "Trains as for a larger catalog");
  app.add_option("--k", options.ks);
  app.add_option("--parts", options.part_counts);
  app.add_option("--batch", options.batch_sizes);
  app.add_option("--repetitions", options.repetition_count);
  app.add_option("--threads", options.thread_count);
  app.add_option("--build-threads", options.build_thread_count);
  app.add_option("--checked-queries", options.checked_count);
  app.add_option("--timed-queries", options.timed_count);
  app.add_option("--vectors", options.vector_counts);
  app.add_option("--omitted-best", options.omitted_best_counts);
  app.add_option("--cases", options.case_pattern,
                 "A regular expression for the names of the cases");
  app.add_flag("--filters", options.catalog.has_tags);
  app.add_flag("--plan-in-each-part", options.plans_in_each_part);
  app.add_flag("--plan-for-written-rows", options.plans_for_written_rows);
  app.add_flag("--unusual-queries", options.measures_unusual_queries);
  app.add_flag_callback(
      "--verbose", [] { spdlog::set_level(spdlog::level::debug); },
      "Logs each measurement of calibration");
  CLI11_PARSE(app, argc, argv);
  options.catalog.loaded_shard_count =
      std::min(options.catalog.loaded_shard_count, options.catalog.shard_count);
  const tbb::global_control thread_limit(tbb::global_control::max_allowed_parallelism,
                                         options.build_thread_count);
  const Catalog catalog = BuildCatalog(options.catalog);
  Benchmark benchmark(options, catalog);
  for (const size_t part_count : options.part_counts) {
    benchmark.MergeParts(part_count);
    for (const uint32_t k : options.ks) {
      benchmark.SetQueries(catalog.queries, false);
      benchmark.MeasureCase("plain", {.limit = k});
      for (const size_t count : options.vector_counts) {
        const auto vectors =
            std::span(catalog.queries).first((count - 1) * catalog.schema.dimension);
        benchmark.MeasureCase(fmt::format("{}-vectors", count),
                              {.further_vectors = vectors, .limit = k});
      }
      for (const size_t count : options.omitted_best_counts) {
        for (const bool excludes_ids : {false, true}) {
          benchmark.OmitBestItems(count, excludes_ids);
          benchmark.MeasureCase(
              fmt::format("best-{}-{}", count, excludes_ids ? "excluded" : "blocked"),
              {.limit = k});
        }
      }
      benchmark.OmitBestItems(0, false);
      if (options.catalog.has_tags) MeasureFilters(catalog, k, benchmark);
      if (options.measures_unusual_queries) MeasureUnusualQueries(catalog, k, benchmark);
    }
  }
  return 0;
}

}  // namespace
}  // namespace lockstep::experiments

int main(int argc, char** argv) { return lockstep::experiments::RunBenchmark(argc, argv); }
