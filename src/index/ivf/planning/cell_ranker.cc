#include "index/ivf/planning/cell_ranker.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

namespace lockstep::index {
namespace {

// The ranking is approximate, so it lists this many times the cells that a search scans.
constexpr size_t kRankedCellsPerProbe = 2;
constexpr size_t kSampledCellCount = 48;

}  // namespace

size_t GetFirstRankingSize(const SearchParameters& parameters) {
  // A low tolerance also asks for a margin against the errors of the ranking.
  const float count = std::max(kRankedCellsPerProbe * parameters.cell_count + kMinRankedCellCount,
                               8 / std::sqrt(parameters.miss_tolerance));
  return static_cast<size_t>(std::min<float>(count, kMaxCellCount));
}

std::span<const uint32_t> CellRanker::FindBestCells(const IvfQuantizer& quantizer,
                                                    std::span<const float> vector, size_t count) {
  const uint32_t cell_count = quantizer.GetModel().GetCellCount();
  if (3 * count >= 2 * cell_count) {
    listed_cells_.resize(cell_count);
    std::iota(listed_cells_.begin(), listed_cells_.end(), 0);
    return listed_cells_;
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

size_t CellRanker::ScoreBestCells(const IvfQuantizer& quantizer, std::span<const float> vector,
                                  size_t count, std::span<const uint16_t> ranked_cells,
                                  std::vector<CellScores>& cells) {
  const IvfModel& model = quantizer.GetModel();
  listed_cells_.assign(ranked_cells.begin(), ranked_cells.end());
  const std::span<const uint32_t> best =
      ranked_cells.empty() ? FindBestCells(quantizer, vector, count) : listed_cells_;
  cells.resize(best.size());
  std::ranges::transform(best, cells.begin(), [](uint32_t cell) { return CellScores{cell}; });
  if (best.size() < model.GetCellCount()) {
    // Training leaves the cells in random order.
    const uint32_t stride = model.GetCellCount() / kSampledCellCount + 1;
    for (uint32_t cell = 0; cell < model.GetCellCount(); cell += stride) {
      if (!std::ranges::binary_search(best, cell))
        cells.push_back({cell, static_cast<float>(stride)});
    }
  }
  ScoreCentroids(instruction_set_, model, vector, cells);
  return best.size();
}

}  // namespace lockstep::index
