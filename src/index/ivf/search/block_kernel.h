// Estimates the scores of blocks of rows (code_blocks.h) in 8-bit arithmetic, 16 rows at a time.
// The results are identical on every instruction set.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "index/ivf/format/code_blocks.h"
#include "index/ivf/search/query_codes.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/selection.h"

namespace lockstep::index {

inline constexpr uint32_t kAllBlockRows = (1 << kBlockRowCount) - 1;

struct BlockReference {
  uint32_t block;
  // Bit i is set if row i of the block is to be scanned.
  uint32_t row_mask;
};

// Blocks that later scans will read. A kernel prefetches one of them for each that it scans.
struct PrefetchQueue {
  const uint8_t* const* next = nullptr;
  const uint8_t* const* end = nullptr;
};

inline constexpr size_t kMaxScannedBlockCount = 64;

struct BlockScan {
  const QueryCodes* query_codes;
  // Aligned to 64 bytes.
  const uint8_t* blocks;
  // At most kMaxScannedBlockCount.
  std::span<const BlockReference> references;
  ListTerms terms;
  // A row's upper bound is its estimate, plus the rounding error of its bias, plus this multiple of
  // its error: of its scale times that of `terms`.
  float error_factor;
  // Rows with a lower upper bound are omitted.
  float threshold;
  // Added to the row numbers of the output; a multiple of kBlockRowCount.
  uint32_t first_row;
};

// Each array has room for all rows of the scanned blocks.
struct ScanOutput {
  uint32_t* rows;
  SortKey* upper_bounds;
  // May be null.
  float* errors;
};

// Returns the number of rows written.
using BlockKernel = size_t (*)(const BlockScan& scan, const ScanOutput& output,
                               PrefetchQueue& prefetch_queue);
BlockKernel GetBlockKernel(InstructionSet instruction_set);

// Writes the numbers of the rows of `references`, plus `first_row`, and returns how many there are.
// `rows` has room for all rows of the blocks.
size_t ListBlockRows(InstructionSet instruction_set, std::span<const BlockReference> references,
                     uint32_t first_row, uint32_t* rows);

// Starts the reads of a block into the cache.
[[gnu::always_inline]] inline void PrefetchBlock(const uint8_t* block, size_t size_bytes) {
#pragma unroll 18
  for (size_t i = 0; i < size_bytes; i += 64) __builtin_prefetch(block + i);
}

}  // namespace lockstep::index
