// A model of the scores that one query gives the rows of each list: a normal distribution per cell,
// combined with the norms and biases of each band.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "index/kernels/instruction_set.h"
#include "index/kernels/lanes.h"
#include "index/quantizer.h"

namespace lockstep::index {

// All scores are in the model's space: see QueryTerms::ScaleScore.
inline constexpr float kNoThreshold = std::numeric_limits<float>::lowest();

// Some lists of one cell. Bit i stands for band i.
struct CellSelection {
  uint32_t cell = 0;
  uint16_t bands = 0;
  // Those of earlier passes, whose candidates the search still has. Disjoint from `bands`.
  uint16_t scanned_bands = 0;
};

// Cells with similar scores share a bin, so that a prediction costs the same for any number of
// cells. Of many cells, only the best are ranked, and the worse half of those stands for the rest.
// PredictScore and the selections rank more cells where those would matter.
// Each list is either scanned or unscanned. Not thread-safe; its memory can be reused.
class HitModel {
 public:
  // The rows of both kinds of list score this much higher than the model has it. An offset of minus
  // infinity omits them.
  struct Offsets {
    float scanned = 0;
    float unscanned = 0;
  };

  // Of the rows that reach a score.
  struct Prediction {
    float GetHitCount() const { return scanned_hit_count + unscanned_hit_count; }

    float score = 0;
    float scanned_hit_count = 0;
    float unscanned_hit_count = 0;
    // What the residuals add to the scores near `score`, which sets the error of the codes.
    float deviation = 0;
    // The derivative of the logarithm of the hit count by the negated score.
    float slope = 0;
    // Between `score` and the mean of a typical hit's list, in its standard deviations. 0 if many
    // hits are in lists that are far above `score`.
    float distance = 0;
  };

  // What SelectLists chooses, in descending order of precedence.
  struct Goal {
    float min_row_count = 0;
    float max_row_count = 0;
    // In the lists that remain unscanned.
    float max_missed_hit_count = 0;
    // In rows: what a cell costs besides its rows, such as the rest of a block and the first cache
    // miss.
    float cell_cost = 48;
  };

  // `list_sizes` and `row_count` are those of PlannerInput, and `row_fraction` is the part of those
  // rows that can be hits. `spread_factor` multiplies the cells' deviations. `quantizer`, `query`
  // and `list_sizes` outlive the following calls.
  void StartQuery(InstructionSet instruction_set, const Quantizer& quantizer,
                  const QueryTerms& query, std::span<const std::span<const BandValues>> list_sizes,
                  float row_count, float row_fraction, float spread_factor);

  void SetRowFraction(float row_fraction) { row_fraction_ = row_fraction; }
  // Makes the lists of another model's first TakeSelection scanned. Precedes any selection.
  void AddScannedLists(std::span<const CellSelection> cells);

  // See CellDistributions.
  float GetCentroidDistance() const { return centroid_distance_; }
  // Without the outlier cell.
  float GetScannedRowCount() const { return scanned_row_count_; }
  float GetRowCount() const { return row_count_; }
  size_t GetRankedCellCount() const { return cells_.size(); }

  // `tail_factor` multiplies all deviations.
  Prediction PredictHits(float score, Offsets offsets, float tail_factor = 1);
  // Returns the prediction for a score that about `hit_count` rows reach, or if there is none, for
  // a lower one, down to kNoThreshold. The search for it starts from `start` unless that is null.
  Prediction PredictScore(float hit_count, Offsets offsets, const Prediction* start = nullptr);

  // Returns whether over `max_hit_count` of `list_keys` are in the half of the scanned rows that
  // the last prediction gave the fewest hits.
  bool HasHitsInOuterHalf(std::span<const uint32_t> list_keys, float max_hit_count) const;

