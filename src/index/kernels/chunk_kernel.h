// Integer products of one vector with a chunk of cells, identical on every instruction set.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "index/kernels/instruction_set.h"

namespace lockstep::index {

// A chunk stays in the first-level cache for a batch of vectors.
inline constexpr size_t kChunkCellCount = 128;
inline constexpr size_t kChunkGroupSize = 4;

inline size_t GetChunkCount(size_t cell_count) {
  return (cell_count + kChunkCellCount - 1) / kChunkCellCount;
}

// The layout is [chunk][group of 4 bytes][cell][byte], so that each 32-bit lane of a register
// accumulates one cell.
inline size_t GetChunkedOffset(size_t cell, size_t byte, size_t bytes_per_cell) {
  return (cell / kChunkCellCount * bytes_per_cell + byte / kChunkGroupSize * kChunkGroupSize) *
             kChunkCellCount +
         cell % kChunkCellCount * kChunkGroupSize + byte % kChunkGroupSize;
}

// Writes kChunkCellCount sums of `initial_sum` and the products of a cell's unsigned values with
// `factors`, whose size is a multiple of 8. `chunk` is 64-byte aligned.
using ChunkKernel = void (*)(const uint8_t* chunk, std::span<const int8_t> factors,
                             int32_t initial_sum, int32_t* sums);

// For one value below 128 per byte.
ChunkKernel GetChunkKernel(InstructionSet instruction_set);

}  // namespace lockstep::index
