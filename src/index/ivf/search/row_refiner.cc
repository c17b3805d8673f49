#include "index/ivf/search/row_refiner.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace lockstep::index {
namespace {

// The rows with the highest coarse estimates, this many per hit, hold most of the hits.
constexpr float kBestRowsPerHit = 2;
// These measure the coarse error to about 6%.
constexpr size_t kMinBestRowCount = 128;
// More pending rows than this many per best one are refined before the round ends.
constexpr size_t kMaxPendingRowsPerBestRow = 12;
constexpr size_t kMaxAddedRowCount = 4096;
// Rounding alone makes the coarse error about 3 times the fine one. A sample with less than the
// first consists of nearly equal rows, whose one error says nothing about the others.
constexpr double kMinDeviation = 1.5;
constexpr double kDefaultDeviation = 5;
constexpr double kMaxErrorFactor = 1e6;

size_t GetBestRowCount(const CandidateBuffer& candidates) {
  return std::max(static_cast<size_t>(kBestRowsPerHit * candidates.GetRequiredHitCount() /
                                      candidates.GetAcceptedFraction()),
                  kMinBestRowCount);
}

}  // namespace

void RowRefiner::StartQuery(const QueryCodes& coarse_query, const QueryCodes& fine_query,
                            float deviation_count, CandidateBuffer& candidates) {
  coarse_query_ = &coarse_query;
  fine_query_ = &fine_query;
  deviation_count_ = deviation_count;
  candidates_ = &candidates;
  error_factor_.reset();
  lists_.clear();
  StartRound();
  size_ = added_count_ = refined_count_ = 0;
  max_size_ = kMaxPendingRowsPerBestRow * GetBestRowCount(candidates);
}

void RowRefiner::StartRound() {
  first_round_list_ = lists_.size();
  round_estimates_.clear();
}

size_t RowRefiner::CountRoundHits() const {
  return std::ranges::count_if(round_estimates_, [threshold = candidates_->GetThreshold()](
                                                     float value) { return value >= threshold; });
}

void RowRefiner::ScanBlocks(const FineList& list, const uint8_t* blocks,
                            std::span<const BlockReference> references,
                            PrefetchQueue& prefetch_queue) {
  const auto list_index = static_cast<uint32_t>(lists_.size());
  lists_.push_back(list);
  while (!references.empty()) {
    if (const size_t capacity = size_ + kMaxScannedBlockCount * kBlockRowCount + kSelectionPadding;
        rows_.size() < capacity) {
      rows_.resize(2 * capacity);
      list_indexes_.resize(rows_.size());
      upper_bounds_.resize(rows_.size());
      errors_.resize(rows_.size());
      indexes_.resize(rows_.size());
    }
    const BlockScan scan = {
        .query_codes = coarse_query_,
        .blocks = blocks,
        .references = references.first(std::min(references.size(), kMaxScannedBlockCount)),
        .terms = list.terms,
        .error_factor = error_factor_.value_or(0),
        .threshold = error_factor_.has_value() ? candidates_->GetThreshold()
                                               : std::numeric_limits<float>::lowest(),
        .first_row = list.first_row};
    references = references.subspan(scan.references.size());
    const size_t count = kernel_(
        scan, {&rows_[size_], &upper_bounds_[size_], error_factor_ ? nullptr : &errors_[size_]},
        prefetch_queue);
    std::fill_n(&list_indexes_[size_], count, list_index);
    size_ += count;
    if (size_ >= max_size_) RefineBestRows();
  }
}

void RowRefiner::AddRows(const FineList& list, std::span<const BlockReference> references) {
  const auto list_index = static_cast<uint32_t>(lists_.size());
  lists_.push_back(list);
  while (!references.empty()) {
    const auto part = references.first(std::min(references.size(), kMaxScannedBlockCount));
    references = references.subspan(part.size());
    ReserveSelectedRows(added_count_ + part.size() * kBlockRowCount);
    const size_t count =
        ListBlockRows(instruction_set_, part, list.first_row, &selected_rows_[added_count_]);
    std::fill_n(&selected_list_indexes_[added_count_], count, list_index);
    added_count_ += count;
    if (added_count_ >= kMaxAddedRowCount) RefineAddedRows();
  }
}

