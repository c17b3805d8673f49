#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/planning/cell_scores.h"
#include "index/quantizer.h"

namespace lockstep::index {

// Finds the cells whose rows are likely to score highest. Not thread-safe.
class CellRanker {
 public:
  explicit CellRanker(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // Makes `cells` about the best `count`, or all if that costs no more, in about descending order
  // of CellScores::GetKey for a typical residual cosine. If `hit_count` is positive, it may leave
  // out cells that are predicted to have none of the catalog's best that many rows.
  void RankCells(const Quantizer& quantizer, const QueryTerms& query, size_t count, float hit_count,
                 std::vector<CellScores>& cells);
  // Follows RankCells with the same arguments. Scores more cells while the error of their coarse
  // estimates may hide some of the catalog's best `hit_count` rows. Returns whether it did.
  bool VerifyRanking(const Quantizer& quantizer, const QueryTerms& query, size_t count,
                     float hit_count, std::vector<CellScores>& cells);

 private:
  void ScoreCells(const Quantizer& quantizer, const QueryTerms& query,
                  std::span<CellScores> cells) const;
  void SortCells(std::vector<CellScores>& cells);

  InstructionSet instruction_set_;
  // With their estimates.
  std::vector<uint32_t> candidates_;
  std::vector<SortKey> keys_;
  std::vector<uint32_t> indexes_;
  std::vector<CellScores> scored_cells_;
  std::vector<uint16_t> buckets_;
};

}  // namespace lockstep::index
