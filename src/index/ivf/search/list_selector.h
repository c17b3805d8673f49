#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/planning/cell_ranker.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/ivf/search/row_set.h"

namespace lockstep::index {

// What a search has found so far. Scores are in the model's space.
struct SearchProgress {
  // No row with a lower score can be a hit; the lowest float until that is known.
  float threshold = 0;
  // The hits that reach it, and those of them that the last round found.
  float hit_count = 0;
  float last_hit_count = 0;
  // The part of the best rows that the query's exclusions leave.
  float accepted_fraction = 1;
  // Scores from the threshold upwards, and the last round's hits that reach each.
  struct HitLevel {
    float score = 0;
    float last_hit_count = 0;
  };
  std::array<HitLevel, 4> levels;
};

// Chooses the lists that a search scans, in rounds: those with the highest predicted density of
// hits, until the others are expected to hold the plan's miss tolerance. Cells with similar scores
// share a bin, so a round's cost does not grow with their number. Not thread-safe.
class ListSelector {
 public:
  // The bands from `first_band` up to `end_band` of `cells`. A scan reads whole blocks, so one of
  // a cell's first bands goes on to the end of its block. The last two members count those bands,
  // before and after this selection.
  struct Selection {
    std::span<const CellScores> cells;
    uint32_t first_band;
    uint32_t end_band;
    uint32_t old_prefix_size = 0;
    uint32_t prefix_size = 0;
  };

  explicit ListSelector(InstructionSet instruction_set)
      : instruction_set_(instruction_set), ranker_(instruction_set) {}

  // The arguments outlive the following calls.
  void StartQuery(const Quantizer& quantizer, const QueryTerms& query, const SearchPlan& plan,
                  size_t required_hit_count, uint32_t limit, bool has_exclusions, RowSet& rows);
  // Returns the lists of the next round, or none if the search is complete.
  std::span<const Selection> SelectLists(const SearchProgress& progress);

  // Estimated, of the last round.
  float GetSelectedRowCount() const { return selected_row_count_; }
  // Best first. With a complete ranking, it lacks the cells that have no rows here.
  std::span<const CellScores> GetRanking() const { return cells_; }
  uint32_t GetProbedCellCount() const { return probed_cell_count_; }
  // See SearchResult::lookup_count. Includes the last round.
  uint32_t GetLookupCount() const { return lookup_count_; }

 private:
  struct Bin {
    // By band. Once a band is selected, its rows move from the first to the second.
    Floats row_counts = 0;
    Floats scanned_row_counts = 0;
    Floats last_row_counts = 0;
    // Of a hit, at the threshold of the last PredictHits.
    Floats log_probabilities = 0;
    Floats probabilities = 0;
    float mean = 0;
    float deviation = 0;
    uint32_t first_cell = 0;
    uint32_t cell_count = 0;
    // A bit per band.
    uint32_t scanned_bands = 0;
    uint32_t prefix_size = 0;
  };

  struct Prediction {
    float unscanned_hit_count = 0;
    float scanned_hit_count = 0;
    float last_hit_count = 0;
  };

  // Makes `cells_` after those that have a bin the next ones of a longer ranking.
  void RankMoreCells();
  // Adds bins for up to `count` more cells, and updates the first bin.
  void AddCells(size_t count);
  // The plan's ranking was made for the best rows, and may lack cells that a deep search needs.
  void ExtendRanking();
  Prediction PredictHits(float threshold);
  // Returns whether more cells should get a bin, given the predicted hits that a round leaves.
  bool IsTailLarge(float hit_count) const;
  // Returns whether a filter or exclusions have removed most of the best rows.
  bool LacksBestRows(const Prediction& prediction, const SearchProgress& progress) const;
  // Returns whether the last round found hits that the model does not explain, and more of them
  // than a search may miss. Overwrites the bins' probabilities.
  bool HasUnexplainedHits(const SearchProgress& progress);
  // Returns the factor by which the unscanned lists are expected to exceed their predicted hits.
  float EstimateCorrection(const Prediction& prediction, const SearchProgress& progress) const;
  // Returns the number of hits to which the tolerance applies if the search has found fewer.
  float GetMinHitCount() const;
  // Returns the fraction of the hits that a search may miss once it has scanned that many rows.
  float GetTolerance(float scanned_row_count) const;
  // Returns the highest density at which the selected lists have `max_row_count` rows, or have
  // `min_row_count` rows and `hit_count` predicted hits. Like a priority, it is a logarithm.
  float ChooseDensity(float hit_count, float min_row_count, float max_row_count) const;
  // Returns the lanes of the unscanned bands that are worth scanning at `log_density`.
  Integers SelectBands(const Bin& bin, float log_density, float density) const;
  // Returns false, and selects nothing, if cells without a bin are worth scanning.
  // The first `whole_cell_count` cells are selected with all of their bands.
  bool SelectBins(float log_density, size_t whole_cell_count);

  InstructionSet instruction_set_;
  CellRanker ranker_;
  const Quantizer* quantizer_ = nullptr;
  const QueryTerms* query_ = nullptr;
  const SearchPlan* plan_ = nullptr;
  RowSet* rows_ = nullptr;
  BandThresholds band_thresholds_;
  float required_hit_count_ = 0;
  // SearchQuery::limit, which is lower for a small k.
  float limit_ = 0;
  float residual_cosine_ = 0;
  float passing_fraction_ = 1;
  // The search lacks the query's best rows. Finding few hits then says nothing about the unscanned
  // lists, and neither does calibration.
  bool is_deep_ = false;
  // What it costs to probe a cell besides its rows, in rows.
  float probe_cost_ = 0;
  // The ranking. Only its first cells are scored and have a bin, because most queries need few.
  std::vector<CellScores> cells_;
  size_t binned_cell_count_ = 0;
  // No cell outside the ranking needs to be searched.
  bool is_ranking_complete_ = false;
  // The first bin has no cells, and stands for those that have no bin.
  std::vector<Bin> bins_;
  float unbinned_row_count_ = 0;
  // The part of the whole catalog that is in the cells with a bin.
  float binned_fraction_ = 0;
  float scanned_row_count_ = 0;
  float selected_row_count_ = 0;
  uint32_t probed_cell_count_ = 0;
  uint32_t lookup_count_ = 0;
  std::vector<Selection> selections_;
  std::vector<CellScores> new_cells_;
  std::vector<uint64_t> cell_bitmap_;
};

}  // namespace lockstep::index
