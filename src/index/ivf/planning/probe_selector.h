#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/planning/cell_ranker.h"
#include "index/ivf/planning/cell_scores.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/ivf/search/block_kernel.h"

namespace lockstep::index {

// Adjacent lists of one cell.
struct Probe {
  uint32_t first_key;
  uint32_t end_key;
  ListTerms terms;
};

// What a search knows before a round. Scores are in the quantizer's space.
struct ScanProgress {
  size_t hit_count = 0;
  // An estimate of the searched rows that pass the filter.
  float passing_row_count = 0;
  // The score that a hit must reach; nothing until `hit_count` rows are found.
  std::optional<float> threshold;
  size_t found_hit_count = 0;
  // The fraction of the passing rows that are neither excluded nor deleted.
  float accepted_fraction = 1;
  // The passing rows of the last probes.
  float last_row_count = 0;
};

// Chooses the lists of one query, round by round. From the distribution of the scores in each list
// and the threshold so far, it predicts how many hits the unscanned lists hold, and selects the
// densest until the rest is within the tolerance. The prediction follows the rows and the hits that
// the scan really found, so it holds for filters, exclusions and unusual queries. Not thread-safe.
class ProbeSelector {
 public:
  // Scratch memory that the selectors of one thread share.
  class Workspace {
   public:
    explicit Workspace(InstructionSet instruction_set)
        : instruction_set_(instruction_set), ranker_(instruction_set) {}

   private:
    friend class ProbeSelector;

    // The lists of one cell. Those that were scanned have no rows and no hits.
    struct alignas(64) Lists {
      // Lists with higher values are scanned first.
      BandValues priorities;
      // As fractions of the catalog's rows.
      BandValues rows;
      BandValues hits;
    };

    InstructionSet instruction_set_;
    CellRanker ranker_;
    std::vector<Lists> lists_;
  };

  // The arguments outlive the following calls. `vector` is in the quantizer's space.
  void StartQuery(const IvfQuantizer& quantizer, std::span<const float> vector,
                  const QueryCodes& query_codes, const SearchParameters& parameters,
                  Workspace& workspace);

  // Returns lists that it has not returned before, in ascending order; none if the search is
  // complete. The result is valid until the next call.
  std::span<const Probe> SelectProbes(const ScanProgress& progress, Workspace& workspace);

  // Of the lists returned so far.
  float GetSelectedFraction() const { return scanned_rows_; }
  size_t GetProbedCellCount() const { return probed_cell_count_; }

 private:
  // Fractions of the catalog's rows.
  struct Totals {
    float scanned_hits = 0;
    float unscanned_hits = 0;
    float unscanned_rows = 0;
    float min_priority = 0;
    float max_priority = 0;
  };

  // Makes `cells_` the best `count` cells, followed by a sample of the others.
  void RankCells(size_t count, Workspace& workspace);
  Totals RateLists(std::optional<float> threshold, Workspace& workspace) const;
  // Returns the lowest priority to scan in this round, or nothing if the search is complete.
  std::optional<float> ChooseMinPriority(const ScanProgress& progress, Workspace& workspace) const;
  // Returns the highest priority at which the selected lists have `max_rows`, or leave at most
  // `max_missed_hits`.
  float FindMinPriority(const Totals& totals, float max_rows, float max_missed_hits,
                        const Workspace& workspace) const;
  bool NeedsMoreCells(float min_priority, const Workspace& workspace) const;
  void AddProbes(float min_priority, const Workspace& workspace);
  void AddProbe(const CellScores& scores, uint32_t first_band, uint32_t end_band);

  const IvfQuantizer* quantizer_ = nullptr;
  std::span<const float> vector_;
  const QueryCodes* query_codes_ = nullptr;
  const SearchParameters* parameters_ = nullptr;
  std::optional<float> residual_cosine_;
  std::vector<CellScores> cells_;
  size_t ranked_cell_count_ = 0;
  // By cell, one bit per band.
  std::vector<uint16_t> scanned_bands_;
  size_t probed_cell_count_ = 0;
  size_t round_count_ = 0;
  // The lists returned so far, and last: as fractions of the catalog, and their passing rows.
  float scanned_rows_ = 0;
  float last_rows_ = 0;
  float passing_row_count_ = 0;
  // The passing rows per fraction of the catalog, in the last round.
  float last_density_ = 0;
  std::vector<Probe> probes_;
};

}  // namespace lockstep::index
