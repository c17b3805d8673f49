// Chooses the lists that a query scans, and the score that their rows must reach. A search is a
// sequence of passes. After each, one rule fits the hit model to the observed scores, and either
// accepts the expected misses or plans a wider pass (journal/ivf-check-and-widen.md).

#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"
#include "index/ivf/planning/hit_model.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index {

// A query that is this many times farther from its nearest centroid than the samples has its hits
// in the cells' tails, which nothing has measured (journal/bug-drifted-query-recall.md).
inline constexpr float kMaxDistanceRatio = 1.35F;

// A plan assumes that up to this many exclusions per hit are the best items. With more, a probe
// finds out.
inline constexpr float kMaxPlannedExcludedShare = 0.25F;

// The caller owns everything referenced, until the search ends.
struct PlannerInput {
  const Quantizer* quantizer = nullptr;
  const CalibratedParameters* calibration = nullptr;
  const QueryTerms* query = nullptr;
  // For each table that is searched, the row counts of its lists by cell, the outlier cell
  // included.
  std::span<const std::span<const BandValues>> list_sizes;
  // About their sum.
  float row_count = 0;
  // The fractions of those rows that belong to the query's segments, and of these the estimated
  // fraction that passes its filter and is neither deleted nor blocked.
  float named_fraction = 1;
  float passing_fraction = 1;
  // The written rows that are searched but not in `list_sizes`, per row that can be a hit. They may
  // add that share of hits, or none.
  float unplanned_share = 0;
  bool has_filter = false;
  // From GetExcludedShare.
  float excluded_share = 0;
  // See SearchQuery.
  float rejected_share = 0;
  // A group limit, or whatever made a router's plan fail, may reject many of the best rows.
  bool rejects_best_rows = false;
  // The hits that the request asks of the whole catalog, and those that this search returns.
  uint32_t k = 0;
  uint32_t limit = 0;
  float minimum_score = kNoThreshold;
  float search_depth_factor = 1;
  bool is_item_vector = false;
};

struct PassPlan {
  // A search of a part of the catalog returns `limit` hits of which only `hit_count` are expected
  // to matter. The distance between the two replaces a part of `fine_margin`.
  void ReduceFineMargin(float limit, float hit_count);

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
  // Such an error changes the logarithm of a row's rank by this much. 0 if that is not known.
  float rank_error = 0;
  // A short pass that only corrects the prediction. The fine estimates of its candidates may stand
  // for their scores, and nothing needs to be rescored.
  bool is_probe = false;
  // The thresholds of earlier passes were too high: drop their candidates and hits. This pass
  // selects their lists again.
  bool restarts = false;
};

// Returns the request's exclusions, which may be its best items, per hit. Calibration includes the
// one exclusion of a search by id.
float GetExcludedShare(const SearchQuery& query);
// Returns the expected count at which nearly every search has at least `count` rows.
float AddCountMargin(float count);
// True for about one in 3,000 Poisson counts. Requires `count` > `mean` >= 0.
bool IsImprobableCount(float count, float mean);
// Returns the rows, of `row_count`, that a search scans at least if it needs the best `depth`.
float GetMinRowCount(const SearchParameters& parameters, float depth, float row_count);
// Returns how many of the best `k` of the catalog a search of `catalog_fraction` of it plans for.
float EstimateHitCount(uint32_t k, uint32_t limit, float catalog_fraction);

// The state of one query; reusable. The plans are the same for every instruction set. Not
// thread-safe.
class SearchPlanner {
 public:
  // Returns the lists of the hits so far, or of nearly the same rows, as from GetListKey.
  using ListKeyFinder = absl::FunctionRef<std::span<const uint32_t>()>;

  // Plans the first pass.
  void StartQuery(InstructionSet instruction_set, const PlannerInput& input);
  // The same for a search that ends after that pass. Returns false if that is not expected.
  bool StartSinglePass(InstructionSet instruction_set, const PlannerInput& input);
  // The same for a search that has scanned `pass`, which is from StartSinglePass.
  void StartAfterPass(InstructionSet instruction_set, const PlannerInput& input,
                      const PassPlan& pass);
  // Returns whether that pass completes the search. `get_score` returns the descending scores of
  // its `hit_count` hits by index.
  bool AcceptsScores(size_t hit_count, absl::FunctionRef<float(size_t)> get_score);
  // Returns how many scanned rows may reach `score` without contradicting the model.
  float PredictMaxHitCount(float score);
  // Returns whether the model allows the best scores, which `find_score` returns by rank from 1. A
  // few rows that it does not describe hardly move the last hit.
  bool ExplainsTopScore(absl::FunctionRef<float(size_t)> find_score);

  // Follows a complete search that has rejected `share` of its best rows per hit, besides the
  // uniform fraction, and makes the next PlanNextPass plan for that.
  void DeepenSearch(float share);

