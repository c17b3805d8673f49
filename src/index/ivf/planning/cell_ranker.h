#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/search/block_kernel.h"
#include "index/ivf/search/candidate_buffer.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

// Finds the cells whose rows are likely to score highest, by a scan of their codes. Not
// thread-safe.
class CellRanker {
 public:
  explicit CellRanker(InstructionSet instruction_set) : best_cells_(instruction_set) {}

  // Returns at least `count` cells, or all of them, in ascending order. `vector` is in the
  // quantizer's space. The result is valid until the next call.
  std::span<const uint32_t> FindBestCells(const IvfQuantizer& quantizer,
                                          std::span<const float> vector, size_t count);

 private:
  QueryCodes query_codes_;
  std::vector<BlockReference> references_;
  CandidateBuffer best_cells_;
  std::vector<uint32_t> all_cells_;
};

}  // namespace lockstep::index
