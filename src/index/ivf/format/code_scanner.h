#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/codes.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/selection.h"

namespace lockstep::index {

// The fine codes of this many consecutive row numbers are adjacent in memory.
inline constexpr uint32_t kPageRowCount = 1 << 16;

// The terms of a query and a cell, as in codes.h.
struct CellTerms {
  float offset = 0;
  float centroid_product = 0;
  float residual_weight = 0;
};

// Consecutive rows of one cell.
struct RowRange {
  // The block of the first row.
  const uint8_t* block;
  // The numbers that a scan reports. A block begins at a multiple of kBlockRowCount.
  uint32_t first_row;
  uint32_t end_row;
  CellTerms cell;
  // The rows of each block that may be reported.
  uint32_t row_mask = 0xFFFF;
};

// Rows with an upper bound of their scores. The arrays only grow, so a search does not allocate.
struct Candidates {
  // Makes room for `added_count` more rows, and for the vector stores of the kernels.
  void Reserve(size_t added_count);
  std::span<const SortKey> GetKeys() const { return {keys.data(), count}; }
  // Makes `output`, which may be this object, the rows whose keys are from `min_key` up to
  // `end_key`.
  void SelectRows(InstructionSet instruction_set, SortKey min_key, SortKey end_key,
                  Candidates& output);

  size_t count = 0;
  std::vector<SortKey> keys;
  std::vector<uint32_t> rows;
  // The high halves of two floats: the row's scale, and the scale times the residual weight.
  std::vector<uint32_t> scales;
};

// Estimates the scores of one query from codes (codes.h). One table serves every cell, because a
// product is linear in the residual. All instruction sets give the same bits. Not thread-safe.
class CodeScanner {
 public:
  explicit CodeScanner(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // A key is an estimate plus the margin of its code, in standard deviations of the error.
  void StartQuery(Metric metric, std::span<const float> vector, float alpha, float coarse_margin,
                  float fine_margin);

  // Appends the rows whose coarse keys reach `threshold`.
  void ScanBlocks(std::span<const RowRange> ranges, float threshold, Candidates& output) const;
  // Appends the `candidates` whose fine keys reach `threshold`, with those keys. `pages` has the
  // fine code of the first of every kPageRowCount rows.
  void RefineRows(std::span<const uint8_t* const> pages, const Candidates& candidates,
                  float threshold, Candidates& output) const;

 private:
  template <typename Operations>
  void ScanBlocksWith(size_t dimension, std::span<const RowRange> ranges, float threshold,
                      Candidates& output) const;
  template <typename Operations>
  void RefineRowsWith(size_t dimension, const uint8_t* const* pages, const Candidates& candidates,
                      float threshold, Candidates& output) const;

  InstructionSet instruction_set_;
  size_t dimension_ = 0;
  float alpha_ = 0;
  float coarse_margin_ = 0;
  float fine_margin_ = 0;
  // By cache line of signs: 64 entries for the low halves of its bytes, and 64 for the high ones.
  std::vector<uint8_t> tables_;
  float table_step_ = 0;
  // The same layout for a fine code, with a factor per half.
  std::vector<int8_t> factors_;
  float factor_step_ = 0;
  float factor_sum_ = 0;
};

}  // namespace lockstep::index
