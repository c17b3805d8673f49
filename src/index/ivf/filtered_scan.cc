#include "index/ivf/filtered_scan.h"

#include <algorithm>
#include <bit>

#include "index/ivf/hit_model.h"
#include "index/ivf/ivf_index.h"

namespace lockstep::index {
namespace {

constexpr size_t kWordBitCount = 64;
constexpr size_t kBlockWordCount = 1024;
constexpr size_t kPrefetchDistance = 16;
// The first round serves to find a threshold, so it scans only the denser lists.
constexpr float kFirstRoundLogFactor = 2;
constexpr double kHitCountGrowthFactor = 8;
// Ranking a candidate cell costs about as much as scanning this many rows.
constexpr double kRowsPerCandidateCell = 8;

}  // namespace

void FilteredScan::ScanRows(const SearchQuery& query, const Quantizer& quantizer, const Plan& plan,
                            RowScanner& scanner) {
  query_ = &query;
  quantizer_ = &quantizer;
  scanner_ = &scanner;
  plan_ = &plan;
  const double selectivity = EvaluateFilter();
  if (remaining_row_count_ == 0) return;
  if (plan.mode == ScanMode::kExhaustive || !ScanBestCells(selectivity)) ScanRemainingRows();
}

bool FilteredScan::ScanBestCells(double selectivity) {
  const Effort& effort = plan_->effort;
  // `depth` is the number of the catalog's best rows per hit.
  for (double depth = 1 / selectivity; 2 * depth * effort.k < quantizer_->GetRowCount();
       depth *= kHitCountGrowthFactor) {
    CellSearch search = {&plan_->query, static_cast<size_t>(depth * effort.candidate_cell_count)};
    if (kRowsPerCandidateCell * search.cell_count > remaining_row_count_) return false;
    quantizer_->GetCellRanker().SearchCells(instruction_set_, {&search, 1});
    const auto scan_lists = [&](absl::FunctionRef<float(HitModel&)> fit_model) {
      return ScanProbes(
          SelectProbes(instruction_set_, *quantizer_, effort.spread_factor, search, fit_model));
    };
    const auto fit_to_depth = [&](HitModel& model) {
      model.FitThreshold(depth * effort.k);
      return effort.log_filter_density + kFirstRoundLogFactor;
    };
    if (!scan_lists(fit_to_depth)) return false;
    const std::optional<float> threshold = FindHitThreshold();
    if (!threshold.has_value()) continue;
    return scan_lists([&](HitModel& model) {
      model.SetThreshold(*threshold);
      return effort.log_filter_density;
    });
  }
  return false;
}

std::optional<float> FilteredScan::FindHitThreshold() {
  const std::span<const EstimatedRow> candidates = scanner_->SelectCandidates();
  if (candidates.size() <= query_->limit) return std::nullopt;
  std::vector<SortKey> keys(candidates.size());
  std::ranges::transform(candidates, keys.begin(), &EstimatedRow::key);
  const size_t hit_count = (query_->limit < plan_->effort.k ? kMinLimitUse : 1) * query_->limit + 1;
  return DecodeSortKey(FindThreshold(instruction_set_, keys, hit_count, 0));
}

double FilteredScan::EvaluateFilter() {
  const TagFilter no_filter;
  const TagFilter& filter = query_->filter != nullptr ? *query_->filter : no_filter;
  remaining_rows_.resize(std::max(remaining_rows_.size(), query_->segments.size()));
  remaining_row_count_ = 0;
  size_t row_count = 0;
  for (size_t i = 0; i < query_->segments.size(); ++i) {
    remaining_row_count_ +=
        query_->segments[i]->GetTags().EvaluateFilter(filter, remaining_rows_[i]);
    row_count += query_->segments[i]->GetRowCount();
  }
  return static_cast<double>(remaining_row_count_) / std::max<size_t>(row_count, 1);
}

bool FilteredScan::ScanProbes(std::span<const Probe> probes) {
  // Looking up a probe in a segment costs about as much as scanning one row.
  if (probes.size() * query_->segments.size() > remaining_row_count_) return false;
  cells_.resize(probes.size());
  std::ranges::transform(probes, cells_.begin(), &Probe::cell);
  quantizer_->GetCentroids().ComputeCellTerms(instruction_set_, plan_->query, cells_, cell_terms_);
  const size_t code_size = GetCodeSizeBytes(quantizer_->GetProjection().rank);
  for (size_t segment = 0; segment < query_->segments.size(); ++segment) {
    const auto& index = query_->segments[segment]->GetIndex<IvfIndex>();
    const ListDirectory directory = index.GetDirectory();
    for (size_t i = 0; i < probes.size(); ++i) {
      directory.PrefetchCell(probes[std::min(i + kPrefetchDistance, probes.size() - 1)].cell);
      const RowRange range = directory.FindRows(probes[i].cell, probes[i].band_count);
      for (size_t row = range.begin, end = row + range.row_count; row < end;) {
        const size_t count = std::min(end - row, kWordBitCount - row % kWordBitCount);
        uint64_t& word = remaining_rows_[segment][row / kWordBitCount];
        uint64_t bits = (word >> row % kWordBitCount) & (~uint64_t{0} >> (kWordBitCount - count));
        word ^= bits << row % kWordBitCount;
        for (; bits != 0; bits &= bits - 1, --remaining_row_count_) {
          scanner_->ScanRow(&index.GetCodes()[(row + std::countr_zero(bits)) * code_size],
                            cell_terms_[i]);
        }
        row += count;
      }
    }
  }
  return true;
}

void FilteredScan::ScanRemainingRows() {
  for (size_t segment = 0; segment < query_->segments.size(); ++segment) {
    const auto& index = query_->segments[segment]->GetIndex<IvfIndex>();
    const std::vector<uint64_t>& words = remaining_rows_[segment];
    for (size_t first = 0; first < words.size(); first += kBlockWordCount) {
      // Listing the rows of a block first lets the reads of their cells overlap.
      rows_.clear();
      for (size_t i = first; i < std::min(first + kBlockWordCount, words.size()); ++i) {
        for (uint64_t bits = words[i]; bits != 0; bits &= bits - 1) {
          rows_.push_back(i * kWordBitCount + std::countr_zero(bits));
          __builtin_prefetch(&index.GetRowCells()[rows_.back()]);
        }
      }
      if (!rows_.empty()) ScanListedRows(index);
    }
  }
}

void FilteredScan::ScanListedRows(const IvfIndex& index) {
  // The rows of one cell are adjacent, and share the computation of its term.
  const std::span<const uint16_t> row_cells = index.GetRowCells();
  cells_.resize(rows_.size());
  std::ranges::transform(rows_, cells_.begin(), [&](uint32_t row) { return row_cells[row]; });
  cells_.erase(std::ranges::unique(cells_).begin(), cells_.end());
  quantizer_->GetCentroids().ComputeCellTerms(instruction_set_, plan_->query, cells_, cell_terms_);
  const size_t code_size = GetCodeSizeBytes(quantizer_->GetProjection().rank);
  size_t i = 0;
  for (const uint32_t row : rows_) {
    i += row_cells[row] != cells_[i] ? 1 : 0;
    scanner_->ScanRow(&index.GetCodes()[row * code_size], cell_terms_[i]);
  }
}

}  // namespace lockstep::index
