#include "index/ivf/training/model_fit.h"

#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/parallel_sort.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "common/median.h"
#include "index/ivf/format/vector_transform.h"
#include "index/ivf/training/basis_fit.h"
#include "index/ivf/training/group_cells.h"
#include "index/ivf/training/norm_bands.h"
#include "index/kernels/cell_assigner.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr int kMaxCode = 127;
// Of an average list. A search reads whole blocks, and a shorter list would only add to its probes.
constexpr double kMinListRowCount = 12;
// Keeps the estimated size of a list above 0.
constexpr float kMinTypicalListWeight = 0.03F;
// A row's chance of being a hit is about inversely proportional to its rank fraction plus this.
constexpr float kMinRankOffset = 0.02F;
// The statistics of a cell must not rest on few points, so the offset is at least this many of
// them.
constexpr float kMinWeightedPointCount = 40;
// Every search scans the outliers, so training makes at most this many rows, or this fraction, so.
constexpr double kMaxOutlierCount = 1000;
constexpr double kMaxOutlierFraction = 0.002;
constexpr float kMinOutlierResidualRatio = 1.2F;
// The prior is that of the top 300, and its threshold the median over this many queries.
constexpr double kPriorHitCount = 300;
constexpr size_t kThresholdQueryCount = 32;
// With this multiple of it, the hits have the highest priorities (journal/ivf-fewer-rows.md).
constexpr float kPriorThresholdFactor = 0.8F;

std::vector<float> ComputeMeanDirection(MatrixView queries) {
  std::vector<float> mean(queries.dimension);
  std::vector<float> direction(queries.dimension);
  for (size_t row = 0; row < queries.GetRowCount(); ++row) {
    NormalizeVector(queries.GetRow(row), direction);
    for (size_t i = 0; i < mean.size(); ++i)
      mean[i] += direction[i] / static_cast<float>(queries.GetRowCount());
  }
  return mean;
}

// Returns the median score of the last hits of the first sample queries.
float FindTypicalThreshold(const TrainingSample& sample) {
  const std::span<const QueryTerms> queries = sample.queries;
  const size_t row_count = sample.norms.size();
  const size_t rank = std::min<size_t>(
      kPriorHitCount * static_cast<double>(row_count) / static_cast<double>(sample.total_row_count),
      row_count / 8);
  std::vector<float> thresholds(std::min(queries.size(), kThresholdQueryCount));
  tbb::parallel_for(size_t{0}, thresholds.size(), [&](size_t i) {
    std::vector<float> scores(row_count);
    for (size_t row = 0; row < row_count; ++row) {
      scores[row] = queries[i].alpha * sample.biases[row] +
                    sample.norms[row] * ComputeScore(Metric::kDot, queries[i].vector,
                                                     sample.GetPoints().GetRow(row));
    }
    std::ranges::nth_element(scores, scores.begin() + static_cast<ptrdiff_t>(rank), std::greater());
    thresholds[i] = scores[rank];
  });
  return ComputeMedian(thresholds);
}

void SetProfile(const TrainingSample& sample, size_t point_count, IvfModel& model) {
  if (model.metric == Metric::kL2) return;
  std::vector<RowTerms> rows;
  std::vector<uint8_t> bands;
  for (size_t row = 0; row < point_count; ++row) {
    if (sample.priorities[row] > model.max_priority) continue;
    rows.push_back({sample.norms[row], sample.biases[row]});
    bands.push_back(model.bands.FindBand(sample.priorities[row]));
  }
  model.profile = FitBandProfile(rows, bands);
}

void ExtendAssigner(MatrixView centers, IvfModel& model) {
  const Int8Matrix added = Int8Matrix::RoundRows(centers, kMaxAssignerCode);
  Int8Matrix& vectors = model.assigner_vectors;
  vectors.dimension = added.dimension;
  std::ranges::copy(added.codes, std::back_inserter(vectors.codes));
  std::ranges::copy(added.scales, std::back_inserter(vectors.scales));
  // The centres of spherical cells have equal norms.
  std::ranges::copy(model.metric == Metric::kL2 ? ComputeHalfSquaredNorms(added)
                                                : std::vector<float>(centers.GetRowCount()),
                    std::back_inserter(model.assigner_offsets));
}

