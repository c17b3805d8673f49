#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "index/ivf/planning/cell_ranker.h"
#include "index/ivf/planning/search_parameters.h"

namespace lockstep::index {

// A node that chooses its own lists searches for more than its share of the hits.
inline constexpr float kRankingDepthFactor = 2;

// Returns whether `score` stands for a much larger distance than `reference_score`. Both are from
// ListPlanner::GetBestCentroidScore.
bool IsDistantScore(Metric metric, float score, float reference_score);

// Ranks the cells of one query at a time. For a query that is split, it also chooses the lists that
// every node scans, from the model alone (journal/ivf-planning.md). Not thread-safe.
class ListPlanner {
 public:
  // Returns the plan with which a node chooses its own lists. The query's hits are among the
  // catalog's best `hit_count` rows, or 0 if that is unknown. A positive `verified_hit_count` is
  // passed to CellRanker::VerifyRanking. `quantizer` outlives the next calls.
  SearchPlan StartQuery(const Quantizer& quantizer, std::span<const float> vector,
                        const SearchParameters& parameters, float hit_count,
                        float verified_hit_count = 0);

  // The negative squared distance, or the cosine with what the mean query leaves.
  float GetBestCentroidScore() const;
  // Some hits are in cells so far from the query that the coarse estimates could not rank them.
  bool HasExtendedRanking() const { return has_extended_ranking_; }
  float GetAlpha() const { return query_.alpha; }
  // Returns how many rows of the ranked cells are expected to reach `score`.
  float PredictHitCount(float score);
  // Its inverse, or a slightly lower score.
  float PredictScore(float hit_count);
  // Limits `plan` to the lists that hold all but its tolerance of the catalog's best `hit_count`
  // rows.
  void ChooseLists(float hit_count, SearchPlan& plan);

 private:
  // The lists of one cell, by band.
  struct CellLists {
    // Returns the lanes of those that are worth scanning at `density` hits per row.
    Integers SelectBands(float density) const;

    Floats row_counts;
    // Of a hit, at the threshold of the last PredictHits.
    Floats probabilities;
    float mean;
    float deviation;
    // In rows.
    float probe_cost;
  };

  // `weight` is the number of cells that `cells_[index]` stands for.
  CellLists GetLists(size_t index, float weight) const;
  // Does nothing after its first call for a query.
  void SampleCells();
  float PredictThreshold(float hit_count);
  float PredictHits(float threshold);
  // Returns the highest density that misses only the tolerance of the predicted `hit_count`.
  float ChooseDensity(float hit_count) const;

  CellRanker ranker_{GetInstructionSet()};
  const Quantizer* quantizer_ = nullptr;
  SearchParameters parameters_;
  QueryTerms query_;
  BandThresholds bands_;
  std::vector<CellScores> cells_;
  bool has_extended_ranking_ = false;
  // The best of `cells_`, and ever fewer of the others.
  std::vector<CellLists> samples_;
};

}  // namespace lockstep::index
