#include "index/ivf/format/ivf_index.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kBatchRowCount = 128;
// Twice the fraction of outliers that training allows.
constexpr double kUntrainedOutlierFraction = 0.004;
constexpr size_t kMaxOutlierGrowthFactor = 4;
constexpr float kMaxRatioReductionFactor = 1.2F;

struct Assignment {
  uint32_t cell;
  uint32_t band;
  // The norm of the row's residual, relative to that of its cell.
  float ratio;
};

// Returns the residual ratio above which a row of one segment is an outlier. Many ratios above the
// model's limit show a population that training did not see, and part of it lies below that limit.
float ChooseRatioLimit(const IvfModel& model, std::span<const Assignment> assignments) {
  std::vector<float> ratios(assignments.size());
  std::ranges::transform(assignments, ratios.begin(), &Assignment::ratio);
  const size_t outlier_count =
      std::ranges::count_if(ratios, [&](float ratio) { return ratio > model.max_residual_ratio; });
  if (outlier_count <= kUntrainedOutlierFraction * ratios.size()) return model.max_residual_ratio;
  const float lowest_limit = model.max_residual_ratio / kMaxRatioReductionFactor;
  const size_t rank = kMaxOutlierGrowthFactor * outlier_count;
  if (rank >= ratios.size()) return lowest_limit;
  std::ranges::nth_element(ratios, ratios.begin() + static_cast<ptrdiff_t>(rank), std::greater());
  return std::max(ratios[rank], lowest_limit);
}

uint32_t GetKnownCell(const SegmentInput& input, uint32_t row) {
  return input.known_cells.empty() ? kUnknownCell : input.known_cells[row];
}

// Sets the elements `rows` of `assignments`. Rows with a known cell are last.
void AssignRows(const SegmentInput& input, std::span<const uint32_t> rows,
                std::span<Assignment> assignments) {
  const Quantizer& quantizer = *input.quantizer;
  const IvfModel& model = quantizer.GetModel();
  const size_t dimension = model.centroids.dimension;
  std::vector<float> vectors(rows.size() * model.dimension);
  std::vector<float> points(rows.size() * dimension);
  std::array<RowTerms, kBatchRowCount> terms;
  std::array<uint32_t, kBatchRowCount> cells;
  size_t unknown_count = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    std::ranges::copy(input.vectors.GetRow(rows[i]), &vectors[i * model.dimension]);
    cells[i] = GetKnownCell(input, rows[i]);
    unknown_count += cells[i] == kUnknownCell ? 1 : 0;
  }
  quantizer.GetTransform().TransformRows(vectors, points, {terms.data(), rows.size()});
  if (unknown_count > 0) {
    quantizer.GetAssigner().AssignCells({points.data(), unknown_count * dimension},
                                        {cells.data(), unknown_count});
  }
  std::vector<float> centroid(dimension);
  for (size_t i = 0; i < rows.size(); ++i) {
    const float priority = model.prior.GetPriority(terms[i].norm, terms[i].bias);
    if (cells[i] == model.GetOutlierCell()) {
      assignments[rows[i]] = {.cell = cells[i], .band = model.bands.FindBand(priority), .ratio = 0};
      continue;
    }
    const std::span<float> residual(&points[i * dimension], dimension);
    model.centroids.DecodeRow(cells[i], centroid);
    SubtractCentroid(model.metric, centroid, residual);
    assignments[rows[i]] = {
        .cell = priority > model.max_priority ? model.GetOutlierCell() : cells[i],
        .band = model.bands.FindBand(priority),
        .ratio = static_cast<float>(ComputeNorm(residual)) /
                 std::max(model.cells[cells[i]].residual_norm, 1e-30F)};
  }
}

}  // namespace

std::vector<uint32_t> FindListKeys(const SegmentInput& input) {
  std::vector<uint32_t> keys(input.ids.size());
  // The assigner is efficient only on whole batches, so the rows that need it come first.
  std::vector<uint32_t> rows(keys.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::partition(rows,
                         [&](uint32_t row) { return GetKnownCell(input, row) == kUnknownCell; });
  std::vector<Assignment> assignments(rows.size());
  tbb::parallel_for(size_t{0}, rows.size(), kBatchRowCount, [&](size_t first) {
    AssignRows(input, {&rows[first], std::min(kBatchRowCount, rows.size() - first)}, assignments);
  });
  const IvfModel& model = input.quantizer->GetModel();
  const float ratio_limit = ChooseRatioLimit(model, assignments);
  std::ranges::transform(assignments, keys.begin(), [&](const Assignment& row) {
    return GetListKey(row.ratio > ratio_limit ? model.GetOutlierCell() : row.cell, row.band);
  });
  return keys;
}

EncodedIndex EncodeIvfIndex(const SegmentInput& input, std::span<const uint32_t> rows_by_id) {
  std::vector<uint32_t> keys = FindListKeys(input);
  EncodedIndex index = {.input_rows = {rows_by_id.begin(), rows_by_id.end()}};
  std::ranges::stable_sort(index.input_rows, {}, [&](uint32_t row) { return keys[row]; });
  std::ranges::sort(keys);
  index.sections = ListDirectory::EncodeSections(input.quantizer->GetHash(), keys);
  return index;
}

std::vector<uint32_t> ListKnownCells(const Segment& segment, const Quantizer* quantizer) {
  if (quantizer == nullptr || !quantizer->CheckSegment(segment).ok()) {
    return {};
  }
  const ListDirectory& lists = segment.GetLists();
  std::vector<uint32_t> cells(segment.GetRowCount(), kUnknownCell);
  for (const uint32_t cell : lists.ListCells()) {
    if (cell > quantizer->GetModel().GetOutlierCell()) continue;
    const uint32_t* const offsets = lists.FindOffsets(cell);
    std::fill(cells.begin() + offsets[0], cells.begin() + offsets[lists.GetBandCount()], cell);
  }
  return cells;
}

}  // namespace lockstep::index
