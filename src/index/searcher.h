#pragma once

#include <span>
#include <vector>

#include "common/status.h"
#include "index/kernels/instruction_set.h"
#include "index/query_search.h"
#include "index/types.h"

namespace lockstep::index {

// Runs all steps of searches on the calling thread, and keeps its memory between calls. Not
// thread-safe.
class Searcher {
 public:
  Searcher() : Searcher(GetInstructionSet()) {}
  // The processor must support `instruction_set`.
  explicit Searcher(InstructionSet instruction_set) : scratch_(instruction_set) {}

  // Returns one result per query; an invalid query fails alone, with INVALID_ARGUMENT. All queries
  // belong to one version, whose `quantizer` is null for `exact`. They share their memory reads, so
  // the cost per query falls with the size of the batch.
  std::vector<absl::StatusOr<SearchResult>> Search(std::span<const SearchQuery> queries,
                                                   const Quantizer* quantizer);

 private:
  SearchScratch scratch_;
  std::vector<QuerySearch> searches_;
};

}  // namespace lockstep::index