  const PassPlan& GetPass() const { return pass_; }
  // False once the query, or the scores that it has found, are unlike those of the calibration.
  bool IsTrusted() const { return trust_ > 0; }
  // The scores of the best rows then say nothing until the rows are rescored.
  bool RejectsBestRows() const { return input_.rejects_best_rows; }

  // PlanNextPass needs the best this many rows, if there are so many. At least the limit.
  uint32_t GetObservedRowCount() const {
    return std::max(input_.limit, pass_.is_probe ? kProbedHitCount : 0);
  }
  // Returns false if the search is complete, or else plans another pass. A complete search has
  // `limit` hits, or has had every row above the minimum score as a candidate. The search may also
  // end after a probe. `scores` are those of the best rows of all passes that the request does not
  // reject, in any order, which this changes.
  // If `rescored_row_count` is that of all scanned rows, the scan's threshold has dropped none.
  bool PlanNextPass(std::span<float> scores, ListKeyFinder find_list_keys,
                    size_t rescored_row_count = 0);

 private:
  // The rank whose score a probe observes.
  static constexpr uint32_t kProbedHitCount = 24;

  // What the passes so far have shown.
  struct Evidence {
    // That of the last hit, if there are `limit`.
    float limit_score = kNoThreshold;
    // After a pass with all planned lists: that of the last hit that is expected in the answer.
    float answer_score = kNoThreshold;
    // The lowest score down to which the rows are complete, and the rows that reach it.
    float complete_score = kNoThreshold;
    float complete_row_count = 0;
    // No row that reaches `limit_score` has been dropped for the floor of a pass.
    bool is_filled = false;
    // Too few of the hits reach the threshold of the last pass.
    bool needs_restart = false;
    // The outer half of the scanned rows has too many hits.
    bool is_too_narrow = false;
    // Most hits are outliers, or written rows without a cell.
    bool is_outside_cells = false;
  };

  // Sets all but the pass.
  void StartModel(InstructionSet instruction_set, const PlannerInput& input);
  // Fills the first members of `evidence`, and returns whether the search is complete without the
  // others. `find_score` returns the score at a rank from 1, and `count_scores` how many reach one.
  bool CheckScores(absl::FunctionRef<float(size_t)> find_score,
                   absl::FunctionRef<size_t(float)> count_scores, size_t rescored_row_count,
                   Evidence& evidence);
  bool NeedsShortFirstPass() const;
  // Plans for that many more hits, with as many misses as before.
  void SetRejectedShare(float share);
  float GetRowFraction() const;
  // Moves the parameters towards those that assume nothing about the query, unless they are nearer.
  void LimitTrust(float max_trust);
  // Returns whether the model predicts `row_count` scanned rows at `score` as precisely as it does
  // for the sample queries.
  bool IsPredicted(float score, float row_count);
  // Returns whether `score` is far below the k-th score that the model predicts for the whole
  // catalog, without rejections.
  bool IsBelowCalibration(float score);
  bool AreMostOutliers(std::span<const uint32_t> list_keys) const;
  void FitOffsets(float score, float row_count);
  // Returns false if no further pass is needed.
  bool PlanPass(const Evidence& evidence);
  // Selects the lists of the next pass, and returns the prediction for the last hit.
  HitModel::Prediction SelectLists(const Evidence& evidence);
  // Adds the lists that the untrusted tails and tolerance require at `score`. Returns their rows.
  float SelectTailLists(float score, float max_row_count, float cell_cost);
  void ChooseThresholds(const HitModel::Prediction& last_hit, float known_score);

  PlannerInput input_;
  InstructionSet instruction_set_ = InstructionSet::kPortable;
  HitModel model_;
  SearchParameters calibrated_;
  SearchParameters parameters_;
  // From 1 for a query like those of calibration down to 0.
  float trust_ = 1;
  float rejected_share_ = 0;
  // The hits of this search that are expected among the best k of the catalog.
  float hit_count_ = 0;
  // The prediction of the last pass for the last of them.
  HitModel::Prediction last_hit_;
  HitModel::Offsets offsets_;
  // The highest of the passes since the last restart.
  float floor_ = kNoThreshold;
  float threshold_ = kNoThreshold;
  // Multiplies the rows that are expected to reach the floor; it grows with each restart.
  float floor_factor_ = 1;
  uint32_t pass_count_ = 0;
  // The pass is for all nodes.
  bool is_single_pass_ = false;
  bool has_scanned_outliers_ = false;
  // The last pass has left lists that the tolerance requires.
  bool is_partial_ = false;
  // See kMaxDistanceRatio.
  bool is_distant_ = false;
  // The limit of IsBelowCalibration, or infinity before its first call.
  float min_calibrated_score_ = 0;
  // The last hit is below that. Rows with the largest residuals then supply hits from any cell, so
  // the misses are predicted as if all rows had those (journal/ivf-uncalibrated-tails.md).
  bool is_below_calibration_ = false;
  PassPlan pass_;
};

}  // namespace lockstep::index
