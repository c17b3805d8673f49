// The CPU time and the recall of one node's `ivf` searches as vectors are written. As in the stream
// of `lockstep bench`, half of them move an item, and half are new items in bursts of one topic.
// See journal/ivf-written-rows.md.

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <numeric>
#include <random>

#include "absl/container/flat_hash_set.h"
#include "catalog.h"
#include "common/median.h"
#include "common/process.h"
#include "index/catalog_planner.h"
#include "index/ivf/calibration/calibration.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/live/live_shard.h"
#include "index/rescorer.h"
#include "index/searcher.h"

namespace lockstep::experiments {
namespace {

constexpr uint64_t kFirstNewId = uint64_t{1} << 40;
constexpr size_t kTimedQueryCount = 1024;

struct Options {
  CatalogOptions catalog = {.uses_float16 = true};
  // The written vectors, relative to the node's rows.
  std::vector<double> percentages = {0.2, 1, 3, 20};
  // The items of one topic that reach this node, and the vectors between two compactions.
  size_t topic_size = 12;
  size_t commit_size = 250;
  // The vectors after the last compaction.
  size_t buffered_count = 0;
  // The timed queries name the first this many shards.
  uint32_t named_shard_count = UINT32_MAX;
  size_t batch_size = 256;
  size_t repetition_count = 5;
  size_t checked_count = 200;
  uint32_t k = 300;
};

class WrittenNode {
 public:
  WrittenNode(const Options& options, const Catalog& catalog)
      : options_(options),
        catalog_(catalog),
        lists_(index::MergedLists::MergeAll(catalog.segments, catalog.quantizer.get()).value()) {
    for (const index::Segment* segment : catalog.segments) {
      row_count_ += segment->GetRowCount();
      shards_.push_back(std::make_unique<index::LiveShard>(
          std::shared_ptr<const index::Segment>(std::shared_ptr<void>(), segment),
          index::LiveShardOptions{.quantizer = catalog.quantizer}));
    }
    share_ = static_cast<double>(row_count_) / catalog.quantizer->GetModel().row_count;
    const auto calibrate = [&] {
      index::StreamedCatalog loaded(catalog.segments);
      return index::CalibrateIndex(
                 loaded, {.quantizer = catalog.quantizer.get(),
                          .item_segment_count = catalog.segments.size(),
                          .queries = {catalog.calibration_queries, catalog.schema.dimension},
                          .target_recall = 0.95})
          .value()
          .bytes;
    };
    calibration_ =
        index::ParseCalibration(LoadOrCompute(options.catalog, "calibration", calibrate)).value();
  }

  void WriteVectors(double percentage) {
    const Duration start_time = GetProcessCpuTime();
    const size_t first_count = written_count_;
    while (written_count_ < percentage / 100 * row_count_) {
      const std::vector<float> topic = MixVectors(DrawVector(), 0.65F, DrawVector(), 0.65F);
      for (size_t i = 0; i < options_.topic_size; ++i) {
        std::vector<float> vector = MixVectors(topic, 1, DrawVector(), 0.3F);
        if (i == 0) topic_items_.push_back(vector);
        WriteVector(random_() % shards_.size(), kFirstNewId + written_count_, std::move(vector));
        const size_t shard = random_() % shards_.size();
        const index::Segment& segment = *catalog_.segments[shard];
        const size_t row = random_() % segment.GetRowCount();
        moved_ids_.insert(segment.GetIds()[row]);
        WriteVector(shard, segment.GetIds()[row],
                    MixVectors(segment.GetVector(row), 0.9F, DrawVector(), 0.3F));
      }
    }
    CommitChanges();
    for (size_t i = 0; percentage > 0 && i < options_.buffered_count; ++i)
      WriteVector(i % shards_.size(), kFirstNewId + written_count_, DrawVector());
    for (const auto& shard : shards_) shard->Commit(position_ + 1);
    ++position_;
    segments_.clear();
    uint64_t size_bytes = 0;
    for (const auto& shard : shards_) {
      std::ranges::copy(shard->GetSnapshot(position_)->segments, std::back_inserter(segments_));
      size_bytes += shard->GetSizeBytes();
    }
    fmt::print("{}% written ({} vectors, {} segments): {:.1f} us and {} bytes per vector\n",
               percentage, written_count_, segments_.size(),
               1e6 * ToSeconds(GetProcessCpuTime() - start_time) /
                   std::max<double>(written_count_ - first_count, 1),
               size_bytes / std::max<size_t>(written_count_, 1));
    std::fflush(stdout);
  }

