#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/ivf/format/code_scanner.h"
#include "index/ivf/search/extra_row_selector.h"
#include "index/ivf/search/list_selector.h"
#include "index/ivf/search/row_set.h"
#include "index/quantizer.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index {

// The result of the same query for the written rows of the same shards, which are in no list.
struct WrittenHits {
  std::vector<float> scores;
  // The part of the shards' items that those rows are.
  float row_fraction = 0;
};

// One search of `ivf` segments at a time, in rounds. A round scans the coarse codes of the most
// promising lists, refines the rows that may be hits with their fine codes, and rescores those that
// still may be. The threshold is the true score of the last hit so far, one for all segments, and
// decides which lists the next round needs. A plan with chosen lists takes one round. Those of
// ExtraRowSelector follow. Keeps its
// memory between queries. Not thread-safe.
class IvfSearch {
 public:
  explicit IvfSearch(InstructionSet instruction_set)
      : instruction_set_(instruction_set),
        selector_(instruction_set),
        extra_selector_(instruction_set),
        scanner_(instruction_set) {}

  // `query` is valid but for its plan, and its segments are of `quantizer`. What
  // it refers to, but for its array of segments, outlives the search.
  absl::Status StartQuery(const SearchQuery& query, const Quantizer& quantizer,
                          WrittenHits written_hits);
  // Returns nothing if the next step would raise SearchResult::GetCost above `max_cost`. A later
  // call continues from there.
  std::optional<SearchResult> ContinueQuery(uint64_t max_cost);

  // The scratch memory has grown far beyond that of an ordinary query.
  bool IsOversized() const;

 private:
  void StartRounds();
  // Fills `planned_ranges_`.
  void FindPlannedRows();
  // Fills `selections_`. Follows UpdateProgress.
  void SelectLists();
  // Returns whether the outlier cell and the written rows have most hits of a distant query.
  bool AreMostHitsOutsideLists() const;
  // Fills `selections_` or `planned_ranges_`, unless the search is complete.
  void SelectNextRound();
  // Fills `planned_ranges_`. Follows UpdateProgress.
  void SelectExtraRows();
  void ScanPlannedRows();
  void ScanSelection(const ListSelector::Selection& selection);
  void QueueRows(RowSet::Table& table, uint32_t begin, uint32_t end, CellTerms terms);
  void ScanQueuedRows();
  // Refines and rescores candidates, best first, until none of them can be a hit. Returns false if
  // it reaches `max_cost` before.
  bool SettleCandidates(uint64_t max_cost);
  // Returns about the key at `rank` among the scanned candidates, and at least `min_key`.
  SortKey FindCoarseKey(size_t rank, SortKey min_key);
  // Returns the key at `rank` among the refined candidates and the hits, or else the threshold.
  SortKey FindKeyAtRank(size_t rank);
  void RescoreRows(std::span<const uint32_t> rows);
  void UpdateProgress();

  InstructionSet instruction_set_;
  SearchQuery query_;
  const Quantizer* quantizer_ = nullptr;
  SearchPlan plan_;
  QueryTerms terms_;
  RowSet rows_;
  ListSelector selector_;
  ExtraRowSelector extra_selector_;
  CodeScanner scanner_;
  Rescorer rescorer_;
  // Rescoring every passing row is cheaper than a scan.
  bool scores_all_rows_ = false;
  // The lowest CellTerms::residual_weight.
  float min_residual_weight_ = 0;
  // Set until the first round has scanned it.
  std::optional<CellScores> outlier_cell_;
  SearchProgress progress_;
  SearchResult work_;
  // The lists of the next round, or none between a round's scan and the next selection.
  std::span<const ListSelector::Selection> selections_;
  float selected_row_count_ = 0;
  // The same for the lists of the plan, and for extra rows.
  std::span<const TableRange> planned_ranges_;
  // Rows with a coarse key, and with a fine one.
  Candidates scanned_;
  Candidates refined_;
  // The rows of `scanned_` that reach it have been refined.
  SortKey min_refined_key_ = 0;
  // SearchResult::round_count while the candidates of the outlier cell are rescored.
  uint32_t outlier_round_ = 0;
  // With SearchPlan::ignores_outlier_hits: the ids of that cell's rescored rows. Ascending after
  // UpdateProgress.
  std::vector<uint64_t> outlier_ids_;
  // The scores of the other hits before the last round.
  std::vector<float> earlier_scores_;
  // For a distant query: those after the round that scans the outlier cell.
  std::vector<float> outlier_scores_;
  WrittenHits written_hits_;

  std::vector<float> scores_;
  std::vector<const uint32_t*> planned_offsets_;
  std::vector<TableRange> planned_range_buffer_;
  std::vector<RowRange> queued_ranges_;
  std::vector<uint32_t> queued_rows_;
  // Of both queues, before the filter.
  size_t queued_row_count_ = 0;
  Candidates best_;
  std::vector<SortKey> keys_;
  std::vector<RowReference> references_;
};

}  // namespace lockstep::index
