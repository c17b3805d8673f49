#include "index/ivf/format/centroid_table.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "index/ivf/format/rotation.h"
#include "index/kernels/chunk_kernel.h"
#include "index/kernels/lanes.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// Of a product with a centroid, relative to the norms of both.
constexpr float kRoundingError = 1e-5F;
// Of the distances of a query and of a typical row from the centroid.
constexpr float kMaxEnclosedRatio = 1.25F;
// Ranking and scoring one cell costs as much as scoring this many in sequence.
constexpr size_t kRankedCellCost = 5;
// The nearest cells are among this many with the highest keys.
constexpr size_t kNearestCandidateCount = 64;

size_t PadToLanes(size_t count) { return (count + kLaneCount - 1) / kLaneCount * kLaneCount; }

// Each writes the products of a chunk's cells with `factors`, in which each group of 4 has the
// order 0, 2, 1, 3.
void MultiplyPortable(const int8_t* chunk, std::span<const int16_t> factors,
                      int32_t* __restrict sums) {
  std::fill_n(sums, kChunkCellCount, 0);
  for (size_t i = 0; i < factors.size(); i += kChunkGroupSize) {
    for (size_t cell = 0; cell < kChunkCellCount; ++cell) {
      const int8_t* const codes = chunk + i * kChunkCellCount + cell * kChunkGroupSize;
      sums[cell] += codes[0] * factors[i] + codes[2] * factors[i + 1] + codes[1] * factors[i + 2] +
                    codes[3] * factors[i + 3];
    }
  }
}

int32_t LoadPair(const int16_t* factors) {
  int32_t pair = 0;
  std::memcpy(&pair, factors, sizeof(pair));
  return pair;
}

LOCKSTEP_TARGET_AVX2 void MultiplyAvx2(const int8_t* chunk, std::span<const int16_t> factors,
                                       int32_t* sums) {
  constexpr size_t kRegisterCount = 8;
  for (size_t first = 0; first < kChunkCellCount; first += 8 * kRegisterCount) {
    __m256i registers[kRegisterCount] = {};
    for (size_t i = 0; i < factors.size(); i += kChunkGroupSize) {
      const __m256i even_factors = _mm256_set1_epi32(LoadPair(&factors[i]));
      const __m256i odd_factors = _mm256_set1_epi32(LoadPair(&factors[i + 2]));
      const auto* cells =
          reinterpret_cast<const __m256i*>(chunk + i * kChunkCellCount + first * kChunkGroupSize);
#pragma unroll
      for (size_t j = 0; j < kRegisterCount; ++j) {
        const __m256i even = _mm256_srai_epi16(_mm256_slli_epi16(cells[j], 8), 8);
        const __m256i odd = _mm256_srai_epi16(cells[j], 8);
        registers[j] =
            _mm256_add_epi32(registers[j], _mm256_add_epi32(_mm256_madd_epi16(even, even_factors),
                                                            _mm256_madd_epi16(odd, odd_factors)));
      }
    }
    std::memcpy(sums + first, registers, sizeof(registers));
  }
}

LOCKSTEP_TARGET_AVX512 void MultiplyAvx512(const int8_t* chunk, std::span<const int16_t> factors,
                                           int32_t* sums) {
  constexpr size_t kRegisterCount = kChunkCellCount / 16;
  __m512i registers[kRegisterCount] = {};
  for (size_t i = 0; i < factors.size(); i += kChunkGroupSize) {
    const __m512i even_factors = _mm512_set1_epi32(LoadPair(&factors[i]));
    const __m512i odd_factors = _mm512_set1_epi32(LoadPair(&factors[i + 2]));
    const auto* cells = reinterpret_cast<const __m512i*>(chunk + i * kChunkCellCount);
#pragma unroll
    for (size_t j = 0; j < kRegisterCount; ++j) {
      const __m512i even = _mm512_srai_epi16(_mm512_slli_epi16(cells[j], 8), 8);
      registers[j] = _mm512_dpwssd_epi32(_mm512_dpwssd_epi32(registers[j], even, even_factors),
                                         _mm512_srai_epi16(cells[j], 8), odd_factors);
    }
  }
  std::memcpy(sums, registers, sizeof(registers));
}

}  // namespace

