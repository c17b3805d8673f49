#include "index/ivf/training.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "index/ivf/kmeans.h"
#include "index/ivf/projection_training.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// The cell count of unclustered data is this many times the square root of the row count.
constexpr double kCellsPerRootRow = 12;
constexpr size_t kTrainingRowsPerCell = 40;
constexpr size_t kMaxTrainingSizeBytes = size_t{1} << 30;
constexpr size_t kMinRowsPerCell = 16;
// Clustered data can have fewer cells than GetCellCount, or this multiple of it.
constexpr size_t kMaxInitialCellCount = 17'000;
constexpr size_t kMaxCellGrowth = 3;
// Separating smaller clusters saves fewer rows than its additional probes cost.
constexpr size_t kMinRowsPerCluster = 96;
// The planner reads all centroids for every batch of queries.
constexpr size_t kMaxCentroidSizeBytes = 4 << 20;
// The fraction of a cell's rows up to the end of each band.
constexpr std::array<double, kMaxBandCount> kBandEnds = {0.02, 0.06, 0.13, 0.23,
                                                         0.36, 0.52, 0.73, 1};
// Norms that vary less than this between the first and the last band do not pay for bands.
constexpr float kMinBandedNormRatio = 1.03F;
// A cell's statistics start from this many rows with the statistics of all rows.
constexpr double kPriorRowCount = 2;

size_t GetCellCount(uint64_t total_row_count) {
  const double count =
      std::min(kCellsPerRootRow * std::sqrt(total_row_count), total_row_count / 64.0);
  return std::clamp<size_t>(count, 1, kMaxCellCount);
}

CellCounts GetCellCounts(uint64_t total_row_count, size_t training_row_count, uint32_t rank) {
  const size_t count = GetCellCount(total_row_count);
  const size_t maximum = std::min(
      {kMaxCellCount,
       std::clamp<size_t>(total_row_count / kMinRowsPerCluster, count, kMaxCellGrowth * count),
       kMaxCentroidSizeBytes / rank, training_row_count / kMinRowsPerCell + 1});
  return {.minimum = std::min({count * 3 / 4 + 1, kMaxInitialCellCount, maximum}),
          .unclustered = count,
          .maximum = maximum};
}

absl::Status ValidateRows(const Schema& schema, MatrixView rows, std::string_view name) {
  if (rows.values.empty()) return absl::OkStatus();
  if (rows.dimension != schema.dimension) {
    return absl::InvalidArgumentError(fmt::format("each {} has dimension {}, expected {}", name,
                                                  rows.dimension, schema.dimension));
  }
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    const absl::Status status = ValidateVector(schema.metric, rows.GetRow(row));
    if (!status.ok()) return AddContext(status, fmt::format("{} {}", name, row));
  }
  return absl::OkStatus();
}

std::vector<float> CopyTrainingQueries(MatrixView queries) {
  std::vector<float> values;
  for (size_t i = 0; i * queries.dimension < queries.values.size(); ++i) {
    if (IsHeldOutQuery(i)) continue;
    values.insert(values.end(), queries.GetRow(i).begin(), queries.GetRow(i).end());
  }
  return values;
}

std::vector<CellStatistics> MeasureCells(const Clustering& clustering, const Projection& projection,
                                         std::span<const float> item_terms,
                                         uint64_t total_row_count) {
  struct Sums {
    double count = 0;
    double squared_distance = 0;
    double item_term = 0;
  };
  // Norms are averaged as logarithms.
  const bool is_l2 = projection.metric == Metric::kL2;
  std::vector<Sums> cell_sums(clustering.centroids.GetCellCount());
  Sums total;
  for (size_t point = 0; point < item_terms.size(); ++point) {
    for (Sums* sums : {&cell_sums[clustering.cells[point]], &total}) {
      sums->count += 1;
      sums->squared_distance += clustering.squared_distances[point];
      sums->item_term += is_l2 ? item_terms[point] : std::log(item_terms[point]);
    }
  }
  std::vector<CellStatistics> cells;
  const double prior = kPriorRowCount / total.count;
  for (const Sums& sums : cell_sums) {
    const double variance = (sums.squared_distance + prior * total.squared_distance) /
                            (sums.count - 1 + kPriorRowCount) / projection.rank;
    const double log_norm =
        (sums.item_term + prior * total.item_term) / (sums.count + kPriorRowCount);
    cells.push_back(
        {.row_count = static_cast<float>(std::max(sums.count * total_row_count / total.count, 1.0)),
         .spread = static_cast<float>(std::sqrt(variance)),
         .item_term =
             static_cast<float>(is_l2 ? sums.item_term / sums.count : std::exp(log_norm))});
  }
  return cells;
}

