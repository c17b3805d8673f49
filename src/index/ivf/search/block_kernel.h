// Estimates the scores of blocks of rows (code_blocks.h) in 8-bit arithmetic, 16 rows at a time.
// The results are identical on every instruction set.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/code_blocks.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/selection.h"

namespace lockstep::index {

// The vector p of code_blocks.h, rounded to 8 bits.
class QueryCodes {
 public:
  // `vector` is the query in the quantizer's space.
  void RoundQuery(const CodeFormat& format, Metric metric, std::span<const float> vector);

  const CodeFormat& GetFormat() const { return format_; }
  const int8_t* GetCodes() const { return codes_.data(); }
  // p.R is the step times the product of these codes with a row's, plus the offset.
  float GetStep() const { return step_; }
  float GetOffset() const { return offset_; }
  // The standard deviation that the rounding adds to p.R.
  float GetRoundingError() const { return rounding_error_; }

 private:
  CodeFormat format_;
  std::vector<int8_t> codes_;
  float step_ = 0;
  float offset_ = 0;
  float rounding_error_ = 0;
};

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

// The terms of code_blocks.h for one list, and the offsets of two values from a row's estimate.
struct ListTerms {
  float base = 0;
  float bias_weight = 0;
  // In multiples of the row's scale.
  float upper_bound_offset = 0;
  float key_offset = 0;
};

inline constexpr size_t kMaxScannedBlockCount = 64;

struct BlockScan {
  const QueryCodes* query_codes;
  // Aligned to 64 bytes.
  const uint8_t* blocks;
  // At most kMaxScannedBlockCount.
  std::span<const BlockReference> references;
  ListTerms terms;
  // Rows with a lower upper bound are omitted.
  float threshold;
  // Added to the row numbers of the output; a multiple of kBlockRowCount.
  uint32_t first_row;
};

// Each array has room for all rows of the scanned blocks.
struct ScanOutput {
  uint32_t* rows;
  SortKey* upper_bounds;
  SortKey* keys;
};

// Returns the number of rows written.
using BlockKernel = size_t (*)(const BlockScan& scan, const ScanOutput& output,
                               PrefetchQueue& prefetch_queue);
BlockKernel GetBlockKernel(InstructionSet instruction_set);

// Starts the reads of a block into the cache.
[[gnu::always_inline]] inline void PrefetchBlock(const uint8_t* block, size_t size_bytes) {
#pragma unroll 18
  for (size_t i = 0; i < size_bytes; i += 64) __builtin_prefetch(block + i);
}

}  // namespace lockstep::index
