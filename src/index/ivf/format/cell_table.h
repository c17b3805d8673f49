#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "index/ivf/format/ivf_model.h"
#include "index/kernels/lanes.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index {

// What planning reads of each cell of an IvfModel, in adjacent cache lines. A query reads hundreds
// of cells at random, and the model's separate arrays would cost it three times the cache misses.
class CellTable {
 public:
  struct alignas(64) Cell {
    [[gnu::always_inline]] Floats GetListFractions() const {
      using Halves = uint16_t __attribute__((ext_vector_type(kBandCount)));
      return __builtin_bit_cast(
          Floats, __builtin_convertvector(__builtin_bit_cast(Halves, list_fractions), Integers)
                      << 16);
    }

    // The high halves of the floats.
    std::array<uint16_t, kBandCount> list_fractions;
    CellStatistics statistics;
    float centroid_scale;
    float sample_residual_scale;
  };

  // Includes the outlier cell, which has only a centroid.
  explicit CellTable(const IvfModel& model);

  const Cell& GetCell(size_t cell) const { return lines_.GetData()[cell * cell_line_count_]; }
  const int8_t* GetCentroid(size_t cell) const {
    return reinterpret_cast<const int8_t*>(&GetCell(cell) + 1);
  }
  const int8_t* GetSampleResidual(size_t cell) const {
    return reinterpret_cast<const int8_t*>(&GetCell(cell) + 1 + vector_line_count_);
  }

  void PrefetchCellAndCentroid(size_t cell) const {
    for (size_t i = 0; i <= vector_line_count_; ++i) __builtin_prefetch(&GetCell(cell) + i);
  }
  void PrefetchSampleResidual(size_t cell) const {
    for (size_t i = 0; i < vector_line_count_; ++i)
      __builtin_prefetch(GetSampleResidual(cell) + i * sizeof(Cell));
  }

 private:
  size_t vector_line_count_;
  size_t cell_line_count_;
  TableMemory<Cell> lines_;
};

}  // namespace lockstep::index
