#include "index/ivf/format1/filtered_scan.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "index/filter/passing_rows.h"
#include "index/ivf/format1/hit_model.h"
#include "index/ivf/format1/ivf_index.h"

namespace lockstep::index::format1 {
namespace {

constexpr size_t kWordBitCount = 64;
constexpr size_t kBlockWordCount = 1024;
constexpr size_t kPrefetchDistance = 16;
// The first round serves to find a threshold, so it scans only the denser lists.
constexpr float kFirstRoundLogFactor = 2;
constexpr double kHitCountGrowthFactor = 8;
// Ranking a candidate cell costs about as much as scanning this many rows.
constexpr double kRowsPerCandidateCell = 8;

// Returns the `count` bits from index `first` on. `count` is at most 64, and `bitmap` is not empty.
[[gnu::always_inline]] inline uint64_t ReadBits(std::span<const uint64_t> bitmap, size_t first,
                                                size_t count) {
  const auto get_word = [&](size_t index) { return bitmap[std::min(index, bitmap.size() - 1)]; };
  const __uint128_t words = __uint128_t{get_word(first / kWordBitCount + 1)} << kWordBitCount |
                            get_word(first / kWordBitCount);
  return (words >> first % kWordBitCount) & ((__uint128_t{1} << count) - 1);
}

}  // namespace

void FilteredScan::ScanRows(const SearchQuery& query, const Quantizer& quantizer, const Plan& plan,
                            RowScanner& scanner) {
  query_ = &query;
  quantizer_ = &quantizer;
  scanner_ = &scanner;
  plan_ = &plan;
  const double selectivity = EvaluateFilter();
  if (passing_row_count_ == 0) return;
  if (plan.mode != ScanMode::kExhaustive && ScanBestCells(selectivity)) return;
  scanner.DiscardCandidates();
  ScanAllPassingRows();
}

bool FilteredScan::ScanBestCells(double selectivity) {
  const Effort& effort = plan_->effort;
  scanned_band_counts_.assign(quantizer_->GetCells().size(), 0);
  // `depth` is the number of the catalog's best rows per hit.
  for (double depth = 1 / selectivity; 2 * depth * effort.k < quantizer_->GetRowCount();
       depth *= kHitCountGrowthFactor) {
    CellSearch search = {&plan_->query, static_cast<size_t>(depth * effort.candidate_cell_count)};
    if (kRowsPerCandidateCell * search.cell_count > passing_row_count_) return false;
    quantizer_->GetCellRanker().SearchCells(instruction_set_, {&search, 1});
    std::optional<HitModel> cached_model;
    const auto scan_lists = [&](absl::FunctionRef<float(HitModel&)> fit_model) {
      return ScanProbes(SelectProbes(instruction_set_, *quantizer_, effort.spread_factor, search,
                                     cached_model, fit_model));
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
  const size_t segment_count = query_->segments.size();
  scratch_bitmaps_.resize(std::max(scratch_bitmaps_.size(), segment_count));
  passing_bitmaps_.resize(segment_count);
  passing_row_count_ = 0;
  size_t row_count = 0;
  for (size_t i = 0; i < segment_count; ++i) {
    const Segment& segment = *query_->segments[i];
    passing_row_count_ += FindPassingRows(segment, query_->filter, scratch_bitmaps_[i]);
    passing_bitmaps_[i] = scratch_bitmaps_[i];
    row_count += segment.GetRowCount();
  }
  return static_cast<double>(passing_row_count_) / std::max<size_t>(row_count, 1);
}

bool FilteredScan::ScanProbes(std::span<const Probe> probes) {
  cells_.clear();
  band_ranges_.clear();
  for (const Probe& probe : probes) {
    uint8_t& scanned_count = scanned_band_counts_[probe.cell];
    if (probe.band_count <= scanned_count) continue;
    cells_.push_back(probe.cell);
    band_ranges_.emplace_back(std::exchange(scanned_count, probe.band_count), probe.band_count);
  }
  // Looking up a probe in a segment costs about as much as scanning one row.
  if (cells_.size() * query_->segments.size() > passing_row_count_) return false;
  quantizer_->GetCentroids().ComputeCellTerms(instruction_set_, plan_->query, cells_, cell_terms_);
  const size_t code_size = GetCodeSizeBytes(quantizer_->GetProjection().rank);
  for (size_t segment = 0; segment < query_->segments.size(); ++segment) {
    if (passing_bitmaps_[segment].empty()) continue;
    const auto& index = query_->segments[segment]->GetIndex<IvfIndex>();
    const uint8_t* const codes = index.GetCodes().data();
    CallVectorized(instruction_set_, [&] {
      for (const RowRun& run : FindPassingRuns(index, passing_bitmaps_[segment])) {
        for (uint64_t bits = run.passing_bits; bits != 0; bits &= bits - 1) {
          scanner_->ScanRow(codes + (run.first_row + std::countr_zero(bits)) * code_size,
                            run.cell_term);
        }
      }
    });
  }
  return true;
}

// No branch depends on the bitmap, so its cache misses overlap.
[[gnu::always_inline]] inline std::span<const FilteredScan::RowRun> FilteredScan::FindPassingRuns(
    const IvfIndex& index, std::span<const uint64_t> bitmap) {
  const ListDirectory directory = index.GetDirectory();
  // Each cell has at most one run of fewer than 64 rows.
  runs_.resize(std::max(runs_.size(), cells_.size() + bitmap.size()));
  RowRun* const runs = runs_.data();
  size_t run_count = 0;
  for (size_t i = 0; i < cells_.size(); ++i) {
    directory.PrefetchCell(cells_[std::min(i + kPrefetchDistance, cells_.size() - 1)]);
    const auto [first_band, end_band] = band_ranges_[i];
    auto [row, remaining_count] = directory.FindRows(cells_[i], end_band);
    const uint32_t scanned_count =
        directory.FindRows(cells_[i], std::max(first_band, 1U)).row_count *
        (first_band > 0 ? 1 : 0);
    row += scanned_count;
    remaining_count -= scanned_count;
    do {
      const uint32_t run_length = std::min<uint32_t>(remaining_count, kWordBitCount);
      const uint64_t bits = ReadBits(bitmap, row, run_length);
      runs[run_count] = {bits, row, cell_terms_[i]};
      run_count += bits != 0 ? 1 : 0;
      row += run_length;
      remaining_count -= run_length;
    } while (remaining_count > 0);
  }
  return {runs, run_count};
}

void FilteredScan::ScanAllPassingRows() {
  for (size_t segment = 0; segment < query_->segments.size(); ++segment) {
    const auto& index = query_->segments[segment]->GetIndex<IvfIndex>();
    const std::span<const uint64_t> words = passing_bitmaps_[segment];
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

}  // namespace lockstep::index::format1
