#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index {

class ExactSearcher;
class Quantizer;

// Searches segments, and keeps its scratch memory between calls. Not thread-safe: use one per
// thread.
class Searcher {
 public:
  Searcher() : Searcher(GetInstructionSet()) {}
  // The processor must support `instruction_set`.
  explicit Searcher(InstructionSet instruction_set);
  Searcher(Searcher&&) noexcept;
  Searcher& operator=(Searcher&&) noexcept;
  ~Searcher();

  // Returns one result per query; an invalid query fails alone, with INVALID_ARGUMENT. All queries
  // belong to one version, whose `quantizer` is null for `exact`. Queries that name the same
  // `exact` segment share its memory reads, so their cost per query falls with the size of the
  // batch.
  std::vector<absl::StatusOr<SearchResult>> Search(std::span<const SearchQuery> queries,
                                                   const Quantizer* quantizer);

 private:
  // Searches those segments of `query` that have lists, and makes it the query for the others.
  // `segments` holds the array that it then refers to.
  absl::StatusOr<SearchResult> SearchLists(SearchQuery& query, const Quantizer& quantizer,
                                           std::vector<const Segment*>& segments);
  absl::StatusOr<SearchResult> SearchIvf(const SearchQuery& query, const Quantizer& quantizer);

  InstructionSet instruction_set_;
  std::unique_ptr<ExactSearcher> exact_searcher_;
  // Null until it is needed, and after a paused search has taken it.
  std::shared_ptr<IvfSearch> ivf_search_;
};

}  // namespace lockstep::index
