#include "index/ivf/centroids.h"

#include <immintrin.h>
#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>

namespace lockstep::index {
namespace {

// Makes the stored codes unsigned, as the multiplication instructions require.
constexpr int kCodeBias = kMaxCentroidCode + 1;
constexpr size_t kGroupSize = 4;
constexpr size_t kGroupSizeBytes = kGroupSize * kChunkCellCount;
constexpr size_t kBatchPointCount = 128;

int32_t LoadGroup(const int8_t* codes) {
  int32_t group = 0;
  std::memcpy(&group, codes, sizeof(group));
  return group;
}

void MultiplyPortable(const uint8_t* chunk, size_t rank, const int8_t* codes, int32_t initial_sum,
                      int32_t* __restrict products) {
  std::fill_n(products, kChunkCellCount, initial_sum);
  for (size_t i = 0; i < rank; i += kGroupSize, chunk += kGroupSizeBytes) {
    for (size_t cell = 0; cell < kChunkCellCount; ++cell) {
      for (size_t j = 0; j < kGroupSize; ++j) {
        products[cell] += chunk[cell * kGroupSize + j] * codes[i + j];
      }
    }
  }
}

LOCKSTEP_TARGET_AVX2 void MultiplyAvx2(const uint8_t* chunk, size_t rank, const int8_t* codes,
                                       int32_t initial_sum, int32_t* products) {
  constexpr size_t kRegisterCount = 8;
  for (size_t first = 0; first < kChunkCellCount; first += 8 * kRegisterCount) {
    __m256i sums[kRegisterCount];
    for (__m256i& sum : sums) sum = _mm256_set1_epi32(initial_sum);
    for (size_t i = 0; i < rank; i += kGroupSize) {
      const __m256i group = _mm256_set1_epi32(LoadGroup(codes + i));
      const auto* cells =
          reinterpret_cast<const __m256i*>(chunk + i * kChunkCellCount + first * kGroupSize);
#pragma unroll
      for (size_t j = 0; j < kRegisterCount; ++j) {
        const __m256i pairs = _mm256_maddubs_epi16(cells[j], group);
        sums[j] = _mm256_add_epi32(sums[j], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
      }
    }
    std::memcpy(products + first, sums, sizeof(sums));
  }
}

LOCKSTEP_TARGET_AVX512 void MultiplyAvx512(const uint8_t* chunk, size_t rank, const int8_t* codes,
                                           int32_t initial_sum, int32_t* products) {
  constexpr size_t kRegisterCount = kChunkCellCount / 16;
  __m512i sums[kRegisterCount];
  for (__m512i& sum : sums) sum = _mm512_set1_epi32(initial_sum);
  for (size_t i = 0; i < rank; i += kGroupSize) {
    const __m512i group = _mm512_set1_epi32(LoadGroup(codes + i));
    const auto* cells = reinterpret_cast<const __m512i*>(chunk + i * kChunkCellCount);
#pragma unroll
    for (size_t j = 0; j < kRegisterCount; ++j) {
      sums[j] = _mm512_dpbusd_epi32(sums[j], cells[j], group);
    }
  }
#pragma unroll
  for (size_t j = 0; j < kRegisterCount; ++j) _mm512_storeu_si512(products + 16 * j, sums[j]);
}

}  // namespace

Centroids Centroids::Round(uint32_t rank, std::span<const float> values) {
  std::vector<int8_t> codes;
  std::vector<float> scales;
  RoundedVector rounded;
  for (size_t offset = 0; offset < values.size(); offset += rank) {
    RoundVector(values.subspan(offset, rank), kMaxCentroidCode, rounded);
    codes.insert(codes.end(), rounded.codes.begin(), rounded.codes.end());
    scales.push_back(rounded.step);
  }
  return {rank, codes, scales};
}

Centroids::Centroids(uint32_t rank, std::span<const int8_t> codes, std::span<const float> scales)
    : rank_(rank),
      cell_count_(scales.size()),
      records_offset_(GetChunkCount() * kChunkCellCount * rank),
      scales_(GetChunkCount() * kChunkCellCount),
      half_squared_norms_(scales_.size(), std::numeric_limits<float>::infinity()) {
  absl::StatusOr<PageBuffer> memory =
      PageBuffer::Allocate(records_offset_ + cell_count_ * GetRecordSize());
  LOCKSTEP_CHECK(memory.ok());
  memory_ = *std::move(memory);
  auto* const bytes = reinterpret_cast<uint8_t*>(memory_.GetBytes().data());
  std::fill_n(bytes, records_offset_, kCodeBias);
  for (size_t cell = 0; cell < cell_count_; ++cell) {
    const std::span<const int8_t> row = codes.subspan(cell * rank, rank);
    uint8_t* const chunk = bytes + cell / kChunkCellCount * kChunkCellCount * rank;
    for (size_t i = 0; i < rank; ++i) {
      chunk[i / kGroupSize * kGroupSizeBytes + cell % kChunkCellCount * kGroupSize +
            i % kGroupSize] = row[i] + kCodeBias;
    }
    uint8_t* const record = bytes + records_offset_ + cell * GetRecordSize();
    std::memcpy(record, row.data(), rank);
    std::memcpy(record + rank, &scales[cell], sizeof(float));
    scales_[cell] = scales[cell];
    half_squared_norms_[cell] = 0.5F * scales[cell] * scales[cell] *
                                std::inner_product(row.begin(), row.end(), row.begin(), 0);
  }
}

void Centroids::MultiplyChunk(InstructionSet instruction_set, size_t chunk, const int8_t* codes,
                              int32_t code_sum,
                              std::span<int32_t, kChunkCellCount> products) const {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(memory_.GetBytes().data());
  SelectKernel(instruction_set, MultiplyPortable, MultiplyAvx2, MultiplyAvx512)(
      bytes + chunk * kChunkCellCount * rank_, rank_, codes, -kCodeBias * code_sum,
      products.data());
}

void Centroids::FindNearestCells(std::span<const float> points, std::span<uint32_t> cells) const {
  tbb::parallel_for(size_t{0}, cells.size(), kBatchPointCount, [&](size_t first) {
    const size_t count = std::min(kBatchPointCount, cells.size() - first);
    FindNearestCellsOfBatch(points.subspan(first * rank_, count * rank_),
                            cells.subspan(first, count));
  });
}

void Centroids::FindNearestCellsOfBatch(std::span<const float> points,
                                        std::span<uint32_t> cells) const {
  struct Point {
    RoundedVector vector;
    int32_t code_sum = 0;
    // The highest point.centroid - |centroid|^2 / 2 so far.
    float best_closeness = -std::numeric_limits<float>::infinity();
  };
  std::vector<Point> batch(cells.size());
  for (size_t i = 0; i < batch.size(); ++i) {
    RoundVector(points.subspan(i * rank_, rank_), kMaxQueryCode, batch[i].vector);
    batch[i].code_sum =
        std::accumulate(batch[i].vector.codes.begin(), batch[i].vector.codes.end(), 0);
    cells[i] = 0;
  }
  const InstructionSet instruction_set = GetInstructionSet();
  CallVectorized(instruction_set, [&] {
    alignas(64) std::array<int32_t, kChunkCellCount> products;
    for (size_t chunk = 0; chunk < GetChunkCount(); ++chunk) {
      const float* const scales = &scales_[chunk * kChunkCellCount];
      const float* const half_norms = &half_squared_norms_[chunk * kChunkCellCount];
      for (size_t i = 0; i < batch.size(); ++i) {
        Point& point = batch[i];
        MultiplyChunk(instruction_set, chunk, point.vector.codes.data(), point.code_sum, products);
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
          cells[i] = chunk * kChunkCellCount + j;
        }
      }
    }
  });
}

}  // namespace lockstep::index