  // Alternates with the version alone, and prints the median of each.
  void PrintTime() const {
    const index::MatrixView vectors = {catalog_.queries, catalog_.schema.dimension};
    std::vector<std::string> plans(kTimedQueryCount);
    std::array segments = {catalog_.segments, segments_};
    for (std::vector<const index::Segment*>& named : segments) {
      std::erase_if(named, [&](const index::Segment* segment) {
        return segment->GetShard() >= options_.named_shard_count;
      });
    }
    std::array<std::vector<index::SearchQuery>, 2> queries;
    for (size_t i = 0; i < plans.size(); ++i) {
      index::SearchQuery query = MakeQuery(vectors.GetRow(i % vectors.GetRowCount()), options_.k);
      query.plan = plans[i] = MakePlan(query);
      query.limit = GetLimit(query.k, share_ * segments[0].size() / catalog_.segments.size());
      for (size_t variant = 0; variant < queries.size(); ++variant)
        queries[variant].emplace_back(query).segments = segments[variant];
    }
    index::Searcher searcher;
    std::array<std::vector<double>, 2> microseconds;
    std::array<index::SearchResult, 2> work;
    for (size_t run = 0; run < 2 * options_.repetition_count; ++run) {
      const Duration start_time = GetThreadCpuTime();
      work[run % 2] = {};
      for (std::span rest = queries[run % 2]; !rest.empty();) {
        const std::span batch = rest.first(std::min(options_.batch_size, rest.size()));
        rest = rest.subspan(batch.size());
        for (auto& result : searcher.Search(batch, catalog_.quantizer.get())) {
          result.value().hits.clear();
          index::MergeResults(batch.front(), *std::move(result), work[run % 2]);
        }
      }
      microseconds[run % 2].push_back(1e6 * ToSeconds(GetThreadCpuTime() - start_time) /
                                      kTimedQueryCount);
    }
    for (size_t i = 0; i < work.size(); ++i) {
      const auto count = static_cast<double>(kTimedQueryCount);
      fmt::print(
          "  {:13}: {:5.1f} us ({:.2f} times); rows {:.0f}, ranges {:.0f}, rounds {:.3f}, refined "
          "{:.0f}, rescored {:.0f}\n",
          i == 0 ? "version alone" : "with changes", ComputeMedian(microseconds[i]),
          ComputeMedian(microseconds[i]) / ComputeMedian(microseconds[0]),
          work[i].scanned_row_count / count, work[i].lookup_count / count,
          work[i].round_count / count, work[i].refined_row_count / count,
          work[i].rescored_row_count / count);
    }
    std::fflush(stdout);
  }

  void PrintRecalls() {
    const index::MatrixView vectors = {catalog_.queries, catalog_.schema.dimension};
    PrintRecall("queries", options_.k, false, [&](size_t i) { return vectors.GetRow(i); });
    if (topic_items_.empty()) return;
    std::ranges::shuffle(topic_items_, random_);
    const auto get_item = [&](size_t i) -> std::span<const float> {
      return topic_items_[i % topic_items_.size()];
    };
    PrintRecall("new items by id", options_.k, true, get_item);
    PrintRecall("new items by id", 10, true, get_item);
    PrintRecall("new items as vectors", options_.k, false, get_item);
  }

 private:
  std::vector<float> DrawVector() {
    const index::Segment& segment = *catalog_.segments[random_() % catalog_.segments.size()];
    return segment.GetVector(random_() % segment.GetRowCount());
  }

  static std::vector<float> MixVectors(std::vector<float> first, float first_weight,
                                       const std::vector<float>& second, float second_weight) {
    for (size_t i = 0; i < first.size(); ++i)
      first[i] = first_weight * first[i] + second_weight * second[i];
    return first;
  }

  void WriteVector(size_t shard, uint64_t id, std::vector<float> vector) {
    LOCKSTEP_CHECK(shards_[shard]
                       ->ApplyChange({.operation = index::ItemChange::Operation::kPut,
                                      .id = id,
                                      .vector_action = index::ItemChange::VectorAction::kSet,
                                      .vector = std::move(vector)})
                       .ok());
    if (++written_count_ % options_.commit_size == 0) CommitChanges();
  }

  void CommitChanges() {
    ++position_;
    std::vector<index::LiveShard*> shards;
    for (const auto& shard : shards_) shards.emplace_back(shard.get())->Commit(position_);
    LOCKSTEP_CHECK(index::LiveShard::CompactShards(shards).ok());
    for (index::LiveShard* shard : shards) shard->ReleaseBefore(position_);
  }

  // About that of a router, for `share` of the catalog.
  static uint32_t GetLimit(uint32_t k, double share) {
    return std::min<uint32_t>(k, share * k + 3.4 * std::sqrt(share * k) + 5);
  }

  index::SearchQuery MakeQuery(std::span<const float> vector, uint32_t k) const {
    index::SearchQuery query = {.segments = segments_, .vector = vector};
    query.k = k;
    query.limit = GetLimit(k, share_);
    query.calibration = &calibration_;
    query.merged_lists = lists_;
    return query;
  }

