#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "common/spinning_mutex.h"
#include "index/ivf/codes/list_scanner.h"
#include "index/ivf/search/row_set.h"
#include "index/ivf/search/search_pass.h"

namespace lockstep::index {

// What the threads of a pass find for one query.
struct CandidateSink {
  SpinningMutex mutex;
  // In no particular order. The slots are row numbers of the query's RowSet.
  std::vector<FineEstimate> estimates;
  // Near the end of `estimates`, for a prefetch without the lock.
  std::atomic<const FineEstimate*> end_hint = nullptr;
  // The query's share of the rows that its batches have refined.
  float refined_row_count = 0;
};

// What a scan needs of one query. Constant during a pass.
struct ScanTarget {
  const RowSet* rows = nullptr;
  const QueryTerms* terms = nullptr;
  std::span<const float> vector;
  // Has the tables and the limits of every range.
  ScanRange limits;
  CandidateSink* sink = nullptr;
};

// Groups the ranges of many queries by list, so that each list is read once. Not thread-safe.
class BatchScanner {
 public:
  explicit BatchScanner(InstructionSet instruction_set)
      : instruction_set_(instruction_set), scanner_(instruction_set) {}

  // `target` must stay valid until ScanBatch returns.
  void AddQuery(const ScanTarget& target, std::span<const SearchPass::Range> ranges);
  // Adds the candidates of the added queries to their sinks, and removes the queries.
  void ScanBatch();

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // The candidates of one query in one table.
  struct Output {
    const ScanTarget* target = nullptr;
    const RowSet::Table* table = nullptr;
    uint32_t slot_count = 0;
    std::vector<FineEstimate> estimates;
  };
  struct QueuedRange {
    uint32_t output;
    // In `scanner_`.
    uint32_t list;
    uint32_t begin_slot;
    uint32_t end_slot;
    // Into `masks_`, or kNone.
    uint32_t mask_offset;
  };

  // Returns the key of the first list of `merged`.
  uint32_t FindFirstKey(const MergedLists& merged);
  // Appends the masks of the range's blocks to `masks_`, and returns the offset of the first.
  uint32_t AppendMasks(const RowSet& rows, const RowSet::Table& table, SearchPass::Range range);
  // For a table without codes: estimates the passing rows with their true scores.
  void ScoreRows(const RowSet::Table& table, SearchPass::Range range, Output& output);

  InstructionSet instruction_set_;
  ListScanner scanner_;
  // Later elements only keep their memory.
  std::vector<Output> outputs_;
  size_t output_count_ = 0;
  std::vector<QueuedRange> ranges_;
  // The merged lists of the batch. Their lists have consecutive keys.
  std::vector<const MergedLists*> tables_;
  // By key: the index of the list in `scanner_`, or kNone.
  std::vector<uint32_t> list_indexes_;
  std::vector<uint32_t> added_keys_;
  // By table of the current query.
  std::vector<uint32_t> first_keys_;
  std::vector<uint64_t> masks_;
};

}  // namespace lockstep::index
