#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/planning/search_parameters.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/selection.h"

namespace lockstep::index {

// Decides whether a row may be a hit, where that is too expensive to ask of every scanned row.
class RowVerifier {
 public:
  virtual ~RowVerifier() = default;
  // Erases the `indexes` whose element of `rows` may be a hit.
  virtual void KeepRejectedRows(std::span<const uint32_t> rows, std::vector<uint32_t>& indexes) = 0;
};

// The refined rows whose upper bound reaches the threshold: the `hit_count`th highest key of a row
// that the verifier accepts. The rows stay in the order of their addition. Not thread-safe.
class CandidateBuffer {
 public:
  explicit CandidateBuffer(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // `verifier` may be null, and outlives the following calls.
  void StartQuery(size_t hit_count, float min_threshold, const SearchParameters& parameters,
                  RowVerifier* verifier);

  // Takes each row's estimate, and the standard deviation of its error.
  void AddRows(std::span<const uint32_t> rows, const float* estimates, const float* errors);

  // Raises the threshold as far as the rows allow, and drops those below it.
  void UpdateThreshold();
  // Drops all rows that the verifier rejects; otherwise only those whose key matters are verified.
  void VerifyAllRows();
  // Erases the rows at `indexes`.
  void EraseRows(std::span<const uint32_t> indexes);

  // Never decreases during a query.
  float GetThreshold() const { return DecodeSortKey(threshold_); }
  size_t GetRequiredHitCount() const { return hit_count_; }
  // The rows whose key reached the threshold at its last update.
  size_t GetHitCount() const { return found_hit_count_; }
  // Of the verified rows; positive.
  float GetAcceptedFraction() const {
    return static_cast<float>(verified_count_ - rejected_count_ + 1) / (verified_count_ + 1);
  }
  std::span<const uint32_t> GetRows() const { return {rows_.data(), size_}; }
  std::span<const SortKey> GetUpperBounds() const { return {upper_bounds_.data(), size_}; }
  std::span<const SortKey> GetKeys() const { return {keys_.data(), size_}; }

 private:
  SortKey FindKeyThreshold(size_t count) const;
  void VerifyBestRows();
  // Verifies the rows from index `begin` on whose key is from `min_key` to `max_key`.
  void VerifyRows(size_t begin, SortKey min_key, SortKey max_key);
  void DropRowsBelowThreshold();

  InstructionSet instruction_set_;
  size_t hit_count_ = 0;
  float upper_bound_offset_ = 0;
  float key_offset_ = 0;
  RowVerifier* verifier_ = nullptr;
  SortKey threshold_ = kLowestKey;
  size_t found_hit_count_ = 0;
  size_t size_ = 0;
  // The size after the last update. Up to it, each row whose key reaches the threshold is verified.
  size_t updated_size_ = 0;
  size_t verified_count_ = 0;
  size_t rejected_count_ = 0;
  std::vector<uint32_t> rows_;
  std::vector<SortKey> upper_bounds_;
  std::vector<SortKey> keys_;
  std::vector<uint32_t> indexes_;
};

}  // namespace lockstep::index
