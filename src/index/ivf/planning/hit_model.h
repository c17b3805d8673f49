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
// cells. Each list is either scanned or unscanned. Not thread-safe; its memory can be reused.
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
  };

  // `list_sizes` is that of PlannerInput, and `row_fraction` the part of those rows that can be
  // hits. `spread_factor` multiplies the cells' deviations. `quantizer` and `query` outlive the
  // following calls.
  void StartQuery(InstructionSet instruction_set, const Quantizer& quantizer,
                  const QueryTerms& query, std::span<const std::span<const BandValues>> list_sizes,
                  float row_fraction, float spread_factor);

  // See CellDistributions.
  float GetCentroidDistance() const { return centroid_distance_; }
  // Without the outlier cell.
  float GetScannedRowCount() const { return scanned_row_count_; }
  float GetRowCount() const { return row_count_; }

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
    uint16_t scanned_bands;
    uint16_t taken_bands;
    uint8_t index;
  };

  void FillBins(const CellDistributions& cells,
                std::span<const std::span<const BandValues>> list_sizes, float spread_factor);
  Prediction GuessScore(Offsets offsets);
  // `bound` is from CentroidTable::FindUpperBounds.
  Integers FindReachableBands(float bound, float score) const;
  // Returns the rows that were not scanned yet.
  float MarkScanned(Bin& bin, const Integers& lanes);

  InstructionSet instruction_set_ = InstructionSet::kPortable;
  const IvfModel* model_ = nullptr;
  const CentroidTable* centroids_ = nullptr;
  const QueryTerms* query_ = nullptr;
  size_t class_count_ = 0;
  // A score is `origin_` plus `unit_` times the value that the bins and the profile give.
  float origin_ = 0;
  float unit_ = 1;
  float alpha_ = 0;
  float centroid_distance_ = 0;
  std::optional<uint32_t> enclosing_cell_;
  float row_fraction_ = 1;
  float row_count_ = 0;
  float scanned_row_count_ = 0;
  // Those with rows, best first.
  std::vector<Bin> bins_;
  // By cell: Bin::index.
  std::vector<uint8_t> bin_indexes_;
  // Ascending. They count as scanned, but TakeSelection omits them.
  std::vector<uint32_t> unreachable_cells_;
  // By Bin::index: the position in `bins_`.
  std::array<uint8_t, kMaxBinCount> bin_positions_ = {};
};

}  // namespace lockstep::index
