#include "catalog.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <limits>
#include <numeric>

#include "builder/input/vector_file.h"
#include "common/file.h"
#include "index/kernels/score.h"
#include "index/segment/segment_builder.h"
#include "version/id_hash.h"
#include "version/id_list.h"

namespace lockstep::experiments {
namespace {

void AppendRow(const builder::RowSource& rows, uint64_t row, std::vector<float>& values) {
  values.resize(values.size() + rows.GetDimension());
  LOCKSTEP_CHECK(rows.ReadRows(row, std::span(values).last(rows.GetDimension())).ok());
}

std::string TrainQuantizer(const CatalogOptions& options, const Catalog& catalog,
                           const builder::RowSource& rows) {
  const uint32_t dimension = rows.GetDimension();
  std::vector<uint64_t> ids(catalog.row_count);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<float> sample;
  for (const uint32_t row :
       version::SelectSample(ids, index::GetTrainingRowCount(ids.size(), dimension))) {
    AppendRow(rows, row, sample);
  }
  index::TrainingInput input = options.training;
  input.schema = catalog.schema;
  input.rows = {sample, dimension};
  input.queries = {catalog.calibration_queries, dimension};
  input.total_row_count = std::max(input.total_row_count, catalog.row_count);
  return index::TrainQuantizer(input).value()->Serialize();
}

// Returns each row's best standard score over some sample queries: low for a row that never hits.
std::vector<float> ComputeBestScores(const Catalog& catalog, index::MatrixView rows) {
  const index::MatrixView queries = {catalog.calibration_queries, rows.dimension};
  std::vector<float> best_scores(rows.GetRowCount(), std::numeric_limits<float>::lowest());
  std::vector<float> scores(best_scores.size());
  const index::ScoreFunction compute_score = index::GetScoreFunction(
      catalog.schema.metric, index::GetInstructionSet(), index::VectorType::kFloat32);
  for (size_t query = 0; query < std::min<size_t>(queries.GetRowCount(), 300); ++query) {
    for (size_t row = 0; row < scores.size(); ++row)
      scores[row] =
          compute_score(queries.GetRow(query).data(), rows.GetRow(row).data(), rows.dimension);
    const double mean = std::accumulate(scores.begin(), scores.end(), 0.0) / scores.size();
    const double square = std::inner_product(scores.begin(), scores.end(), scores.begin(), 0.0);
    const double deviation = std::sqrt(square / scores.size() - mean * mean);
    for (size_t row = 0; row < scores.size(); ++row)
      best_scores[row] = std::max<float>(best_scores[row], (scores[row] - mean) / deviation);
  }
  return best_scores;
}

// Tags the rows with the lowest of each kind of value.
index::RowTags MakeTags(const Catalog& catalog, index::MatrixView rows,
                        std::span<const uint64_t> ids) {
  const index::MatrixView queries = {catalog.calibration_queries, rows.dimension};
  const std::vector<float> best_scores = ComputeBestScores(catalog, rows);
  std::vector<std::vector<uint32_t>> row_tags(ids.size());
  index::RowTags tags = {.offsets = {0}};
  for (const std::string_view kind : {"random", "correlated", "unusual"}) {
    std::vector<std::pair<float, uint32_t>> values;
    for (uint32_t row = 0; row < ids.size(); ++row) {
      auto value = static_cast<float>(version::GetSamplingHash(~ids[row]));
      if (kind == "correlated")
        value = -index::ComputeScore(index::Metric::kCosine, queries.GetRow(0), rows.GetRow(row));
      if (kind == "unusual") value = best_scores[row];
      values.emplace_back(value, row);
    }
    std::ranges::sort(values);
    for (const double percentage : kTagPercentages) {
      for (size_t i = 0; i < ids.size() * percentage / 100; ++i)
        row_tags[values[i].second].push_back(tags.names.size());
      tags.names.push_back(fmt::format("{}-{}", kind, percentage));
    }
  }
  for (const std::vector<uint32_t>& indexes : row_tags) {
    tags.name_indexes.insert(tags.name_indexes.end(), indexes.begin(), indexes.end());
    tags.offsets.push_back(tags.name_indexes.size());
  }
  return tags;
}

// `price` is uniform from 0 to 9,999, and `seller` is log-uniform from 1 to 100,000.
index::Columns MakeAttributes(std::span<const uint64_t> ids) {
  index::Columns columns = {
      .attributes = {{"price", index::ValueType::kInt64}, {"seller", index::ValueType::kInt64}}};
  for (const uint64_t id : ids) {
    const uint64_t hash = version::GetSamplingHash(id + 2);
    const double seller = std::pow(1e5, static_cast<double>(hash >> 32) * 0x1p-32);
    columns.attributes[0].values.AppendValue(index::EncodeInteger(hash % 10'000));
    columns.attributes[1].values.AppendValue(index::EncodeInteger(static_cast<int64_t>(seller)));
  }
  return columns;
}

std::string BuildShard(const CatalogOptions& options, const Catalog& catalog,
                       const builder::RowSource& rows, uint32_t shard) {
  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  for (uint64_t id = 0; id < catalog.row_count; ++id) {
    if (version::GetDefaultShard(id, options.shard_count) != shard) continue;
    ids.push_back(id);
    AppendRow(rows, id, vectors);
  }
  if (options.uses_float16) index::RoundToFloat16(vectors);
  const index::RowTags tags =
      options.has_tags ? MakeTags(catalog, {vectors, rows.GetDimension()}, ids) : index::RowTags();
  const index::Columns columns = options.has_tags ? MakeAttributes(ids) : index::Columns();
  const index::VectorType type =
      options.uses_float16 ? index::VectorType::kFloat16 : index::VectorType::kFloat32;
  return std::string(index::BuildSegment({.schema = catalog.schema,
                                          .shard = shard,
                                          .ids = ids,
                                          .vectors = {vectors, rows.GetDimension()},
                                          .vector_type = type,
                                          .tags = options.has_tags ? &tags : nullptr,
                                          .quantizer = catalog.quantizer.get(),
                                          .columns = &columns})
                         ->GetStringView());
}

}  // namespace

std::string LoadOrCompute(const CatalogOptions& options, std::string_view name,
                          const std::function<std::string()>& compute) {
  if (options.cache_directory.empty()) return compute();
  const std::filesystem::path path = std::filesystem::path(options.cache_directory) / name;
  if (std::filesystem::exists(path)) return ReadFile(path).value();
  std::string bytes = compute();
  std::filesystem::create_directories(options.cache_directory);
  std::ofstream(path) << bytes;
  return bytes;
}

Catalog BuildCatalog(const CatalogOptions& options) {
  const auto open_file = [&](std::string_view name) {
    return builder::OpenVectorFile(fmt::format("{}/{}.npy", options.directory, name)).value();
  };
  Catalog catalog = {.calibration_queries = open_file("calibration_queries")->ReadAllRows().value(),
                     .queries = open_file("queries")->ReadFirstRows(20'000).value()};
  catalog.schema = {index::ParseMetric(options.metric).value(), index::IndexType::kIvf,
                    open_file("queries")->GetDimension()};
  const std::unique_ptr<builder::RowSource> vector_file = open_file("vectors");
  const builder::RowSource& rows = *vector_file;
  catalog.row_count = rows.GetRowCount();
  const auto train_quantizer = [&] { return TrainQuantizer(options, catalog, rows); };
  catalog.quantizer =
      index::Quantizer::Parse(LoadOrCompute(options, "quantizer", train_quantizer)).value();
  catalog.files.resize(options.loaded_shard_count);
  catalog.owned_segments.resize(options.loaded_shard_count);
  tbb::parallel_for(0U, options.loaded_shard_count, [&](uint32_t shard) {
    const std::string bytes = LoadOrCompute(options, fmt::format("shard-{}", shard), [&] {
      return BuildShard(options, catalog, rows, shard);
    });
    PageBuffer& file = catalog.files[shard] = PageBuffer::Allocate(bytes.size()).value();
    std::ranges::copy(std::as_bytes(std::span(bytes)), file.GetBytes().begin());
    catalog.owned_segments[shard] = index::Segment::Open(file.GetBytes()).value();
  });
  for (const auto& segment : catalog.owned_segments) catalog.segments.push_back(segment.get());
  return catalog;
}

}  // namespace lockstep::experiments
