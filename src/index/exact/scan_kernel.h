// The inner loop of the exact search: integer dot products of one tile of rows with many queries.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "index/kernels/instruction_set.h"

namespace lockstep::index {

// A tile holds the unsigned 8-bit codes of 64 rows as [dimension group][row][4 dimensions], so that
// each 32-bit lane of a register accumulates one row.
inline constexpr size_t kTileRowCount = 64;
inline constexpr size_t kGroupDimensionCount = 4;
inline constexpr size_t kGroupSizeBytes = kTileRowCount * kGroupDimensionCount;

inline size_t GetGroupCount(size_t dimension) {
  return (dimension + kGroupDimensionCount - 1) / kGroupDimensionCount;
}

inline size_t GetCodeOffset(size_t tile_row, size_t dimension_index) {
  return dimension_index / kGroupDimensionCount * kGroupSizeBytes +
         tile_row * kGroupDimensionCount + dimension_index % kGroupDimensionCount;
}

struct TileScan {
  // 64-byte aligned.
  const uint8_t* tile;
  // A tile to prefetch during the scan.
  const uint8_t* later_tile;
  size_t group_count;
  size_t query_count;
  // `group_count` * kGroupDimensionCount codes per query.
  const int8_t* query_codes;
  // Per query: a row matches if its dot product is at least this.
  const int32_t* thresholds;
};

// The rows of a tile that match one query.
struct alignas(64) TileMatch {
  std::array<int32_t, kTileRowCount> products;
  uint64_t row_mask;
  size_t query_index;
};

struct ScanKernel {
  // Writes one element of `matches` per query with a matching row, and returns their number.
  // `matches` has capacity for every query.
  size_t (*scan_tile)(const TileScan& scan, TileMatch* matches);
  // The largest magnitude of a query code for which the products are exact.
  int max_query_code;
};

ScanKernel GetScanKernel(InstructionSet instruction_set);

}  // namespace lockstep::index
