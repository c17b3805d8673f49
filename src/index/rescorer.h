#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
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
  void PrefetchVector() const { segment->PrefetchVector(row); }
  bool HasBlockedStringId(const SearchQuery& query) const {
    return query.is_blocked_string_id &&
           query.is_blocked_string_id(segment->GetStringIds().GetValue(row));
  }
};

// The last stage of every search: computes the true scores of one query's candidates and keeps the
// best. It omits deleted rows, and applies all of the query but its filter. Memory is proportional
// to the limit. Not thread-safe.
class Rescorer {
 public:
  // Discards all hits. `query` outlives the following calls.
  void StartQuery(const SearchQuery& query, Metric metric, InstructionSet instruction_set,
                  size_t min_hit_count = 0);

  // A row may be passed once per query. Long spans are faster, because their reads are prefetched.
  void RescoreRows(std::span<const RowReference> rows);
  // The same for rows whose `scores` are known.
  void AddRows(std::span<const RowReference> rows, std::span<const float> scores);
  // Drops all but the required hits, which RescoreRows does only from time to time.
  void SelectBestHits();

  // The hits that decide the result: the limit, and one more that shows whether it is truncated.
  size_t GetRequiredHitCount() const { return required_count_; }
  // The rows that could change the result when they were rescored, and those of them that the query
  // has rejected.
  size_t GetCheckedCount() const { return checked_count_; }
  size_t GetRejectedCount() const { return rejected_count_; }
  // The ids of the deleted rows among the rejected ones, at most kMaxK.
  std::span<const uint64_t> GetDeletedIds() const { return deleted_ids_; }
  // No row with a lower score can change the result. Never decreases during a query.
  float GetThreshold() const { return cutoff_.score; }
  // Returns false if neither `hit` nor any that ranks after it can change the result.
  bool CanChangeResult(const Hit& hit) const { return hit == cutoff_ || rank_order_(hit, cutoff_); }
  // Unordered. Needs SelectBestHits after the last RescoreRows.
  std::span<const Hit> GetHits() const { return hits_; }

  // Leaves `scanned_row_count` to the caller.
  SearchResult FinishQuery();

 private:
  void ComputeScores(std::span<const RowReference> rows);
  // Each takes the rows of `score_keys_`.
  void AddBestRows(std::span<const RowReference> rows);
  // Adds those that reach `min_key`, each at most once.
  void AddScoredRows(std::span<const RowReference> rows, SortKey min_key);
  // Returns false if the group of `row` has enough better hits. May displace one of its hits.
  bool AddToGroup(const RowReference& row, const Hit& hit);

  const SearchQuery* query_ = nullptr;
  RankOrder rank_order_;
  InstructionSet instruction_set_ = InstructionSet::kPortable;
  // By VectorType.
  std::array<ScoreFunction, 2> score_functions_ = {};
  size_t required_count_ = 0;
  // A hit is kept unless it ranks after this one.
  Hit cutoff_;
  std::vector<Hit> hits_;
  // The size of `hits_` after the last selection.
  size_t selected_count_ = 0;
  size_t checked_count_ = 0;
  size_t rejected_count_ = 0;
  std::vector<uint64_t> deleted_ids_;
  // By value of the query's group_attribute: a heap with the group's worst hit on top.
  absl::flat_hash_map<std::string_view, absl::InlinedVector<Hit, 3>> groups_;
  // Of `hits_`, until the next selection.
  absl::flat_hash_set<uint64_t> displaced_ids_;
  std::vector<SortKey> score_keys_;
  std::vector<SortKey> hit_keys_;
  std::vector<uint32_t> indexes_;
};

// Adds `other`, which is the result of `query` for other segments, to `result`.
void MergeResults(const SearchQuery& query, SearchResult other, SearchResult& result);

// Omits the hits that cannot join `result`, which is that of `query` for other segments.
inline void RaiseMinimumScore(const SearchResult& result, SearchQuery& query) {
  if (result.truncated && !result.hits.empty()) query.minimum_score = result.hits.back().score;
}

}  // namespace lockstep::index