CentroidTable::CentroidTable(const IvfModel& model)
    : model_(model),
      codes_(GetChunkCount(model.GetCellCount()) * kChunkCellCount * model.centroids.dimension) {
  const uint32_t dimension = model.centroids.dimension;
  const size_t padded_cell_count = PadToLanes(model.GetCellCount());
  std::vector<float> centroid(dimension);
  for (size_t lane = 0; lane < padded_cell_count; ++lane) {
    const size_t cell = std::min<size_t>(lane, model.GetCellCount() - 1);
    for (size_t axis = 0; axis < dimension; ++axis) {
      codes_.GetData()[GetChunkedOffset(lane, axis, dimension)] =
          model.centroids.GetCodes(cell)[axis];
    }
    model.centroids.DecodeRow(cell, centroid);
    scales_.push_back(model.centroids.scales[cell]);
    columns_.cells.push_back(cell);
    columns_.means.push_back(model.cells[cell].mean);
    columns_.deviations.push_back(model.cells[cell].deviation);
    columns_.residual_norms.push_back(model.cells[cell].residual_norm);
    columns_.squared_norms.push_back(static_cast<float>(std::pow(ComputeNorm(centroid), 2)));
    mean_residual_norm_ += model.cells[cell].residual_norm / static_cast<float>(padded_cell_count);
  }
  const double norm = ComputeNorm(model.axis_deviations);
  for (const float deviation : model.axis_deviations) {
    axis_shares_.push_back(static_cast<float>(norm > 0 ? std::pow(deviation / norm, 2) : 0));
    residual_variance_ += axis_shares_.back() * axis_shares_.back();
  }
  if (model.GetCellCount() <= kMaxUnrankedCellCount) return;
  // The terms of a key besides the product with the center. For l2, they are those of a query that
  // is as far from the centroid as a typical row.
  std::vector<float> biases = columns_.residual_norms;
  for (size_t i = 0; model.metric == Metric::kL2 && i < biases.size(); ++i) {
    const float lateral = 2 * mean_residual_norm_ * biases[i] * std::sqrt(residual_variance_);
    biases[i] = columns_.means[i] - columns_.squared_norms[i] +
                kKeyDeviationCount * std::hypot(columns_.deviations[i], lateral);
  }
  ranking_codes_.emplace(model, biases);
}

void CentroidTable::AddBestCells(InstructionSet instruction_set, std::span<const float> vector,
                                 size_t count, std::vector<uint32_t>& cells) const {
  if (!ranking_codes_.has_value() || count >= model_.GetCellCount() / kRankedCellCost)
    return cells.clear();
  const float bias_weight = model_.metric == Metric::kL2
                                ? 1
                                : kKeyDeviationCount * std::sqrt(ComputeResidualVariance(vector));
  ranking_codes_->AddBestCells(instruction_set, vector, bias_weight, count, cells);
  if (cells.size() >= model_.GetCellCount() / kRankedCellCost) cells.clear();
}

void CentroidTable::ScoreCells(InstructionSet instruction_set, const QueryTerms& query,
                               std::span<const uint32_t> cells,
                               CellDistributions& distributions) const {
  const Columns& columns =
      MultiplyCentroids(instruction_set, query.vector, cells, distributions.means);
  distributions.deviations.resize(distributions.means.size());
  distributions.enclosing_index.reset();
  CallVectorized(instruction_set, [&] {
    model_.metric == Metric::kL2 ? FitDistances(query, columns, distributions)
                                 : FitDirections(query, columns, distributions);
  });
}

