#include "index/ivf/training/cost_estimator.h"

#include <oneapi/tbb/parallel_for.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <numeric>

#include "index/ivf/format/centroid_table.h"
#include "index/kernels/cell_assigner.h"
#include "index/kernels/float_matrix.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kMaxSearchedRowCount = 1'000'000;
constexpr size_t kMaxQueryCount = 512;
constexpr size_t kMinHitCount = 8;
constexpr double kHitCount = 300;
constexpr double kRecall = 0.95;
// Each query scans deep enough for this, which costs most where a few queries have no cluster.
constexpr double kMinRecall = 0.75;
// The scanned rows are counted in a sample of this many per cell, and at least of the second.
constexpr size_t kCountedRowsPerCell = 16;
constexpr size_t kMinCountedRowCount = 50'000;

// A catalog is taken to be spread over one node per this many rows. Each node visits every cell
// that a query scans, but only the router ranks them.
constexpr double kRowsPerNode = 6e6;
constexpr double kMinNodeCount = 2;
// At 128 dimensions (journal/ivf-many-cells.md). A scanned row includes its share of refining.
constexpr double kRowNanoseconds = 0.6;
constexpr double kScoredCellNanoseconds = 5;
constexpr double kVisitedCellNanoseconds = 60;
// Reading them from memory adds this, for all queries of a batch together.
constexpr double kLoadedRowNanoseconds = 0.9;
constexpr double kLoadedCellNanoseconds = 180;
constexpr double kBatchSize = 64;
// Above kMaxUnrankedCellCount, codes estimate all cells, and this many per visited cell are scored.
constexpr double kEstimatedCellNanoseconds = 0.6;
constexpr double kRankedCellNanoseconds = 25;
constexpr double kRankedCellsPerVisit = 6;
constexpr double kRescoringNanoseconds = 50'000;

// The distribution of a query's products with the points of one cell, or for l2 of its scores.
struct ProductDistribution {
  float mean;
  float inverse_deviation;
};

std::vector<ProductDistribution> PredictProducts(const IvfModel& model, MatrixView centroids,
                                                 const QueryTerms& query) {
  std::vector<float> weighted(query.vector.size());
  std::ranges::transform(query.vector, model.axis_deviations, weighted.begin(), std::multiplies());
  // The deviation of the product with a residual of unit norm, per unit norm of the query.
  const auto spread = static_cast<float>(
      ComputeNorm(weighted) / (ComputeNorm(model.axis_deviations) * query.norm + 1e-300));
  std::vector<ProductDistribution> distributions(model.GetCellCount());
  for (size_t cell = 0; cell < distributions.size(); ++cell) {
    const CellStatistics& statistics = model.cells[cell];
    const std::span<const float> centroid = centroids.GetRow(cell);
    const float product = ComputeScore(Metric::kDot, query.vector, centroid);
    float mean = product * statistics.mean;
    float deviation = product * statistics.deviation;
    float rest_square = query.norm * query.norm - product * product;
    if (model.metric == Metric::kL2) {
      const float centroid_square = ComputeScore(Metric::kDot, centroid, centroid);
      mean = product - centroid_square + statistics.mean;
      deviation = statistics.deviation;
      rest_square = query.norm * query.norm + 4 * (centroid_square - product);
    }
    deviation = std::hypot(
        deviation, spread * statistics.residual_norm * std::sqrt(std::max(rest_square, 0.0F)));
    distributions[cell] = {mean, 1 / std::max(deviation, 1e-30F)};
  }
  return distributions;
}

std::vector<uint32_t> AssignRows(const CellAssigner& assigner, MatrixView points,
                                 std::span<const uint32_t> rows) {
  std::vector<uint32_t> cells(rows.size());
  assigner.AssignCells(GatherRows(points, rows), cells);
  return cells;
}

}  // namespace

