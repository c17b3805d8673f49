#include "index/rescorer.h"

#include <algorithm>
#include <limits>

#include "index/excluded_ids.h"

namespace lockstep::index {
namespace {

constexpr size_t kFloatsPerCacheLine = 16;
constexpr size_t kPrefetchDistance = 8;
// The hardware prefetcher takes over for the rest of a longer vector.
constexpr size_t kMaxPrefetchedFloatCount = 256;

void PrefetchRow(const RowReference& row, size_t dimension) {
  const size_t count = std::min(dimension, kMaxPrefetchedFloatCount);
  for (size_t i = 0; i < count; i += kFloatsPerCacheLine) __builtin_prefetch(row.vector + i);
  __builtin_prefetch(row.vector + count - 1);
  __builtin_prefetch(row.id);
}

// A closure, unlike a function pointer, is inlined into the algorithms.
constexpr auto kRankOrder = [](const Hit& left, const Hit& right) {
  return RanksBefore(left, right);
};

}  // namespace

void Rescorer::StartQuery(const SearchQuery& query, Metric metric, InstructionSet instruction_set) {
  query_ = &query;
  compute_score_ = GetScoreFunction(metric, instruction_set);
  cutoff_ = {.id = std::numeric_limits<uint64_t>::max(), .score = query.minimum_score};
  hits_.clear();
  selected_count_ = 0;
}

void Rescorer::RescoreRows(std::span<const RowReference> rows) {
  const std::span<const float> vector = query_->vector;
  const size_t required_count = GetRequiredHitCount();
  for (size_t i = 0; i < std::min(kPrefetchDistance, rows.size()); ++i) {
    PrefetchRow(rows[i], vector.size());
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    if (i + kPrefetchDistance < rows.size())
      PrefetchRow(rows[i + kPrefetchDistance], vector.size());
    const Hit hit = {*rows[i].id, compute_score_(vector.data(), rows[i].vector, vector.size())};
    if (!CanChangeResult(hit)) continue;
    hits_.push_back(hit);
    if (hits_.size() >= 2 * required_count + kIdBatchSize) SelectBestHits();
  }
  // A selection takes linear time, so it waits for enough new hits to amortize that.
  if (hits_.size() >= required_count && hits_.size() - selected_count_ > required_count / 8) {
    SelectBestHits();
  }
}

void Rescorer::SelectBestHits() {
  EraseExcludedIds(*query_, hits_, selected_count_, [](const Hit& hit) { return hit.id; });
  const size_t required_count = GetRequiredHitCount();
  if (hits_.size() >= required_count) {
    std::nth_element(hits_.begin(), hits_.begin() + required_count - 1, hits_.end(), kRankOrder);
    hits_.resize(required_count);
    cutoff_ = hits_.back();
  }
  selected_count_ = hits_.size();
}

SearchResult Rescorer::FinishQuery() {
  if (hits_.size() > selected_count_) SelectBestHits();
  // SelectBestHits left the one hit beyond the limit, if there is one, last.
  const size_t hit_count = std::min<size_t>(hits_.size(), query_->limit);
  SearchResult result = {.hits = {hits_.begin(), hits_.begin() + hit_count},
                         .truncated = hits_.size() > hit_count};
  std::sort(result.hits.begin(), result.hits.end(), kRankOrder);
  return result;
}

}  // namespace lockstep::index