void CentroidTable::FindUpperBounds(InstructionSet instruction_set, const QueryTerms& query,
                                    std::span<const uint32_t> cells,
                                    std::vector<float>& bounds) const {
  const Columns& columns = MultiplyCentroids(instruction_set, query.vector, cells, bounds);
  const float squared_norm = query.norm * query.norm;
  const auto compute_roots = [](const Floats& values) {
    return __builtin_elementwise_sqrt(values > 0 ? values : 0);
  };
  CallVectorized(instruction_set, [&] {
    for (size_t cell = 0; cell < bounds.size(); cell += kLaneCount) {
      const Floats products = LoadFloats(&bounds[cell]);
      const Floats radii = model_.max_residual_ratio * LoadFloats(&columns.residual_norms[cell]);
      if (model_.metric == Metric::kL2) {
        const Floats gaps =
            compute_roots(squared_norm / 4 - products + LoadFloats(&columns.squared_norms[cell])) -
            radii;
        StoreFloats(squared_norm / 4 - (gaps > 0 ? gaps * gaps : 0), &bounds[cell]);
        continue;
      }
      // The directions of a cell are within an angle of its centroid, whose sine is the radius.
      const Floats cosines = compute_roots(1 - radii * radii);
      const Floats edges =
          products * cosines + compute_roots(squared_norm - products * products) * radii;
      StoreFloats(((products >= query.norm * cosines) | (radii >= 1)) ? query.norm : edges,
                  &bounds[cell]);
    }
  });
}

void CentroidTable::FindNearestCells(InstructionSet instruction_set, std::span<const float> point,
                                     std::span<uint32_t> cells) const {
  thread_local std::vector<uint32_t> candidates;
  thread_local std::vector<float> products;
  // For l2, the vector of a query is twice its point.
  thread_local std::vector<float> vector;
  const bool is_l2 = model_.metric == Metric::kL2;
  vector.assign(point.begin(), point.end());
  for (float& value : vector) value *= is_l2 ? 2 : 1;
  candidates.clear();
  AddBestCells(instruction_set, vector, kNearestCandidateCount, candidates);
  const Columns& columns = MultiplyCentroids(instruction_set, vector, candidates, products);
  CallVectorized(instruction_set, [&] {
    const std::span<float> values = products;
    for (size_t i = 0; is_l2 && i < values.size(); ++i) values[i] -= columns.squared_norms[i];
    for (uint32_t& cell : cells) {
      Floats maxima = LoadFloats(values.data());
      for (size_t i = kLaneCount; i < values.size(); i += kLaneCount)
        maxima = __builtin_elementwise_max(maxima, LoadFloats(&values[i]));
      const float maximum = __builtin_reduce_max(maxima);
      size_t first = 0;
      while (first + kLaneCount < values.size() &&
             GetLaneBits(LoadFloats(&values[first]) == maximum) == 0)
        first += kLaneCount;
      const size_t lane =
          first + std::countr_zero(GetLaneBits(LoadFloats(&values[first]) == maximum)) % kLaneCount;
      cell = columns.cells[lane];
      values[lane] = -std::numeric_limits<float>::infinity();
    }
  });
}