CostEstimator::CostEstimator(const TrainingSample& sample)
    : sample_(sample), true_hits_(std::min(sample.queries.size(), kMaxQueryCount)) {
  const MatrixView points = sample.GetPoints();
  const size_t row_count = std::min(kMaxSearchedRowCount, (points.GetRowCount() + 1) / 2);
  const size_t hit_count = std::min(
      std::max<size_t>(kMinHitCount, kHitCount * row_count / sample.total_row_count), row_count);
  constexpr size_t kBatchQueryCount = 32;
  constexpr size_t kBatchRowCount = 64;
  tbb::parallel_for(size_t{0}, true_hits_.size(), kBatchQueryCount, [&](size_t first_query) {
    const std::span queries =
        std::span(sample.queries)
            .subspan(first_query, std::min(kBatchQueryCount, true_hits_.size() - first_query));
    std::vector<float> columns(points.dimension * kBatchQueryCount);
    for (size_t i = 0; i < queries.size(); ++i) {
      for (size_t axis = 0; axis < points.dimension; ++axis)
        columns[axis * kBatchQueryCount + i] = queries[i].vector[axis];
    }
    // By query: a heap of the best scores and their rows, with the lowest on top.
    std::vector heaps(queries.size(), std::vector(hit_count, std::pair(-INFINITY, 0U)));
    std::array<float, kBatchRowCount * kBatchQueryCount> products;
    for (size_t row = points.GetRowCount() - row_count, index = kBatchRowCount;
         row < points.GetRowCount(); ++row, ++index) {
      if (index == kBatchRowCount) {
        const size_t count = std::min(kBatchRowCount, points.GetRowCount() - row);
        MultiplyMatrices({points.values.subspan(row * points.dimension, count * points.dimension),
                          points.dimension},
                         {columns, kBatchQueryCount}, products);
        index = 0;
      }
      for (size_t i = 0; i < queries.size(); ++i) {
        const float score = queries[i].alpha * sample.biases[row] +
                            sample.norms[row] * products[index * kBatchQueryCount + i];
        if (!(score > heaps[i].front().first)) continue;
        std::ranges::pop_heap(heaps[i], std::greater());
        heaps[i].back() = {score, row};
        std::ranges::push_heap(heaps[i], std::greater());
      }
    }
    for (size_t i = 0; i < queries.size(); ++i) {
      TrueHits& hits = true_hits_[first_query + i];
      for (const auto& [score, row] : heaps[i]) hits.rows.push_back(row);
      hits.last_score = heaps[i].front().first;
    }
  });
}

