#include "index/ivf/format/ivf_model.h"

#include <algorithm>
#include <cmath>

#include "index/binary_format.h"
#include "index/ivf/format/rotation.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {
namespace {

// Followed by the arrays of IvfModel in their order, with a matrix as its codes and its scales.
struct Header {
  uint32_t metric;
  uint32_t dimension;
  uint32_t coarse_dimension;
  uint32_t cell_count;
  float row_count;
  float max_norm;
  float max_residual_ratio;
  NormBands bands;
};

bool IsValidCoarseDimension(const Header& header) {
  const uint32_t dimension = GetRotatedDimension(header.dimension);
  const uint32_t minimum = dimension > kMaxQueryMetricDimension ? dimension : 32;
  return header.coarse_dimension % 32 == 0 && header.coarse_dimension >= minimum &&
         header.coarse_dimension <= dimension;
}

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

}  // namespace

absl::StatusOr<IvfModel> IvfModel::Parse(std::string_view bytes) {
  const size_t size_bytes = bytes.size();
  Header header = {};
  if (!ReadValue(bytes, header) || header.metric > static_cast<uint32_t>(Metric::kL2) ||
      header.dimension < 1 || header.dimension > kMaxDimension || header.cell_count < 1 ||
      header.cell_count > kMaxCellCount || !(header.row_count >= 1) ||
      header.bands.min_norms.back() != 0 || !IsValidCoarseDimension(header)) {
    return MakeDataLoss(
        "the quantizer's header is invalid: metric {}, dimension {}, {} coarse components, {} "
        "cells",
        header.metric, header.dimension, header.coarse_dimension, header.cell_count);
  }
  IvfModel model = {.metric = static_cast<Metric>(header.metric),
                    .dimension = header.dimension,
                    .row_count = header.row_count,
                    .max_norm = header.max_norm,
                    .max_residual_ratio = header.max_residual_ratio,
                    .bands = header.bands,
                    .projection = {header.coarse_dimension}};
  const uint32_t cell_count = header.cell_count;
  const uint32_t dimension = GetRotatedDimension(header.dimension);
  const size_t matrix_size =
      dimension > kMaxQueryMetricDimension ? 0 : size_t{dimension} * header.coarse_dimension;
  if (!ReadFloats(bytes, header.dimension, model.origin) ||
      !ReadMatrix(bytes, cell_count + 1, dimension, model.centroids) ||
      !ReadMatrix(bytes, cell_count, dimension, model.assigner_vectors) ||
      !ReadFloats(bytes, cell_count, model.assigner_offsets) ||
      !ReadMatrix(bytes, cell_count, dimension, model.sample_residuals) ||
      !ReadFloats(bytes, cell_count, model.cells) ||
      !ReadFloats(bytes, cell_count, model.list_fractions) ||
      !ReadFloats(bytes, matrix_size, model.projection.residual_matrix) ||
      !ReadFloats(bytes, matrix_size, model.projection.query_matrix) || !bytes.empty()) {
    return MakeDataLoss("the quantizer of {} bytes contradicts its header or is not finite",
                        size_bytes);
  }
  return model;
}

void IvfModel::AppendTo(std::string& bytes) const {
  AppendValue(bytes, Header{static_cast<uint32_t>(metric), dimension, projection.dimension,
                            GetCellCount(), row_count, max_norm, max_residual_ratio, bands});
  AppendArray(bytes, origin);
  AppendMatrix(bytes, centroids);
  AppendMatrix(bytes, assigner_vectors);
  AppendArray(bytes, assigner_offsets);
  AppendMatrix(bytes, sample_residuals);
  AppendArray(bytes, cells);
  AppendArray(bytes, list_fractions);
  AppendArray(bytes, projection.residual_matrix);
  AppendArray(bytes, projection.query_matrix);
}

}  // namespace lockstep::index