std::vector<NormBand> MeasureBands(const Clustering& clustering,
                                   std::span<const CellStatistics> cells,
                                   std::vector<float> norms) {
  for (size_t i = 0; i < norms.size(); ++i) norms[i] /= cells[clustering.cells[i]].item_term;
  std::ranges::sort(norms, std::greater());
  const auto get_quantile = [&](double fraction) { return norms[fraction * (norms.size() - 1)]; };
  std::vector<NormBand> bands;
  double begin = 0;
  for (const double end : kBandEnds) {
    // The longer rows of a band are the likelier hits.
    bands.push_back({.min_ratio = get_quantile(end),
                     .typical_ratio = get_quantile(begin + (end - begin) / 3),
                     .row_fraction = static_cast<float>(end - begin)});
    begin = end;
  }
  if (bands.front().typical_ratio < kMinBandedNormRatio * bands.back().typical_ratio) {
    return {NormBand()};
  }
  return bands;
}

}  // namespace

size_t GetTrainingRowCount(uint64_t total_row_count, uint32_t dimension) {
  return std::min<size_t>(
      {total_row_count,
       std::max<size_t>(GetCellCount(total_row_count) * kTrainingRowsPerCell, 10'000),
       kMaxTrainingSizeBytes / (sizeof(float) * std::max(dimension, 1U))});
}

absl::StatusOr<std::shared_ptr<const Quantizer>> TrainQuantizer(const TrainingInput& input) {
  const Schema& schema = input.schema;
  if (schema.dimension < 1 || schema.dimension > kMaxDimension) {
    return absl::InvalidArgumentError(
        fmt::format("dimension {} is not between 1 and {}", schema.dimension, kMaxDimension));
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateRows(schema, input.rows, "training row"));
  LOCKSTEP_RETURN_IF_ERROR(ValidateRows(schema, input.queries, "sample query"));
  const std::vector<float> zero_row(schema.dimension);
  const MatrixView rows =
      input.rows.values.empty() ? MatrixView{zero_row, schema.dimension} : input.rows;
  Projection projection =
      TrainProjection(schema, rows, {CopyTrainingQueries(input.queries), schema.dimension});

  const size_t row_count = rows.GetRowCount();
  const uint32_t rank = projection.rank;
  std::vector<float> points(row_count * rank);
  std::vector<float> item_terms(row_count);
  tbb::parallel_for(size_t{0}, row_count, [&](size_t row) {
    item_terms[row] =
        projection.ProjectItem(rows.GetRow(row), std::span(points).subspan(row * rank, rank));
  });
  Clustering clustering =
      ClusterPoints(points, rank, GetCellCounts(input.total_row_count, row_count, rank));
  std::vector<CellStatistics> cells =
      MeasureCells(clustering, projection, item_terms, input.total_row_count);
  std::vector<NormBand> bands = schema.metric == Metric::kDot
                                    ? MeasureBands(clustering, cells, std::move(item_terms))
                                    : std::vector{NormBand()};
  return std::make_shared<const Quantizer>(std::move(projection), std::move(clustering.centroids),
                                           std::move(cells), std::move(bands), input.shard_count);
}

}  // namespace lockstep::index
