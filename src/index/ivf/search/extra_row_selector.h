#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/planning/cell_scores.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/ivf/search/list_selector.h"
#include "index/ivf/search/row_set.h"

namespace lockstep::index {

// Consecutive rows of one cell in one table of a RowSet.
struct TableRange {
  uint16_t table;
  uint16_t cell;
  // See CellTerms.
  float centroid_product;
  uint32_t begin;
  uint32_t end;
};

// Chooses the rows that a search scans after its calibrated lists, because the model can
// underestimate them by any factor: first the other lists of the best cells, which hold the rows
// next to the query, and then the long rows of long_rows.h. These rounds only add hits, and
// calibration omits them, so they cannot loosen its parameters. Not thread-safe.
class ExtraRowSelector {
 public:
  explicit ExtraRowSelector(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // False if each list of `model` is a whole cell, and its rows have equal norms.
  static bool IsNeeded(const IvfModel& model);

  // The arguments outlive the following calls.
  void StartQuery(const Quantizer& quantizer, const QueryTerms& query, RowSet& rows);
  // Takes row numbers of the RowSet. No later selection has these rows.
  void RecordScan(uint32_t begin, uint32_t end) { scanned_ranges_.push_back({begin, end}); }

  // Requires IsNeeded. `node_ranking` is used if `plan` has no cells. `cost` is the
  // SearchResult::GetCost so far.
  void StartRounds(const SearchPlan& plan, std::span<const CellScores> node_ranking, uint64_t cost);
  bool HasStarted() const { return stage_ != Stage::kCalibratedLists; }
  // Returns the rows of the next round, or none if the search is complete.
  std::span<const TableRange> SelectRows(const SearchProgress& progress);

  // Of the last selection. See SearchResult::lookup_count.
  uint32_t GetLookupCount() const { return lookup_count_; }
  uint32_t GetSelectedRowCount() const { return selected_row_count_; }

 private:
  enum class Stage : uint8_t { kCalibratedLists, kBestCells, kLongRows };

  struct ScannedRange {
    uint32_t begin;
    uint32_t end;
  };

  void SortScannedRanges();
  // The result is valid until the next call.
  const CellScores& ScoreCell(uint16_t cell);
  // Of the current selection, in the unit of SearchResult::GetCost.
  float GetSelectionCost() const;
  // Selects the first `min_cell_count` cells of `ranking_`, and more up to `max_cost`.
  void SelectBestCells(float threshold, size_t min_cell_count, float max_cost);
  // Selects the longest rows up to `long_row_cost_`, and sets `predicted_hit_count_`.
  void SelectLongRows(float threshold);
  // Selects the parts of the range that are not in `scanned_ranges_`, and returns whether it has
  // any.
  bool SelectUnscannedRows(size_t table, uint16_t cell, uint32_t begin, uint32_t end);

  InstructionSet instruction_set_;
  const Quantizer* quantizer_ = nullptr;
  const QueryTerms* query_ = nullptr;
  RowSet* rows_ = nullptr;
  Stage stage_ = Stage::kCalibratedLists;
  float calibrated_cost_ = 0;
  // The cost limit of the last round of long rows, and its hits without a filter or exclusions.
  float long_row_cost_ = 0;
  float predicted_hit_count_ = 0;
  // Disjoint. The first `sorted_range_count_` are in ascending order.
  std::vector<ScannedRange> scanned_ranges_;
  size_t sorted_range_count_ = 0;
  // Best first. Rounds have had the first `selected_cell_count_`.
  std::vector<uint16_t> ranking_;
  size_t selected_cell_count_ = 0;
  uint32_t selected_row_count_ = 0;
  uint32_t lookup_count_ = 0;
  uint64_t scan_cost_ = 0;
  std::vector<TableRange> selected_ranges_;
  std::vector<PlannedCell> planned_cells_;
  std::vector<CellScores> scored_cells_;
  // By cell. An index is valid only if that element of `scored_cells_` has the cell.
  std::vector<uint32_t> score_indexes_;
};

}  // namespace lockstep::index
