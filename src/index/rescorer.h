#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "index/kernels/instruction_set.h"
#include "index/kernels/score.h"
#include "index/kernels/selection.h"
#include "index/segment/segment.h"
#include "index/types.h"

namespace lockstep::index {

struct RowReference {
  const Segment* segment;
  uint32_t row;

  const uint64_t& GetId() const { return segment->GetIds()[row]; }
  uint32_t GetLocation() const {
    return row * kLocationShardModulus + segment->GetShard() % kLocationShardModulus;
  }
  std::span<const std::byte> GetVectorBytes() const { return segment->GetVectorBytes(row); }
};

// The last stage of every search: computes the true scores of one query's candidates and keeps the
// best, applying the query's limit, minimum_score, exclude_ids and blocked_ids, but not its filter.
// Memory is proportional to the limit. Not thread-safe.
class Rescorer {
 public:
  // Discards all hits. `query` outlives the following calls.
  void StartQuery(const SearchQuery& query, Metric metric, InstructionSet instruction_set);

  // A row may be passed once per query. Long spans are faster, because their reads are prefetched.
  void RescoreRows(std::span<const RowReference> rows);

  // The hits that decide the result: the limit, and one more that shows whether it is truncated.
  size_t GetRequiredHitCount() const { return size_t{query_->limit} + 1; }
  // No row with a lower score can change the result. Never decreases during a query.
  float GetThreshold() const { return cutoff_.score; }
  // Returns false if neither `hit` nor any that ranks after it can change the result.
  bool CanChangeResult(const Hit& hit) const { return hit == cutoff_ || RanksBefore(hit, cutoff_); }

  // Leaves `scanned_row_count` to the caller.
  SearchResult FinishQuery();
  // RescoreRows and FinishQuery, without the selection between them.
  SearchResult FinishQueryWithRows(std::span<const RowReference> rows);

 private:
  void AddHits(std::span<const RowReference> rows);
  void ComputeScores(std::span<const RowReference> rows);
  // Adds those of the `rows` of ComputeScores that reach `min_key`, each at most once.
  void AddScoredRows(std::span<const RowReference> rows, SortKey min_key);
  void SelectBestHits();

  const SearchQuery* query_ = nullptr;
  InstructionSet instruction_set_ = InstructionSet::kPortable;
  // By VectorType.
  std::array<ScoreFunction, 2> score_functions_ = {};
  // A hit is kept unless it ranks after this one.
  Hit cutoff_;
  // Unordered. The first `selected_count_` are known not to be excluded.
  std::vector<Hit> hits_;
  size_t selected_count_ = 0;
  std::vector<SortKey> score_keys_;
  std::vector<uint32_t> indexes_;
};

}  // namespace lockstep::index
