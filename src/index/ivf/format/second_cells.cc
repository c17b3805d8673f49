#include "index/ivf/format/second_cells.h"

#include <algorithm>
#include <array>

#include "index/ivf/format/ivf_index.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kBatchRowCount = 128;
// Every query scans this many. Their hits show a large topic that the plan would miss.
constexpr size_t kSampledRowCount = 2048;
// A row of more topics is too far from each to be among its best hits.
constexpr size_t kMaxCellsPerRow = 4;
// Of a row's components along a further centroid and along its first. Noise has a smaller one.
constexpr float kMinComponentRatio = 0.45F;
// Of the version's rows.
constexpr float kMaxFirstBandFraction = 0.02F;

// Rows above it can be hits in any cell, and the model knows too few of them to predict that: it is
// the start of a small first band, or else just above all ordinary rows of training.
float FindMaxDescribedPriority(const IvfModel& model) {
  float fraction = 0;
  for (const BandValues& fractions : model.list_fractions) fraction += fractions.front();
  return fraction <= kMaxFirstBandFraction ? model.bands.min_priorities.front()
                                           : 1.01F * model.max_priority / kOutlierPriorityRatio;
}

// Subtracts the component of `point` along the centroid of `cell`, and returns its length.
float RemoveComponent(const IvfModel& model, uint32_t cell, std::span<float> point) {
  std::array<float, kMaxDimension> buffer;
  const std::span<float> direction = std::span(buffer).first(point.size());
  model.centroids.DecodeRow(cell, direction);
  NormalizeVector(direction, direction);
  return SubtractCentroid(Metric::kDot, direction, point);
}

// Decomposes `point` along centroids, starting with the two `cells`. Appends a cell for each
// further component, as long as all are of similar length.
void AddFurtherCells(const Quantizer& quantizer, std::span<float> point,
                     std::vector<uint32_t>& cells) {
  const IvfModel& model = quantizer.GetModel();
  const auto norm = static_cast<float>(ComputeNorm(point));
  const float min_length = kMinComponentRatio * RemoveComponent(model, cells.front(), point);
  if (!(RemoveComponent(model, cells.back(), point) > min_length)) return;
  std::vector<float> scaled(point.size());
  while (cells.size() < kMaxCellsPerRow) {
    NormalizeVector(point, scaled);
    for (float& value : scaled) value *= norm;
    uint32_t cell = 0;
    quantizer.GetCentroidTable().FindNearestCells(GetInstructionSet(), scaled, {&cell, 1});
    if (std::ranges::count(cells, cell) > 0 || !(RemoveComponent(model, cell, point) > min_length))
      return;
    cells.push_back(cell);
  }
}

}  // namespace

void DoubleResidual(const IvfModel& model, uint32_t cell, std::span<float> point) {
  std::array<float, kMaxDimension> centroid;
  std::array<float, kMaxDimension> residual;
  model.centroids.DecodeRow(cell, std::span(centroid).first(point.size()));
  std::ranges::copy(point, residual.begin());
  SubtractCentroid(model.metric, std::span(centroid).first(point.size()),
                   std::span(residual).first(point.size()));
  for (size_t axis = 0; axis < point.size(); ++axis) point[axis] += residual[axis];
  if (model.metric != Metric::kL2) NormalizeVector(point, point);
}

std::vector<SecondCell> FindSecondCells(const Quantizer& quantizer, const Segment& segment,
                                        size_t total_row_count) {
  const IvfModel& model = quantizer.GetModel();
  const size_t dimension = model.centroids.dimension;
  const std::vector<uint32_t> cells = ListKnownCells(segment, &quantizer);
  std::vector<SecondCell> second_cells;
  // The outliers are the last rows.
  const size_t row_count = std::ranges::lower_bound(cells, model.GetOutlierCell()) - cells.begin();
  if (row_count == 0) return second_cells;
  const float max_priority = FindMaxDescribedPriority(model);
  const size_t sample_period = std::max<size_t>(total_row_count / kSampledRowCount, 1);
  std::vector<float> vectors;
  std::vector<float> points;
  std::vector<float> doubled_points;
  std::vector<RowTerms> terms;
  std::vector<uint32_t> row_cells;
  for (size_t first = 0; first < row_count; first += kBatchRowCount) {
    const size_t count = std::min(kBatchRowCount, row_count - first);
    vectors.resize(count * model.dimension);
    points.resize(count * dimension);
    terms.resize(count);
    segment.ReadVectors(first, vectors);
    quantizer.GetTransform().TransformRows(vectors, points, terms);
    doubled_points = points;
    for (size_t i = 0; i < count; ++i) {
      DoubleResidual(model, cells[first + i],
                     std::span(doubled_points).subspan(i * dimension, dimension));
    }
    std::array<uint32_t, kBatchRowCount> results;
    quantizer.GetAssigner().AssignCells(doubled_points, std::span(results).first(count));
    for (size_t i = 0; i < count; ++i) {
      const auto row = static_cast<uint32_t>(first + i);
      if (row % sample_period == 0 ||
          model.prior.GetPriority(terms[i].norm, terms[i].bias) > max_priority) {
        second_cells.push_back({row, model.GetOutlierCell()});
      } else if (results[i] != cells[row]) {
        row_cells = {cells[row], results[i]};
        AddFurtherCells(quantizer, std::span(points).subspan(i * dimension, dimension), row_cells);
        for (const uint32_t cell : std::span(row_cells).subspan(1))
          second_cells.push_back({row, cell});
      }
    }
  }
  return second_cells;
}

}  // namespace lockstep::index
