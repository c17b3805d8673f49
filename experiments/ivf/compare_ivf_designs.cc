// Compares partitionings and codes on two-tower data. journal/ivf-partitioning.md and
// journal/ivf-codes.md have the results.
//
//   build/release/compare_ivf_designs [--items 4800000] [--threads 8]

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <numeric>

#include "catalog.h"
#include "design_input.h"
#include "index/ivf/projection_training.h"
#include "index/searcher.h"
#include "index/segment/segment_builder.h"
#include "tools/generator/generator.h"

namespace lockstep::experiments {
namespace {

constexpr uint32_t kDimension = 128;
constexpr uint32_t kQueryCount = 2000;
constexpr uint32_t kBestRowCount = 10'000;

std::vector<float> GenerateRows(generator::RowKind kind, size_t row_count) {
  const auto source = GetValue(generator::CreateGenerator({}, kind, row_count));
  std::vector<float> values(row_count * kDimension);
  tbb::parallel_for(size_t{0}, row_count, [&](size_t row) {
    LOCKSTEP_CHECK(source->ReadRows(row, {&values[row * kDimension], kDimension}).ok());
  });
  return values;
}

std::vector<std::vector<uint32_t>> FindBestRows(index::MatrixView items,
                                                index::MatrixView queries) {
  constexpr size_t kBatchSize = 50;
  std::vector<uint64_t> ids(items.GetRowCount());
  std::iota(ids.begin(), ids.end(), 0);
  const PageBuffer bytes =
      GetValue(index::BuildSegment({{.dimension = kDimension}, 0, ids, items}));
  const auto segment = GetValue(index::Segment::Open(bytes.GetBytes()));
  const std::array<const index::Segment*, 1> segments = {segment.get()};
  std::vector<std::vector<uint32_t>> rows(queries.GetRowCount());
  tbb::parallel_for(size_t{0}, rows.size(), kBatchSize, [&](size_t first) {
    std::vector<index::SearchQuery> batch;
    for (size_t i = first; i < std::min(first + kBatchSize, rows.size()); ++i) {
      batch.push_back({.segments = segments, .vector = queries.GetRow(i), .limit = kBestRowCount});
    }
    for (const auto& result : index::Searcher().Search(batch, nullptr)) {
      for (const index::Hit& hit : result->hits) rows[first].push_back(hit.id);
      ++first;
    }
  });
  return rows;
}

int CompareDesigns(int argument_count, char** arguments) {
  size_t item_count = 4'800'000;
  size_t thread_count = 8;
  CLI::App app("Compares partitionings and codes for the ivf index");
  app.add_option("--items", item_count);
  app.add_option("--threads", thread_count);
  CLI11_PARSE(app, argument_count, arguments);
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, thread_count);

  const std::vector<float> items = GenerateRows(generator::RowKind::kItem, item_count);
  const std::vector<float> queries = GenerateRows(generator::RowKind::kQuery, kQueryCount);
  DesignInput input = {.items = {items, kDimension},
                       .queries = {queries, kDimension},
                       .k = 300,
                       .cell_count = static_cast<size_t>(12 * std::sqrt(item_count))};
  input.best_rows = FindBestRows(input.items, input.queries);
  input.projection = index::TrainProjection({.dimension = kDimension}, input.items, input.queries);
  CompareCodes(input);
  ComparePartitions(input);
  return 0;
}

}  // namespace
}  // namespace lockstep::experiments

int main(int argument_count, char** arguments) {
  return lockstep::experiments::CompareDesigns(argument_count, arguments);
}
