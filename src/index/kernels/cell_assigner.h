#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/kernels/int8_matrix.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index {

// 7 bits, so that a sum of two products fits the 16 bits that AVX2 provides.
inline constexpr int kMaxAssignerCode = 63;

// Returns half the squared norm of each row: the offsets that make a CellAssigner find the nearest.
std::vector<float> ComputeHalfSquaredNorms(const Int8Matrix& rows);

// Finds the cell with the highest point.vectors[cell] - offsets[cell], by comparing with all of
// them in 8-bit arithmetic. Thread-safe.
class CellAssigner {
 public:
  // The dimension is a multiple of 4, and no code's magnitude is above kMaxAssignerCode.
  CellAssigner(const Int8Matrix& vectors, std::span<const float> offsets);

  // `points` has one row per element of `cells`. Uses oneTBB.
  void AssignCells(std::span<const float> points, std::span<uint32_t> cells) const;

 private:
  void AssignBatch(std::span<const float> points, std::span<uint32_t> cells) const;

  uint32_t dimension_;
  // All padded to whole chunks.
  std::vector<float> scales_;
  std::vector<float> offsets_;
  TableMemory<uint8_t> chunks_;
};

}  // namespace lockstep::index