// `members` has the points of each cell, the outlier cell included.
void SetCentroids(MatrixView points, std::span<const float> weights,
                  std::span<const std::vector<uint32_t>> members, IvfModel& model) {
  std::vector<float> means(members.size() * points.dimension);
  tbb::parallel_for(size_t{0}, members.size(), [&](size_t cell) {
    const auto mean = std::span(means).subspan(cell * points.dimension, points.dimension);
    float weight_sum = 0;
    for (const uint32_t point : members[cell]) {
      const std::span<const float> values = points.GetRow(point);
      for (size_t i = 0; i < mean.size(); ++i) mean[i] += weights[point] * values[i];
      weight_sum += weights[point];
    }
    for (float& value : mean) value /= weight_sum;
    // Any direction serves rows whose mean has none.
    if (model.metric != Metric::kL2 && ComputeNorm(mean) < 1e-10) mean[0] = 1;
  });
  model.centroids = Int8Matrix::RoundRows({means, points.dimension}, kMaxCode);
  for (size_t cell = 0; model.metric != Metric::kL2 && cell < members.size(); ++cell) {
    const std::span<const int8_t> codes = model.centroids.GetCodes(cell);
    model.centroids.scales[cell] = static_cast<float>(
        1 / std::sqrt(std::inner_product(codes.begin(), codes.end(), codes.begin(), 0)));
  }
}

// Sets the statistics of `cell` from its `members` alone, and writes their residuals' norms.
void MeasureCell(const TrainingSample& sample, std::span<const float> weights, uint32_t cell,
                 std::span<const uint32_t> members, IvfModel& model,
                 std::span<float> residual_norms) {
  const MatrixView points = sample.GetPoints();
  std::vector<float> centroid(points.dimension);
  std::vector<float> residual(points.dimension);
  model.centroids.DecodeRow(cell, centroid);
  double sum = 0;
  double square_sum = 0;
  double residual_square_sum = 0;
  double count = 0;
  for (const uint32_t point : members) {
    std::ranges::copy(points.GetRow(point), residual.begin());
    const double bias = SubtractCentroid(model.metric, centroid, residual);
    const double norm = ComputeNorm(residual);
    count += weights[point];
    sum += weights[point] * bias;
    square_sum += weights[point] * bias * bias;
    residual_square_sum += weights[point] * norm * norm;
    residual_norms[point] = static_cast<float>(norm);
    model.list_fractions[cell][model.bands.FindBand(sample.priorities[point])] += 1;
  }
  const double mean = sum / count;
  model.cells[cell] = {
      .mean = static_cast<float>(mean),
      .deviation = static_cast<float>(std::sqrt(std::max(square_sum / count - mean * mean, 0.0))),
      .residual_norm = static_cast<float>(std::sqrt(residual_square_sum / count))};
}

// A centroid fits its few sample points better than the other rows, and a list may have no sample
// point at all, so each cell moves towards the typical one.
void SmoothStatistics(std::span<const std::vector<uint32_t>> members, size_t point_count,
                      IvfModel& model) {
  std::vector<float> norms(model.GetCellCount());
  std::ranges::transform(model.cells, norms.begin(), &CellStatistics::residual_norm);
  const double typical = ComputeMedian(norms);
  for (size_t cell = 0; cell < norms.size(); ++cell) {
    model.cells[cell].residual_norm =
        static_cast<float>(std::hypot(norms[cell], typical / std::sqrt(members[cell].size())));
  }
  BandValues band_counts = {};
  for (uint32_t cell = 0; cell < model.GetCellCount(); ++cell) {
    std::ranges::transform(band_counts, model.list_fractions[cell], band_counts.begin(),
                           std::plus());
  }
  const uint32_t band_count = model.bands.FindBand(0) + 1;
  const auto total_count = static_cast<float>(point_count);
  for (uint32_t band = 0; band < band_count; ++band) {
    const auto get_typical_count = [&](uint32_t cell) {
      return static_cast<float>(members[cell].size()) * std::max(band_counts[band], 1.0F) /
             total_count;
    };
    // The variance of the lists' relative sizes, without that of sampling.
    double excess_sum = 0;
    double square_sum = 0;
    for (uint32_t cell = 0; cell < model.GetCellCount(); ++cell) {
      const double count = model.list_fractions[cell][band];
      excess_sum += std::pow(count - get_typical_count(cell), 2) - count;
      square_sum += std::pow(get_typical_count(cell), 2);
    }
    const auto variance = static_cast<float>(std::max(excess_sum / square_sum, 0.0));
    for (uint32_t cell = 0; cell < model.GetCellCount(); ++cell) {
      const float typical_count = get_typical_count(cell);
      const float weight = std::max(1 / (1 + variance * typical_count), kMinTypicalListWeight);
      float& fraction = model.list_fractions[cell][band];
      fraction = std::lerp(fraction, typical_count, weight) / total_count;
    }
  }
}

