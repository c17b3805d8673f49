#pragma once

#include <algorithm>
#include <vector>

#include "index/exact/lower_bound_selector.h"
#include "index/kernels/instruction_set.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index {

// A row whose score is known to lie in a range.
struct Candidate {
  RowReference row;
  float lower_bound;
  float upper_bound;
};

// The rows that may still be among one query's hits, over all of its segments. The best lower
// bounds give a threshold without any read of a vector, so rescoring waits until most candidates
// have been ruled out. Memory is proportional to the limit, also with ties. Not thread-safe.
class CandidateSet {
 public:
  // `query` outlives the following calls.
  void StartQuery(const SearchQuery& query, Metric metric, InstructionSet instruction_set);

  // No row with a lower score can change the result. Never decreases during a query.
  float GetThreshold() const {
    return std::max(lower_bounds_.GetThreshold(), rescorer_.GetThreshold());
  }

  // The candidate passes the query's filter.
  void AddCandidate(const Candidate& candidate) {
    candidates_.push_back(candidate);
    if (candidates_.size() >= next_update_size_) UpdateThreshold();
  }

  // For rows that need no scan.
  Rescorer& GetRescorer() { return rescorer_; }

  SearchResult FinishQuery();

 private:
  void UpdateThreshold();
  void AddLowerBounds();
  // Rescores and removes the candidates whose lower bound is at least `min_lower_bound`, and
  // removes those below the threshold.
  void ReduceCandidates(float min_lower_bound);
  void RescoreCandidates();

  const SearchQuery* query_ = nullptr;
  Rescorer rescorer_;
  std::vector<Candidate> candidates_;
  // The lower bounds of the first `counted_size_` candidates are in `lower_bounds_`.
  size_t counted_size_ = 0;
  size_t next_update_size_ = 0;
  // Of the rows that are not excluded.
  LowerBoundSelector lower_bounds_;
  std::vector<Candidate> improving_candidates_;
  std::vector<RowReference> rescored_rows_;
};

}  // namespace lockstep::index
