#include "index/ivf/filtered_scan.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "index/ivf/hit_model.h"
#include "index/ivf/ivf_index.h"
#include "index/ivf/ivf_planner.h"

namespace lockstep::index {
namespace {

constexpr size_t kWordBitCount = 64;
constexpr size_t kBlockWordCount = 1024;
constexpr size_t kPrefetchDistance = 16;
constexpr float kFirstRoundLogFactor = 3;
constexpr double kHitCountGrowthFactor = 8;
// With at most this many passing rows per segment, choosing cells costs more than it saves.
constexpr size_t kMaxUnplannedRowCount = 512;

}  // namespace

void FilteredScan::ScanRows(const SearchQuery& query, const Quantizer& quantizer, const Plan& plan,
                            RowScanner& scanner) {
  query_ = &query;
  quantizer_ = &quantizer;
  scanner_ = &scanner;
  plan_ = &plan;
  const double selectivity = EvaluateFilter();
  if (plan.mode == ScanMode::kExhaustive ||
      remaining_row_count_ <= kMaxUnplannedRowCount * query.segments.size() ||
      !ScanBestCells(selectivity)) {
    ScanRemainingRows();
  }
}

bool FilteredScan::ScanBestCells(double selectivity) {
  // The first round serves to find a threshold, so it scans only the densest lists.
  Plan first_round = {.effort = plan_->effort, .query = plan_->query};
  first_round.effort.log_tolerance =
      std::min(plan_->effort.log_tolerance + kFirstRoundLogFactor, 0.0F);
  // A limit below k includes a margin of rows that are unlikely to be hits.
  const size_t required_count =
      (query_->limit < plan_->effort.k ? kMinLimitUse : 1) * query_->limit + 1;
  for (double hit_count = plan_->effort.k / selectivity; 2 * hit_count < quantizer_->GetRowCount();
       hit_count *= kHitCountGrowthFactor) {
    first_round.effort.k = hit_count;
    first_round.effort.candidate_cell_count =
        plan_->effort.candidate_cell_count * std::sqrt(hit_count / plan_->effort.k);
    ChooseProbes(instruction_set_, *quantizer_, {&first_round, 1});
    if (!ScanProbes(first_round.probes)) return false;
    const std::span<const EstimatedRow> candidates = scanner_->SelectCandidates();
    if (candidates.size() <= query_->limit) continue;
    std::vector<SortKey> keys(candidates.size());
    std::ranges::transform(candidates, keys.begin(), &EstimatedRow::key);
    const float threshold = DecodeSortKey(FindThreshold(instruction_set_, keys, required_count, 0));
    return ScanProbes(FindProbesAbove(threshold, 2 * first_round.effort.candidate_cell_count));
  }
  return false;
}

std::vector<Probe> FilteredScan::FindProbesAbove(float threshold, size_t cell_count) const {
  CellSearch search = {&plan_->query, cell_count};
  quantizer_->GetCellRanker().SearchCells(instruction_set_, {&search, 1});
  return SelectProbes(instruction_set_, *quantizer_, plan_->effort.spread_factor, search,
                      [&](HitModel& model) {
                        model.SetThreshold(threshold);
                        return plan_->effort.log_filter_density;
                      });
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
  if (remaining_row_count_ == 0) return;
  cells_.resize(quantizer_->GetCells().size());
  std::iota(cells_.begin(), cells_.end(), 0);
  quantizer_->GetCentroids().ComputeCellTerms(instruction_set_, plan_->query, cells_, cell_terms_);
  const size_t code_size = GetCodeSizeBytes(quantizer_->GetProjection().rank);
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
      for (const uint32_t row : rows_) {
        scanner_->ScanRow(&index.GetCodes()[row * code_size],
                          cell_terms_[index.GetRowCells()[row]]);
      }
    }
  }
}

}  // namespace lockstep::index