void RowRefiner::RefineBestRows() {
  RefineAddedRows();
  candidates_->UpdateThreshold();
  for (size_t factor = 1; size_ > 0; factor *= 2) {
    const size_t count = factor * GetBestRowCount(*candidates_);
    RefinePendingRows(
        FindThreshold(instruction_set_, {upper_bounds_.data(), size_}, count, count / 4));
    if (candidates_->GetHitCount() >= candidates_->GetRequiredHitCount()) break;
  }
  max_size_ = std::max(max_size_, 2 * size_);
}

void RowRefiner::RefineAllRows() {
  RefineRows({rows_.data(), std::exchange(size_, 0)}, list_indexes_.data());
  candidates_->UpdateThreshold();
}

void RowRefiner::RefineAddedRows() {
  RefineRows({selected_rows_.data(), std::exchange(added_count_, 0)},
             selected_list_indexes_.data());
}

void RowRefiner::RefinePendingRows(SortKey min_key) {
  const std::span<SortKey> upper_bounds(upper_bounds_.data(), size_);
  const std::span<const uint32_t> indexes(
      indexes_.data(), SelectKeys(instruction_set_, upper_bounds, min_key, 0, indexes_.data()));
  ReserveSelectedRows(indexes.size());
  for (size_t i = 0; i < indexes.size(); ++i) {
    selected_rows_[i] = rows_[indexes[i]];
    selected_list_indexes_[i] = list_indexes_[indexes[i]];
  }
  RefineRows({selected_rows_.data(), indexes.size()}, selected_list_indexes_.data());
  candidates_->UpdateThreshold();
  // A smaller selection has taken all pending rows.
  if (!error_factor_.has_value() && indexes.size() >= kMinBestRowCount) MeasureError(indexes);
  for (const uint32_t i : indexes) upper_bounds[i] = kLowestKey;
  size_ = CompactByKey(instruction_set_, upper_bounds, EncodeSortKey(candidates_->GetThreshold()),
                       reinterpret_cast<int32_t*>(rows_.data()),
                       reinterpret_cast<int32_t*>(list_indexes_.data()));
}

void RowRefiner::RefineRows(std::span<const uint32_t> rows, const uint32_t* list_indexes) {
  if (rows.empty()) return;
  fine_estimates_.resize(std::max(fine_estimates_.size(), rows.size()));
  fine_errors_.resize(fine_estimates_.size());
  EstimateFineScores(instruction_set_, {fine_query_, lists_.data(), rows, list_indexes},
                     fine_estimates_.data(), fine_errors_.data());
  candidates_->AddRows(rows, fine_estimates_.data(), fine_errors_.data());
  refined_count_ += rows.size();
  if (first_round_list_ == 0) return;
  const float threshold = candidates_->GetThreshold();
  for (size_t i = 0; i < rows.size(); ++i) {
    if (fine_estimates_[i] >= threshold && list_indexes[i] >= first_round_list_)
      round_estimates_.push_back(fine_estimates_[i]);
  }
}

// The error of a least-squares estimate is independent of the estimate, so the best rows are a fair
// sample. Its mean is positive where the dropped components correlate with the others.
void RowRefiner::MeasureError(std::span<const uint32_t> indexes) {
  double weight_sum = std::numeric_limits<double>::min();
  double product_sum = 0;
  double square_sum = 0;
  for (size_t i = 0; i < indexes.size(); ++i) {
    const double error = errors_[indexes[i]];
    const double difference = fine_estimates_[i] - DecodeSortKey(upper_bounds_[indexes[i]]);
    weight_sum += error * error;
    product_sum += error * difference;
    square_sum += difference * difference;
  }
  const double mean = product_sum / weight_sum;
  double deviation = std::sqrt(std::max(square_sum / weight_sum - mean * mean, 0.0));
  if (deviation < kMinDeviation) deviation = kDefaultDeviation;
  // This order of the arguments turns NaN into the maximum.
  const auto factor = static_cast<float>(
      std::min(kMaxErrorFactor, std::max(mean, 0.0) + deviation_count_ * deviation));
  error_factor_ = factor;
  CallVectorized(instruction_set_, [=, size = size_, upper_bounds = upper_bounds_.data(),
                                    errors = errors_.data()] {
    for (size_t i = 0; i < size; ++i) {
      upper_bounds[i] = EncodeSortKey(DecodeSortKey(upper_bounds[i]) + factor * errors[i]);
    }
  });
}

void RowRefiner::ReserveSelectedRows(size_t count) {
  if (selected_rows_.size() >= count + kSelectionPadding) return;
  selected_rows_.resize(2 * (count + kSelectionPadding));
  selected_list_indexes_.resize(selected_rows_.size());
}

}  // namespace lockstep::index
