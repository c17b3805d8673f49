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

std::vector<uint32_t> FindSecondCells(const Quantizer& quantizer, const Segment& segment,
                                      size_t total_row_count) {
  const IvfModel& model = quantizer.GetModel();
  const size_t dimension = model.centroids.dimension;
  const std::vector<uint32_t> cells = ListKnownCells(segment, &quantizer);
  std::vector<uint32_t> second_cells(cells.size(), kUnknownCell);
  // The outliers are the last rows.
  const size_t row_count = std::ranges::lower_bound(cells, model.GetOutlierCell()) - cells.begin();
  if (row_count == 0) return second_cells;
  const float max_priority = FindMaxDescribedPriority(model);
  const size_t sample_period = std::max<size_t>(total_row_count / kSampledRowCount, 1);
  std::vector<float> vectors;
  std::vector<float> points;
  std::vector<RowTerms> terms;
  for (size_t first = 0; first < row_count; first += kBatchRowCount) {
    const size_t count = std::min(kBatchRowCount, row_count - first);
    vectors.resize(count * model.dimension);
    points.resize(count * dimension);
    terms.resize(count);
    segment.ReadVectors(first, vectors);
    quantizer.GetTransform().TransformRows(vectors, points, terms);
    for (size_t i = 0; i < count; ++i)
      DoubleResidual(model, cells[first + i], std::span(points).subspan(i * dimension, dimension));
    const std::span<uint32_t> results = std::span(second_cells).subspan(first, count);
    quantizer.GetAssigner().AssignCells(points, results);
    for (size_t i = 0; i < count; ++i) {
      if (results[i] == cells[first + i]) results[i] = kUnknownCell;
      if ((first + i) % sample_period == 0 ||
          model.prior.GetPriority(terms[i].norm, terms[i].bias) > max_priority) {
        results[i] = model.GetOutlierCell();
      }
    }
  }
  return second_cells;
}

}  // namespace lockstep::index
