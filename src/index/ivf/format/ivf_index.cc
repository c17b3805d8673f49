#include "index/ivf/format/ivf_index.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kBatchRowCount = 128;
// Twice the fraction of outliers that training allows.
constexpr double kUntrainedOutlierFraction = 0.004;
constexpr size_t kMaxOutlierGrowthFactor = 4;
constexpr float kMaxRatioReductionFactor = 1.2F;
// A prior predicts the scores of a band from the quartiles of its norms, so a row is an outlier if
// its norm is this many interquartile ranges above the upper one.
constexpr float kMaxNormExcess = 1;
// Relative to the upper quartile, for a band whose norms are all equal.
constexpr float kMinNormRange = 0.01F;
// That rule fills the outlier cell only up to this many rows, or this fraction, of the catalog.
// Calibration samples more such rows than the fraction.
constexpr float kMaxNormOutlierCount = 1000;
constexpr float kMaxNormOutlierFraction = 0.01F;

struct Assignment {
  uint32_t cell;
  uint32_t band;
  // The norm of the row's residual, relative to that of its cell.
  float ratio;
  // In the unit of kMaxNormExcess; infinite for a known outlier, which counts towards the limits.
  float norm_excess = std::numeric_limits<float>::infinity();
};

float GetNormExcess(const Prior& prior, uint32_t band, float norm) {
  const float high_norm = prior.high_norms[band];
  if (prior.mean_query.empty() || high_norm <= 0) return 0;
  return (norm - high_norm) /
         std::max(high_norm - prior.low_norms[band], kMinNormRange * high_norm);
}

// Returns the Assignment::norm_excess above which a row of one segment is an outlier.
float ChooseNormExcessLimit(const IvfModel& model, std::span<const Assignment> assignments) {
  if (assignments.empty()) return kMaxNormExcess;
  std::vector<float> excesses(assignments.size());
  std::ranges::transform(assignments, excesses.begin(), &Assignment::norm_excess);
  const float fraction = std::min(kMaxNormOutlierFraction, kMaxNormOutlierCount / model.row_count);
  const auto limit =
      excesses.begin() + static_cast<ptrdiff_t>(fraction * static_cast<float>(excesses.size()));
  std::ranges::nth_element(excesses, limit, std::greater());
  return std::max(*limit, kMaxNormExcess);
}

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
  std::vector<float> points(rows.size() * dimension);
  std::array<RowTerms, kBatchRowCount> terms;
  std::array<uint32_t, kBatchRowCount> cells;
  size_t unknown_count = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    terms[i] = quantizer.GetTransform().CenterRow(input.vectors.GetRow(rows[i]),
                                                  {&points[i * dimension], dimension});
    cells[i] = GetKnownCell(input, rows[i]);
    unknown_count += cells[i] == kUnknownCell ? 1 : 0;
  }
  quantizer.GetTransform().RotatePoints(points);
  if (unknown_count > 0) {
    quantizer.GetAssigner().AssignCells({points.data(), unknown_count * dimension},
                                        {cells.data(), unknown_count});
  }
  std::vector<float> centroid(dimension);
  for (size_t i = 0; i < rows.size(); ++i) {
    const float priority = model.prior.GetPriority(terms[i].norm, terms[i].bias);
    const uint32_t band = model.bands.FindBand(priority);
    if (cells[i] == model.GetOutlierCell()) {
      assignments[rows[i]] = {.cell = cells[i], .band = band, .ratio = 0};
      continue;
    }
    const std::span<float> residual(&points[i * dimension], dimension);
    model.centroids.DecodeRow(cells[i], centroid);
    SubtractCentroid(model.metric, centroid, residual);
    assignments[rows[i]] = {
        .cell = priority > model.max_priority ? model.GetOutlierCell() : cells[i],
        .band = band,
        .ratio = static_cast<float>(ComputeNorm(residual)) /
                 std::max(model.cells[cells[i]].residual_norm, 1e-30F),
        .norm_excess = GetNormExcess(model.prior, band, terms[i].norm)};
  }
}

}  // namespace

std::vector<uint32_t> FindListKeys(const SegmentInput& input) {
  std::vector<uint32_t> keys(input.ids.size());
  if (!input.quantizer->HasCells()) return keys;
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
  const float excess_limit = ChooseNormExcessLimit(model, assignments);
  std::ranges::transform(assignments, keys.begin(), [&](const Assignment& row) {
    const bool is_outlier = row.ratio > ratio_limit || row.norm_excess > excess_limit;
    return GetListKey(is_outlier ? model.GetOutlierCell() : row.cell, row.band);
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
  if (quantizer == nullptr || !quantizer->HasCells() || !quantizer->CheckSegment(segment).ok()) {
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
