#include "catalog.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <ctime>
#include <mutex>
#include <numeric>

#include "builder/input/vector_file.h"
#include "index/filter/passing_rows.h"
#include "index/ivf/training.h"
#include "index/kernels/score.h"
#include "index/searcher.h"
#include "index/segment/segment_builder.h"
#include "manifest/id_hash.h"
#include "tools/generator/generator.h"

namespace lockstep::experiments {
namespace {

using generator::RowKind;
using index::MatrixView;

class StepTimer {
 public:
  void PrintStep(std::string_view name) {
    fmt::print("{} {:.1f} s, ", name, static_cast<double>(std::clock() - start_) / CLOCKS_PER_SEC);
    start_ = std::clock();
  }

 private:
  std::clock_t start_ = std::clock();
};

struct Dataset {
  std::unique_ptr<builder::RowSource> source;
  std::vector<uint64_t> item_rows;
  std::vector<float> calibration_queries;
  std::vector<float> test_queries;
};

std::vector<float> ReadRows(const builder::RowSource& source, std::span<const uint64_t> rows) {
  const size_t dimension = source.GetDimension();
  std::vector<float> values(rows.size() * dimension);
  tbb::parallel_for(size_t{0}, rows.size(), [&](size_t i) {
    LOCKSTEP_CHECK(source.ReadRows(rows[i], {&values[i * dimension], dimension}).ok());
  });
  return values;
}

// The item rows are in random order.
Dataset OpenDataset(const CatalogOptions& options) {
  Dataset dataset;
  const auto distribution = generator::ParseDistribution(options.data);
  const auto create_generator = [&](RowKind kind, uint64_t row_count) {
    return GetValue(
        generator::CreateGenerator({*distribution, options.dimension}, kind, row_count));
  };
  dataset.source = distribution.ok() ? create_generator(RowKind::kItem, options.row_count)
                                     : GetValue(builder::OpenVectorFile(options.data));
  std::vector<uint64_t>& rows = dataset.item_rows;
  rows.resize(dataset.source->GetRowCount());
  std::iota(rows.begin(), rows.end(), 0);
  if (!distribution.ok()) std::ranges::sort(rows, {}, manifest::GetSamplingHash);
  const auto take_queries = [&](RowKind kind, size_t count) {
    if (distribution.ok()) return GetValue(create_generator(kind, count)->ReadAllRows());
    std::vector<float> values = ReadRows(*dataset.source, std::span(rows).last(count));
    rows.resize(rows.size() - count);
    return values;
  };
  dataset.calibration_queries =
      take_queries(RowKind::kCalibrationQuery, options.calibration_query_count);
  dataset.test_queries = take_queries(RowKind::kQuery, options.test_query_count);
  rows.resize(std::min<size_t>(rows.size(), options.row_count));
  return dataset;
}

std::vector<std::vector<uint64_t>> AssignShards(const CatalogOptions& options,
                                                const Dataset& dataset) {
  const std::vector<uint64_t>& rows = dataset.item_rows;
  const std::vector<float> values =
      ReadRows(*dataset.source, std::span(rows).first(options.shard_count));
  const MatrixView categories = {values, dataset.source->GetDimension()};
  std::vector<uint32_t> shards(rows.size());
  tbb::parallel_for(size_t{0}, rows.size(), [&](size_t i) {
    shards[i] = manifest::GetDefaultShard(rows[i], options.shard_count);
    if (!options.is_skewed) return;
    const std::vector<float> item = ReadRows(*dataset.source, {&rows[i], 1});
    std::vector<float> scores(options.shard_count);
    for (size_t j = 0; j < scores.size(); ++j) {
      scores[j] = index::ComputeScore(index::Metric::kCosine, categories.GetRow(j), item);
    }
    shards[i] = std::ranges::max_element(scores) - scores.begin();
  });
  std::vector<std::vector<uint64_t>> shard_rows(options.shard_count);
  for (size_t i = 0; i < rows.size(); ++i) shard_rows[shards[i]].push_back(rows[i]);
  return shard_rows;
}

// A correlated tag marks the rows with the highest first component.
index::RowTags MakeTags(std::span<const uint64_t> ids, MatrixView vectors) {
  index::RowTags tags = {.offsets = {0}};
  std::vector<float> components(ids.size());
  for (size_t row = 0; row < ids.size(); ++row) components[row] = vectors.GetRow(row)[0];
  std::ranges::sort(components, std::greater());
  for (const int period : kTagPeriods) {
    tags.names.push_back(fmt::format("random-{}", period));
    tags.names.push_back(fmt::format("correlated-{}", period));
  }
  for (size_t row = 0; row < ids.size(); ++row) {
    for (size_t i = 0; i < kTagPeriods.size(); ++i) {
      if (manifest::HashId(~ids[row]) % kTagPeriods[i] == 0) tags.name_indexes.push_back(2 * i);
      if (vectors.GetRow(row)[0] > components[ids.size() / kTagPeriods[i]]) {
        tags.name_indexes.push_back(2 * i + 1);
      }
    }
    tags.offsets.push_back(tags.name_indexes.size());
  }
  return tags;
}

}  // namespace

absl::StatusOr<Catalog> BuildCatalog(const CatalogOptions& options) {
  Dataset dataset = OpenDataset(options);
  const uint32_t dimension = dataset.source->GetDimension();
  const size_t row_count = dataset.item_rows.size();
  const MatrixView queries = {dataset.calibration_queries, dimension};
  const auto shard_rows = AssignShards(options, dataset);
  Catalog catalog = {
      .schema = {GetValue(index::ParseMetric(options.metric)), index::IndexType::kIvf, dimension},
      .test_queries = std::move(dataset.test_queries)};
  StepTimer timer;
  fmt::print("build CPU: ");
  const auto sample_rows =
      std::span(dataset.item_rows).first(index::GetTrainingRowCount(row_count, dimension));
  LOCKSTEP_ASSIGN_OR_RETURN(
      catalog.quantizer, index::TrainQuantizer({catalog.schema,
                                                {ReadRows(*dataset.source, sample_rows), dimension},
                                                queries,
                                                row_count,
                                                options.shard_count}));
  timer.PrintStep("training");
  catalog.segment_bytes.resize(options.shard_count);
  catalog.segments.resize(options.shard_count);
  tbb::parallel_for(0U, options.shard_count, [&](uint32_t shard) {
    const std::vector<float> values = ReadRows(*dataset.source, shard_rows[shard]);
    const MatrixView vectors = {values, dimension};
    const index::RowTags tags =
        options.has_tags ? MakeTags(shard_rows[shard], vectors) : index::RowTags();
    catalog.segment_bytes[shard] = GetValue(index::BuildSegment(
        {catalog.schema, shard, shard_rows[shard], vectors, {}, &tags, catalog.quantizer.get()}));
  });
  // In order, so that the shards of one node share list directories as they do in its own process.
  for (uint32_t shard = 0; shard < options.shard_count; ++shard) {
    catalog.segments[shard] =
        GetValue(index::Segment::Open(catalog.segment_bytes[shard].GetBytes()));
  }
  timer.PrintStep("input and segments");
  std::vector<std::string> evidence(options.shard_count);
  tbb::parallel_for(0U, options.shard_count, [&](uint32_t shard) {
    evidence[shard] = GetValue(index::CollectEvidence(*catalog.segments[shard], *catalog.quantizer,
                                                      queries, options.shard_count));
  });
  timer.PrintStep("evidence");
  LOCKSTEP_ASSIGN_OR_RETURN(
      catalog.calibration,
      index::CalibrateIndex(*catalog.quantizer, queries, evidence, options.target_recall));
  timer.PrintStep("calibration");
  fmt::print("rank {}, {} cells, {} bands, beats_exact {}\n",
             catalog.quantizer->GetProjection().rank, catalog.quantizer->GetCells().size(),
             catalog.quantizer->GetBands().size(), catalog.calibration.beats_exact);
  return catalog;
}

std::vector<std::vector<index::Hit>> FindTrueHits(const Catalog& catalog, size_t query_count,
                                                  uint32_t k, const index::TagFilter* filter,
                                                  std::span<const uint64_t> blocked_ids) {
  std::vector<std::vector<index::Hit>> hits(query_count);
  std::mutex mutex;
  tbb::parallel_for(size_t{0}, catalog.segments.size(), [&](size_t shard) {
    const index::Segment& segment = *catalog.segments[shard];
    std::vector<uint64_t> bitmap;
    index::FindPassingRows(segment, filter, bitmap);
    std::vector<uint64_t> ids;
    std::vector<float> values;
    for (size_t row = 0; row < segment.GetRowCount(); ++row) {
      if ((bitmap[row / 64] >> row % 64 & 1) == 0) continue;
      ids.push_back(segment.GetIds()[row]);
      std::ranges::copy(segment.GetVector(row), std::back_inserter(values));
    }
    const index::Schema schema = {catalog.schema.metric, index::IndexType::kExact,
                                  catalog.schema.dimension};
    const PageBuffer bytes =
        GetValue(index::BuildSegment({schema, 0, ids, {values, schema.dimension}}));
    const auto exact = GetValue(index::Segment::Open(bytes.GetBytes()));
    const std::array<const index::Segment*, 1> segments = {exact.get()};
    std::vector<index::SearchQuery> queries(query_count);
    std::unique_lock lock(mutex);
    for (size_t i = 0; i < query_count; ++i) {
      queries[i] = {.segments = segments,
                    .vector = catalog.GetTestQueries().GetRow(i),
                    .limit = k,
                    .blocked_ids = blocked_ids};
      if (hits[i].size() == k) queries[i].minimum_score = hits[i].back().score;
    }
    lock.unlock();
    const auto results = index::Searcher().Search(queries, nullptr);
    lock.lock();
    for (size_t i = 0; i < query_count; ++i) {
      std::vector<index::Hit> merged;
      std::ranges::merge(hits[i], results[i]->hits, std::back_inserter(merged), index::RanksBefore);
      merged.resize(std::min<size_t>(merged.size(), k));
      hits[i] = std::move(merged);
    }
  });
  return hits;
}

}  // namespace lockstep::experiments
