// Each code ranks a query's 10,000 best rows from their residuals. Other rows are not ranked, which
// favours the codes with large errors.

#include <fmt/format.h>
#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "design_input.h"
#include "index/ivf/cell_assigner.h"
#include "index/ivf/kmeans.h"
#include "index/ivf/row_code.h"

namespace lockstep::experiments {
namespace {

constexpr size_t kQueryCount = 200;
constexpr size_t kTrainingRowsPerCell = 40;

struct Code {
  int bit_count;
  // Of the uniform quantizer, in standard deviations.
  float step;
};
constexpr std::array<Code, 4> kCodes = {{{1, 1.596F}, {2, 0.996F}, {4, 0.335F}, {8, 0.031F}}};

// Returns the product of `query` with the rounded `residual`, scaled so that it is unbiased.
float EstimateProduct(std::span<const float> query, std::span<const float> residual, Code code) {
  const float squared_norm =
      std::inner_product(residual.begin(), residual.end(), residual.begin(), 0.0F);
  if (squared_norm == 0) return 0;
  const float step = code.step * std::sqrt(squared_norm / residual.size());
  const float max_level = (1 << (code.bit_count - 1)) - 0.5F;
  float product = 0;
  float self_product = 0;
  for (size_t i = 0; i < query.size(); ++i) {
    const float level = std::clamp(std::floor(residual[i] / step) + 0.5F, -max_level, max_level);
    product += level * query[i];
    self_product += level * residual[i];
  }
  return product * squared_norm / self_product;
}

std::vector<float> ProjectRows(const index::Projection& projection, index::MatrixView items,
                               std::span<const uint32_t> rows, std::vector<float>& norms) {
  std::vector<float> points(rows.size() * projection.rank);
  norms.resize(rows.size());
  tbb::parallel_for(size_t{0}, rows.size(), [&](size_t i) {
    norms[i] = projection.ProjectItem(items.GetRow(rows[i]),
                                      {&points[i * projection.rank], projection.rank});
  });
  return points;
}

// Appends, per code, the ranks by estimate of the query's true hits.
void RankHits(const DesignInput& input, const index::Projection& projection,
              const index::Centroids& centroids, size_t query,
              std::span<std::vector<uint32_t>> ranks) {
  const uint32_t rank = projection.rank;
  std::vector<float> norms;
  std::vector<float> residuals =
      ProjectRows(projection, input.items, input.best_rows[query], norms);
  std::vector<uint32_t> cells(norms.size());
  index::CellAssigner(centroids).FindNearestCells(residuals, cells);
  for (size_t i = 0; i < residuals.size(); ++i) {
    residuals[i] -=
        centroids.GetScale(cells[i / rank]) * centroids.GetCodes(cells[i / rank])[i % rank];
  }
  const index::ProjectedQuery projected = projection.ProjectQuery(input.queries.GetRow(query));
  std::vector<float> vector(projected.vector.codes.begin(), projected.vector.codes.end());
  vector.resize(std::min<size_t>(rank, projection.mean.size()));
  for (float& value : vector) value *= projected.vector.step;
  std::vector<float> cell_terms;
  centroids.ComputeCellTerms(index::GetInstructionSet(), projected, cells, cell_terms);
  for (size_t code = 0; code < kCodes.size(); ++code) {
    std::vector<std::pair<float, uint32_t>> estimates(norms.size());
    for (size_t i = 0; i < norms.size(); ++i) {
      estimates[i] = {
          norms[i] * (cell_terms[i] +
                      EstimateProduct(vector, {&residuals[i * rank], vector.size()}, kCodes[code])),
          i};
    }
    std::ranges::sort(estimates, std::greater());
    for (size_t i = 0; i < estimates.size(); ++i) {
      if (estimates[i].second < input.k) ranks[code].push_back(i);
    }
  }
}

void PrintCodes(const DesignInput& input, const index::Projection& projection,
                uint32_t component_count) {
  std::vector<uint32_t> rows(
      std::min(input.items.GetRowCount(), input.cell_count * kTrainingRowsPerCell));
  std::iota(rows.begin(), rows.end(), 0);
  std::vector<float> norms;
  const index::Centroids centroids =
      index::ClusterPoints(ProjectRows(projection, input.items, rows, norms), projection.rank,
                           {input.cell_count})
          .centroids;
  std::array<std::vector<uint32_t>, kCodes.size()> ranks;
  for (size_t query = 0; query < kQueryCount; ++query)
    RankHits(input, projection, centroids, query, ranks);
  for (size_t code = 0; code < kCodes.size(); ++code) {
    std::ranges::sort(ranks[code]);
    fmt::print("| {} | {} | {} | {} |\n", component_count, kCodes[code].bit_count,
               component_count * kCodes[code].bit_count / 8 + sizeof(float),
               ranks[code][ranks[code].size() * 995 / 1000] + 1);
  }
}

}  // namespace

void CompareCodes(const DesignInput& input) {
  fmt::print("| Components | Bits | Bytes per row | Rows to rescore for 99.5% of the hits |\n");
  PrintCodes(input, input.projection, input.projection.rank);
  // The identity, padded with zeros to a valid rank.
  index::Projection unreduced = input.projection;
  const size_t dimension = unreduced.mean.size();
  unreduced.rank = index::GetRankOfCodeUnits(3);
  unreduced.matrix.assign(dimension * unreduced.rank, 0);
  for (size_t i = 0; i < dimension; ++i) unreduced.matrix[i * unreduced.rank + i] = 1;
  PrintCodes(input, unreduced, dimension);
}

}  // namespace lockstep::experiments
