#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/ivf/search/ivf_options.h"
#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index {

class Quantizer;

// Searches segments, and keeps its scratch memory between calls. Not thread-safe: use one per
// thread.
class Searcher {
 public:
  Searcher() : Searcher(GetInstructionSet()) {}
  // The processor must support `instruction_set`.
  explicit Searcher(InstructionSet instruction_set, const IvfOptions& ivf_options = {});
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
  struct IndexSearchers;

  std::unique_ptr<IndexSearchers> searchers_;
};

}  // namespace lockstep::index
