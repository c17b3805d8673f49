#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_quantizer.h"
#include "index/ivf/planning/cell_scores.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

// The predicted hits of the lists of some cells, and the order in which to scan them: by their
// density of hits, which counts the cost of probing a new cell as more rows. Rows and hits are
// fractions of the catalog's rows. Not thread-safe.
class ListPriorities {
 public:
  explicit ListPriorities(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // `scanned_bands` has, for each cell of the model, one bit per list that was scanned. Without a
  // threshold, lists are ordered by an optimistic score, and their hits are unknown.
  void RateLists(const IvfQuantizer& quantizer, std::span<const CellScores> cells,
                 std::span<const uint16_t> scanned_bands, std::optional<float> threshold);

  float GetScannedHits() const { return scanned_hits_; }
  float GetUnscannedHits() const { return unscanned_hits_; }
  bool HasUnscannedLists() const { return unscanned_rows_ > 0; }

  struct CellLists {
    CellScores scores;
    // One bit per list.
    uint32_t bands;
  };
  float PredictHits(const IvfQuantizer& quantizer, std::span<const CellLists> cells,
                    float threshold) const;

  struct CellBands {
    // In the `cells` of RateLists.
    uint32_t index;
    // One bit per list.
    uint32_t bands;
  };
  struct Selection {
    std::vector<CellBands> cells;
    float rows = 0;
    // Of the unscanned lists that are not selected.
    float missed_hits = 0;
  };

  // Selects the best unscanned lists, and at least one, until they have about `max_rows` or the
  // others have at most about `max_missed_hits`, which may be 0. The result is valid until the next
  // call.
  const Selection& SelectLists(float max_rows, float max_missed_hits);

 private:
  // The unscanned lists of one cell; the others have no rows and no hits.
  struct alignas(64) Lists {
    BandValues priorities;
    BandValues rows;
    BandValues hits;
  };

  float FindMinPriority(float max_rows, float max_missed_hits) const;

  InstructionSet instruction_set_;
  // The first `count_` elements are in use.
  std::vector<Lists> lists_;
  size_t count_ = 0;
  float scanned_hits_ = 0;
  float unscanned_hits_ = 0;
  float unscanned_rows_ = 0;
  float min_priority_ = 0;
  float max_priority_ = 0;
  Selection selection_;
};

}  // namespace lockstep::index
