#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/codes/codebook.h"
#include "index/ivf/format/ivf_model.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index {

// The centers of an IvfModel's cells, encoded like the rows of one list. A scan of them finds the
// best few of many cells (journal/ivf-many-cells.md). Immutable and thread-safe.
class CentroidCodes {
 public:
  // `biases` has one element per cell.
  CentroidCodes(const IvfModel& model, std::span<const float> biases);

  // Adds about `count` cells to the ascending `cells`: those with the highest estimates of the
  // product of their center with `vector`, plus `bias_weight` times their bias. The result is the
  // same for every instruction set.
  void AddBestCells(InstructionSet instruction_set, std::span<const float> vector,
                    float bias_weight, size_t count, std::vector<uint32_t>& cells) const;

 private:
  uint32_t cell_count_;
  std::vector<float> mean_center_;
  Codebook codebook_;
  TableMemory<uint8_t> blocks_;
  TableMemory<uint8_t> fine_codes_;
};

}  // namespace lockstep::index
