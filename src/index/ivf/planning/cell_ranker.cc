#include "index/ivf/planning/cell_ranker.h"

#include <algorithm>
#include <array>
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
  best_keys_.clear();
  if (3 * count >= 2 * cell_count) {
    listed_cells_.resize(cell_count);
    std::iota(listed_cells_.begin(), listed_cells_.end(), 0);
    return listed_cells_;
  }
  const IvfModel& model = quantizer.GetModel();
  projected_vector_.resize(model.cell_projection.dimension);
  model.cell_projection.ProjectQueries({vector, model.centroids.dimension}, projected_vector_);
  query_codes_.RoundQuery(quantizer.GetCellCodeFormat(), model.metric, projected_vector_);
  best_cells_.resize(std::max<size_t>(best_cells_.size(), cell_count + kSelectionPadding));
  keys_.resize(best_cells_.size());
  const BlockKernel kernel = GetBlockKernel(instruction_set_);
  // The hardware prefetcher follows a sequential scan.
  PrefetchQueue no_prefetches;
  std::array<BlockReference, kMaxScannedBlockCount> references;
  BlockScan scan = {.query_codes = &query_codes_,
                    .blocks = quantizer.GetCellBlocks(),
                    .terms = {.bias_weight = 1},
                    .threshold = std::numeric_limits<float>::lowest()};
  size_t size = 0;
  const size_t block_count = GetBlockCount(cell_count);
  for (uint32_t first = 0; first < block_count; first += references.size()) {
    scan.references = std::span(references).first(std::min(references.size(), block_count - first));
    for (uint32_t i = 0; i < scan.references.size(); ++i)
      references[i] = {first + i, kAllBlockRows};
    if (first + references.size() >= block_count)
      references[block_count - 1 - first].row_mask >>= -cell_count % kBlockRowCount;
    size += kernel(scan, {&best_cells_[size], &keys_[size]}, no_prefetches);
    // The cells are in random order, so the first ones give a threshold that enough others reach.
    if (first == 0 && size < cell_count) {
      const double expected_count = static_cast<double>(count * size) / cell_count;
      scan.threshold = DecodeSortKey(FindThreshold(
          instruction_set_, {keys_.data(), size},
          static_cast<size_t>(expected_count + 4 * std::sqrt(expected_count) + 8), 4));
    }
  }
  const std::span<const SortKey> keys(keys_.data(), size);
  indexes_.resize(size + kSelectionPadding);
  indexes_.resize(SelectKeys(instruction_set_, keys,
                             FindThreshold(instruction_set_, keys, count, count / 32), 0,
                             indexes_.data()));
  for (uint32_t& index : indexes_) {
    best_keys_.push_back(keys[index]);
    index = best_cells_[index];
  }
  return indexes_;
}

float CellRanker::ScoreBestCentroid(const IvfQuantizer& quantizer, std::span<const float> vector) {
  scores_.clear();
  if (best_keys_.empty()) {
    for (const uint32_t cell : listed_cells_) scores_.push_back({cell});
  }
  const SortKey min_key = FindThreshold(instruction_set_, best_keys_, kBestCentroidCount, 0);
  for (size_t i = 0; i < best_keys_.size() && scores_.size() < 2 * kBestCentroidCount; ++i) {
    if (best_keys_[i] >= min_key) scores_.push_back({indexes_[i]});
  }
  ScoreCentroids(instruction_set_, quantizer, vector, scores_);
  float best_score = std::numeric_limits<float>::lowest();
  for (const CellScores& scores : scores_) best_score = std::max(best_score, scores.centroid_score);
  return best_score;
}

size_t CellRanker::ScoreBestCells(const IvfQuantizer& quantizer, std::span<const float> vector,
                                  size_t count, std::span<const uint16_t> ranked_cells,
                                  std::vector<CellScores>& cells, const HeldCells* held_cells) {
  const uint32_t cell_count = quantizer.GetModel().GetCellCount();
  const bool is_subset = held_cells != nullptr && held_cells->IsSubset();
  const uint32_t held_count = is_subset ? held_cells->GetCount() : cell_count;
  cells.clear();
  const auto add_cell = [&](uint32_t cell) {
    if (!is_subset || held_cells->HasCell(cell)) cells.push_back({cell});
  };
  if (!ranked_cells.empty()) {
    std::ranges::for_each(ranked_cells, add_cell);
  } else if (is_subset && held_count <= count) {
    VisitBits(held_cells->GetBitmap(), add_cell);
  } else {
    std::ranges::for_each(FindBestCells(quantizer, vector, count), add_cell);
  }
  const size_t best_count = cells.size();
  if (best_count < held_count) {
    // Training leaves the cells in random order.
    const uint32_t stride = held_count / kSampledCellCount + 1;
    size_t next_best = 0;
    for (uint32_t cell = 0; cell < cell_count; cell += stride) {
      if (is_subset && !held_cells->HasCell(cell)) continue;
      while (next_best < best_count && cells[next_best].cell < cell) ++next_best;
      if (next_best == best_count || cells[next_best].cell != cell)
        cells.push_back({cell, static_cast<float>(stride)});
    }
  }
  ScoreCentroids(instruction_set_, quantizer, vector, cells);
  return best_count;
}

}  // namespace lockstep::index
