#pragma once

#include <cstdint>
#include <memory_resource>
#include <span>
#include <utility>
#include <vector>

#include "index/ivf/codes/list_scanner.h"
#include "index/ivf/search/candidate_sink.h"
#include "index/ivf/search/row_set.h"
#include "index/ivf/search/search_pass.h"

namespace lockstep::index {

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

  // What `target` points to must stay valid until ScanBatch returns.
  void AddQuery(const ScanTarget& target, size_t partition,
                std::span<const SearchPass::Range> ranges);
  // Adds the candidates of each added query to its sink's output of `partition`, and removes the
  // queries.
  void ScanBatch();

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // Returns the key of the first list of `merged`.
  uint32_t FindFirstKey(const MergedLists& merged);
  // Returns the masks of the range's blocks, which are valid until ScanBatch returns.
  std::span<const uint64_t> MakeMasks(const RowSet& rows, SearchPass::Range range);
  // The same for merged lists that mask only their unnamed rows. Slots beyond the range may pass.
  const uint64_t* MakeSegmentMasks(const RowSet::Table& table, SearchPass::Range range);
  // For a table without codes: estimates the passing rows with their true scores.
  void ScoreRows(const ScanTarget& target, SearchPass::Range range,
                 std::vector<FineEstimate>& estimates);

  InstructionSet instruction_set_;
  ListScanner scanner_;
  // By added query: its output, and the number of its slots that have codes.
  std::vector<std::pair<CandidateSink::Output*, uint64_t>> outputs_;
  // The merged lists of the batch. Their lists have consecutive keys.
  std::vector<const MergedLists*> tables_;
  // By key: the index of the list in `scanner_`, or kNone.
  std::vector<uint32_t> list_indexes_;
  std::vector<uint32_t> added_keys_;
  // By table of the current query.
  std::vector<uint32_t> first_keys_;
  std::pmr::monotonic_buffer_resource mask_memory_{1 << 15};
};

}  // namespace lockstep::index
