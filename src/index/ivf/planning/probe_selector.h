#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/planning/cell_ranker.h"
#include "index/ivf/planning/cell_scores.h"
#include "index/ivf/planning/list_priorities.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/ivf/search/query_codes.h"

namespace lockstep::index {

// Adjacent lists of one cell.
struct Probe {
  uint32_t first_key;
  uint32_t end_key;
  ListTerms terms;
  // The projection of the coarse codes does not suit these rows.
  bool has_outliers;
};

// What a search knows before a round. Scores are in the quantizer's space.
struct ScanProgress {
  size_t hit_count = 0;
  bool has_filter = false;
  // An estimate of the searched rows that pass the filter, over HeldCells::GetFraction.
  float passing_row_count = 0;
  float passing_fraction = 1;
  // The score that a hit must reach; nothing until `hit_count` rows are found.
  std::optional<float> threshold;
  size_t found_hit_count = 0;
  // The fraction of the passing rows that are neither excluded nor deleted.
  float accepted_fraction = 1;
  // The passing rows of the last probes, and those of them that reach the threshold.
  float last_row_count = 0;
  float last_hit_count = 0;
};

// Of a typical search whose filter passes this fraction of the rows.
float PredictProbedCellCount(const SearchParameters& parameters, float passing_fraction);

// Chooses the lists of one query, round by round. From the distribution of the scores in each list
// and the threshold so far, it predicts how many hits the unscanned lists hold, and selects the
// densest until the rest is within the tolerance. The prediction follows the rows and the hits that
// the scan really found, so it holds for filters, exclusions and unusual queries. Not thread-safe.
class ProbeSelector {
 public:
  // Scratch memory that the selectors of one thread share.
  struct Workspace {
    explicit Workspace(InstructionSet instruction_set)
        : instruction_set(instruction_set), ranker(instruction_set), priorities(instruction_set) {}

    InstructionSet instruction_set;
    CellRanker ranker;
    ListPriorities priorities;
  };

  // The arguments outlive the following calls. `vector` is in the quantizer's space.
  void StartQuery(const IvfQuantizer& quantizer, std::span<const float> vector,
                  const QueryCodes& query_codes, const SearchPlan& plan,
                  const HeldCells& held_cells, float passing_fraction, Workspace& workspace);

  // Returns lists that it has not returned before; none if the search is
  // complete. The result is valid until the next call.
  std::span<const Probe> SelectProbes(const ScanProgress& progress, Workspace& workspace);

  // Of the lists returned so far.
  float GetSelectedFraction() const { return scanned_rows_; }
  size_t GetProbedCellCount() const { return probed_cells_.size(); }

 private:
  // Sets `cells_` with CellRanker::ScoreBestCells.
  void RankCells(size_t count, std::span<const uint16_t> ranked_cells, Workspace& workspace);
  // Returns the lists of this round, or null if the search is complete.
  const ListPriorities::Selection* SelectLists(const ScanProgress& progress,
                                               ListPriorities& priorities) const;
  // Returns the unscanned lists of the cells whose centroids are nearest to the query.
  ListPriorities::Selection SelectNearestCells() const;
  // The hits found in the scanned lists, over those predicted.
  float ComputeCorrection(const ScanProgress& progress, float scanned_hits) const;
  // How much more the correction of the last round's lists is than that of all scanned ones.
  float ComputeTailFactor(const ScanProgress& progress, const ListPriorities& priorities) const;
  // The hits that the search may miss, as a fraction of the catalog's rows.
  float ComputeMaxMissedHits(const ScanProgress& progress, float scanned_hits) const;
  // Returns whether cells that are not ranked may be as good as the selected ones.
  bool NeedsMoreCells(const ListPriorities::Selection* selection,
                      const ScanProgress& progress) const;
  void AddProbes(const ListPriorities::Selection& selection);
  void AddProbe(const CellScores& scores, uint32_t first_band, uint32_t end_band);

  const IvfQuantizer* quantizer_ = nullptr;
  std::span<const float> vector_;
  const QueryCodes* query_codes_ = nullptr;
  const SearchParameters* parameters_ = nullptr;
  const HeldCells* held_cells_ = nullptr;
  std::optional<float> residual_cosine_;
  // The size of the last ranking of all cells, and the fraction of the first that is held.
  size_t ranking_size_ = 0;
  float held_ranking_fraction_ = 1;
  std::vector<CellScores> cells_;
  size_t ranked_cell_count_ = 0;
  // By cell, one bit per band.
  std::vector<uint16_t> scanned_bands_;
  // The cells that have a bit in `scanned_bands_`.
  std::vector<uint32_t> probed_cells_;
  size_t round_count_ = 0;
  bool is_unusual_ = false;
  bool is_complete_ = false;
  // At least 1.
  float tail_factor_ = 1;
  std::vector<ListPriorities::CellLists> last_lists_;
  bool has_nearest_cells_ = false;
  bool lacks_neighbourhood_ = false;
  // The lists returned so far, and last: as fractions of the catalog, and their passing rows.
  float scanned_rows_ = 0;
  float last_rows_ = 0;
  float passing_row_count_ = 0;
  // The passing rows per fraction of the catalog, in the last round.
  float last_density_ = 0;
  std::vector<Probe> probes_;
};

}  // namespace lockstep::index
