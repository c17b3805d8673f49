#include "index/rescorer.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <utility>

#include "index/filter/excluded_ids.h"

namespace lockstep::index {
namespace {

// Nearly every row needs a page walk, and a tight loop of prefetches overlaps the most of them.
constexpr size_t kPrefetchDistance = 128;
// After this many rejected rows per hit, the groups may be too few to fill the limit. The search
// then returns their further hits, and the router excludes those groups with a filter.
constexpr size_t kMaxGroupRejectionsPerHit = 8;

// Up to this many hits, counting the higher scores of each is faster than a comparison sort, whose
// branches are unpredictable.
constexpr size_t kMaxCountedHitCount = 512;

std::vector<Hit> SortHits(InstructionSet instruction_set, std::span<const Hit> hits,
                          RankOrder order) {
  std::vector<Hit> sorted(hits.begin(), hits.end());
  if (hits.size() <= kMaxCountedHitCount) {
    constexpr size_t kBlockSize = 32;
    alignas(64) std::array<float, kMaxCountedHitCount> scores;
    std::fill_n(std::ranges::transform(hits, scores.begin(), &Hit::score).out,
                -hits.size() % kBlockSize, 0);
    // By rank: the hits of equal score that are already in `sorted`.
    std::array<uint16_t, kMaxCountedHitCount> tie_counts;
    std::fill_n(tie_counts.begin(), hits.size(), 0);
    CallVectorized(instruction_set, [&] {
      using Scores = float __attribute__((ext_vector_type(kBlockSize)));
      using Ranks = int32_t __attribute__((ext_vector_type(kBlockSize)));
      for (size_t first = 0; first < hits.size(); first += kBlockSize) {
        Scores block;
        std::memcpy(&block, &scores[first], sizeof(block));
        Ranks negative_ranks = 0;
        for (size_t i = 0; i < hits.size(); ++i) negative_ranks += block < scores[i];
        const auto ranks = __builtin_bit_cast(std::array<int32_t, kBlockSize>, -negative_ranks);
        for (size_t i = 0; i < std::min(kBlockSize, hits.size() - first); ++i) {
          sorted[ranks[i] + tie_counts[ranks[i]]++] = hits[first + i];
        }
      }
    });
  }
  if (!std::ranges::is_sorted(sorted, order)) std::ranges::sort(sorted, order);
  return sorted;
}

// Returns the element of ColumnChanges::newest_blocks that has the deletion of `row`, or null if
// its segment has no deleted row.
const std::atomic<ValueBlock*>* FindDeletionWord(const RowReference& row) {
  const RowChanges* const changes = row.segment->GetChanges();
  return changes != nullptr && changes->deleted_rows.row_count > 0
             ? &changes->deleted_rows.newest_blocks[row.row / 64]
             : nullptr;
}

void PrefetchHit(const RowReference& row) {
  __builtin_prefetch(&row.GetId());
  if (const auto* const word = FindDeletionWord(row)) __builtin_prefetch(word);
}

// Follows PrefetchHit. A prefetch of a null pointer would start a page walk.
void PrefetchDeletionBlock(const RowReference& row) {
  const auto* const word = FindDeletionWord(row);
  if (word == nullptr) return;
  const void* const block = word->load(std::memory_order_relaxed);
  __builtin_prefetch(__builtin_unpredictable(block != nullptr) ? block : word);
}

}  // namespace

void Rescorer::StartQuery(const SearchQuery& query, Metric metric, InstructionSet instruction_set,
                          size_t min_hit_count) {
  query_ = &query;
  instruction_set_ = instruction_set;
  score_functions_ = {GetScoreFunction(metric, instruction_set, VectorType::kFloat32),
                      GetScoreFunction(metric, instruction_set, VectorType::kFloat16)};
  rank_order_ = query.rank_order;
  cutoff_ = {.id = rank_order_.GetIdKey(std::numeric_limits<uint64_t>::max()),
             .score = query.minimum_score};
  required_count_ = std::max(size_t{query.limit} + 1, min_hit_count);
  hits_.clear();
  deleted_ids_.clear();
  groups_.clear();
  displaced_ids_.clear();
  selected_count_ = checked_count_ = rejected_count_ = 0;
}

void Rescorer::ComputeScores(std::span<const RowReference> rows) {
  const std::span<const float> vector = query_->vector;
  score_keys_.resize(rows.size());
  for (size_t i = 0; i < std::min(kPrefetchDistance, rows.size()); ++i) rows[i].PrefetchVector();
  // Most of so few rows become hits, which need their ids.
  if (hits_.size() + rows.size() <= required_count_ + required_count_ / 4) {
    for (const RowReference& row : rows) PrefetchHit(row);
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    if (i + kPrefetchDistance < rows.size()) rows[i + kPrefetchDistance].PrefetchVector();
    const ScoreFunction compute_score =
        score_functions_[static_cast<size_t>(rows[i].segment->GetVectorType())];
    // The addition makes -0 equal to 0 as a key too.
    score_keys_[i] = EncodeSortKey(
        compute_score(vector.data(), rows[i].GetVectorBytes().data(), vector.size()) + 0.0F);
  }
}

void Rescorer::AddScoredRows(std::span<const RowReference> rows, SortKey min_key) {
  indexes_.resize(rows.size() + kSelectionPadding);
  indexes_.resize(SelectKeys(instruction_set_, score_keys_, min_key, 0, indexes_.data()));
  for (const uint32_t i : indexes_) PrefetchHit(rows[i]);
  for (const uint32_t i : indexes_) PrefetchDeletionBlock(rows[i]);
  for (size_t first = 0; first < indexes_.size(); first += kIdBatchSize) {
    const std::span<const uint32_t> batch(&indexes_[first],
                                          std::min(kIdBatchSize, indexes_.size() - first));
    std::array<uint64_t, kIdBatchSize> ids;
    for (size_t i = 0; i < batch.size(); ++i) ids[i] = rows[batch[i]].GetId();
    const uint32_t excluded =
        HasExclusions(*query_) ? FindExcludedIds(*query_, {ids.data(), batch.size()}) : 0;
    for (size_t i = 0; i < batch.size(); ++i) {
      const RowReference& row = rows[batch[i]];
      const Hit hit = {ids[i], DecodeSortKey(std::exchange(score_keys_[batch[i]], kLowestKey)),
                       row.GetLocation()};
      if (!CanChangeResult(hit)) continue;
      ++checked_count_;
      const bool is_deleted = row.segment->IsDeleted(row.row);
      if (is_deleted && deleted_ids_.size() < kMaxK) deleted_ids_.push_back(hit.id);
      if ((excluded >> i & 1) != 0 || is_deleted || row.HasBlockedStringId(*query_) ||
          (query_->max_group_count > 0 && !AddToGroup(row, hit))) {
        ++rejected_count_;
        continue;
      }
      // A copy of the whole hit would wait for the stores of its members.
      hits_.emplace_back(hit.id, hit.score, hit.location);
    }
    if (hits_.size() >= 2 * required_count_ + kIdBatchSize) SelectBestHits();
  }
}

bool Rescorer::AddToGroup(const RowReference& row, const Hit& hit) {
  if (rejected_count_ > kMaxGroupRejectionsPerHit * required_count_) return true;
  const std::string_view value = row.segment->FindColumn(query_->group_attribute).GetValue(row.row);
  if (value.empty()) return true;
  auto& heap = groups_[value];
  heap.push_back(hit);
  std::ranges::push_heap(heap, rank_order_);
  if (heap.size() <= query_->max_group_count) return true;
  std::ranges::pop_heap(heap, rank_order_);
  const uint64_t worst_id = heap.back().id;
  heap.pop_back();
  if (worst_id == hit.id) return false;
  displaced_ids_.insert(worst_id);
  ++rejected_count_;
  return true;
}

void Rescorer::RescoreRows(std::span<const RowReference> rows) {
  ComputeScores(rows);
  AddBestRows(rows);
}

void Rescorer::AddRows(std::span<const RowReference> rows, std::span<const float> scores) {
  score_keys_.resize(rows.size());
  std::ranges::transform(scores, score_keys_.begin(),
                         [](float score) { return EncodeSortKey(score + 0.0F); });
  AddBestRows(rows);
}

void Rescorer::AddBestRows(std::span<const RowReference> rows) {
  // Only the best rows need their ids, unless the query rejects some of them.
  const size_t rejected_count = rejected_count_;
  const SortKey cutoff_key = EncodeSortKey(cutoff_.score + 0.0F);
  const SortKey min_key = rows.size() <= required_count_
                              ? cutoff_key
                              : FindThreshold(instruction_set_, score_keys_, required_count_,
                                              required_count_ / 16, cutoff_key);
  AddScoredRows(rows, min_key);
  if (min_key > cutoff_key && rejected_count_ > rejected_count) {
    SelectBestHits();
    AddScoredRows(rows, EncodeSortKey(cutoff_.score + 0.0F));
  }
  // A selection takes linear time, so it waits for enough new hits to amortize that.
  if (hits_.size() >= required_count_ && hits_.size() - selected_count_ > required_count_ / 8) {
    SelectBestHits();
  }
}

void Rescorer::SelectBestHits() {
  if (hits_.size() == selected_count_) return;
  if (!displaced_ids_.empty()) {
    std::erase_if(hits_, [&](const Hit& hit) { return displaced_ids_.contains(hit.id); });
    displaced_ids_.clear();
  }
  if (hits_.size() >= required_count_) {
    hit_keys_.resize(hits_.size());
    std::ranges::transform(hits_, hit_keys_.begin(),
                           [](const Hit& hit) { return EncodeSortKey(hit.score); });
    const SortKey min_key = FindThreshold(instruction_set_, hit_keys_, required_count_, 0);
    size_t count = 0;
    for (size_t i = 0; i < hits_.size(); ++i) {
      hits_[count] = hits_[i];
      count += hit_keys_[i] >= min_key ? 1 : 0;
    }
    hits_.resize(count);
    // Only ties leave more than are required.
    if (count > required_count_) {
      std::ranges::nth_element(hits_, hits_.begin() + static_cast<ptrdiff_t>(required_count_),
                               rank_order_);
      hits_.resize(required_count_);
    }
    cutoff_ = std::ranges::max(hits_, rank_order_);
  }
  selected_count_ = hits_.size();
}

SearchResult Rescorer::FinishQuery() {
  SelectBestHits();
  SearchResult result = {.hits = SortHits(instruction_set_, hits_, rank_order_),
                         .truncated = hits_.size() > query_->limit};
  if (result.truncated) result.hits.resize(query_->limit);
  return result;
}

void MergeResults(const SearchQuery& query, SearchResult other, SearchResult& result) {
  if (result.hits.empty()) {
    result.hits = std::move(other.hits);
  } else if (!other.hits.empty()) {
    std::vector<Hit> hits(result.hits.size() + other.hits.size());
    std::ranges::merge(result.hits, other.hits, hits.begin(), query.rank_order);
    result.truncated |= hits.size() > query.limit;
    hits.resize(std::min<size_t>(hits.size(), query.limit));
    result.hits = std::move(hits);
  }
  result.truncated |= other.truncated;
  result.scanned_row_count += other.scanned_row_count;
  result.expected_rejected_row_count += other.expected_rejected_row_count;
  for (const auto count : {&SearchResult::refined_row_count, &SearchResult::rescored_row_count,
                           &SearchResult::probed_cell_count, &SearchResult::lookup_count,
                           &SearchResult::round_count, &SearchResult::rejected_row_count}) {
    result.*count += other.*count;
  }
}

}  // namespace lockstep::index
