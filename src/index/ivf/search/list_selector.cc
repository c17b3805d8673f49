#include "index/ivf/search/list_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <iterator>
#include <limits>

#include "index/filter/bitmap.h"

namespace lockstep::index {
namespace {

// The keys in a bin differ by this many standard deviations, plus a part of their distance from the
// best key.
constexpr float kBinWidth = 0.15F;
constexpr float kBinWidthPerDistance = 0.04F;
// Cells get their bins in batches that start at this size, and double.
constexpr size_t kFirstBatchSize = 16;
constexpr size_t kRankingGrowthFactor = 4;
// The cells without a bin are taken to hold as many hits as this fraction of those with one would,
// if they scored like the last bin.
constexpr float kTailFraction = 1;
// That estimate is coarse, so while the ranking has more cells, it may make up only this part of
// the hits that a round leaves.
constexpr float kMaxTailShare = 0.5F;
// Hashed shards have about the same share of every cell, within this ratio.
constexpr float kMinNeighbourRatio = 1.5F;
// In rows, per table: half a block, and the latency of the first.
constexpr float kProbeCost = 24;
// The first round has no threshold, so each of its rows is a candidate. It scans at most this
// fraction of a typical search, within these passing rows per hit. Each later one adds at most a
// multiple of the rows scanned, so that the threshold of the last is near the final one.
constexpr float kFirstRoundFraction = 0.2F;
constexpr float kMinRowsPerHit = 2;
constexpr float kMaxFirstRowsPerHit = 50;
constexpr float kRoundGrowthFactor = 4;
// A search ends within this factor of its tolerance, which spares it a last short round.
constexpr float kToleranceSlack = 1.3F;
// Few hits in the scanned lists lower the prediction for the others by at most this factor, because
// one overestimated list may be their cause.
constexpr float kMinCorrection = 0.8F;
// The model does not explain a round's hits if they exceed this multiple of its prediction by this
// many standard deviations (journal/bug-rebuild-recall-of-small-clusters.md).
constexpr float kMaxExplainedHitFactor = 8;
constexpr float kMinExcessDeviationCount = 3;
// Further such hits may be in any band of the best cells, so the next round scans this many whole.
constexpr size_t kWholeCellCount = 8;
// A filter that leaves less of the predicted hits, for its passing fraction, has removed the best.
constexpr float kMinFoundFraction = 0.35F;
// Below this fraction, the passing rows may lie in few cells, at depths that calibration does not
// measure. The fraction that a prediction assumes then falls only with its root.
constexpr float kSparseFilterFraction = 0.2F;
// Exclusions that leave less of the best rows act like a filter.
constexpr float kMinAcceptedFraction = 0.65F;
// A search that lacks the best rows has at least this correction, and at most this tolerance. Any
// filtered one has at most the last.
constexpr float kDeepCorrection = 2;
constexpr float kMaxDeepTolerance = 0.02F;
constexpr float kMaxFilterTolerance = 0.04F;
// A minimum score may leave no hit at all, and the tolerance is then a fraction of this many.
constexpr float kMinHitCount = 0.5F;
// With a complete ranking, other nodes have the hits, and it is a fraction of this part of the
// limit.
constexpr float kMinHitFraction = 0.25F;
// Hashed shards that should have this many rows of a cell nearly always have one.
constexpr float kMinExpectedRowCount = 8;
// Below every priority, and above.
constexpr float kMinLogDensity = -70;
constexpr float kMaxLogDensity = 10;
constexpr int kDensityStepCount = 10;

constexpr float kNoThreshold = std::numeric_limits<float>::lowest();
constexpr Integers kBands = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

// Returns the rows that the query's segments have in each band of `cell`.
[[gnu::always_inline]] inline Floats CountRows(std::span<const RowSet::Table> tables,
                                               uint32_t cell) {
  Floats counts = 0;
  for (const RowSet::Table& table : tables) {
    const uint32_t* const offsets = table.lists->FindOffsets(cell);
    if (offsets == nullptr) continue;
    Integers begins;
    Integers ends;
    std::memcpy(&begins, offsets, sizeof(begins));
    std::memcpy(&ends, offsets + 1, sizeof(ends));
    const auto band_count = static_cast<int32_t>(table.lists->GetBandCount());
    counts += __builtin_convertvector((ends - begins) & (kBands < band_count), Floats);
  }
  return counts;
}

}  // namespace

void ListSelector::StartQuery(const Quantizer& quantizer, const QueryTerms& query,
                              const SearchPlan& plan, size_t required_hit_count, uint32_t limit,
                              bool has_exclusions, RowSet& rows) {
  quantizer_ = &quantizer;
  query_ = &query;
  plan_ = &plan;
  rows_ = &rows;
  band_thresholds_ = {quantizer.GetModel(), query};
  required_hit_count_ = static_cast<float>(required_hit_count);
  limit_ = static_cast<float>(limit);
  passing_fraction_ = rows.EstimatePassingFraction();
  probe_cost_ = 0;
  for (const RowSet::Table& table : rows.GetTables()) {
    // A row without codes costs as much as a block.
    probe_cost_ += kProbeCost / (table.merged != nullptr ? 1 : kBlockRowCount);
  }
  binned_cell_count_ = 0;
  bins_.assign(1, Bin());
  unbinned_row_count_ = static_cast<float>(rows.GetRowCount());
  scanned_row_count_ = selected_row_count_ = binned_fraction_ = 0;
  probed_cell_count_ = lookup_count_ = 0;
  residual_cosine_ = plan.parameters.residual_cosine;
  if (residual_cosine_ > 0 && !plan.best_cells.empty()) {
    cells_.resize(plan.best_cells.size());
    for (size_t i = 0; i < cells_.size(); ++i) cells_[i].cell = plan.best_cells[i];
  } else {
    const float catalog_factor =
        quantizer.GetModel().row_count / unbinned_row_count_ / rows.GetNamedFraction();
    ranker_.RankCells(quantizer, query, plan.parameters.GetRankingSize(),
                      rows.HasFilter() ? 0 : 2 * required_hit_count_ * catalog_factor, cells_);
    ranker_.VerifyRanking(quantizer, query, plan.parameters.GetRankingSize(),
                          limit_ * catalog_factor, cells_);
    residual_cosine_ = EstimateResidualCosine(instruction_set_, quantizer, query, cells_);
  }
  // The planner does not know that a long blocklist acts as a filter.
  is_ranking_complete_ = plan.is_ranking_complete && !rows.HasFilter();
  is_deep_ = false;
  if (is_ranking_complete_) {
    const auto is_absent = [&](const CellScores& scores) {
      return std::ranges::none_of(rows.GetTables(), [&](const RowSet::Table& table) {
        return table.lists->FindOffsets(scores.cell) != nullptr;
      });
    };
    // The first cell stays, so that there is a bin.
    cells_.erase(std::remove_if(cells_.begin() + 1, cells_.end(), is_absent), cells_.end());
    return AddCells(cells_.size());
  }
  AddCells(kFirstBatchSize);
  const float expected_row_count =
      static_cast<float>(rows.GetRowCount()) *
      quantizer.GetCellTable().GetCell(cells_.front().cell).row_fraction;
  is_deep_ = expected_row_count >= kMinExpectedRowCount &&
             SumLanes(bins_[1].row_counts) < expected_row_count / kMinExpectedRowCount;
  // Shards that are assigned by topic cannot observe that the best rows, which others hold, are
  // rejected.
  if (is_deep_ && (has_exclusions || rows.HasFilter())) ExtendRanking();
}

void ListSelector::RankMoreCells() {
  cell_bitmap_.assign(GetWordCount(quantizer_->GetModel().GetCellCount()), 0);
  for (const CellScores& scores : cells_) SetBits({&scores.cell, 1}, cell_bitmap_);
  for (size_t count = kRankingGrowthFactor * cells_.size(); cells_.size() == binned_cell_count_;
       count *= 2) {
    ranker_.RankCells(*quantizer_, *query_, count, 0, new_cells_);
    // The ranker scores two candidates per cell, or all cells.
    lookup_count_ += std::min<size_t>(2 * count, quantizer_->GetModel().GetCellCount());
    std::ranges::copy_if(new_cells_, std::back_inserter(cells_), [&](const CellScores& scores) {
      return !HasBit(cell_bitmap_, scores.cell);
    });
  }
}

void ListSelector::AddCells(size_t count) {
  if (binned_cell_count_ == cells_.size()) RankMoreCells();
  const std::span<CellScores> cells(&cells_[binned_cell_count_],
                                    std::min(count, cells_.size() - binned_cell_count_));
  for (const RowSet::Table& table : rows_->GetTables()) {
    for (const CellScores& scores : cells) {
      const uint32_t* const offsets = table.lists->FindOffsets(scores.cell);
      if (offsets == nullptr) continue;
      __builtin_prefetch(offsets);
      __builtin_prefetch(offsets + kBandCount);
    }
  }
  lookup_count_ += cells.size() * (1 + rows_->GetTables().size());
  ScoreCentroids(instruction_set_, *quantizer_, *query_, cells);
  FitScoreDistributions(*quantizer_, residual_cosine_, plan_->parameters.spread_factor, cells);
  CallVectorized(instruction_set_, [&] {
    for (size_t i = 0; i < cells.size();) {
      const float key = cells[i].GetKey();
      const float width = kBinWidth * cells[i].deviation +
                          kBinWidthPerDistance * std::abs(cells_.front().GetKey() - key);
      Bin bin = {.first_cell = static_cast<uint32_t>(binned_cell_count_)};
      do {
        bin.row_counts += CountRows(rows_->GetTables(), cells[i].cell);
        binned_fraction_ += quantizer_->GetCellTable().GetCell(cells[i].cell).row_fraction;
        bin.mean += cells[i].mean;
        bin.deviation += cells[i].deviation;
        ++bin.cell_count;
        ++i;
      } while (i < cells.size() && std::abs(cells[i].GetKey() - key) <= width);
      bin.mean /= static_cast<float>(bin.cell_count);
      bin.deviation /= static_cast<float>(bin.cell_count);
      binned_cell_count_ += bin.cell_count;
      unbinned_row_count_ -= SumLanes(bin.row_counts);
      bins_.push_back(bin);
    }
    Bin& tail = bins_.front();
    tail.mean = bins_.back().mean;
    tail.deviation = bins_.back().deviation;
    const size_t unbinned_count =
        is_ranking_complete_ ? 0 : quantizer_->GetModel().GetCellCount() - binned_cell_count_;
    tail.cell_count = std::min<size_t>(kTailFraction * static_cast<float>(binned_cell_count_) + 1,
                                       unbinned_count);
    // The row count has rounding errors, and must stay positive while a cell has no bin.
    const float cell_row_count =
        std::max(unbinned_row_count_, 1.0F) / static_cast<float>(unbinned_count + 1);
    // Shards by topic that hold the ranked cells also hold their neighbours.
    const float neighbour_row_count =
        (static_cast<float>(rows_->GetRowCount()) - unbinned_row_count_) /
        std::max(binned_fraction_ * static_cast<float>(quantizer_->GetModel().GetCellCount()),
                 1.0F);
    tail.row_counts =
        (neighbour_row_count > kMinNeighbourRatio * cell_row_count ? neighbour_row_count
                                                                   : cell_row_count) *
        static_cast<float>(tail.cell_count) *
        LoadFloats(quantizer_->GetCellTable().GetBandFractions().data());
  });
}

void ListSelector::ExtendRanking() {
  is_ranking_complete_ = false;
  if (binned_cell_count_ < cells_.size()) AddCells(cells_.size());
  if (binned_cell_count_ < quantizer_->GetModel().GetCellCount()) AddCells(kFirstBatchSize);
}

ListSelector::Prediction ListSelector::PredictHits(float threshold) {
  const BandProducts thresholds = band_thresholds_.ComputeProducts(threshold);
  return CallVectorized(instruction_set_, [&] {
    Floats unscanned = 0;
    Floats scanned = 0;
    Floats last = 0;
    for (Bin& bin : bins_) {
      bin.log_probabilities = ComputeLogProbability(bin.mean, bin.deviation, thresholds);
      bin.probabilities = ApproximateProbability(bin.log_probabilities);
      unscanned += bin.probabilities * bin.row_counts;
      scanned += bin.probabilities * bin.scanned_row_counts;
      last += bin.probabilities * bin.last_row_counts;
    }
    return Prediction{SumLanes(unscanned), SumLanes(scanned), SumLanes(last)};
  });
}

bool ListSelector::IsTailLarge(float hit_count) const {
  return binned_cell_count_ < cells_.size() &&
         SumLanes(bins_.front().probabilities * bins_.front().row_counts) >
             kMaxTailShare * hit_count;
}

bool ListSelector::LacksBestRows(const Prediction& prediction,
                                 const SearchProgress& progress) const {
  const bool has_masks = rows_->HasFilter() || rows_->GetNamedFraction() < 1;
  return progress.accepted_fraction < kMinAcceptedFraction ||
         (has_masks && progress.hit_count + 1 <
                           kMinFoundFraction * passing_fraction_ * prediction.scanned_hit_count);
}

bool ListSelector::HasUnexplainedHits(const SearchProgress& progress) {
  const float allowed_count = plan_->parameters.miss_tolerance * progress.hit_count;
  return std::ranges::any_of(progress.levels, [&](const SearchProgress::HitLevel& level) {
    if (level.last_hit_count <= allowed_count) return false;
    const float max_count = kMaxExplainedHitFactor * PredictHits(level.score).last_hit_count;
    return level.last_hit_count > max_count + kMinExcessDeviationCount * std::sqrt(max_count);
  });
}

float ListSelector::EstimateCorrection(const Prediction& prediction,
                                       const SearchProgress& progress) const {
  float correction = (progress.hit_count + 1) / (prediction.scanned_hit_count + 1);
  // The last round's lists are the most like the unscanned ones, but their few hits are noisy.
  const float last_correction = (progress.last_hit_count - std::sqrt(progress.last_hit_count)) /
                                (prediction.last_hit_count + 0.5F);
  if (last_correction > correction) {
    // For a query that is out of distribution, the excess keeps growing with the depth.
    correction =
        last_correction * (plan_->is_out_of_distribution ? last_correction / correction : 1);
  }
  float min_correction = plan_->is_out_of_distribution ? 1 : kMinCorrection;
  // The planner does not know that a long blocklist acts as a filter.
  if (rows_->HasFilter())
    correction *= std::max(plan_->parameters.miss_tolerance / kMaxFilterTolerance, 1.0F);
  if (is_deep_)
    min_correction =
        std::max(kDeepCorrection, plan_->parameters.miss_tolerance / kMaxDeepTolerance);
  return std::max(correction,
                  min_correction * std::max(passing_fraction_,
                                            std::sqrt(kSparseFilterFraction * passing_fraction_)));
}

float ListSelector::GetMinHitCount() const {
  // The misses of all nodes add up, so the sum of their results must not grow with their number.
  const float catalog_fraction = rows_->GetNamedFraction() *
                                 static_cast<float>(rows_->GetRowCount()) /
                                 quantizer_->GetModel().row_count;
  return std::min(is_ranking_complete_ ? kMinHitFraction * required_hit_count_ : kMinHitCount,
                  catalog_fraction * limit_);
}

float ListSelector::GetTolerance(float scanned_row_count) const {
  const auto row_count = static_cast<float>(rows_->GetRowCount());
  // The model has then failed to locate the hits, and the other lists at most double the cost.
  if (is_deep_ && scanned_row_count_ > row_count / 2) return 0;
  return plan_->parameters.GetTolerance(scanned_row_count, row_count, required_hit_count_);
}

[[gnu::always_inline]] inline Integers ListSelector::SelectBands(const Bin& bin, float log_density,
                                                                 float density) const {
  const Integers bands = (bin.log_probabilities >= log_density) & (bin.row_counts > 0);
  const bool is_best = bin.first_cell < kFreeCellCount && &bin != bins_.data();
  if (is_best || bin.scanned_bands != 0 || log_density >= 0) return bands;
  const Floats gains = bands != 0 ? (bin.probabilities - density) * bin.row_counts : 0;
  const bool is_worth_probing =
      SumLanes(gains) >= density * probe_cost_ * static_cast<float>(bin.cell_count);
  return bands & (is_worth_probing || log_density == kMinLogDensity ? -1 : 0);
}

float ListSelector::ChooseDensity(float hit_count, float min_row_count, float max_row_count) const {
  return CallVectorized(instruction_set_, [&] {
    float low = kMinLogDensity;
    float high = kMaxLogDensity;
    for (int step = 0; step < kDensityStepCount; ++step) {
      const float middle = (low + high) / 2;
      const float density = std::exp2(middle);
      Floats row_counts = 0;
      Floats hit_counts = 0;
      for (const Bin& bin : bins_) {
        const Floats counts = SelectBands(bin, middle, density) != 0 ? bin.row_counts : 0;
        row_counts += counts;
        hit_counts += counts * bin.probabilities;
      }
      const float row_count = SumLanes(row_counts);
      const bool is_enough = row_count >= max_row_count ||
                             (row_count >= min_row_count && SumLanes(hit_counts) >= hit_count);
      (is_enough ? low : high) = middle;
    }
    return low;
  });
}

bool ListSelector::SelectBins(float log_density, size_t whole_cell_count) {
  return CallVectorized(instruction_set_, [&] {
    const float density = std::exp2(log_density);
    if (GetLaneBits(SelectBands(bins_.front(), log_density, density)) != 0) return false;
    selected_row_count_ = 0;
    for (Bin& bin : std::span(bins_).subspan(1)) {
      const Integers lanes = bin.first_cell < whole_cell_count
                                 ? bin.row_counts > 0
                                 : SelectBands(bin, log_density, density);
      bin.last_row_counts = lanes != 0 ? bin.row_counts : 0;
      uint32_t bands = GetLaneBits(lanes);
      if (bands == 0) continue;
      // Empty bands join their neighbours.
      bands |= GetLaneBits(bin.row_counts == 0) & ~bin.scanned_bands & (std::bit_floor(bands) - 1);
      bin.row_counts -= bin.last_row_counts;
      bin.scanned_row_counts += bin.last_row_counts;
      selected_row_count_ += SumLanes(bin.last_row_counts);
      if (bin.scanned_bands == 0) probed_cell_count_ += bin.cell_count;
      const uint32_t old_prefix_size = bin.prefix_size;
      if (std::has_single_bit(bin.scanned_bands + 1) &&
          std::has_single_bit(bin.scanned_bands + bands + 1)) {
        bin.prefix_size = std::bit_width(bands);
      }
      bin.scanned_bands |= bands;
      while (bands != 0) {
        const uint32_t first_band = std::countr_zero(bands);
        const uint32_t end_band = first_band + std::countr_one(bands >> first_band);
        selections_.push_back({{&cells_[bin.first_cell], bin.cell_count},
                               first_band,
                               end_band,
                               old_prefix_size,
                               bin.prefix_size});
        lookup_count_ += bin.cell_count * rows_->GetTables().size();
        bands = bands >> end_band << end_band;
      }
    }
    scanned_row_count_ += selected_row_count_;
    return true;
  });
}

std::span<const ListSelector::Selection> ListSelector::SelectLists(const SearchProgress& progress) {
  const SearchParameters& parameters = plan_->parameters;
  // Rows that the model does not describe, such as those of a cluster without its own cell, raise
  // the threshold so far that it predicts no other hit. The search then continues as it would
  // without a threshold, until a round finds no such rows.
  const bool has_unexplained_hits = scanned_row_count_ > 0 && HasUnexplainedHits(progress);
  const bool has_threshold = progress.threshold > kNoThreshold && !has_unexplained_hits;
  const float first_row_count = kMinRowsPerHit * required_hit_count_ / passing_fraction_;
  const float max_row_count =
      std::max({first_row_count, kRoundGrowthFactor * scanned_row_count_,
                std::min(kFirstRoundFraction * parameters.scanned_fraction *
                             static_cast<float>(rows_->GetRowCount()),
                         kMaxFirstRowsPerHit * required_hit_count_ / passing_fraction_)});
  const float min_row_count = has_threshold ? std::max(scanned_row_count_ / 64, 0.01F)
                                            : std::max(first_row_count, scanned_row_count_);
  selections_.clear();
  while (true) {
    Prediction prediction;
    float correction = passing_fraction_;
    float allowed_hit_count = parameters.miss_tolerance * required_hit_count_;
    if (has_threshold) {
      prediction = PredictHits(progress.threshold);
      if (!is_deep_ && LacksBestRows(prediction, progress)) {
        is_deep_ = true;
        ExtendRanking();
        continue;
      }
      correction = EstimateCorrection(prediction, progress);
      const float hit_count = std::max(progress.hit_count, GetMinHitCount());
      allowed_hit_count = GetTolerance(scanned_row_count_) * hit_count;
      const float missed_hit_count = correction * prediction.unscanned_hit_count;
      if (missed_hit_count <= kToleranceSlack * allowed_hit_count) {
        if (!IsTailLarge(allowed_hit_count / correction)) return {};
        AddCells(binned_cell_count_);
        continue;
      }
      // The misses fall about with the square of the rows, and this round's hits will raise the
      // threshold.
      const float growth =
          std::min(std::sqrt(missed_hit_count / allowed_hit_count), 1 + kRoundGrowthFactor);
      allowed_hit_count = GetTolerance(growth * scanned_row_count_) * hit_count *
                          std::min(1 + missed_hit_count / required_hit_count_, 3.0F);
    }
    if (!has_threshold || scanned_row_count_ == 0) {
      const float threshold =
          BisectThreshold(band_thresholds_, bins_, required_hit_count_ / passing_fraction_,
                          [&](float score) { return PredictHits(score).unscanned_hit_count; });
      prediction = PredictHits(has_threshold ? std::max(threshold, progress.threshold) : threshold);
    }
    const float hit_count = prediction.unscanned_hit_count - allowed_hit_count / correction;
    if (!IsTailLarge(
            std::max(allowed_hit_count / correction, prediction.unscanned_hit_count / 4)) &&
        SelectBins(ChooseDensity(hit_count, min_row_count, max_row_count),
                   has_unexplained_hits ? kWholeCellCount : 0))
      return selections_;
    AddCells(binned_cell_count_);
  }
}

}  // namespace lockstep::index
