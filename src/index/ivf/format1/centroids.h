#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format1/projection.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index::format1 {

// 7 bits, so that a sum of two products fits the 16 bits that AVX2 provides.
inline constexpr int kMaxCentroidCode = 63;

// The centres of the cells, each a scale times integer codes. Immutable and thread-safe.
class Centroids {
 public:
  // `codes` has `rank` elements per scale, of magnitudes up to kMaxCentroidCode.
  Centroids(uint32_t rank, std::span<const int8_t> codes, std::span<const float> scales);

  uint32_t GetRank() const { return rank_; }
  size_t GetCellCount() const { return cell_count_; }
  std::span<const int8_t> GetCodes(size_t cell) const { return {GetRecord(cell), rank_}; }
  float GetScale(size_t cell) const {
    return *reinterpret_cast<const float*>(GetRecord(cell) + rank_);
  }

  // Writes, for each of `cells`, the part of an estimate that all its rows share (see row_code.h).
  void ComputeCellTerms(InstructionSet instruction_set, const ProjectedQuery& query,
                        std::span<const uint32_t> cells, std::vector<float>& terms) const;

 private:
  // The codes and the scale of a cell fill whole cache lines.
  size_t GetRecordSize() const { return rank_ + 2 * sizeof(float); }
  const int8_t* GetRecord(size_t cell) const { return records_.GetData() + cell * GetRecordSize(); }

  uint32_t rank_;
  size_t cell_count_;
  TableMemory<int8_t> records_;
};

}  // namespace lockstep::index::format1