// Sets the axis deviations, and the codebook if `is_final`, from likely hits among the first
// points.
void SetCodebook(const TrainingSample& sample, size_t point_count, bool is_final, IvfModel& model) {
  const uint32_t dimension = model.centroids.dimension;
  std::vector<uint32_t> rows = DrawLikelyHits(sample, 0, point_count);
  rows.resize(std::min(point_count, kCodebookSampleRowCount));
  const std::vector<float> points = GatherRows(sample.GetPoints(), rows);
  std::vector<uint32_t> cells(rows.size());
  CellAssigner(model.assigner_vectors, model.assigner_offsets).AssignCells(points, cells);
  std::vector<float> centers(points.size());
  for (size_t i = 0; i < cells.size(); ++i) {
    model.ComputeCenter(cells[i], {&centers[i * dimension], dimension});
  }
  std::vector<double> square_sums(dimension);
  for (size_t first = 0; first < points.size(); first += dimension) {
    for (size_t i = 0; i < dimension; ++i) {
      const double residual = points[first + i] - centers[first + i];
      square_sums[i] += residual * residual;
    }
  }
  for (const double sum : square_sums) {
    model.axis_deviations.push_back(
        static_cast<float>(std::sqrt(sum / static_cast<double>(rows.size()))));
  }
  if (!is_final) return;
  model.codebook = TrainCodebook({points, dimension}, {centers, dimension}, sample.query_variances);
}

// Returns the value that only the sample's share of the allowed outliers exceed.
float FindOutlierLimit(std::vector<float> values, uint64_t total_row_count) {
  const double fraction = std::min(kMaxOutlierFraction, kMaxOutlierCount / total_row_count);
  const auto limit = values.begin() + static_cast<ptrdiff_t>(fraction * values.size());
  std::ranges::nth_element(values, limit, std::greater());
  return *limit;
}

// Returns the points of each cell, and removes the cells that have none.
std::vector<std::vector<uint32_t>> AssignPoints(MatrixView points, IvfModel& model) {
  std::vector<uint32_t> cells(points.GetRowCount());
  Int8Matrix& vectors = model.assigner_vectors;
  CellAssigner(vectors, model.assigner_offsets).AssignCells(points.values, cells);
  std::vector<std::vector<uint32_t>> members(vectors.GetRowCount());
  for (uint32_t point = 0; point < cells.size(); ++point) members[cells[point]].push_back(point);
  size_t count = 0;
  for (size_t cell = 0; cell < members.size(); ++cell) {
    if (members[cell].empty()) continue;
    if (count < cell)
      std::ranges::copy(vectors.GetCodes(cell), &vectors.codes[count * vectors.dimension]);
    vectors.scales[count] = vectors.scales[cell];
    model.assigner_offsets[count] = model.assigner_offsets[cell];
    std::swap(members[count++], members[cell]);
  }
  vectors.codes.resize(count * vectors.dimension);
  vectors.scales.resize(count);
  model.assigner_offsets.resize(count);
  members.resize(count);
  return members;
}

}  // namespace

TrainingSample PrepareSample(const Schema& schema, MatrixView rows, MatrixView queries,
                             uint64_t total_row_count, bool has_prior) {
  const uint32_t dimension = GetRotatedDimension(schema.dimension);
  const size_t row_count = rows.GetRowCount();
  TrainingSample sample = {.schema = schema,
                           .points = std::vector<float>(row_count * dimension),
                           .total_row_count = total_row_count};
  if (has_prior) sample.prior.mean_query = ComputeMeanDirection(queries);
  sample.basis = FitBasis(schema.metric, rows, queries, sample.prior.mean_query);
  const VectorTransform transform(schema.metric, sample.basis, sample.prior.mean_query);
  for (const RowTerms& terms : TransformSample(transform, rows, sample.points)) {
    sample.norms.push_back(terms.norm);
    sample.biases.push_back(terms.bias);
  }
  sample.queries.resize(queries.GetRowCount());
  sample.query_variances.resize(dimension);
  for (size_t row = 0; row < sample.queries.size(); ++row) {
    transform.TransformQuery(queries.GetRow(row), sample.queries[row]);
    for (size_t i = 0; i < dimension; ++i) {
      const float value = sample.queries[row].vector[i];
      sample.query_variances[i] += value * (value / static_cast<float>(sample.queries.size()));
    }
  }
  if (has_prior) sample.prior.threshold = kPriorThresholdFactor * FindTypicalThreshold(sample);
  for (size_t row = 0; row < row_count; ++row) {
    sample.priorities.push_back(sample.prior.GetPriority(sample.norms[row], sample.biases[row]));
  }
  sample.max_priority =
      kOutlierPriorityRatio * FindOutlierLimit(sample.priorities, total_row_count);
  std::vector<std::pair<float, uint32_t>> order(row_count);
  for (uint32_t row = 0; row < row_count; ++row) order[row] = {sample.priorities[row], row};
  tbb::parallel_sort(order, std::greater());
  sample.rank_fractions.resize(row_count);
  for (size_t i = 0, rank = 0; i < row_count; ++i) {
    const auto [priority, row] = order[i];
    if (priority < order[rank].first) rank = i;
    sample.rank_fractions[row] = static_cast<float>(rank) / static_cast<float>(row_count);
    if (priority <= sample.max_priority) sample.sorted_priorities.push_back(priority);
  }
  return sample;
}