const CentroidTable::Columns& CentroidTable::MultiplyCentroids(InstructionSet instruction_set,
                                                               std::span<const float> vector,
                                                               std::span<const uint32_t> cells,
                                                               std::vector<float>& products) const {
  if (cells.empty()) {
    products.resize(scales_.size());
    CallVectorized(instruction_set,
                   [&] { MultiplyAllCentroids(instruction_set, vector, products); });
    return columns_;
  }
  thread_local Columns gathered;
  Columns& columns = gathered;
  columns.cells.assign(cells.begin(), cells.end());
  columns.cells.resize(PadToLanes(cells.size()), cells.back());
  for (std::vector<float>* values : {&products, &columns.means, &columns.deviations,
                                     &columns.residual_norms, &columns.squared_norms}) {
    values->resize(columns.cells.size());
  }
  for (size_t i = 0; i < products.size(); ++i) {
    const uint32_t cell = columns.cells[i];
    const std::span<const int8_t> codes = model_.centroids.GetCodes(cell);
    for (size_t axis = 0; axis < codes.size(); axis += 64) __builtin_prefetch(&codes[axis]);
    __builtin_prefetch(&codes.back());
    products[i] = scales_[cell];
    columns.means[i] = model_.cells[cell].mean;
    columns.deviations[i] = model_.cells[cell].deviation;
    columns.residual_norms[i] = model_.cells[cell].residual_norm;
    columns.squared_norms[i] = model_.metric == Metric::kL2 ? columns_.squared_norms[cell] : 1;
  }
  CallVectorized(instruction_set, [&] {
    for (size_t i = 0; i < products.size(); ++i) {
      const std::span<const int8_t> codes = model_.centroids.GetCodes(columns.cells[i]);
      Floats sums = 0;
      for (size_t axis = 0; axis < vector.size(); axis += kLaneCount)
        sums += LoadFloats(&codes[axis]) * LoadFloats(&vector[axis]);
      products[i] *= SumLanes(sums);
    }
  });
  return columns;
}

