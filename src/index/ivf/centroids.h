#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/page_buffer.h"
#include "index/instruction_set.h"
#include "index/ivf/projection.h"

namespace lockstep::index {

// Cells are multiplied in chunks, which stay in the first-level cache for a batch of vectors.
inline constexpr size_t kChunkCellCount = 128;
// 7 bits, so that a sum of two products fits the 16 bits that AVX2 provides.
inline constexpr int kMaxCentroidCode = 63;

// The centres of the cells, each a scale times integer codes. Immutable and thread-safe.
class Centroids {
 public:
  // `values` has `rank` elements per cell.
  static Centroids Round(uint32_t rank, std::span<const float> values);
  // `codes` has `rank` elements per scale, of magnitudes up to kMaxCentroidCode.
  Centroids(uint32_t rank, std::span<const int8_t> codes, std::span<const float> scales);

  size_t GetCellCount() const { return cell_count_; }
  size_t GetChunkCount() const { return (cell_count_ + kChunkCellCount - 1) / kChunkCellCount; }
  std::span<const int8_t> GetCodes(size_t cell) const {
    return {reinterpret_cast<const int8_t*>(GetRecord(cell)), rank_};
  }
  float GetScale(size_t cell) const {
    return *reinterpret_cast<const float*>(GetRecord(cell) + rank_);
  }

  // Writes the integer products of `codes` with the codes of one chunk's cells, and 0 for cells
  // that do not exist. `code_sum` is the sum of `codes`.
  void MultiplyChunk(InstructionSet instruction_set, size_t chunk, const int8_t* codes,
                     int32_t code_sum, std::span<int32_t, kChunkCellCount> products) const;

  // Writes the nearest cell of each of `points`, which have `rank` elements each. Uses oneTBB.
  void FindNearestCells(std::span<const float> points, std::span<uint32_t> cells) const;

 private:
  // The codes and the scale of a cell fill whole cache lines.
  size_t GetRecordSize() const { return rank_ + 2 * sizeof(float); }
  const std::byte* GetRecord(size_t cell) const {
    return memory_.GetBytes().data() + records_offset_ + cell * GetRecordSize();
  }
  void FindNearestCellsOfBatch(std::span<const float> points, std::span<uint32_t> cells) const;

  uint32_t rank_;
  size_t cell_count_;
  // The codes twice: as [chunk][4 components][cell][component] for MultiplyChunk, then as records.
  PageBuffer memory_;
  size_t records_offset_;
  // Padded to whole chunks.
  std::vector<float> scales_;
  std::vector<float> half_squared_norms_;
};

}  // namespace lockstep::index