std::vector<uint32_t> DrawLikelyHits(const TrainingSample& sample, size_t begin, size_t end) {
  std::mt19937 random(1);
  std::vector<std::pair<float, uint32_t>> keys;
  for (size_t row = begin; row < end; ++row) {
    const float uniform = std::ldexp(static_cast<float>(random()), -32);
    keys.emplace_back(uniform * (sample.rank_fractions[row] + kMinRankOffset), row);
  }
  tbb::parallel_sort(keys);
  std::vector<uint32_t> rows(keys.size());
  std::ranges::transform(keys, rows.begin(), [](const auto& key) { return key.second; });
  return rows;
}

std::vector<float> GatherRows(MatrixView matrix, std::span<const uint32_t> rows) {
  std::vector<float> values;
  values.reserve(rows.size() * matrix.dimension);
  for (const uint32_t row : rows) {
    values.insert(values.end(), matrix.GetRow(row).begin(), matrix.GetRow(row).end());
  }
  return values;
}

IvfModel FitModel(const TrainingSample& sample, size_t point_count, MatrixView centers,
                  MatrixView cluster_centers, bool is_final) {
  const MatrixView points = {sample.GetPoints().values.first(point_count * centers.dimension),
                             centers.dimension};
  IvfModel model = {
      .metric = sample.schema.metric,
      .dimension = sample.schema.dimension,
      .row_count = static_cast<float>(sample.total_row_count),
      .max_priority = sample.max_priority,
      .bands = ChooseBands(sample.sorted_priorities,
                           kMinListRowCount * static_cast<double>(centers.GetRowCount()) /
                               static_cast<double>(sample.total_row_count)),
      .basis = sample.basis,
      .prior = sample.prior};
  SetProfile(sample, point_count, model);
  ExtendAssigner(centers, model);
  std::vector<std::vector<uint32_t>> members = AssignPoints(points, model);
  if (is_final && AddGroupCells(points, members, model)) {
    spdlog::info("added {} cells for groups of rows that fit no cell",
                 model.assigner_offsets.size() - members.size());
    members = AssignPoints(points, model);
  }
  if (!cluster_centers.values.empty()) {
    ExtendAssigner(cluster_centers, model);
    members = AssignPoints(points, model);
  }
  const size_t cell_count = members.size();
  std::vector<uint32_t>& outlier_members =
      members.emplace_back(std::min<size_t>(point_count, 10'000));
  std::iota(outlier_members.begin(), outlier_members.end(), 0);
  const float rank_offset =
      std::max(kMinRankOffset, kMinWeightedPointCount * static_cast<float>(cell_count) /
                                   static_cast<float>(point_count));
  std::vector<float> weights(point_count);
  for (size_t point = 0; point < point_count; ++point) {
    weights[point] = rank_offset / (sample.rank_fractions[point] + rank_offset);
  }
  SetCentroids(points, weights, members, model);

  model.cells.resize(cell_count);
  model.list_fractions.resize(cell_count);
  std::vector<float> ratios(point_count);
  tbb::parallel_for(size_t{0}, cell_count, [&](size_t cell) {
    // Zero rows have no direction, and their own band.
    std::vector<uint32_t> rows = members[cell];
    const auto zero_count =
        std::erase_if(rows, [&](uint32_t point) { return sample.norms[point] == 0; });
    if (rows.empty()) return MeasureCell(sample, weights, cell, members[cell], model, ratios);
    MeasureCell(sample, weights, cell, rows, model, ratios);
    model.list_fractions[cell][model.bands.FindBand(0)] += static_cast<float>(zero_count);
  });
  SmoothStatistics(members, point_count, model);
  SetCodebook(sample, point_count, is_final, model);
  for (size_t cell = 0; cell < cell_count; ++cell) {
    for (const uint32_t point : members[cell]) {
      ratios[point] /= std::max(model.cells[cell].residual_norm, 1e-30F);
    }
  }
  // The margin is for the rows outside the sample.
  model.max_residual_ratio = std::max(
      1.1F * FindOutlierLimit(std::move(ratios), sample.total_row_count), kMinOutlierResidualRatio);
  return model;
}

}  // namespace lockstep::index