CostEstimate CostEstimator::EstimateCost(const IvfModel& model) const {
  const MatrixView points = sample_.GetPoints();
  const size_t cell_count = model.GetCellCount();
  std::vector<float> centroids(cell_count * points.dimension);
  for (size_t cell = 0; cell < cell_count; ++cell) {
    model.centroids.DecodeRow(cell, {&centroids[cell * points.dimension], points.dimension});
  }
  const CellAssigner assigner(model.assigner_vectors, model.assigner_offsets);
  // Returns by how many deviations each of `rows` must exceed the mean of its cell to be a hit.
  const auto rank_rows = [&](size_t index, std::span<const uint32_t> rows,
                             std::span<const uint32_t> cells) {
    const QueryTerms& query = sample_.queries[index];
    const auto distributions = PredictProducts(model, {centroids, points.dimension}, query);
    const float alpha = model.metric == Metric::kL2 ? 0 : query.alpha;
    std::vector<float> ranks(rows.size());
    for (size_t i = 0; i < rows.size(); ++i) {
      const float product = (true_hits_[index].last_score - alpha * sample_.biases[rows[i]]) /
                            std::max(sample_.norms[rows[i]], 1e-30F);
      const auto [mean, inverse_deviation] = distributions[cells[i]];
      ranks[i] = std::fmin((product - mean) * inverse_deviation, INFINITY);
    }
    return ranks;
  };

  std::vector<uint32_t> rows(
      std::min(std::max(kCountedRowsPerCell * cell_count, kMinCountedRowCount),
               (points.GetRowCount() + 1) / 2));
  std::iota(rows.begin(), rows.end(), points.GetRowCount() - rows.size());
  const std::vector<uint32_t> cells = AssignRows(assigner, points, rows);
  // By query and hit: how many of `rows` rank no worse.
  const size_t hit_count = true_hits_.front().rows.size();
  std::vector<uint32_t> depths(true_hits_.size() * hit_count);
  tbb::parallel_for(size_t{0}, true_hits_.size(), [&](size_t query) {
    const std::span<const uint32_t> hits = true_hits_[query].rows;
    std::vector<float> hit_ranks = rank_rows(query, hits, AssignRows(assigner, points, hits));
    std::ranges::sort(hit_ranks);
    const std::span counts = std::span(depths).subspan(query * hit_count, hit_count);
    for (const float rank : rank_rows(query, rows, cells)) {
      if (rank <= hit_ranks.back())
        ++counts[std::ranges::lower_bound(hit_ranks, rank) - hit_ranks.begin()];
    }
    std::partial_sum(counts.begin(), counts.end(), counts.begin());
  });
  std::vector<uint32_t> query_depths;
  for (size_t first = 0; first < depths.size(); first += hit_count)
    query_depths.push_back(depths[first + static_cast<size_t>(kMinRecall * (hit_count - 1))]);
  const auto last_hit = depths.begin() + static_cast<ptrdiff_t>(kRecall * depths.size());
  std::ranges::nth_element(depths, last_hit);
  for (uint32_t& depth : query_depths) depth = std::max({depth, *last_hit, 1U});

  const size_t query_count = true_hits_.size();
  std::atomic<size_t> cell_sum = 0;
  tbb::parallel_for(size_t{0}, query_count, [&](size_t query) {
    const std::vector<float> ranks = rank_rows(query, rows, cells);
    const uint32_t depth = query_depths[query];
    std::vector<float> ordered_ranks = ranks;
    std::ranges::nth_element(ordered_ranks, ordered_ranks.begin() + depth - 1);
    std::vector<bool> is_visited(cell_count);
    for (size_t i = 0; i < rows.size(); ++i) {
      if (ranks[i] <= ordered_ranks[depth - 1]) is_visited[cells[i]] = true;
    }
    cell_sum += std::ranges::count(is_visited, true);
  });

  const auto total_row_count = static_cast<double>(sample_.total_row_count);
  const double row_count = std::accumulate(query_depths.begin(), query_depths.end(), 0.0) /
                           query_count * total_row_count / rows.size();
  const double visited_count = static_cast<double>(cell_sum) / query_count;
  const double node_count = std::max(total_row_count / kRowsPerNode, kMinNodeCount);
  const double scale = points.dimension / 128.0;
  const double loaded_fraction = 1 / (1 + kBatchSize * visited_count / cell_count);
  const double visit_nanoseconds =
      kVisitedCellNanoseconds + loaded_fraction * kLoadedCellNanoseconds;
  const double scan_nanoseconds =
      scale * (kRowNanoseconds + loaded_fraction * kLoadedRowNanoseconds) * row_count;
  double ranking_nanoseconds = kScoredCellNanoseconds * cell_count;
  if (cell_count > kMaxUnrankedCellCount) {
    ranking_nanoseconds =
        kEstimatedCellNanoseconds * cell_count +
        std::clamp(kRankedCellNanoseconds * kRankedCellsPerVisit * visited_count,
                   kScoredCellNanoseconds * kMaxUnrankedCellCount, ranking_nanoseconds);
  }
  const double nanoseconds =
      scan_nanoseconds + scale * (kRescoringNanoseconds + ranking_nanoseconds +
                                  node_count * visit_nanoseconds * visited_count);
  spdlog::info("{} cells: a query would scan {:.0f} rows in {:.0f} cells, in about {:.0f} us",
               cell_count, row_count, visited_count, nanoseconds / 1000);
  return {nanoseconds, row_count, scan_nanoseconds};
}

}  // namespace lockstep::index
