#include "index/searcher.h"

#include <algorithm>
#include <bit>

namespace lockstep::index {
namespace {

// A larger batch is no faster.
constexpr size_t kMaxBatchSize = 256;

void RunPasses(std::vector<QuerySearch*> searches, SearchScratch& scratch) {
  while (true) {
    std::erase_if(searches, [](const QuerySearch* search) { return search->IsFinished(); });
    if (searches.empty()) return;
    uint64_t mask = 0;
    for (const QuerySearch* search : searches) mask |= search->GetPartitionMask();
    for (; mask != 0; mask &= mask - 1) ScanPartition(searches, std::countr_zero(mask), scratch);
    for (QuerySearch* search : searches) search->FinishPass(scratch);
  }
}

}  // namespace

std::vector<absl::StatusOr<SearchResult>> Searcher::Search(std::span<const SearchQuery> queries,
                                                           const Quantizer* quantizer) {
  std::vector<absl::StatusOr<SearchResult>> results(queries.size(), SearchResult());
  searches_.resize(std::clamp(queries.size(), searches_.size(), kMaxBatchSize));
  for (size_t first = 0; first < queries.size(); first += kMaxBatchSize) {
    std::vector<QuerySearch*> batch(std::min(queries.size() - first, kMaxBatchSize));
    for (size_t i = 0; i < batch.size(); ++i) {
      batch[i] = &searches_[i];
      absl::Status status = batch[i]->StartSearch(queries[first + i], quantizer, scratch_);
      if (!status.ok()) results[first + i] = std::move(status);
    }
    RunPasses(batch, scratch_);
    for (size_t i = 0; i < batch.size(); ++i) {
      if (results[first + i].ok()) results[first + i] = batch[i]->TakeResult();
    }
  }
  return results;
}

}  // namespace lockstep::index
