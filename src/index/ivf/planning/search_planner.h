// Chooses the lists that a query scans, and the score that their rows must reach. A search is a
// sequence of passes. After each, one rule fits the hit model to the observed scores, and either
// accepts the expected misses or plans a wider pass (journal/ivf-check-and-widen.md).

#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

class Quantizer;
struct CalibratedParameters;

// All scores are in the model's space: see QueryTerms::ScaleScore.
inline constexpr float kNoThreshold = std::numeric_limits<float>::lowest();

// The caller owns everything referenced, until the search ends.
struct PlannerInput {
  const Quantizer* quantizer = nullptr;
  const CalibratedParameters* calibration = nullptr;
  const QueryTerms* query = nullptr;
  // For each table that is searched, the row counts of its lists by cell, the outlier cell
  // included.
  std::span<const std::span<const BandValues>> list_sizes;
  // The fractions of those rows that belong to the query's segments, and of these the estimated
  // fraction that passes its filter and is neither deleted nor blocked.
  float named_fraction = 1;
  float passing_fraction = 1;
  bool has_filter = false;
  // The hits that the request asks of the whole catalog, and those that this search returns.
  uint32_t k = 0;
  uint32_t limit = 0;
  float minimum_score = kNoThreshold;
  float search_depth_factor = 1;
  bool is_item_vector = false;
};

// Some lists of one cell. Bit i stands for band i.
struct CellSelection {
  uint32_t cell = 0;
  uint16_t bands = 0;
  // Those of earlier passes, whose candidates the search still has. Disjoint from `bands`.
  uint16_t scanned_bands = 0;
};

struct PassPlan {
  // In ascending order of cell. The outlier cell is an ordinary entry.
  std::vector<CellSelection> cells;
  // The rows of those lists in all tables.
  float row_count = 0;
  // A row is refined if its coarse estimate is within `coarse_margin` standard errors of this. It
  // may be kNoThreshold.
  float threshold = kNoThreshold;
  float coarse_margin = 0;
  // A refined row is a candidate if its fine estimate reaches this. At most `threshold`.
  float floor = kNoThreshold;
  // A candidate is rescored if its fine estimate is within this many standard errors of the last
  // hit.
  float fine_margin = 0;
  // A short pass that only corrects the prediction. The fine estimates of its candidates may stand
  // for their scores, and nothing needs to be rescored.
  bool is_probe = false;
  // The thresholds of earlier passes were too high: drop their candidates and hits. This pass
  // selects their lists again.
  bool restarts = false;
};

// A row of any pass so far that may be returned: it is neither excluded nor beyond a group limit.
struct ObservedRow {
  // Its true score if it has been rescored, or else its fine estimate.
  float score = 0;
  // From GetListKey, or kNoList for a row that was found without the plan.
  uint32_t list_key = 0;

  static constexpr uint32_t kNoList = std::numeric_limits<uint32_t>::max();
};

// The state of one query; reusable. The plans are the same for every instruction set. Not
// thread-safe.
class SearchPlanner {
 public:
  // Plans the first pass.
  void StartQuery(InstructionSet instruction_set, const PlannerInput& input);

  const PassPlan& GetPass() const { return pass_; }
  // The product of the query's vector with the centroid of `cell`, to about 15 bits.
  float GetCentroidProduct(uint32_t cell) const;

  // PlanNextPass needs the best this many rows, if there are so many. At least the limit.
  uint32_t GetObservedRowCount() const;
  // Returns false if the search is complete, or else plans another pass. It then has `limit` hits,
  // or has had every row above the minimum score as a candidate. Reorders `rows`, which may be in
  // any order and more than needed. The search may also end after a probe.
  bool PlanNextPass(std::span<ObservedRow> rows);

 private:
  PassPlan pass_;
};

}  // namespace lockstep::index