  // Returns the plan that a router would send, or an empty one. No check of the hits follows.
  std::string MakePlan(const index::SearchQuery& query) const {
    const index::Quantizer* const quantizer = catalog_.quantizer.get();
    index::CatalogPlanner planner;
    const index::PlannedCatalog catalog = {
        .quantizer = quantizer,
        .row_count = static_cast<uint64_t>(quantizer->GetModel().row_count),
        .has_written_rows = true};
    return share_ < 1 && planner.PlanQuery(catalog, query) ? std::string(planner.GetPlan()) : "";
  }

  // Of the node's share of the true hits, by their kind.
  void PrintRecall(std::string_view name, uint32_t k, bool is_item_vector,
                   const std::function<std::span<const float>(size_t)>& get_vector) const {
    std::array<std::atomic<size_t>, 3> true_counts = {};
    std::array<std::atomic<size_t>, 3> found_counts = {};
    std::atomic<size_t> row_count = 0;
    tbb::parallel_for(size_t{0}, options_.checked_count, [&](size_t i) {
      index::SearchQuery query = MakeQuery(get_vector(i), k);
      query.is_item_vector = is_item_vector;
      index::SearchQuery true_query = query;
      true_query.limit = std::ceil(share_ * k);
      true_query.is_brute_force = true;
      const std::string plan = MakePlan(query);
      query.plan = plan;
      const auto results =
          index::Searcher().Search({{query, true_query}}, catalog_.quantizer.get());
      row_count += results[0].value().scanned_row_count;
      for (const index::Hit& hit : results[1].value().hits) {
        const size_t kind = hit.id >= kFirstNewId ? 2 : moved_ids_.count(hit.id);
        ++true_counts[kind];
        found_counts[kind] += std::ranges::count(results[0]->hits, hit);
      }
    });
    fmt::print("  {}, k={}: recall {:.3f}", name, k,
               std::accumulate(found_counts.begin(), found_counts.end(), 0.0) /
                   std::accumulate(true_counts.begin(), true_counts.end(), 0.0));
    for (size_t kind = 0; kind < true_counts.size(); ++kind) {
      fmt::print("; {:.3f} of {} {}", found_counts[kind] / std::max<double>(true_counts[kind], 1),
                 true_counts[kind].load(), std::array{"stored", "moved", "new"}[kind]);
    }
    fmt::print("; rows {}\n", row_count / std::max<size_t>(options_.checked_count, 1));
    std::fflush(stdout);
  }

  const Options& options_;
  const Catalog& catalog_;
  std::vector<std::shared_ptr<const index::MergedLists>> lists_;
  index::CalibratedParameters calibration_;
  size_t row_count_ = 0;
  // The part of the catalog that the node has.
  double share_ = 0;
  std::vector<std::unique_ptr<index::LiveShard>> shards_;
  uint64_t position_ = 0;
  std::vector<const index::Segment*> segments_;
  std::mt19937_64 random_{1};
  size_t written_count_ = 0;
  absl::flat_hash_set<uint64_t> moved_ids_;
  // One of each topic.
  std::vector<std::vector<float>> topic_items_;
};

int RunBenchmark(int argc, char** argv) {
  Options options;
  size_t thread_count = 4;
  CLI::App app("Measures ivf searches of written rows");
  app.add_option("directory", options.catalog.directory)->required();
  app.add_option("--metric", options.catalog.metric);
  app.add_option("--cache", options.catalog.cache_directory);
  app.add_option("--shards", options.catalog.shard_count);
  app.add_option("--total-items", options.catalog.training.total_row_count,
                 "Trains as for a larger catalog");
  app.add_option("--loaded-shards", options.catalog.loaded_shard_count);
  app.add_option("--percentages", options.percentages);
  app.add_option("--topic-size", options.topic_size);
  app.add_option("--commit-size", options.commit_size);
  app.add_option("--buffered-vectors", options.buffered_count);
  app.add_option("--named-shards", options.named_shard_count)->check(CLI::PositiveNumber);
  app.add_option("--batch", options.batch_size)->check(CLI::PositiveNumber);
  app.add_option("--repetitions", options.repetition_count)->check(CLI::PositiveNumber);
  app.add_option("--checked-queries", options.checked_count);
  app.add_option("--threads", thread_count);
  CLI11_PARSE(app, argc, argv);
  options.catalog.loaded_shard_count =
      std::min(options.catalog.loaded_shard_count, options.catalog.shard_count);
  const tbb::global_control thread_limit(tbb::global_control::max_allowed_parallelism,
                                         thread_count);
  const Catalog catalog = BuildCatalog(options.catalog);
  WrittenNode node(options, catalog);
  for (const double percentage : options.percentages) {
    node.WriteVectors(percentage);
    node.PrintTime();
    if (options.checked_count > 0) node.PrintRecalls();
  }
  return 0;
}

}  // namespace
}  // namespace lockstep::experiments

int main(int argc, char** argv) { return lockstep::experiments::RunBenchmark(argc, argv); }
