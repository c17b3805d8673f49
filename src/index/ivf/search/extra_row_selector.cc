#include "index/ivf/search/extra_row_selector.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <iterator>
#include <numbers>

#include "index/ivf/format/long_rows.h"

namespace lockstep::index {
namespace {

// The first round has this many cells, and more until it adds this fraction to the search's cost.
constexpr size_t kMinCellCount = 2;
constexpr float kCellCostFraction = 0.25F;
// A round that finds more than this fraction of the hits is followed by one with as many cells
// again.
constexpr float kMinLastHitFraction = 0.2F;
// The best rows of a band need less than its BandProducts, by this fraction of the query's norm.
constexpr float kProductMargin = 0.1F;
// The first round of long rows adds at most this fraction to the cost, or the minimum.
constexpr float kLongRowCostFraction = 0.25F;
constexpr float kMinLongRowCost = 4000;
// One that has, or is predicted to have, more than this fraction of the hits is followed by one
// with twice the cost.
constexpr float kMinLongRowHitFraction = 0.05F;
// Of checking one long row.
constexpr float kLongRowCheckCost = 4;
// A long row is scanned if its norm lowers the product that it needs by this many standard
// deviations of the query's product with a random direction.
constexpr float kMinProductGain = 0.5F;

// The standard deviation of the cosine of two random directions.
float GetRandomCosine(const IvfModel& model) {
  return 1 / std::sqrt(static_cast<float>(model.dimension));
}

// Returns the highest product of the query with a direction in `cell`. A row with a longer residual
// would be in the outlier cell.
float ComputeMaxProduct(const Quantizer& quantizer, const QueryTerms& query,
                        const CellScores& cell) {
  const float sine =
      std::min(quantizer.GetModel().max_residual_ratio *
                   quantizer.GetCellTable().GetCell(cell.cell).statistics.residual_norm,
               1.0F);
  const float cosine = std::sqrt(1 - sine * sine);
  if (cell.terms.centroid_product >= cosine * query.norm) return query.norm;
  return cosine * cell.terms.centroid_product + sine * cell.terms.residual_weight;
}

// Returns the probability that a direction in `cell` has at least `product` with the query.
float ComputeHitProbability(const CellScores& cell, float product) {
  return std::erfc((product - cell.mean) / (std::numbers::sqrt2_v<float> * cell.deviation)) / 2;
}

}  // namespace

bool ExtraRowSelector::IsNeeded(const IvfModel& model) {
  return model.metric != Metric::kL2 &&
         (model.bands.FindBand(0) > 0 || !model.prior.mean_query.empty());
}

void ExtraRowSelector::StartQuery(const Quantizer& quantizer, const QueryTerms& query,
                                  RowSet& rows) {
  quantizer_ = &quantizer;
  query_ = &query;
  rows_ = &rows;
  stage_ = Stage::kCalibratedLists;
  scanned_ranges_.clear();
  sorted_range_count_ = 0;
}

void ExtraRowSelector::StartRounds(const SearchPlan& plan, std::span<const CellScores> node_ranking,
                                   uint64_t cost) {
  stage_ = Stage::kBestCells;
  calibrated_cost_ = static_cast<float>(cost);
  selected_cell_count_ = 0;
  scored_cells_.clear();
  score_indexes_.resize(
      std::max<size_t>(score_indexes_.size(), quantizer_->GetModel().GetCellCount()));
  ranking_.clear();
  if (!plan.planned_cells.empty()) {
    planned_cells_ = plan.planned_cells;
    std::ranges::sort(planned_cells_, std::greater(), &PlannedCell::centroid_product);
    std::ranges::transform(planned_cells_, std::back_inserter(ranking_), &PlannedCell::cell);
  } else if (plan.parameters.residual_cosine > 0 && !plan.best_cells.empty()) {
    // The node's ranking may lack the best cells, if other nodes have them.
    ranking_ = plan.best_cells;
  } else {
    std::ranges::transform(node_ranking, std::back_inserter(ranking_), &CellScores::cell);
  }
}

void ExtraRowSelector::SortScannedRanges() {
  if (sorted_range_count_ == scanned_ranges_.size()) return;
  std::ranges::sort(scanned_ranges_, {}, &ScannedRange::begin);
  sorted_range_count_ = scanned_ranges_.size();
}

const CellScores& ExtraRowSelector::ScoreCell(uint16_t cell) {
  uint32_t& index = score_indexes_[cell];
  if (index >= scored_cells_.size() || scored_cells_[index].cell != cell) {
    index = scored_cells_.size();
    scored_cells_.push_back({cell});
    const std::span<CellScores> scores = std::span(scored_cells_).last(1);
    ScoreCentroids(instruction_set_, *quantizer_, *query_, scores);
    FitScoreDistributions(*quantizer_, GetRandomCosine(quantizer_->GetModel()), 1, scores);
    ++lookup_count_;
  }
  return scored_cells_[index];
}

float ExtraRowSelector::GetSelectionCost() const {
  return static_cast<float>(scan_cost_ + SearchResult::kLookupCost * lookup_count_);
}

bool ExtraRowSelector::SelectUnscannedRows(size_t table, uint16_t cell, uint32_t begin,
                                           uint32_t end) {
  SortScannedRanges();
  const uint32_t first_row = rows_->GetTables()[table].first_row;
  const bool has_codes = rows_->GetTables()[table].merged != nullptr;
  const size_t range_count = selected_ranges_.size();
  const auto select_rows = [&](uint32_t part_end) {
    if (begin >= part_end) return;
    selected_ranges_.push_back({static_cast<uint16_t>(table), cell,
                                ScoreCell(cell).terms.centroid_product, begin, part_end});
    selected_row_count_ += part_end - begin;
    // A scan reads whole blocks, and rescores every row of a table that has no codes.
    scan_cost_ += has_codes ? part_end - begin + kBlockRowCount
                            : (part_end - begin) * SearchResult::kRescoringCost;
  };
  for (auto scanned =
           std::ranges::upper_bound(scanned_ranges_, first_row + begin, {}, &ScannedRange::end);
       scanned != scanned_ranges_.end() && scanned->begin < first_row + end; ++scanned) {
    select_rows(scanned->begin - first_row);
    begin = scanned->end - first_row;
  }
  select_rows(end);
  return selected_ranges_.size() > range_count;
}

void ExtraRowSelector::SelectBestCells(float threshold, size_t min_cell_count, float max_cost) {
  const BandValues products =
      BandThresholds(quantizer_->GetModel(), *query_).ComputeProducts(threshold).products;
  const std::span<const RowSet::Table> tables = rows_->GetTables();
  while (selected_cell_count_ < ranking_.size() &&
         (selected_cell_count_ < min_cell_count || GetSelectionCost() < max_cost)) {
    const uint16_t cell = ranking_[selected_cell_count_++];
    for (size_t table = 0; table < tables.size(); ++table) {
      const ListDirectory& lists = *tables[table].lists;
      const uint32_t* const offsets = lists.FindOffsets(cell);
      if (offsets == nullptr) continue;
      ++lookup_count_;
      const float max_product =
          ComputeMaxProduct(*quantizer_, *query_, ScoreCell(cell)) + kProductMargin * query_->norm;
      // At a negative threshold, the bands that can have a hit are the last ones.
      for (uint32_t first_band = 0, band = 0; band <= lists.GetBandCount(); ++band) {
        if (band < lists.GetBandCount() && products[band] <= max_product) continue;
        if (first_band < band) SelectUnscannedRows(table, cell, offsets[first_band], offsets[band]);
        first_band = band + 1;
      }
    }
  }
}

void ExtraRowSelector::SelectLongRows(float threshold) {
  const IvfModel& model = quantizer_->GetModel();
  // A row needs a product of this over its norm, plus a term that its band determines.
  const float excess = threshold - query_->alpha * model.prior.threshold;
  predicted_hit_count_ = 0;
  if (excess <= 0) return;
  const float min_gain = kMinProductGain * query_->norm * GetRandomCosine(model);
  const std::span<const RowSet::Table> tables = rows_->GetTables();
  size_t total_count = 0;
  for (const RowSet::Table& table : tables) total_count += table.merged != nullptr ? 1 : 0;
  const float start_cost = GetSelectionCost();
  float check_cost = 0;
  // Each table gets the part of the cost that it has of the long rows.
  size_t count = 0;
  for (size_t table = 0; table < tables.size(); ++table) {
    if (tables[table].merged == nullptr) continue;
    const std::span<const LongRow> rows;
    if (rows.empty()) continue;
    count += rows.size();
    const float end_cost =
        start_cost + long_row_cost_ * static_cast<float>(count) / static_cast<float>(total_count);
    for (const LongRow& row : rows) {
      if (GetSelectionCost() + check_cost >= end_cost) break;
      check_cost += kLongRowCheckCost;
      const float band_norm = model.prior.high_norms[row.list_key % kBandCount];
      const float product = (threshold - query_->alpha * row.terms.bias) / row.terms.norm;
      if (excess / band_norm - excess / row.terms.norm < min_gain || product > query_->norm)
        continue;
      const uint16_t cell = row.list_key / kBandCount;
      if (SelectUnscannedRows(table, cell, row.row, row.row + 1))
        predicted_hit_count_ += ComputeHitProbability(ScoreCell(cell), product);
    }
  }
  lookup_count_ += std::lround(check_cost / SearchResult::kLookupCost);
}

std::span<const TableRange> ExtraRowSelector::SelectRows(const SearchProgress& progress) {
  selected_ranges_.clear();
  selected_row_count_ = lookup_count_ = 0;
  scan_cost_ = 0;
  if (stage_ == Stage::kLongRows) {
    if (std::max(progress.last_hit_count, predicted_hit_count_) >
        kMinLongRowHitFraction * progress.hit_count) {
      long_row_cost_ *= 2;
      SelectLongRows(progress.threshold);
    }
    return selected_ranges_;
  }
  if (selected_cell_count_ == 0) {
    SelectBestCells(progress.threshold, kMinCellCount, kCellCostFraction * calibrated_cost_);
  } else if (progress.last_hit_count > kMinLastHitFraction * progress.hit_count) {
    SelectBestCells(progress.threshold, 2 * selected_cell_count_, 0);
  }
  if (selected_ranges_.empty()) {
    stage_ = Stage::kLongRows;
    long_row_cost_ = std::max(kLongRowCostFraction * calibrated_cost_, kMinLongRowCost);
    SelectLongRows(progress.threshold);
  }
  return selected_ranges_;
}

}  // namespace lockstep::index
