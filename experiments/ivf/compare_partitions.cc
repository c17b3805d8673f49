// Lists are ranked by the product of their mean with the query, and scanned up to a fixed number of
// rows. The product's partitioning and its hit model are measured by ivf_benchmark.

#include <fmt/format.h>
#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "design_input.h"
#include "index/ivf/cell_assigner.h"
#include "index/ivf/kmeans.h"
#include "index/kernels/score.h"

namespace lockstep::experiments {
namespace {

using index::MatrixView;

constexpr size_t kTrainingRowsPerCell = 40;
constexpr std::array kBandEnds = {0.02, 0.06, 0.13, 0.23, 0.36, 0.52, 0.73, 1.0};

// The items in the projection, without its centering.
struct Points {
  std::vector<float> directions;
  std::vector<float> norms;
  uint32_t rank = 0;
};

// By copy of the rows and by row: its list. A spilled partitioning has two copies.
struct Partition {
  size_t list_count = 0;
  size_t lists_per_cell = 1;
  std::vector<std::vector<uint32_t>> lists;
};

Points ProjectRows(index::Projection projection, MatrixView rows) {
  std::ranges::fill(projection.mean, 0);
  Points points = {std::vector<float>(rows.GetRowCount() * projection.rank),
                   std::vector<float>(rows.GetRowCount()), projection.rank};
  tbb::parallel_for(size_t{0}, points.norms.size(), [&](size_t row) {
    points.norms[row] = projection.ProjectItem(
        rows.GetRow(row), {&points.directions[row * points.rank], points.rank});
  });
  return points;
}

index::Centroids TrainCentroids(std::span<const float> values, uint32_t rank, size_t cell_count) {
  const size_t value_count = std::min(values.size(), cell_count * kTrainingRowsPerCell * rank);
  return index::ClusterPoints(values.first(value_count), rank, {cell_count}).centroids;
}

Partition AssignPoints(const index::Centroids& centroids, std::span<const float> values) {
  std::vector<uint32_t> cells(values.size() / centroids.GetRank());
  index::CellAssigner(centroids).FindNearestCells(values, cells);
  return {.list_count = centroids.GetCellCount(), .lists = {std::move(cells)}};
}

// The second copy goes to the cell that is nearest once the first centroid is subtracted in part.
Partition SpillPoints(const index::Centroids& centroids, const Points& points,
                      Partition partition) {
  std::vector<float> shifted = points.directions;
  for (size_t row = 0; row < points.norms.size(); ++row) {
    const uint32_t cell = partition.lists[0][row];
    for (size_t i = 0; i < points.rank; ++i) {
      shifted[row * points.rank + i] -=
          0.6F * centroids.GetScale(cell) * centroids.GetCodes(cell)[i];
    }
  }
  partition.lists.push_back(AssignPoints(centroids, shifted).lists[0]);
  return partition;
}

Partition SplitByNorm(const Points& points, Partition partition) {
  std::vector<float> norms = points.norms;
  std::ranges::sort(norms, std::greater());
  for (size_t row = 0; row < norms.size(); ++row) {
    uint32_t band = 0;
    while (points.norms[row] < norms[kBandEnds[band] * (norms.size() - 1)]) ++band;
    for (std::vector<uint32_t>& lists : partition.lists)
      lists[row] = lists[row] * kBandEnds.size() + band;
  }
  partition.list_count *= kBandEnds.size();
  partition.lists_per_cell = kBandEnds.size();
  return partition;
}

struct ListMeans {
  // By cell: the mean direction. By list: the mean norm, and the rows of all copies.
  std::vector<float> directions;
  std::vector<float> norms;
  std::vector<uint32_t> row_counts;
};

ListMeans ComputeListMeans(const Points& points, const Partition& partition) {
  const size_t cell_count = partition.list_count / partition.lists_per_cell;
  ListMeans means = {std::vector<float>(cell_count * points.rank),
                     std::vector<float>(partition.list_count),
                     std::vector<uint32_t>(partition.list_count)};
  std::vector<uint32_t> cell_sizes(cell_count);
  for (const uint32_t list : partition.lists[0]) ++cell_sizes[list / partition.lists_per_cell];
  for (size_t row = 0; row < points.norms.size(); ++row) {
    const size_t cell = partition.lists[0][row] / partition.lists_per_cell;
    for (size_t i = 0; i < points.rank; ++i) {
      means.directions[cell * points.rank + i] +=
          points.directions[row * points.rank + i] / cell_sizes[cell];
    }
    for (const std::vector<uint32_t>& lists : partition.lists) {
      means.norms[lists[row]] +=
          (points.norms[row] - means.norms[lists[row]]) / ++means.row_counts[lists[row]];
    }
  }
  return means;
}

// The rows and the cells that are scanned before a list.
struct ScanCost {
  uint32_t row_count;
  uint32_t cell_count;
};

// Returns the cost of each list for one query, and writes the costs in scan order to `curve`.
std::vector<ScanCost> RankLists(const ListMeans& means, size_t lists_per_cell,
                                std::span<const float> query, std::vector<ScanCost>& curve) {
  const MatrixView directions = {means.directions, static_cast<uint32_t>(query.size())};
  std::vector<std::pair<float, uint32_t>> scores;
  for (size_t cell = 0; cell < directions.GetRowCount(); ++cell) {
    const float product = index::ComputeScore(index::Metric::kDot, query, directions.GetRow(cell));
    for (size_t list = cell * lists_per_cell; list < (cell + 1) * lists_per_cell; ++list) {
      scores.emplace_back(product * means.norms[list], list);
    }
  }
  const size_t ranked_count = scores.size() / 8;
  std::ranges::nth_element(scores, scores.begin() + ranked_count, std::greater());
  scores.resize(ranked_count);
  std::ranges::sort(scores, std::greater());
  std::vector<ScanCost> costs(means.norms.size(), {UINT32_MAX, UINT32_MAX});
  std::vector<bool> is_probed(directions.GetRowCount());
  ScanCost cost = {};
  for (const auto& [score, list] : scores) {
    costs[list] = cost;
    cost.row_count += means.row_counts[list];
    if (is_probed[list / lists_per_cell]) continue;
    is_probed[list / lists_per_cell] = true;
    ++cost.cell_count;
    curve.push_back(cost);
  }
  return costs;
}

void PrintPartition(std::string_view name, const DesignInput& input, const Points& points,
                    const Partition& partition) {
  const ListMeans means = ComputeListMeans(points, partition);
  const Points queries = ProjectRows(input.projection, input.queries);
  const size_t query_count = queries.norms.size();
  std::vector<std::vector<uint32_t>> hit_costs(query_count);
  std::vector<std::vector<ScanCost>> curves(query_count);
  tbb::parallel_for(size_t{0}, query_count, [&](size_t query) {
    const std::vector<ScanCost> costs =
        RankLists(means, partition.lists_per_cell,
                  MatrixView{queries.directions, queries.rank}.GetRow(query), curves[query]);
    for (const uint32_t row : std::span(input.best_rows[query]).first(input.k)) {
      hit_costs[query].push_back(std::min(costs[partition.lists.front()[row]].row_count,
                                          costs[partition.lists.back()[row]].row_count));
    }
  });
  for (uint32_t budget = 1000; budget < points.norms.size(); budget += budget / 50) {
    std::vector<double> recalls;
    double cell_count = 0;
    for (size_t query = 0; query < query_count; ++query) {
      const double found_count =
          std::ranges::count_if(hit_costs[query], [&](uint32_t cost) { return cost < budget; });
      recalls.push_back(found_count / input.k);
      cell_count += std::ranges::lower_bound(curves[query], budget, {}, &ScanCost::row_count) -
                    curves[query].begin() + 1;
    }
    std::ranges::sort(recalls);
    const double mean = std::reduce(recalls.begin(), recalls.end()) / query_count;
    if (mean < 0.95 || recalls[query_count / 100] < 0.8) continue;
    fmt::print("| {} | {} | {} | {:.0f} | {:.3f} | {:.3f} |\n", name,
               partition.list_count / partition.lists_per_cell, budget, cell_count / query_count,
               mean, recalls[query_count / 100]);
    return;
  }
  fmt::print("| {} | no budget meets the gates |\n", name);
}

}  // namespace

void ComparePartitions(const DesignInput& input) {
  fmt::print("| Partitioning | Cells | Rows scanned | Cells probed | Mean | First percentile |\n");
  const Points points = ProjectRows(input.projection, input.items);
  std::vector<float> scaled = points.directions;
  for (size_t i = 0; i < scaled.size(); ++i) scaled[i] *= points.norms[i / points.rank];
  PrintPartition("plain", input, points,
                 AssignPoints(TrainCentroids(scaled, points.rank, input.cell_count), scaled));
  for (const size_t cell_count :
       {input.cell_count / 4, input.cell_count / 2, input.cell_count, 2 * input.cell_count}) {
    const index::Centroids centroids = TrainCentroids(points.directions, points.rank, cell_count);
    const Partition spherical = AssignPoints(centroids, points.directions);
    PrintPartition("spherical", input, points, spherical);
    PrintPartition("spherical, norm bands", input, points, SplitByNorm(points, spherical));
    if (cell_count != input.cell_count) continue;
    const Partition spilled = SpillPoints(centroids, points, spherical);
    PrintPartition("spherical, spilled", input, points, spilled);
    PrintPartition("spherical, spilled, norm bands", input, points, SplitByNorm(points, spilled));
  }
}

}  // namespace lockstep::experiments
