#include "index/ivf/planning/cell_ranker.h"

#include <limits>
#include <numeric>

namespace lockstep::index {

std::span<const uint32_t> CellRanker::FindBestCells(const IvfQuantizer& quantizer,
                                                    std::span<const float> vector, size_t count) {
  const uint32_t cell_count = quantizer.GetModel().GetCellCount();
  if (3 * count >= 2 * cell_count) {
    all_cells_.resize(cell_count);
    std::iota(all_cells_.begin(), all_cells_.end(), 0);
    return all_cells_;
  }
  query_codes_.RoundQuery(quantizer.GetCellCodeFormat(), quantizer.GetModel().metric, vector);
  references_.resize(GetBlockCount(cell_count));
  for (uint32_t block = 0; block < references_.size(); ++block)
    references_[block] = {block, kAllBlockRows};
  references_.back().row_mask >>= -cell_count % kBlockRowCount;
  best_cells_.StartQuery(count, std::numeric_limits<float>::lowest(), nullptr);
  // The hardware prefetcher follows a sequential scan.
  PrefetchQueue no_prefetches;
  best_cells_.ScanBlocks({.query_codes = &query_codes_,
                          .blocks = quantizer.GetCellBlocks(),
                          .references = references_,
                          .terms = {.bias_weight = 1}},
                         no_prefetches);
  best_cells_.UpdateThreshold();
  return best_cells_.GetRows();
}

}  // namespace lockstep::index
