// Measures the exact search on one core, and compares its answers with float64 brute force.
//
//   build/release/measure_exact_scan --vectors sift/vectors.npy --queries sift/queries.npy --metric
//   l2

#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>

#include "builder/input/vector_file.h"
#include "common/process.h"
#include "index/searcher.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

struct Options {
  std::string vectors_path;
  std::string queries_path;
  std::string metric = "dot";
  uint32_t shard_count = 48;
  uint32_t k = 300;
  size_t checked_query_count = 20;
  std::vector<size_t> batch_sizes = {1, 8, 32, 64, 128};
};

// Each shard is a range of rows, whose ids are the row numbers.
absl::StatusOr<std::vector<TestSegment>> BuildShards(const builder::RowSource& source,
                                                     Metric metric, uint32_t shard_count) {
  const Schema schema = {.metric = metric, .dimension = source.GetDimension()};
  std::vector<TestSegment> shards(shard_count);
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    const uint64_t first_row = shard * source.GetRowCount() / shard_count;
    std::vector<uint64_t> ids((shard + 1) * source.GetRowCount() / shard_count - first_row);
    std::iota(ids.begin(), ids.end(), first_row);
    std::vector<float> values(ids.size() * schema.dimension);
    LOCKSTEP_RETURN_IF_ERROR(source.ReadRows(first_row, values));
    LOCKSTEP_ASSIGN_OR_RETURN(shards[shard].bytes,
                              BuildSegment({schema, shard, ids, {values, schema.dimension}}));
    LOCKSTEP_ASSIGN_OR_RETURN(shards[shard].segment, Segment::Open(shards[shard].bytes.GetBytes()));
  }
  return shards;
}

// Rounds the float64 scores to float32, so rows within a rounding error may be in another order.
std::vector<Hit> SearchInFloat64(const SearchQuery& query) {
  std::vector<Hit> hits;
  for (const Segment* segment : query.segments) {
    for (size_t row = 0; row < segment->GetRowCount(); ++row) {
      const double score =
          ComputeReferenceScore(segment->GetSchema().metric, query.vector, segment->GetVector(row));
      hits.push_back({segment->GetIds()[row], static_cast<float>(score)});
    }
  }
  const auto end = hits.begin() + std::min<size_t>(hits.size(), query.limit);
  std::ranges::partial_sort(hits, end, RanksBefore);
  return {hits.begin(), end};
}

absl::Status CheckAnswers(std::span<const SearchQuery> queries) {
  const auto results = Searcher().Search(queries, nullptr);
  size_t identical_count = 0;
  size_t missing_count = 0;
  for (size_t i = 0; i < queries.size(); ++i) {
    LOCKSTEP_RETURN_IF_ERROR(results[i].status());
    const std::vector<Hit> expected = SearchInFloat64(queries[i]);
    identical_count += results[i]->hits == expected ? 1 : 0;
    for (const Hit& hit : expected) {
      missing_count += std::ranges::count(results[i]->hits, hit.id, &Hit::id) == 0 ? 1 : 0;
    }
  }
  fmt::print("{} queries: {} missing ids, {} answers identical in order and score bits\n",
             queries.size(), missing_count, identical_count);
  return absl::OkStatus();
}

void MeasureBatches(std::span<const SearchQuery> queries, size_t batch_size, double value_count) {
  Searcher searcher;
  const Duration start_time = GetThreadCpuTime();
  size_t query_count = 0;
  double seconds = 0;
  while (seconds < 2 && query_count + batch_size <= queries.size()) {
    searcher.Search(queries.subspan(query_count, batch_size), nullptr);
    query_count += batch_size;
    seconds = ToSeconds(GetThreadCpuTime() - start_time);
  }
  fmt::print("batch {:3}: {:6.1f} queries/s, {:5.1f} GMAC/s\n", batch_size, query_count / seconds,
             query_count * value_count / seconds / 1e9);
}

absl::Status RunExperiment(const Options& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Metric metric, ParseMetric(options.metric));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto items, builder::OpenVectorFile(options.vectors_path));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto query_source, builder::OpenVectorFile(options.queries_path));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> query_values, query_source->ReadAllRows());
  const Duration start_time = GetThreadCpuTime();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto shards, BuildShards(*items, metric, options.shard_count));
  fmt::print("{} rows read, built and opened in {:.1f} s\n", items->GetRowCount(),
             ToSeconds(GetThreadCpuTime() - start_time));

  std::vector<const Segment*> segments(shards.size());
  for (size_t i = 0; i < shards.size(); ++i) segments[i] = shards[i].segment.get();
  const MatrixView vectors = {query_values, query_source->GetDimension()};
  std::vector<SearchQuery> queries(vectors.GetRowCount(),
                                   {.segments = segments, .limit = options.k});
  for (size_t i = 0; i < queries.size(); ++i) queries[i].vector = vectors.GetRow(i);
  for (const size_t batch_size : options.batch_sizes) {
    MeasureBatches(queries, batch_size, items->GetRowCount() * items->GetDimension());
  }
  return CheckAnswers(
      std::span(queries).first(std::min(queries.size(), options.checked_query_count)));
}

}  // namespace
}  // namespace lockstep::index

int main(int argc, char** argv) {
  lockstep::index::Options options;
  CLI::App app("Measures and checks the exact search on vector files");
  app.add_option("--vectors", options.vectors_path)->required();
  app.add_option("--queries", options.queries_path)->required();
  app.add_option("--metric", options.metric);
  app.add_option("--shards", options.shard_count)->check(CLI::PositiveNumber);
  app.add_option("--k", options.k);
  app.add_option("--checked-queries", options.checked_query_count);
  app.add_option("--batch-sizes", options.batch_sizes)->delimiter(',');
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = lockstep::index::RunExperiment(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
