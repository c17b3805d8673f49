#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/planning/cell_scores.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/ivf/search/block_kernel.h"
#include "index/ivf/sharding/held_cells.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

inline constexpr size_t kMinRankedCellCount = 96;
// The cells that ScoreBestCentroid scores.
inline constexpr size_t kBestCentroidCount = 4;

// Returns how many cells a search ranks at first.
size_t GetFirstRankingSize(const SearchParameters& parameters);

// Finds the cells whose rows are likely to score highest, by a scan of their codes. Not
// thread-safe.
class CellRanker {
 public:
  explicit CellRanker(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // Returns about `count` cells, or all of them, in ascending order. `vector` is in the
  // quantizer's space. The result is valid until the next call.
  std::span<const uint32_t> FindBestCells(const IvfQuantizer& quantizer,
                                          std::span<const float> vector, size_t count);

  // Returns the highest centroid score of the few best cells of the last FindBestCells call, which
  // had the same arguments.
  float ScoreBestCentroid(const IvfQuantizer& quantizer, std::span<const float> vector);

  // Makes `cells` the `ranked_cells`, or if there are none the result of FindBestCells, followed by
  // a sample of the others, and scores their centroids. Returns their number without the sample.
  // Leaves out the cells that are not among the optional `held_cells`.
  size_t ScoreBestCells(const IvfQuantizer& quantizer, std::span<const float> vector, size_t count,
                        std::span<const uint16_t> ranked_cells, std::vector<CellScores>& cells,
                        const HeldCells* held_cells = nullptr);

 private:
  InstructionSet instruction_set_;
  std::vector<float> projected_vector_;
  QueryCodes query_codes_;
  std::vector<uint32_t> best_cells_;
  std::vector<SortKey> keys_;
  std::vector<uint32_t> indexes_;
  // Of the cells that FindBestCells returned; empty if it returned all without a ranking.
  std::vector<SortKey> best_keys_;
  std::vector<CellScores> scores_;
  std::vector<uint32_t> listed_cells_;
};

}  // namespace lockstep::index
