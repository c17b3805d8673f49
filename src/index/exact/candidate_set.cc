#include "index/exact/candidate_set.h"

#include <limits>

#include "index/filter/excluded_ids.h"

namespace lockstep::index {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// The number of new candidates between two updates of the threshold.
constexpr size_t kUpdateInterval = 32;

// Typical data leaves 3 to 5 candidates per required hit above the threshold.
size_t GetCapacity(size_t required_hit_count) { return 12 * required_hit_count + 512; }

}  // namespace

void CandidateSet::StartQuery(const SearchQuery& query, Metric metric,
                              InstructionSet instruction_set) {
  query_ = &query;
  rescorer_.StartQuery(query, metric, instruction_set);
  candidates_.clear();
  counted_size_ = 0;
  next_update_size_ = kUpdateInterval;
  lower_bounds_.StartStream(rescorer_.GetRequiredHitCount());
}

void CandidateSet::UpdateThreshold() {
  AddLowerBounds();
  if (lower_bounds_.IsUpdateDue()) lower_bounds_.UpdateThreshold();
  const size_t capacity = GetCapacity(rescorer_.GetRequiredHitCount());
  if (candidates_.size() >= capacity) {
    ReduceCandidates(kInfinity);
    // The bounds cannot separate ties, or near ties. Scores and ids can.
    if (candidates_.size() >= capacity / 2) RescoreCandidates();
  }
  counted_size_ = candidates_.size();
  next_update_size_ = counted_size_ + kUpdateInterval;
}

void CandidateSet::AddLowerBounds() {
  const float threshold = GetThreshold();
  improving_candidates_.resize(candidates_.size() - counted_size_);
  size_t count = 0;
  for (size_t i = counted_size_; i < candidates_.size(); ++i) {
    improving_candidates_[count] = candidates_[i];
    count += candidates_[i].lower_bound > threshold ? 1 : 0;
  }
  improving_candidates_.resize(count);
  EraseExcludedIds(*query_, improving_candidates_,
                   [](const Candidate& candidate) { return candidate.row.GetId(); });
  for (const Candidate& candidate : improving_candidates_) {
    if (!candidate.row.HasBlockedStringId(*query_)) lower_bounds_.AddValue(candidate.lower_bound);
  }
}

void CandidateSet::ReduceCandidates(float min_lower_bound) {
  const float threshold = GetThreshold();
  rescored_rows_.clear();
  size_t kept_count = 0;
  for (const Candidate candidate : candidates_) {
    const bool is_possible = candidate.upper_bound >= threshold;
    if (candidate.lower_bound >= min_lower_bound) {
      if (is_possible) rescored_rows_.push_back(candidate.row);
    } else {
      candidates_[kept_count] = candidate;
      kept_count += is_possible ? 1 : 0;
    }
  }
  candidates_.resize(kept_count);
  rescorer_.RescoreRows(rescored_rows_);
}

void CandidateSet::RescoreCandidates() {
  // The true scores of the best candidates raise the threshold, which spares many of the others.
  ReduceCandidates(GetThreshold());
  ReduceCandidates(-kInfinity);
}

SearchResult CandidateSet::FinishQuery() {
  AddLowerBounds();
  lower_bounds_.UpdateThreshold();
  RescoreCandidates();
  return rescorer_.FinishQuery();
}

}  // namespace lockstep::index
