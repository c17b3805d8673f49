#include "index/ivf/cell_assigner.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

#include "index/ivf/chunk_kernel.h"

namespace lockstep::index {
namespace {

// Makes the stored codes unsigned, as the multiplication instructions require.
constexpr int kCodeBias = kMaxCentroidCode + 1;
constexpr size_t kBatchPointCount = 128;

struct Point {
  RoundedVector vector;
  int32_t initial_sum = 0;
  // The highest point.centroid - |centroid|^2 / 2 so far.
  float best_closeness = -std::numeric_limits<float>::infinity();
};

}  // namespace

CellAssigner::CellAssigner(const Centroids& centroids)
    : rank_(centroids.GetRank()),
      scales_(GetChunkCount(centroids.GetCellCount()) * kChunkCellCount),
      half_squared_norms_(scales_.size(), std::numeric_limits<float>::infinity()),
      chunks_(scales_.size() * rank_) {
  for (size_t cell = 0; cell < centroids.GetCellCount(); ++cell) {
    const std::span<const int8_t> codes = centroids.GetCodes(cell);
    for (size_t i = 0; i < rank_; ++i) {
      chunks_.GetData()[GetChunkedOffset(cell, i, rank_)] = codes[i] + kCodeBias;
    }
    scales_[cell] = centroids.GetScale(cell);
    half_squared_norms_[cell] = 0.5F * scales_[cell] * scales_[cell] *
                                std::inner_product(codes.begin(), codes.end(), codes.begin(), 0);
  }
}

void CellAssigner::FindNearestCells(std::span<const float> points,
                                    std::span<uint32_t> cells) const {
  tbb::parallel_for(size_t{0}, cells.size(), kBatchPointCount, [&](size_t first) {
    const size_t count = std::min(kBatchPointCount, cells.size() - first);
    AssignBatch(points.subspan(first * rank_, count * rank_), cells.subspan(first, count));
  });
}

void CellAssigner::AssignBatch(std::span<const float> points, std::span<uint32_t> cells) const {
  std::vector<Point> batch(cells.size());
  for (size_t i = 0; i < batch.size(); ++i) {
    RoundVector(points.subspan(i * rank_, rank_), kMaxQueryCode, batch[i].vector);
    batch[i].initial_sum = -kCodeBias * batch[i].vector.SumCodes();
    cells[i] = 0;
  }
  const ChunkKernel multiply_chunk = GetByteChunkKernel(GetInstructionSet());
  CallVectorized(GetInstructionSet(), [&] {
    alignas(64) std::array<int32_t, kChunkCellCount> products;
    for (size_t first = 0; first < scales_.size(); first += kChunkCellCount) {
      const float* const scales = &scales_[first];
      const float* const half_norms = &half_squared_norms_[first];
      for (size_t i = 0; i < batch.size(); ++i) {
        Point& point = batch[i];
        multiply_chunk(chunks_.GetData() + first * rank_, point.vector.codes, point.initial_sum,
                       products.data());
        const auto compute_closeness = [&, step = point.vector.step](size_t j) {
          return static_cast<float>(products[j]) * scales[j] * step - half_norms[j];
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
