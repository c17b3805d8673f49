#include "index/ivf/format/ivf_model.h"

#include <algorithm>
#include <cmath>

#include "index/binary_format.h"
#include "index/ivf/format/rotation.h"
#include "index/kernels/score.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {
namespace {

// Followed by the codebook and the arrays of IvfModel in their order, with a matrix as its codes
// and its scales.
struct Header {
  uint32_t metric;
  uint32_t dimension;
  uint32_t cell_count;
  float row_count;
  float max_priority;
  float max_residual_ratio;
  Bands bands;
  BandProfile profile;
};

// `Value` consists of floats.
template <typename Value>
bool ReadFloats(std::string_view& bytes, size_t count, std::vector<Value>& values) {
  if (!ReadArray(bytes, count, values)) return false;
  const std::span floats(reinterpret_cast<const float*>(values.data()),
                         std::span(values).size_bytes() / sizeof(float));
  return std::ranges::all_of(floats, [](float value) { return std::isfinite(value); });
}

bool ReadMatrix(std::string_view& bytes, size_t row_count, uint32_t dimension, Int8Matrix& matrix) {
  matrix.dimension = dimension;
  return ReadArray(bytes, row_count * dimension, matrix.codes) &&
         ReadFloats(bytes, row_count, matrix.scales);
}

void AppendMatrix(std::string& bytes, const Int8Matrix& matrix) {
  AppendArray(bytes, matrix.codes);
  AppendArray(bytes, matrix.scales);
}

// A prior ends the model.
bool ReadPrior(std::string_view bytes, IvfModel& model) {
  return ReadValue(bytes, model.prior.threshold) && std::isfinite(model.prior.threshold) &&
         ReadFloats(bytes, model.dimension, model.prior.mean_query) &&
         ReadFloats(bytes, model.dimension, model.basis.alpha_weights) && bytes.empty();
}

}  // namespace

float Prior::GetPriority(float norm, float bias) const {
  if (mean_query.empty()) return norm;
  return (threshold - bias) * kMaxPriority > norm ? norm / (threshold - bias) : kMaxPriority;
}

absl::StatusOr<IvfModel> IvfModel::Parse(std::string_view bytes) {
  const size_t size_bytes = bytes.size();
  Header header = {};
  if (!ReadValue(bytes, header) || header.metric > static_cast<uint32_t>(Metric::kL2) ||
      header.dimension < 1 || header.dimension > kMaxDimension || header.cell_count < 1 ||
      header.cell_count > kMaxCellCount || !(header.row_count >= 1) ||
      header.bands.min_priorities.back() != 0) {
    return MakeDataLoss("the quantizer's header is invalid: metric {}, dimension {}, {} cells",
                        header.metric, header.dimension, header.cell_count);
  }
  IvfModel model = {.metric = static_cast<Metric>(header.metric),
                    .dimension = header.dimension,
                    .row_count = header.row_count,
                    .max_priority = header.max_priority,
                    .max_residual_ratio = header.max_residual_ratio,
                    .bands = header.bands,
                    .profile = header.profile};
  const uint32_t cell_count = header.cell_count;
  const uint32_t dimension = GetRotatedDimension(header.dimension);
  LOCKSTEP_ASSIGN_OR_RETURN(model.codebook, Codebook::Parse(bytes));
  const size_t matrix_size =
      header.dimension <= kMaxLearnedBasisDimension ? size_t{header.dimension} * dimension : 0;
  if (model.codebook.layout.dimension != dimension ||
      !ReadFloats(bytes, header.dimension, model.basis.origin) ||
      !ReadFloats(bytes, matrix_size, model.basis.row_matrix) ||
      !ReadFloats(bytes, matrix_size, model.basis.query_matrix) ||
      !ReadFloats(bytes, dimension, model.axis_deviations) ||
      !ReadMatrix(bytes, cell_count + 1, dimension, model.centroids) ||
      !ReadMatrix(bytes, cell_count, dimension, model.assigner_vectors) ||
      !ReadFloats(bytes, cell_count, model.assigner_offsets) ||
      !ReadFloats(bytes, cell_count, model.cells) ||
      !ReadFloats(bytes, cell_count, model.list_fractions) ||
      (!bytes.empty() && !ReadPrior(bytes, model))) {
    return MakeDataLoss("the quantizer of {} bytes contradicts its header or is not finite",
                        size_bytes);
  }
  return model;
}

void IvfModel::AppendTo(std::string& bytes) const {
  AppendValue(bytes, Header{static_cast<uint32_t>(metric), dimension, GetCellCount(), row_count,
                            max_priority, max_residual_ratio, bands, profile});
  codebook.AppendTo(bytes);
  for (const std::vector<float>* values :
       {&basis.origin, &basis.row_matrix, &basis.query_matrix, &axis_deviations}) {
    AppendArray(bytes, *values);
  }
  AppendMatrix(bytes, centroids);
  AppendMatrix(bytes, assigner_vectors);
  AppendArray(bytes, assigner_offsets);
  AppendArray(bytes, cells);
  AppendArray(bytes, list_fractions);
  if (prior.mean_query.empty()) return;
  AppendValue(bytes, prior.threshold);
  AppendArray(bytes, prior.mean_query);
  AppendArray(bytes, basis.alpha_weights);
}

void IvfModel::ComputeCenter(uint32_t cell, std::span<float> center) const {
  centroids.DecodeRow(cell, center);
  if (metric == Metric::kL2) return;
  for (float& value : center) value *= cells[cell].mean;
}

float SubtractCentroid(Metric metric, std::span<const float> centroid, std::span<float> point) {
  const float multiple = metric == Metric::kL2 ? 1 : ComputeScore(Metric::kDot, centroid, point);
  for (size_t i = 0; i < point.size(); ++i) point[i] -= multiple * centroid[i];
  return metric == Metric::kL2 ? -ComputeScore(Metric::kDot, point, point) : multiple;
}

}  // namespace lockstep::index
