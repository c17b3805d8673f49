#pragma once

#include <cstddef>
#include <cstdint>

#include "index/ivf/format/cell_codes.h"
#include "index/ivf/format/codes.h"
#include "index/ivf/format/ivf_model.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index {

// What planning reads of each cell of an IvfModel, in adjacent cache lines. A query reads hundreds
// of cells at random, and the model's separate arrays would cost it three times the cache misses.
class CellTable {
 public:
  struct alignas(kCacheLineBytes) Cell {
    CellStatistics statistics;
    // Of the catalog.
    float row_fraction;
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

  const CellCodes& GetCodes() const { return codes_; }
  // The fraction of the catalog's rows that each band has.
  const BandValues& GetBandFractions() const { return band_fractions_; }

 private:
  size_t vector_line_count_;
  size_t cell_line_count_;
  TableMemory<Cell> lines_;
  CellCodes codes_;
  BandValues band_fractions_ = {};
};

}  // namespace lockstep::index
