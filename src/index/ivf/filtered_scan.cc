#include "index/ivf/filtered_scan.h"

#include <algorithm>
#include <bit>

#include "index/ivf/hit_model.h"
#include "index/ivf/ivf_index.h"
#include "index/ivf/ivf_planner.h"

namespace lockstep::index {
namespace {

constexpr size_t kWordBitCount = 64;
constexpr size_t kPrefetchDistance = 16;
constexpr double kHitCountGrowthFactor = 8;
// With at most this many passing rows per segment, choosing cells costs more than it saves.
constexpr size_t kMaxUnplannedRowCount = 512;

}  // namespace

void FilteredScan::ScanRows(const SearchQuery& query, const Quantizer& quantizer, const Plan& plan,
                            RowScanner& scanner) {
  query_ = &query;
  quantizer_ = &quantizer;
  scanner_ = &scanner;
  const double selectivity = EvaluateFilter();
  if (remaining_row_count_ == 0) return;
  all_cells_.query = &plan.query;
  all_cells_.cell_count = quantizer.GetCells().size();
  SearchCells(instruction_set_, quantizer, {&all_cells_, 1});
  cell_terms_.resize(all_cells_.cell_count);
  for (size_t cell = 0; cell < cell_terms_.size(); ++cell) {
    cell_terms_[cell] = ComputeCellTerm(quantizer, plan.query, cell, all_cells_.products[cell]);
  }
  if (plan.mode == ScanMode::kExhaustive ||
      remaining_row_count_ <= kMaxUnplannedRowCount * query.segments.size()) {
    ScanRemainingRows();
    return;
  }
  Plan first_round = {.effort = plan.effort, .query = plan.query};
  const size_t required_count = size_t{query.limit} + 1;
  for (double hit_count = plan.effort.k / selectivity; 2 * hit_count < quantizer.GetRowCount();
       hit_count *= kHitCountGrowthFactor) {
    first_round.effort.k = hit_count;
    // Only the densest lists: this round serves to find a threshold.
    first_round.effort.log_tolerance = 0;
    ChooseProbes(instruction_set_, quantizer, {&first_round, 1});
    if (!ScanProbes(first_round.probes)) break;
    const std::span<const EstimatedRow> candidates = scanner.SelectCandidates();
    if (candidates.size() < required_count) continue;
    std::vector<SortKey> keys(candidates.size());
    std::ranges::transform(candidates, keys.begin(), &EstimatedRow::key);
    HitModel model(instruction_set_, quantizer, all_cells_, plan.effort.spread_factor);
    model.SetThreshold(DecodeSortKey(FindThreshold(instruction_set_, keys, required_count, 0)));
    if (!ScanProbes(model.GetProbes(plan.effort.log_filter_density))) break;
    return;
  }
  ScanRemainingRows();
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
  const size_t band_count = quantizer_->GetBands().size();
  const size_t code_size = GetCodeSizeBytes(quantizer_->GetProjection().rank);
  for (size_t segment = 0; segment < query_->segments.size(); ++segment) {
    const auto& index = query_->segments[segment]->GetIndex<IvfIndex>();
    const std::span<const uint32_t> offsets = index.GetListOffsets();
    for (size_t i = 0; i < probes.size(); ++i) {
      const Probe& later = probes[std::min(i + kPrefetchDistance, probes.size() - 1)];
      __builtin_prefetch(&offsets[later.cell * band_count]);
      const size_t end = offsets[probes[i].cell * band_count + probes[i].band_count];
      for (size_t row = offsets[probes[i].cell * band_count]; row < end;) {
        const size_t count = std::min(end - row, kWordBitCount - row % kWordBitCount);
        uint64_t& word = remaining_rows_[segment][row / kWordBitCount];
        uint64_t bits = (word >> row % kWordBitCount) & (~uint64_t{0} >> (kWordBitCount - count));
        word ^= bits << row % kWordBitCount;
        for (; bits != 0; bits &= bits - 1, --remaining_row_count_) {
          scanner_->ScanRow(&index.GetCodes()[(row + std::countr_zero(bits)) * code_size],
                            cell_terms_[probes[i].cell]);
        }
        row += count;
      }
    }
  }
  return true;
}

void FilteredScan::ScanRemainingRows() {
  const size_t code_size = GetCodeSizeBytes(quantizer_->GetProjection().rank);
  for (size_t segment = 0; segment < query_->segments.size(); ++segment) {
    const auto& index = query_->segments[segment]->GetIndex<IvfIndex>();
    const std::vector<uint64_t>& words = remaining_rows_[segment];
    for (size_t i = 0; i < words.size(); ++i) {
      for (uint64_t bits = words[i]; bits != 0; bits &= bits - 1) {
        const size_t row = i * kWordBitCount + std::countr_zero(bits);
        scanner_->ScanRow(&index.GetCodes()[row * code_size],
                          cell_terms_[index.GetRowCells()[row]]);
      }
    }
  }
}

}  // namespace lockstep::index
