#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/status.h"
#include "index/ivf/planning/cell_ranker.h"
#include "index/ivf/planning/cell_scores.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/ivf/sharding/cell_groups.h"
#include "index/ivf/sharding/norm_limits.h"

namespace lockstep::index {

// The score distributions of one query. Its memory can be reused.
struct QueryScores {
  QueryTerms terms;
  SearchPlan plan;
  // The lowest threshold for which `cells` is a complete ranking.
  double complete_score = 0;
  // Of the plan, within a limit.
  float miss_tolerance = 0;
  // The best cells.
  std::vector<CellScores> cells;
  // By shard: the highest score of its outliers and long rows. Infinite if they are too many to
  // score.
  std::vector<float> outlier_scores;
  // The same for the long rows of all shards.
  float long_row_score = 0;
};

// Predicts how many rows of each shard reach a score, with the model by which a node chooses its
// lists. It follows the cells that the shards really hold, so it is valid for any assignment of
// rows. Thread-safe.
class HitPredictor {
 public:
  explicit HitPredictor(std::shared_ptr<const Quantizer> quantizer)
      : quantizer_(std::move(quantizer)), norm_limits_(quantizer_->GetModel()) {}

  // `segments` has the base segment and the deltas of every shard, in order of shard. Values that
  // do not fit the quantizer give DATA_LOSS.
  static absl::StatusOr<std::unique_ptr<HitPredictor>> Create(
      const std::shared_ptr<const Quantizer>& quantizer, uint32_t shard_count,
      std::span<const SegmentCells> segments);

  // `vector` is valid, and `plan` is from the version's QueryPlanner.
  void ScoreQuery(std::span<const float> vector, std::string_view plan_bytes, CellRanker& ranker,
                  QueryScores& scores) const;

  // Extends the ranking until the other cells have a negligible part of the best `hit_count` rows,
  // and returns a plan that limits a node to it. Returns "" if that takes too many cells.
  std::string CompleteRanking(float hit_count, CellRanker& ranker, QueryScores& scores) const;

  // Returns a score that about `hit_count` rows are expected to reach.
  double PredictThreshold(const QueryScores& scores, float hit_count) const;

  // Sets one value per shard: the expected hits of all cells of which it has a row, so that a few
  // rows outside their cell's main shard are not neglected. Infinite if its outliers may reach
  // `threshold`. Returns the expected hits of all cells.
  float PredictHits(const QueryScores& scores, double threshold,
                    std::vector<float>& hit_counts) const;

  // Returns whether a long row may reach `threshold`. A node may then miss it under a minimum score
  // or a complete ranking, which rely on the model.
  static bool HasLongHit(const QueryScores& scores, double threshold);

  // Returns whether only a long row can have `score`, and no listed one explains it. A segment that
  // an earlier release wrote lists none.
  bool IsUnlistedLongHit(const QueryScores& scores, double score) const;

  // Returns whether a row of any norm can be in any list. Without a prior, the norm decides the
  // band, and a row far above the first band is an outlier.
  bool HasPriorWithUnequalNorms() const;

 private:
  struct Outlier {
    uint32_t shard = 0;
    bool is_long = false;
    RowTerms terms;
    std::vector<float> point;
  };

  void AddOutliers(const SegmentCells& segment);
  void FitCells(QueryScores& scores) const;
  // Reorders `hits`, which are those of the ranked cells.
  float EstimateUnrankedHits(std::span<float> hits) const;
  // Writes the expected hits of each of `scores.cells`. `threshold` is in the quantizer's space.
  void PredictCellHits(const QueryScores& scores, float threshold, std::span<float> hits) const;

  std::shared_ptr<const Quantizer> quantizer_;
  NormLimits norm_limits_;
  // By cell.
  std::vector<std::vector<uint32_t>> cell_shards_;
  std::vector<BandValues> list_row_counts_;
  std::vector<Outlier> outliers_;
  // QueryScores::outlier_scores before `outliers_` are scored.
  std::vector<float> initial_outlier_scores_;
  bool has_unscored_long_rows_ = false;
};

}  // namespace lockstep::index
