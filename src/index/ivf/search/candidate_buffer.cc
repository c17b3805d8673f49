#include "index/ivf/search/candidate_buffer.h"

#include <algorithm>
#include <limits>

namespace lockstep::index {
namespace {

constexpr SortKey kHighestKey = std::numeric_limits<SortKey>::max();

}  // namespace

void CandidateBuffer::StartQuery(size_t hit_count, float min_threshold,
                                 const SearchParameters& parameters, RowVerifier* verifier) {
  upper_bound_offset_ = parameters.upper_bound_offset;
  key_offset_ = parameters.key_offset;
  hit_count_ = hit_count;
  verifier_ = verifier;
  threshold_ = EncodeSortKey(min_threshold);
  found_hit_count_ = size_ = updated_size_ = verified_count_ = rejected_count_ = 0;
}

void CandidateBuffer::AddRows(std::span<const uint32_t> rows, const float* estimates,
                              const float* errors) {
  if (const size_t capacity = size_ + rows.size() + kSelectionPadding; rows_.size() < capacity) {
    rows_.resize(2 * capacity);
    upper_bounds_.resize(rows_.size());
    keys_.resize(rows_.size());
  }
  std::ranges::copy(rows, &rows_[size_]);
  CallVectorized(instruction_set_, [=, upper_bounds = &upper_bounds_[size_], keys = &keys_[size_],
                                    upper_offset = upper_bound_offset_, offset = key_offset_] {
    for (size_t i = 0; i < rows.size(); ++i) {
      upper_bounds[i] = EncodeSortKey(estimates[i] + upper_offset * errors[i]);
      keys[i] = EncodeSortKey(estimates[i] + offset * errors[i]);
    }
  });
  size_ += CompactByKey(instruction_set_, {&upper_bounds_[size_], rows.size()}, threshold_,
                        reinterpret_cast<int32_t*>(&rows_[size_]), &keys_[size_]);
  // An update takes time in proportion to the size.
  if (size_ >= 2 * std::max(updated_size_, 2 * hit_count_) + 256) UpdateThreshold();
}

SortKey CandidateBuffer::FindKeyThreshold(size_t count) const {
  if (size_ < count) return threshold_;
  return FindThreshold(instruction_set_, GetKeys(), count, count / 32, threshold_);
}

void CandidateBuffer::UpdateThreshold() {
  if (size_ == updated_size_) return;
  if (verifier_ != nullptr) VerifyBestRows();
  threshold_ = FindKeyThreshold(hit_count_);
  found_hit_count_ = CountKeys(instruction_set_, GetKeys(), threshold_);
  DropRowsBelowThreshold();
  updated_size_ = size_;
}

void CandidateBuffer::VerifyBestRows() {
  // The threshold that UpdateThreshold finds may be this much lower than the exact one.
  const size_t required_count = hit_count_ + hit_count_ / 32;
  SortKey max_key = kHighestKey;
  for (size_t count = required_count;; count += count / 2 + 1) {
    const SortKey min_key = FindKeyThreshold(count);
    if (min_key > max_key) continue;
    VerifyRows(updated_size_, min_key, max_key);
    if (min_key == threshold_ ||
        CountKeys(instruction_set_, GetKeys(), min_key) >= required_count) {
      return;
    }
    max_key = min_key - 1;
  }
}

void CandidateBuffer::VerifyAllRows() {
  UpdateThreshold();
  if (verifier_ == nullptr) return;
  VerifyRows(0, kLowestKey, threshold_ - 1);
  DropRowsBelowThreshold();
  updated_size_ = size_;
}

void CandidateBuffer::VerifyRows(size_t begin, SortKey min_key, SortKey max_key) {
  indexes_.resize(size_ - begin + kSelectionPadding);
  indexes_.resize(
      SelectKeys(instruction_set_, GetKeys().subspan(begin), min_key, begin, indexes_.data()));
  if (max_key != kHighestKey)
    std::erase_if(indexes_, [&](uint32_t i) { return keys_[i] > max_key; });
  verified_count_ += indexes_.size();
  verifier_->KeepRejectedRows(GetRows(), indexes_);
  rejected_count_ += indexes_.size();
  for (const uint32_t i : indexes_) keys_[i] = upper_bounds_[i] = kLowestKey;
}

void CandidateBuffer::EraseRows(std::span<const uint32_t> indexes) {
  for (const uint32_t i : indexes) upper_bounds_[i] = kLowestKey;
  DropRowsBelowThreshold();
  updated_size_ = size_;
}

void CandidateBuffer::DropRowsBelowThreshold() {
  size_ = CompactByKey(instruction_set_, {upper_bounds_.data(), size_}, threshold_,
                       reinterpret_cast<int32_t*>(rows_.data()), keys_.data());
}

}  // namespace lockstep::index
