#include "index/kernels/cell_assigner.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

#include "index/kernels/chunk_kernel.h"

namespace lockstep::index {
namespace {

// Makes the stored codes unsigned, as the multiplication instructions require.
constexpr int kCodeBias = kMaxAssignerCode + 1;
constexpr int kMaxPointCode = 127;
constexpr size_t kBatchPointCount = 128;

struct Point {
  std::vector<int8_t> codes;
  float step = 0;
  int32_t initial_sum = 0;
  // The highest product less offset so far.
  float best_closeness = -std::numeric_limits<float>::infinity();
};

}  // namespace

std::vector<float> ComputeHalfSquaredNorms(const Int8Matrix& rows) {
  std::vector<float> values;
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    const std::span<const int8_t> codes = rows.GetCodes(row);
    values.push_back(0.5F * rows.scales[row] * rows.scales[row] *
                     std::inner_product(codes.begin(), codes.end(), codes.begin(), 0));
  }
  return values;
}

CellAssigner::CellAssigner(const Int8Matrix& vectors, std::span<const float> offsets)
    : dimension_(vectors.dimension),
      scales_(GetChunkCount(offsets.size()) * kChunkCellCount),
      offsets_(scales_.size(), std::numeric_limits<float>::infinity()),
      chunks_(scales_.size() * dimension_) {
  std::ranges::copy(vectors.scales, scales_.begin());
  std::ranges::copy(offsets, offsets_.begin());
  for (size_t cell = 0; cell < offsets.size(); ++cell) {
    const std::span<const int8_t> codes = vectors.GetCodes(cell);
    for (size_t i = 0; i < dimension_; ++i) {
      chunks_.GetData()[GetChunkedOffset(cell, i, dimension_)] = codes[i] + kCodeBias;
    }
  }
}

void CellAssigner::AssignCells(std::span<const float> points, std::span<uint32_t> cells) const {
  tbb::parallel_for(size_t{0}, cells.size(), kBatchPointCount, [&](size_t first) {
    const size_t count = std::min(kBatchPointCount, cells.size() - first);
    AssignBatch(points.subspan(first * dimension_, count * dimension_),
                cells.subspan(first, count));
  });
}

void CellAssigner::AssignBatch(std::span<const float> points, std::span<uint32_t> cells) const {
  std::vector<Point> batch(cells.size());
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t i = 0; i < batch.size(); ++i) {
      Point& point = batch[i];
      point.codes.resize(dimension_);
      point.step = RoundToCodes(points.subspan(i * dimension_, dimension_), kMaxPointCode,
                                point.codes.data());
      point.initial_sum = -kCodeBias * std::accumulate(point.codes.begin(), point.codes.end(), 0);
      cells[i] = 0;
    }
  });
  const ChunkKernel multiply_chunk = GetChunkKernel(GetInstructionSet());
  CallVectorized(GetInstructionSet(), [&] {
    alignas(64) std::array<int32_t, kChunkCellCount> products;
    for (size_t first = 0; first < scales_.size(); first += kChunkCellCount) {
      const float* const scales = &scales_[first];
      const float* const offsets = &offsets_[first];
      for (size_t i = 0; i < batch.size(); ++i) {
        Point& point = batch[i];
        multiply_chunk(chunks_.GetData() + first * dimension_, point.codes, point.initial_sum,
                       products.data());
        const auto compute_closeness = [&, step = point.step](size_t j) {
          return static_cast<float>(products[j]) * scales[j] * step - offsets[j];
        };
        bool has_closer_cell = false;
        for (size_t j = 0; j < kChunkCellCount; ++j) {
          has_closer_cell |= compute_closeness(j) > point.best_closeness;
        }
        for (size_t j = 0; has_closer_cell && j < kChunkCellCount; ++j) {
          if (compute_closeness(j) <= point.best_closeness) continue;
          point.best_closeness = compute_closeness(j);
          cells[i] = first + j;
        }
      }
    }
  });
}

}  // namespace lockstep::index
