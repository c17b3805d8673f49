#include "index/ivf/planning/probe_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>

#include "index/ivf/format/list_table.h"

namespace lockstep::index {

namespace {

constexpr size_t kRankingGrowthFactor = 3;
constexpr size_t kCosineCellCount = 96;
// A search that probes more of the ranked cells than this ranks more.
constexpr float kMaxProbedFraction = 0.8F;
// Added to the ranked cells of a subset, which are often so few that chance puts them all first.
constexpr size_t kSubsetProbeMargin = 4;
// The first round scans this fraction of a typical search, and at least this many rows per hit.
// Each later one multiplies the rows scanned by at most the growth factor, so that the threshold of
// the last is near the final one.
constexpr float kFirstRoundFraction = 0.3F;
constexpr float kMinFirstRoundRowsPerHit = 3;
constexpr float kRoundGrowthFactor = 4;
// The model overestimates the scanned lists by up to this factor, and then the others too.
constexpr float kMinCorrection = 0.35F;
// A search whose filter or exclusions leave less than this fraction of the best rows lacks the
// query's neighbourhood. The scanned lists then say nothing about the others, and calibration
// nothing about the search, so it gets no downward correction and a lower tolerance.
constexpr float kMinNeighbourhoodFraction = 0.6F;
constexpr float kDistantToleranceFactor = 0.4F;
// A filter that passes less than this fraction of the rows has its hits at depths that calibration
// does not measure, and may have them in few cells. The tolerance falls with this power of it.
constexpr float kSparseFilterFraction = 0.2F;
constexpr float kSparseFilterExponent = 0.6F;
// If the scanned lists had this many times the predicted hits, the query is near rows that their
// cells describe poorly, such as those of a new cluster. They are in the cells nearest to it.
constexpr float kMaxCorrection = 3;
constexpr size_t kNearestCellCount = 8;
// An unusual query's last round may find more hits than predicted, by more than this many standard
// deviations. The unscanned lists are then expected to exceed their prediction by this power of the
// ratio, and by at least the previous factor to the power kTailMemory.
constexpr float kTailDeviationCount = 1.5F;
constexpr float kTailExponent = 3;
constexpr float kTailMemory = 0.7F;
// A round that ends within this factor of the tolerance is the last.
constexpr float kToleranceSlack = 1.2F;

}  // namespace

float PredictProbedCellCount(const SearchParameters& parameters, float passing_fraction) {
  // Fitted to `sift` and `two-tower`.
  return parameters.cell_count * std::pow(std::max(passing_fraction, 1e-6F), -0.6F);
}

void ProbeSelector::StartQuery(const IvfQuantizer& quantizer, std::span<const float> vector,
                               const QueryCodes& query_codes, const SearchPlan& plan,
                               const HeldCells& held_cells, float passing_fraction,
                               Workspace& workspace) {
  quantizer_ = &quantizer;
  vector_ = vector;
  query_codes_ = &query_codes;
  parameters_ = &plan.parameters;
  residual_cosine_.reset();
  tail_factor_ = 1;
  is_unusual_ = plan.is_unusual;
  is_complete_ = has_nearest_cells_ = lacks_neighbourhood_ = false;
  for (const uint32_t cell : probed_cells_) scanned_bands_[cell] = 0;
  scanned_bands_.resize(quantizer.GetModel().GetCellCount());
  probed_cells_.clear();
  round_count_ = 0;
  scanned_rows_ = last_rows_ = passing_row_count_ = 0;
  held_cells_ = &held_cells;
  if (held_cells.IsSubset() && !plan.best_cells.empty()) {
    // The held cells among the best may be too few for this estimate.
    cells_.resize(std::min(plan.best_cells.size(), kCosineCellCount));
    for (size_t i = 0; i < cells_.size(); ++i) cells_[i] = {plan.best_cells[i]};
    ScoreCentroids(workspace.instruction_set, quantizer, vector, cells_);
    residual_cosine_ = EstimateResidualCosine(workspace.instruction_set, quantizer, vector, cells_);
  }
  SearchParameters typical = plan.parameters;
  typical.cell_count = PredictProbedCellCount(plan.parameters, passing_fraction);
  // Ranking enough cells at once costs less than growing the ranking.
  const size_t count = GetFirstRankingSize(typical);
  if (count > 2 * GetFirstRankingSize(plan.parameters)) {
    RankCells(count, {}, workspace);
  } else {
    RankCells(GetFirstRankingSize(plan.parameters), plan.best_cells, workspace);
  }
  held_ranking_fraction_ = !held_cells.IsSubset()
                               ? 1
                               : std::min(1.0F, static_cast<float>(ranked_cell_count_) /
                                                    static_cast<float>(ranking_size_));
}

void ProbeSelector::RankCells(size_t count, std::span<const uint16_t> ranked_cells,
                              Workspace& workspace) {
  ranked_cell_count_ = workspace.ranker.ScoreBestCells(*quantizer_, vector_, count, ranked_cells,
                                                       cells_, held_cells_);
  ranking_size_ = std::max(count, ranked_cell_count_);
  const InstructionSet instruction_set = workspace.instruction_set;
  if (!residual_cosine_.has_value()) {
    residual_cosine_ = EstimateResidualCosine(instruction_set, *quantizer_, vector_,
                                              std::span(cells_).first(ranked_cell_count_));
  }
  FitScoreDistributions(*quantizer_, *residual_cosine_, parameters_->spread_factor, cells_);
}

std::span<const Probe> ProbeSelector::SelectProbes(const ScanProgress& progress,
                                                   Workspace& workspace) {
  const IvfModel& model = quantizer_->GetModel();
  passing_row_count_ += progress.last_row_count;
  probes_.clear();
  if (is_complete_) return probes_;
  last_density_ = last_rows_ > 0 ? progress.last_row_count / last_rows_ : 0;
  last_rows_ = 0;
  lacks_neighbourhood_ |= progress.accepted_fraction < kMinNeighbourhoodFraction ||
                          (progress.has_filter && round_count_ == 1 &&
                           last_density_ < kMinNeighbourhoodFraction * progress.passing_row_count);
  for (bool has_tail_factor = !is_unusual_;;) {
    workspace.priorities.RateLists(*quantizer_, cells_, scanned_bands_, progress.threshold);
    if (progress.threshold.has_value() && !has_nearest_cells_ &&
        ComputeCorrection(progress, workspace.priorities.GetScannedHits()) > kMaxCorrection) {
      has_nearest_cells_ = true;
      AddProbes(SelectNearestCells());
      if (!probes_.empty()) break;
    }
    if (!has_tail_factor) tail_factor_ = ComputeTailFactor(progress, workspace.priorities);
    has_tail_factor = true;
    const ListPriorities::Selection* const selection = SelectLists(progress, workspace.priorities);
    if (!NeedsMoreCells(selection, progress)) {
      if (selection == nullptr) break;
      // The threshold can only rise, so only what calibration has not seen needs another check.
      is_complete_ = !progress.has_filter && !lacks_neighbourhood_ && !is_unusual_ &&
                     progress.threshold.has_value() && round_count_ > 0 &&
                     selection->missed_hits <
                         kToleranceSlack *
                             ComputeMaxMissedHits(progress, workspace.priorities.GetScannedHits());
      AddProbes(*selection);
      break;
    }
    RankCells(kRankingGrowthFactor * ranking_size_ + kMinRankedCellCount, {}, workspace);
  }
  if (round_count_++ == 0) {
    CellScores outliers = {model.GetOutlierCell()};
    ScoreCentroids(workspace.instruction_set, *quantizer_, vector_, {&outliers, 1});
    AddProbe(outliers, 0, kBandCount);
  }
  return probes_;
}

const ListPriorities::Selection* ProbeSelector::SelectLists(const ScanProgress& progress,
                                                            ListPriorities& priorities) const {
  if (!priorities.HasUnscannedLists()) return nullptr;
  float max_rows = (kRoundGrowthFactor - 1) * scanned_rows_;
  if (round_count_ == 0) {
    max_rows =
        std::max(kFirstRoundFraction * parameters_->scanned_fraction * held_ranking_fraction_,
                 kMinFirstRoundRowsPerHit * static_cast<float>(progress.hit_count) /
                     progress.passing_row_count);
  }
  if (!progress.threshold.has_value() || round_count_ == 0)
    return &priorities.SelectLists(max_rows, 0);
  const float max_missed_hits = ComputeMaxMissedHits(progress, priorities.GetScannedHits());
  if (priorities.GetUnscannedHits() < kToleranceSlack * max_missed_hits) return nullptr;
  return &priorities.SelectLists(max_rows, max_missed_hits);
}

ListPriorities::Selection ProbeSelector::SelectNearestCells() const {
  std::vector<uint32_t> indexes(ranked_cell_count_);
  std::iota(indexes.begin(), indexes.end(), 0);
  const size_t count = std::min(indexes.size(), kNearestCellCount);
  std::ranges::partial_sort(indexes, indexes.begin() + static_cast<ptrdiff_t>(count),
                            std::greater(),
                            [&](uint32_t index) { return cells_[index].centroid_score; });
  ListPriorities::Selection selection;
  for (const uint32_t index : std::span(indexes).first(count)) {
    const uint32_t cell = cells_[index].cell;
    uint32_t bands = 0;
    for (uint32_t band = 0; band < kBandCount; ++band) {
      const float rows = quantizer_->GetModel().list_fractions[cell][band];
      if (rows == 0 || ((scanned_bands_[cell] >> band) & 1) != 0) continue;
      bands |= 1U << band;
      selection.rows += rows;
    }
    selection.cells.push_back({index, bands});
  }
  return selection;
}

float ProbeSelector::ComputeCorrection(const ScanProgress& progress, float scanned_hits) const {
  if (scanned_rows_ == 0) return 1;
  const float predicted_count =
      scanned_hits * passing_row_count_ / scanned_rows_ * progress.accepted_fraction;
  return (static_cast<float>(progress.found_hit_count) + 1) / (predicted_count + 1);
}

// Where the model's tails are too thin, it underestimates a list the more, the worse it rates it.
float ProbeSelector::ComputeTailFactor(const ScanProgress& progress,
                                       const ListPriorities& priorities) const {
  if (round_count_ < 2 || !progress.threshold.has_value()) return 1;
  const float expected_count =
      priorities.PredictHits(*quantizer_, last_lists_, *progress.threshold) * last_density_ *
      std::max(ComputeCorrection(progress, priorities.GetScannedHits()), kMinCorrection);
  const float ratio = (progress.last_hit_count + 1) /
                      (expected_count + kTailDeviationCount * std::sqrt(expected_count) + 2);
  // A short round says little, so it cannot undo what a long one showed.
  return std::max({std::pow(std::min(ratio, 100.0F), kTailExponent),
                   std::pow(tail_factor_, kTailMemory), 1.0F});
}

float ProbeSelector::ComputeMaxMissedHits(const ScanProgress& progress, float scanned_hits) const {
  // The passing rows per fraction of the catalog. A filter may pass more of the rows near the query
  // than of the others.
  float density = std::max(progress.passing_row_count, last_density_);
  // The prediction for the other lists is taken to be as wrong as that for the scanned ones.
  density *= std::max(ComputeCorrection(progress, scanned_hits),
                      lacks_neighbourhood_ ? 1 : kMinCorrection);
  density *= tail_factor_;
  if (lacks_neighbourhood_) density /= kDistantToleranceFactor;
  const float sparsity = std::min(progress.passing_fraction / kSparseFilterFraction, 1.0F);
  return parameters_->miss_tolerance * std::pow(sparsity, kSparseFilterExponent) *
         static_cast<float>(std::clamp<size_t>(progress.found_hit_count, 1, progress.hit_count)) /
         density;
}

bool ProbeSelector::NeedsMoreCells(const ListPriorities::Selection* selection,
                                   const ScanProgress& progress) const {
  if (ranked_cell_count_ == held_cells_->GetCount()) return false;
  if (selection == nullptr) return !progress.threshold.has_value();
  const auto new_cell_count = std::ranges::count_if(selection->cells, [&](const auto& selected) {
    return scanned_bands_[cells_[selected.index].cell] == 0;
  });
  return selection->cells.back().index >= ranked_cell_count_ ||
         static_cast<float>(probed_cells_.size() + new_cell_count) >
             kMaxProbedFraction *
                 static_cast<float>(ranked_cell_count_ +
                                    (held_cells_->IsSubset() ? kSubsetProbeMargin : 0));
}

void ProbeSelector::AddProbes(const ListPriorities::Selection& selection) {
  last_lists_.clear();
  for (auto [index, bands] : selection.cells) {
    if (is_unusual_) last_lists_.push_back({cells_[index], bands});
    uint16_t& scanned_bands = scanned_bands_[cells_[index].cell];
    if (scanned_bands == 0) probed_cells_.push_back(cells_[index].cell);
    scanned_bands |= bands;
    while (bands != 0) {
      const int first_band = std::countr_zero(bands);
      const int end_band = first_band + std::countr_one(bands >> first_band);
      AddProbe(cells_[index], first_band, end_band);
      bands &= ~0U << end_band;
    }
  }
  last_rows_ = selection.rows;
  scanned_rows_ += last_rows_;
}

void ProbeSelector::AddProbe(const CellScores& scores, uint32_t first_band, uint32_t end_band) {
  const bool is_l2 = quantizer_->GetModel().metric == Metric::kL2;
  const double code_error = kFineErrorFactor * scores.residual_weight;
  const double rounding_error = query_codes_->GetRoundingError();
  const auto error =
      static_cast<float>(std::sqrt(code_error * code_error + rounding_error * rounding_error));
  probes_.push_back({.first_key = GetListKey(scores.cell, first_band),
                     .end_key = GetListKey(scores.cell, end_band),
                     .terms = {.base = is_l2 ? scores.centroid_score : 0,
                               .bias_weight = is_l2 ? 1 : scores.centroid_score,
                               .error = error},
                     .has_outliers = scores.cell == quantizer_->GetModel().GetOutlierCell()});
}

}  // namespace lockstep::index
