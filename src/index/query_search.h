// A search as steps that any threads may run, so that concurrent queries share the reads of the
// index:
//
//   search.StartSearch(query, quantizer, scratch);
//   while (!search.IsFinished()) {
//     for each partition of search.GetPartitionMask(), in any order and on any threads:
//       ScanPartition(this and other searches, partition, scratch);
//     search.FinishPass(scratch);
//   }
//   search.TakeResult();
//
// The result depends on neither the other searches, nor the order, nor the threads.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "common/status.h"
#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index {

class Quantizer;
class QuerySearch;

// A partition is a group of cells for `ivf`, and a group of shards for `exact`.
inline constexpr size_t kPartitionCount = 64;

// The memory that one thread needs for the steps of any searches.
class SearchScratch {
 public:
  // The processor must support `instruction_set`.
  explicit SearchScratch(InstructionSet instruction_set = GetInstructionSet());
  SearchScratch(SearchScratch&&) noexcept;
  SearchScratch& operator=(SearchScratch&&) noexcept;
  ~SearchScratch();

 private:
  friend class QuerySearch;
  friend void ScanPartition(std::span<QuerySearch* const>, size_t, SearchScratch&);
  struct State;

  std::unique_ptr<State> state_;
};

// The state of one query. It keeps its memory for the next query, and may be restarted or destroyed
// whenever no ScanPartition has it. Only ScanPartition and the const methods may run concurrently.
class QuerySearch {
 public:
  QuerySearch();
  QuerySearch(QuerySearch&&) noexcept;
  QuerySearch& operator=(QuerySearch&&) noexcept;
  ~QuerySearch();

  // Validates and plans `query`, and may finish a cheap search. Copies `query` and its array of
  // segments; everything else that it refers to outlives the search. `quantizer` is null for
  // `exact`. An invalid query gives INVALID_ARGUMENT.
  absl::Status StartSearch(const SearchQuery& query, const Quantizer* quantizer,
                           SearchScratch& scratch);

  bool IsFinished() const;
  // Bit p is set if the current pass needs partition p. May be 0.
  uint64_t GetPartitionMask() const;
  // An estimate for the current pass with its FinishPass, in the unit of SearchResult::GetCost.
  uint64_t GetPassCost() const;
  // The number of FinishPass calls so far.
  uint32_t GetPassCount() const;

  // Follows the scan of each needed partition. Finishes the search, or prepares another pass.
  void FinishPass(SearchScratch& scratch);
  // Requires IsFinished.
  SearchResult TakeResult();

 private:
  friend void ScanPartition(std::span<QuerySearch* const>, size_t, SearchScratch&);
  struct State;

  // The head of a list with one element for each vector.
  std::unique_ptr<State> state_;
};

// Scans `partition` for those of the unfinished `searches` that need it, each once per pass. The
// searches may differ in everything, also in their version; those of the same segments share the
// reads. Calls may run concurrently unless they have both a search and the partition in common.
void ScanPartition(std::span<QuerySearch* const> searches, size_t partition,
                   SearchScratch& scratch);

}  // namespace lockstep::index
