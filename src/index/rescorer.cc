#include "index/rescorer.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <utility>

#include "index/filter/excluded_ids.h"

namespace lockstep::index {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr size_t kPrefetchDistance = 16;
constexpr size_t kMaxEarlyRowCount = 4096;
// The hardware prefetcher takes over for the rest of a longer vector.
constexpr size_t kMaxPrefetchedBytes = 1024;

void PrefetchVector(const RowReference& row) {
  const std::span<const std::byte> bytes = row.GetVectorBytes();
  const size_t size = std::min(bytes.size(), kMaxPrefetchedBytes);
  for (size_t i = 0; i < size; i += kCacheLineBytes) __builtin_prefetch(&bytes[i], 0, 0);
  if (size % kCacheLineBytes != 0) __builtin_prefetch(&bytes[size - 1]);
}

// A closure, unlike a function pointer, is inlined into the algorithms.
constexpr auto kRankOrder = [](const Hit& left, const Hit& right) {
  return RanksBefore(left, right);
};

// Up to this many hits, counting the higher scores of each is faster than a comparison sort, whose
// branches are unpredictable.
constexpr size_t kMaxCountedHitCount = 512;

std::vector<Hit> SortHits(InstructionSet instruction_set, std::span<const Hit> hits) {
  std::vector<Hit> sorted(hits.begin(), hits.end());
  if (hits.size() <= kMaxCountedHitCount) {
    constexpr size_t kBlockSize = 32;
    alignas(64) std::array<float, kMaxCountedHitCount> scores = {};
    std::ranges::transform(hits, scores.begin(), &Hit::score);
    // By rank: the hits of equal score that are already in `sorted`.
    std::array<uint16_t, kMaxCountedHitCount> tie_counts = {};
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
  if (!std::ranges::is_sorted(sorted, kRankOrder)) std::ranges::sort(sorted, kRankOrder);
  return sorted;
}

}  // namespace

void Rescorer::StartQuery(const SearchQuery& query, Metric metric, InstructionSet instruction_set) {
  query_ = &query;
  instruction_set_ = instruction_set;
  score_functions_ = {GetScoreFunction(metric, instruction_set, VectorType::kFloat32),
                      GetScoreFunction(metric, instruction_set, VectorType::kFloat16)};
  cutoff_ = {.id = std::numeric_limits<uint64_t>::max(), .score = query.minimum_score};
  hits_.clear();
  selected_count_ = 0;
}

void Rescorer::ComputeScores(std::span<const RowReference> rows) {
  const std::span<const float> vector = query_->vector;
  score_keys_.resize(rows.size());
  // Nearly every row needs a page walk, and a tight loop overlaps the most of them.
  for (const RowReference& row : rows.first(std::min(rows.size(), kMaxEarlyRowCount))) {
    __builtin_prefetch(row.GetVectorBytes().data(), 0, 2);
  }
  for (size_t i = 0; i < std::min(kPrefetchDistance, rows.size()); ++i) PrefetchVector(rows[i]);
  for (size_t i = 0; i < rows.size(); ++i) {
    if (i + kPrefetchDistance < rows.size()) PrefetchVector(rows[i + kPrefetchDistance]);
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
  for (const uint32_t i : indexes_) __builtin_prefetch(&rows[i].GetId());
  for (const uint32_t i : indexes_) {
    const Hit hit = {rows[i].GetId(), DecodeSortKey(std::exchange(score_keys_[i], kLowestKey)),
                     rows[i].GetLocation()};
    if (!CanChangeResult(hit)) continue;
    hits_.push_back(hit);
    if (hits_.size() >= 2 * GetRequiredHitCount() + kIdBatchSize) SelectBestHits();
  }
}

void Rescorer::AddHits(std::span<const RowReference> rows) {
  ComputeScores(rows);
  const SortKey cutoff_key = EncodeSortKey(cutoff_.score + 0.0F);
  const size_t required_count = GetRequiredHitCount();
  if (rows.size() <= required_count) return AddScoredRows(rows, cutoff_key);
  // Only the best rows need their ids, unless the query excludes too many of them.
  const size_t spare_count = HasExclusions(*query_) ? required_count / 8 : 0;
  const SortKey min_key = FindThreshold(instruction_set_, score_keys_, required_count + spare_count,
                                        required_count / 16, cutoff_key);
  AddScoredRows(rows, min_key);
  if (min_key == cutoff_key || !HasExclusions(*query_)) return;
  SelectBestHits();
  AddScoredRows(rows, EncodeSortKey(cutoff_.score + 0.0F));
}

void Rescorer::RescoreRows(std::span<const RowReference> rows) {
  AddHits(rows);
  const size_t required_count = GetRequiredHitCount();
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
  if (hits_.size() > kMaxCountedHitCount) SelectBestHits();
  EraseExcludedIds(*query_, hits_, selected_count_, [](const Hit& hit) { return hit.id; });
  SearchResult result = {.hits = SortHits(instruction_set_, hits_),
                         .truncated = hits_.size() > query_->limit};
  if (result.truncated) result.hits.resize(query_->limit);
  return result;
}

SearchResult Rescorer::FinishQueryWithRows(std::span<const RowReference> rows) {
  AddHits(rows);
  return FinishQuery();
}

}  // namespace lockstep::index