void CentroidTable::MultiplyAllCentroids(InstructionSet instruction_set,
                                         std::span<const float> vector,
                                         std::span<float> products) const {
  Floats maxima = 0;
  Floats sums = 0;
  for (size_t i = 0; i < vector.size(); i += kLaneCount) {
    const Floats magnitudes = __builtin_elementwise_abs(LoadFloats(&vector[i]));
    maxima = __builtin_elementwise_max(maxima, magnitudes);
    sums += magnitudes;
  }
  // Neither a factor nor a sum of products overflows.
  const float step =
      std::max({__builtin_reduce_max(maxima) / 32'000, SumLanes(sums) / 16e6F, 1e-37F});
  std::array<int16_t, kMaxDimension> factors;
  for (size_t i = 0; i < vector.size(); i += kLaneCount) {
    using Shorts = int16_t __attribute__((ext_vector_type(kLaneCount)));
    const Floats values = ClampLanes(LoadFloats(&vector[i]) * (1 / step), -32'767, 32'767);
    const Shorts codes = __builtin_convertvector(values + (values < 0 ? -0.5F : 0.5F), Shorts);
    const Shorts pairs = codes.s021346578A9BCEDF;
    std::memcpy(&factors[i], &pairs, sizeof(pairs));
  }
  const auto multiply_chunk =
      SelectKernel(instruction_set, MultiplyPortable, MultiplyAvx2, MultiplyAvx512);
  std::array<int32_t, kChunkCellCount> chunk_sums;
  for (size_t cell = 0; cell < products.size(); cell += kLaneCount) {
    if (cell % kChunkCellCount == 0) {
      multiply_chunk(codes_.GetData() + cell * vector.size(), {factors.data(), vector.size()},
                     chunk_sums.data());
    }
    StoreFloats(LoadFloats(&chunk_sums[cell % kChunkCellCount]) * step * LoadFloats(&scales_[cell]),
                &products[cell]);
  }
}

float CentroidTable::ComputeResidualVariance(std::span<const float> vector) const {
  Floats sums = 0;
  for (size_t i = 0; i < vector.size(); i += kLaneCount)
    sums += LoadFloats(&vector[i]) * LoadFloats(&vector[i]) * LoadFloats(&axis_shares_[i]);
  return SumLanes(sums);
}

void CentroidTable::FitDirections(const QueryTerms& query, const Columns& columns,
                                  CellDistributions& cells) const {
  const float squared_norm = std::max(query.norm * query.norm, 1e-30F);
  const float variance = ComputeResidualVariance(query.vector) / squared_norm;
  Floats best_products = -std::numeric_limits<float>::infinity();
  Integers best_cells = 0;
  for (size_t cell = 0; cell < cells.means.size(); cell += kLaneCount) {
    const Floats products = LoadFloats(&cells.means[cell]);
    best_cells = products > best_products ? static_cast<int32_t>(cell) : best_cells;
    best_products = products > best_products ? products : best_products;
    const Floats axial = products * LoadFloats(&columns.deviations[cell]);
    const Floats radii = LoadFloats(&columns.residual_norms[cell]);
    const Floats lateral = __builtin_elementwise_max(squared_norm - products * products, Floats(0));
    StoreFloats(products * LoadFloats(&columns.means[cell]), &cells.means[cell]);
    StoreFloats(__builtin_elementwise_sqrt(axial * axial + variance * lateral * radii * radii) +
                    kRoundingError * query.norm,
                &cells.deviations[cell]);
  }
  const float best_product = __builtin_reduce_max(best_products);
  cells.unit = 1;
  cells.origin = 0;
  cells.distance =
      best_product > 0
          ? std::sqrt(std::max(squared_norm - best_product * best_product, 0.0F)) / best_product
          : std::numeric_limits<float>::infinity();
  const int lane = std::countr_zero(GetLaneBits(best_products == best_product)) % kLaneCount;
  const uint32_t cell = best_cells[lane] + lane;
  if (cells.distance * columns.means[cell] <= kMaxEnclosedRatio * columns.residual_norms[cell])
    cells.enclosing_index = cell;
}

// With p the query's vector, c a centroid and r a residual, a score is
//   p . c - |c|^2 - |r|^2 + (p - 2 c) . r.
void CentroidTable::FitDistances(const QueryTerms& query, const Columns& columns,
                                 CellDistributions& cells) const {
  Floats best_scores = -std::numeric_limits<float>::infinity();
  for (size_t cell = 0; cell < cells.means.size(); cell += kLaneCount) {
    const Floats scores = LoadFloats(&cells.means[cell]) - LoadFloats(&columns.squared_norms[cell]);
    best_scores = __builtin_elementwise_max(best_scores, scores);
    StoreFloats(scores, &cells.means[cell]);
  }
  cells.origin = __builtin_reduce_max(best_scores);
  const size_t index = std::ranges::find(cells.means, cells.origin) - cells.means.begin();
  const size_t best_cell =
      index < cells.means.size() ? columns.cells[index] : model_.GetOutlierCell();
  std::array<float, kMaxDimension> buffer;
  const std::span<float> offset = std::span(buffer).first(query.vector.size());
  model_.centroids.DecodeRow(best_cell, offset);
  for (size_t i = 0; i < offset.size(); ++i) offset[i] = query.vector[i] - 2 * offset[i];
  const auto offset_norm = static_cast<float>(ComputeNorm(offset));
  cells.distance = offset_norm / 2;
  // The squares of these multiples neither overflow nor vanish.
  const float length = std::max({offset_norm, mean_residual_norm_, 1e-18F});
  cells.unit = length * std::max(mean_residual_norm_, 1e-4F * length);
  const float factor = 1 / cells.unit;
  for (float& value : offset) value /= length;
  const float best_variance = ComputeResidualVariance(offset);
  for (size_t cell = 0; cell < cells.means.size(); cell += kLaneCount) {
    const Floats gaps = cells.origin - LoadFloats(&cells.means[cell]);
    // The offsets of the other centroids from the best one are distributed like residuals.
    const Floats variances = best_variance + gaps * (4 * residual_variance_ / (length * length));
    const Floats radii = LoadFloats(&columns.residual_norms[cell]) * (length * factor);
    const Floats radial = LoadFloats(&columns.deviations[cell]) * factor;
    StoreFloats((LoadFloats(&columns.means[cell]) - gaps) * factor, &cells.means[cell]);
    StoreFloats(__builtin_elementwise_sqrt(radial * radial + variances * radii * radii) +
                    kRoundingError * factor * LoadFloats(&columns.squared_norms[cell]),
                &cells.deviations[cell]);
  }
}

}  // namespace lockstep::index
