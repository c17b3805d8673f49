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
  uint32_t cell_count;
  float row_count;
  float max_norm;
  float max_residual_ratio;
  NormBands bands;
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

// A projection is its dimension, its dropped variance and its two matrices.
bool ReadProjection(std::string_view& bytes, uint32_t input_dimension, Projection& projection) {
  const bool is_identity = input_dimension > kMaxQueryMetricDimension;
  if (!ReadValue(bytes, projection.dimension) || !ReadValue(bytes, projection.dropped_variance) ||
      projection.dimension % 32 != 0 || projection.dimension > input_dimension ||
      projection.dimension < (is_identity ? input_dimension : 32) ||
      !(std::abs(projection.dropped_variance) <= 1)) {
    return false;
  }
  const size_t size = is_identity ? 0 : size_t{input_dimension} * projection.dimension;
  return ReadFloats(bytes, size, projection.residual_matrix) &&
         ReadFloats(bytes, size, projection.query_matrix);
}

void AppendProjection(std::string& bytes, const Projection& projection) {
  AppendValue(bytes, projection.dimension);
  AppendValue(bytes, projection.dropped_variance);
  AppendArray(bytes, projection.residual_matrix);
  AppendArray(bytes, projection.query_matrix);
}

}  // namespace

std::vector<float> IvfModel::DecodeMeanOffsets(std::span<float> center) const {
  const size_t size = center.size();
  std::vector<float> offsets(GetCellCount() * size);
  std::ranges::fill(center, 0);
  for (uint32_t cell = 0; cell < GetCellCount(); ++cell) {
    const std::span<float> mean = std::span(offsets).subspan(cell * size, size);
    centroids.DecodeRow(cell, mean);
    for (size_t i = 0; i < size; ++i) {
      if (metric != Metric::kL2) mean[i] *= cells[cell].mean;
      center[i] += mean[i] / static_cast<float>(GetCellCount());
    }
  }
  for (size_t first = 0; first < offsets.size(); first += size) {
    for (size_t i = 0; i < size; ++i) offsets[first + i] -= center[i];
  }
  return offsets;
}

absl::StatusOr<IvfModel> IvfModel::Parse(std::string_view bytes) {
  const size_t size_bytes = bytes.size();
  Header header = {};
  if (!ReadValue(bytes, header) || header.metric > static_cast<uint32_t>(Metric::kL2) ||
      header.dimension < 1 || header.dimension > kMaxDimension || header.cell_count < 1 ||
      header.cell_count > kMaxCellCount || !(header.row_count >= 1) ||
      header.bands.min_norms.back() != 0) {
    return MakeDataLoss(
        "the quantizer's header is invalid: metric {}, dimension {}, {} "
        "cells",
        header.metric, header.dimension, header.cell_count);
  }
  IvfModel model = {.metric = static_cast<Metric>(header.metric),
                    .dimension = header.dimension,
                    .row_count = header.row_count,
                    .max_norm = header.max_norm,
                    .max_residual_ratio = header.max_residual_ratio,
                    .bands = header.bands};
  const uint32_t cell_count = header.cell_count;
  const uint32_t dimension = GetRotatedDimension(header.dimension);
  if (!ReadFloats(bytes, header.dimension, model.origin) ||
      !ReadMatrix(bytes, cell_count + 1, dimension, model.centroids) ||
      !ReadMatrix(bytes, cell_count, dimension, model.assigner_vectors) ||
      !ReadFloats(bytes, cell_count, model.assigner_offsets) ||
      !ReadMatrix(bytes, cell_count, dimension, model.sample_residuals) ||
      !ReadFloats(bytes, cell_count, model.cells) ||
      !ReadFloats(bytes, cell_count, model.list_fractions) ||
      !ReadProjection(bytes, dimension, model.coarse_projection) ||
      !ReadProjection(bytes, dimension, model.cell_projection) || !bytes.empty()) {
    return MakeDataLoss("the quantizer of {} bytes contradicts its header or is not finite",
                        size_bytes);
  }
  return model;
}

void IvfModel::AppendTo(std::string& bytes) const {
  AppendValue(bytes, Header{static_cast<uint32_t>(metric), dimension, GetCellCount(), row_count,
                            max_norm, max_residual_ratio, bands});
  AppendArray(bytes, origin);
  AppendMatrix(bytes, centroids);
  AppendMatrix(bytes, assigner_vectors);
  AppendArray(bytes, assigner_offsets);
  AppendMatrix(bytes, sample_residuals);
  AppendArray(bytes, cells);
  AppendArray(bytes, list_fractions);
  AppendProjection(bytes, coarse_projection);
  AppendProjection(bytes, cell_projection);
}

}  // namespace lockstep::index