  // Makes the unscanned lists with the most hits per row, by the last prediction, scanned. Returns
  // their rows.
  float SelectLists(const Goal& goal);
  // Makes those lists of the best `cell_count` cells, or a few more, or with SIZE_MAX of all,
  // scanned in which a row with
  // any residual that is no outlier's can reach `score`. Stops after `max_row_count`, and returns
  // their rows.
  float SelectReachableLists(size_t cell_count, float max_row_count, float score);
  // The same for the nearest cell, if the query is within it.
  float SelectEnclosingCell(float score);
  // Writes the lists that have become scanned since its last call, or with `repeats_lists` all
  // scanned ones.
  void TakeSelection(bool repeats_lists, std::vector<CellSelection>& cells);

 private:
  static constexpr size_t kMaxBinCount = 40;

  struct Bin {
    Floats row_counts;
    // By the last prediction.
    Floats probabilities;
    // Of the cells' distributions.
    float mean;
    float deviation;
    // With that of the means.
    float variance;
    float cell_count;
    // The part of its cells that stands for the unranked ones.
    float outer_fraction;
    uint16_t scanned_bands;
    uint8_t index;
  };

  bool HasUnrankedCells() const { return !ranked_cells_.empty(); }
  // Ranks about `count` cells, and replaces the bins. A list of a bin stays scanned if it is so in
  // all of the bin's cells.
  void RankCells(size_t count);
  // Makes the lists of each bin scanned that are among the `bands` of all its cells.
  void MarkScannedBins();
  // Also repeats the last prediction.
  void RankMoreCells();
  // Returns the index in `cells_`, or its size if `cell` is not ranked.
  size_t FindCell(uint32_t cell) const;
  void FillBins(const CellDistributions& cells);
  Prediction SolveScore(float hit_count, Offsets offsets, const Prediction* start);
  Prediction EstimateInitialScore(Offsets offsets);
  // `bound` is from CentroidTable::FindUpperBounds.
  Integers FindReachableBands(float bound, float score) const;
  // Returns the rows that were not scanned yet.
  float MarkScanned(Bin& bin, const Integers& lanes);

  InstructionSet instruction_set_ = InstructionSet::kPortable;
  const IvfModel* model_ = nullptr;
  const CentroidTable* centroids_ = nullptr;
  const QueryTerms* query_ = nullptr;
  std::span<const std::span<const BandValues>> list_sizes_;
  float spread_factor_ = 1;
  size_t class_count_ = 0;
  // A score is `origin_` plus `unit_` times the value that the bins and the profile give.
  float origin_ = 0;
  float unit_ = 1;
  float alpha_ = 0;
  float centroid_distance_ = 0;
  std::optional<uint32_t> enclosing_index_;
  float row_fraction_ = 1;
  float row_count_ = 0;
  float ranked_row_count_ = 0;
  float scanned_row_count_ = 0;
  // Those with rows, best first.
  std::vector<Bin> bins_;
  // The arguments of the last PredictHits, and its hits in the unranked cells.
  float last_score_ = 0;
  Offsets last_offsets_;
  float last_tail_factor_ = 1;
  float unranked_hit_count_ = 0;
  // The argument of the last RankCells, which may have found far fewer.
  size_t requested_cell_count_ = 0;
  // Ascending; empty if all cells are ranked.
  std::vector<uint32_t> ranked_cells_;
  // The ranked cells, ascending. `scanned_bands` are those that TakeSelection has written, and
  // `bands` those that were scanned in earlier bins.
  std::vector<CellSelection> cells_;
  // By element of `cells_`: Bin::index.
  std::vector<uint8_t> bin_indexes_;
  // Ascending. They count as scanned, but TakeSelection omits them.
  std::vector<uint32_t> unreachable_cells_;
  // By Bin::index: the position in `bins_`.
  std::array<uint8_t, kMaxBinCount> bin_positions_ = {};
  // By Bin::index: a copy of Bin::scanned_bands.
  std::array<uint16_t, kMaxBinCount> scanned_bands_ = {};
};

}  // namespace lockstep::index
