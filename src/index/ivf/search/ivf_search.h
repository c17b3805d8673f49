#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "index/catalog_planner.h"
#include "index/ivf/planning/plan_codec.h"
#include "index/ivf/planning/search_planner.h"
#include "index/ivf/search/batch_scanner.h"
#include "index/ivf/search/row_set.h"
#include "index/ivf/search/search_pass.h"
#include "index/quantizer.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index {

// The memory of one thread.
struct IvfScratch {
  explicit IvfScratch(InstructionSet used_instruction_set)
      : instruction_set(used_instruction_set), scanner(used_instruction_set) {}

  InstructionSet instruction_set;
  BatchScanner scanner;
  std::vector<SortKey> keys;
  std::vector<uint32_t> rows;
  std::vector<RowReference> references;
  std::vector<float> observed_scores;
};

// One query's search of segments with lists. Each pass of its SearchPlanner yields candidates with
// fine estimates, of which the best are rescored; the planner then checks the result. It runs a
// probe or a short pass itself, and leaves any other to the caller. Keeps its memory between
// queries.
class IvfSearch {
 public:
  enum class Status : uint8_t {
    // The caller queues each partition of the mask, scans it, and then calls FinishPass.
    kNeedsPass,
    kFinished,
    // Scoring the GetMaxPassingCount rows that pass the filter is cheaper, and left to the caller.
    kDeclined,
  };

  // Precedes each StartQuery, for the same vector. Returns the lowest score that the search
  // needs, or minus infinity if it will plan for itself.
  float LoadPlan(const SearchQuery& query, const Quantizer& quantizer);
  // `query` is valid, has at least that minimum score, and outlives the search with all that it
  // refers to.
  Status StartQuery(const SearchQuery& query, const Quantizer& quantizer, IvfScratch& scratch);

  uint64_t GetPartitionMask() const { return is_rescoring_ ? 0 : pass_.GetPartitionMask(); }
  // See QuerySearch::GetPassCost.
  uint64_t GetPassCost() const;
  size_t GetMaxPassingCount() const { return rows_.GetMaxPassingCount(); }
  // Each is thread-safe. The prefetches of many searches overlap, and spare QueuePartition a chain
  // of cache misses.
  void PrefetchPartition(size_t partition) const {
    __builtin_prefetch(&pass_.GetRanges(partition).front());
    __builtin_prefetch(&pass_.GetRanges(partition).back());
    __builtin_prefetch(&tables_);
    __builtin_prefetch(&rows_.GetTables().front());
    __builtin_prefetch(&target_);
    __builtin_prefetch(static_cast<const void*>(&target_.sink));
  }
  void QueuePartition(size_t partition, BatchScanner& scanner) const {
    scanner.AddQuery(target_, partition, pass_.GetRanges(partition));
  }
  Status FinishPass(IvfScratch& scratch);

  // After kDeclined, it has only the work.
  SearchResult TakeResult();
  // A replaced row whose id is among the hits of `result` moves no hit to a lower rank. This
  // subtracts such rows from its `rejected_row_count`. `result` includes that of TakeResult.
  void SubtractReplacedRows(SearchResult& result) const;

 private:
  const PassPlan& GetPass() const { return is_plan_given_ ? given_pass_ : planner_.GetPass(); }
  void AdaptGivenPass();
  // Returns how many of the search's hits are expected among the best k of the catalog.
  float EstimateAnswerHitCount() const;
  // Returns whether the last hits are rarely among those.
  bool HasSpareHits() const;
  PlannerInput MakePlannerInput() const;
  // Drops all candidates and hits.
  void RestartPasses(InstructionSet instruction_set);
  // Runs the planned pass and further ones, until one is for the caller or the search ends.
  Status RunPasses(IvfScratch& scratch);
  // Returns false if the caller should score all passing rows instead.
  bool PreparePass(InstructionSet instruction_set);
  // Follows the scan of a pass. Returns nothing if it has planned another.
  std::optional<Status> CheckPass(IvfScratch& scratch);
  // Rescores candidates, best first, until none can be a hit. Returns false if it uses up
  // `rescoring_budget_` before.
  bool RescoreCandidates(IvfScratch& scratch);
  // A written row may have two slots, and is rescored once. `references` are those of `rows`.
  void RemoveRepeatedRows(std::span<const uint32_t> rows, std::vector<RowReference>& references);
  // `rows` are those of the last `rescored_estimates_`, since calibration removes none.
  void AddRecordedRows(std::span<const RowReference> rows);
  // Fills the observed scores of `scratch` with the hits and the best candidates that are
  // left.
  void ObserveRows(IvfScratch& scratch) const;
  // See SearchPlanner::PlanNextPass.
  bool PlanNextPass(IvfScratch& scratch);
  // Deleted and blocked rows move the hits to lower ranks, which the scores may not reveal. If more
  // of the best rows were rejected than the plan expects, this deepens the search, once. Returns
  // whether it has planned another pass.
  bool ReplanForRejectedRows(IvfScratch& scratch);
  // Returns the NearestCells, or nothing unless written rows have cells.
  std::span<const uint32_t> FindNearestCells(InstructionSet instruction_set);
  // Neither training nor calibration has seen the written rows, so the plan is valid for them only
  // while the query's hits are as it predicts.
  bool NeedsAllWrittenRows() const;

  const SearchQuery* query_ = nullptr;
  const Quantizer* quantizer_ = nullptr;
  QueryTerms terms_;
  QueryTables tables_;
  RowSet rows_;
  // If set, `given_pass_` is the only planned pass, and `planner_` is unused.
  bool is_plan_given_ = false;
  PassPlan given_pass_;
  SearchPlanner planner_;
  SearchPass pass_;
  ScanTarget target_;
  Rescorer rescorer_;
  SearchResult work_;
  // The candidates that have been rescored, or some more than the best of them.
  std::vector<FineEstimate> rescored_estimates_;
  // The extra lists have been scanned for rows that may reach this.
  float extra_threshold_ = 0;
  // The planner is satisfied, so only the extra lists may need a pass.
  bool is_plan_complete_ = false;
  std::optional<NearestCells> nearest_cells_;
  // A pass after the plan has had, or will have, all written rows.
  bool scans_written_rows_ = false;
  // The part of `work_.rescored_row_count` that is written rows.
  size_t rescored_written_count_ = 0;
  // Since the last restart.
  absl::flat_hash_set<std::pair<const Segment*, uint32_t>> rescored_written_rows_;
  // The part of `rescored_estimates_` that was known to be blocked.
  size_t removed_row_count_ = 0;
  // Set by ReplanForRejectedRows.
  bool is_deepened_ = false;
  // The last pass has been scanned, and the next only continues to rescore its candidates.
  bool is_rescoring_ = false;
  bool is_declined_ = false;
  // The rows that the current call may still rescore.
  size_t rescoring_budget_ = 0;
  CandidateSink candidates_;
};

}  // namespace lockstep::index
