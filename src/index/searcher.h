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
struct WrittenHits;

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
  // Searches an `ivf` query with written rows. If it leaves those to the caller, it appends the
  // query for them to `exact_queries`. `segments` holds the array that the query refers to.
  absl::StatusOr<SearchResult> SearchLiveIvf(const SearchQuery& query, const Quantizer& quantizer,
                                             std::vector<const Segment*>& segments,
                                             std::vector<SearchQuery>& exact_queries);
  absl::StatusOr<SearchResult> SearchIvf(const SearchQuery& query, const Quantizer& quantizer,
                                         WrittenHits written_hits);

  InstructionSet instruction_set_;
  std::unique_ptr<ExactSearcher> exact_searcher_;
  // Null until it is needed, and after a paused search has taken it.
  std::shared_ptr<IvfSearch> ivf_search_;
};

// Returns INVALID_ARGUMENT unless `query`, which has a segment, can be searched.
absl::Status ValidateQuery(const SearchQuery& query, const Schema& schema,
                           const Quantizer* quantizer);

// Adds `other`, which is the result of `query` for other segments, to `result`.
void MergeResults(const SearchQuery& query, const SearchResult& other, SearchResult& result);

}  // namespace lockstep::index
