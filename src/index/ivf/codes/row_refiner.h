#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "index/ivf/codes/list_scanner.h"
#include "index/ivf/codes/scan_kernels.h"

namespace lockstep::index {

// The second stage of a ListScanner: scores the rows that the coarse codes matched by their fine
// codes. Matches are buffered across blocks and lists, so that the fine codes can be prefetched and
// the loops have few unpredictable branches. `Kernel` is from scan_kernels.h, and `layout` is the
// same in all calls up to FinishRefining. Not thread-safe.
class RowRefiner {
 public:
  // Until FinishRefining, all matches are in the arrays of `list` and for one of `ranges`.
  void StartRefining(const CodeList& list, const ScheduledRange* ranges,
                     BlockPrefetcher& prefetcher) {
    prefetcher_ = &prefetcher;
    blocks_ = list.blocks;
    fine_codes_ = list.fine_codes;
    ranges_ = ranges;
  }

  // Has capacity for kTileRangeCount matches, which AcceptMatches then takes.
  BlockMatch* GetFreeMatches() { return &block_matches_[block_match_count_]; }
  // Returns whether RefineMatches must be called now.
  bool AcceptMatches(const BlockMatch* end) {
    block_match_count_ = end - block_matches_.data();
    return block_match_count_ >= kMaxBlockMatchCount;
  }

  // Refines the buffered matches, except for the last few rows, which it prefetches.
  template <typename Kernel>
  [[gnu::always_inline]] void RefineMatches(CodeLayout layout) {
    ExpandMatches<Kernel>(layout);
    while (end_ - begin_ >= kPrefetchDistance + kRefineLaneCount) {
      const size_t count = end_ - begin_ - kPrefetchDistance;
      RefineCandidates<Kernel>(layout, std::min<size_t>(count - count % kRefineLaneCount, 64));
    }
    if (begin_ < kMaxBeginIndex) return;
    std::memmove(candidates_.data(), &candidates_[begin_], (end_ - begin_) * sizeof(uint64_t));
    end_ -= std::exchange(begin_, 0);
  }

  // Follows RefineMatches. Refines the last rows, and returns the number since StartRefining.
  template <typename Kernel>
  [[gnu::always_inline]] size_t FinishRefining(CodeLayout layout) {
    if (end_ > begin_) {
      std::fill_n(&candidates_[end_], kPrefetchDistance + kRefineLaneCount, candidates_[end_ - 1]);
    }
    while (end_ > begin_) RefineCandidates<Kernel>(layout, std::min<size_t>(end_ - begin_, 64));
    begin_ = end_ = 0;
    FlushEstimates();
    return std::exchange(refined_count_, 0);
  }

 private:
  using Quad = ScheduledRange::Quad;

  static constexpr size_t kMaxBlockMatchCount = 16;
  // In candidates.
  static constexpr size_t kPrefetchDistance = 64;
  // The lines of later blocks that are prefetched per candidate.
  static constexpr size_t kPrefetchRate = 2;
  static constexpr size_t kMaxBeginIndex = 256;
  // A ring of this size holds the matches of all buffered candidates.
  static constexpr size_t kMatchCount = 128;
  static_assert(kMatchCount >=
                kMaxBlockMatchCount + kTileRangeCount + kPrefetchDistance + kRefineLaneCount);

  struct Candidate {
    uint32_t slot;
    // Of its Match, in bytes.
    uint32_t match_offset;
  };
  // With `sum` that of its weighted fine code, a row is kept if terms[3] is not negative after
  // adding the products of the other terms with scale * (sum + sum_offset), bias and weight.
  struct alignas(16) Match {
    Quad terms;
    const BlockFactors* factors;
    const int8_t* fine_weights;
    const ScheduledRange* range;
    float sum_offset;
  };

  const Match& GetMatch(Candidate candidate) const {
    return *reinterpret_cast<const Match*>(reinterpret_cast<const char*>(matches_.data()) +
                                           candidate.match_offset);
  }

  Candidate GetCandidate(size_t index) const {
    return std::bit_cast<Candidate>(candidates_[index]);
  }

  template <typename Kernel>
  [[gnu::always_inline]] void ExpandMatches(CodeLayout layout) {
    const size_t old_end = end_;
    uint64_t* output = &candidates_[old_end];
    size_t match_index = next_match_index_;
    for (auto [slots, block, range_index] :
         std::span(block_matches_).first(std::exchange(block_match_count_, 0))) {
      const ScheduledRange& range = ranges_[range_index];
      const auto* const factors =
          reinterpret_cast<const BlockFactors*>(blocks_ + block * layout.GetBlockSizeBytes());
      Quad steps;
      std::memcpy(&steps, factors, sizeof(steps));
      const Quad margins = steps * range.margin_weights;
      Quad terms = steps * range.weights;
      terms[3] = (margins[1] + margins[3]) +
                 (margins[2] + (range.weights[2] * factors->min_weight - range.min_score));
      matches_[match_index] = {terms, factors, range.fine_weights, &range,
                               range.sum_offset + range.sum_margin * factors->fine_error};
      const uint64_t first = match_index * sizeof(Match) << 32 | block * kBlockSlotCount;
      match_index = (match_index + 1) % kMatchCount;
      output = Kernel::ExpandSlots(slots, first, output);
    }
    next_match_index_ = match_index;
    end_ = output - candidates_.data();
    for (size_t i = old_end; i < std::min(end_, begin_ + kPrefetchDistance); ++i) {
      PrefetchFineCode(layout, GetCandidate(i).slot);
    }
  }

  [[gnu::always_inline]] void PrefetchFineCode(CodeLayout layout, size_t slot) const {
    const size_t code_size = layout.GetFineCodeSizeBytes();
    const uint8_t* const code = fine_codes_ + slot * code_size;
    for (size_t i = 0; i < code_size; i += 64) PrefetchLine(code + i);
    if (code_size % 64 != 0) PrefetchLine(code + code_size - 1);
  }

  // Returns lane i of each of the `quads` in column i.
  [[gnu::always_inline]] static std::array<LaneFloats, 4> TransposeQuads(const Quad* quads) {
    LaneFloats rows[4];
#pragma unroll
    for (size_t i = 0; i < 4; ++i) {
      rows[i] = __builtin_shufflevector(quads[i], quads[i + 4], 0, 1, 2, 3, 4, 5, 6, 7);
    }
    const LaneFloats low_01 = __builtin_shufflevector(rows[0], rows[1], 0, 8, 1, 9, 4, 12, 5, 13);
    const LaneFloats low_23 = __builtin_shufflevector(rows[2], rows[3], 0, 8, 1, 9, 4, 12, 5, 13);
    const LaneFloats high_01 =
        __builtin_shufflevector(rows[0], rows[1], 2, 10, 3, 11, 6, 14, 7, 15);
    const LaneFloats high_23 =
        __builtin_shufflevector(rows[2], rows[3], 2, 10, 3, 11, 6, 14, 7, 15);
    return {__builtin_shufflevector(low_01, low_23, 0, 1, 8, 9, 4, 5, 12, 13),
            __builtin_shufflevector(low_01, low_23, 2, 3, 10, 11, 6, 7, 14, 15),
            __builtin_shufflevector(high_01, high_23, 0, 1, 8, 9, 4, 5, 12, 13),
            __builtin_shufflevector(high_01, high_23, 2, 3, 10, 11, 6, 7, 14, 15)};
  }

  // Removes `count` <= 64 candidates, which at least kPrefetchDistance valid ones follow. The first
  // loop has no unpredictable branch, and selects the few rows for the second.
  template <typename Kernel>
  [[gnu::always_inline]] void RefineCandidates(CodeLayout layout, size_t count) {
    const size_t code_size = layout.GetFineCodeSizeBytes();
    const size_t begin = begin_;
    LaneIntegers all_sums[64 / kRefineLaneCount];
    uint64_t kept_lanes = 0;
    const uint8_t* const fine_codes = fine_codes_;
    for (size_t first = 0; first < count; first += kRefineLaneCount) {
      using LaneWords = uint16_t __attribute__((ext_vector_type(kRefineLaneCount)));
      using LaneBytes = uint8_t __attribute__((ext_vector_type(kRefineLaneCount)));
      Quad quads[kRefineLaneCount];
      LaneFloats sum_offsets;
      LaneBytes scales;
      LaneWords terms;
      typename Kernel::Products products[kRefineLaneCount];
      const uint8_t* const prefetched = prefetcher_->TakeLines(kPrefetchRate * kRefineLaneCount);
#pragma unroll
      for (size_t lane = 0; lane < kRefineLaneCount; ++lane) {
        PrefetchFineCode(layout, GetCandidate(begin + first + lane + kPrefetchDistance).slot);
        PrefetchBytes(prefetched + lane * kPrefetchRate * kLineBytes, kPrefetchRate * kLineBytes);
        const Candidate candidate = GetCandidate(begin + first + lane);
        const Match& match = GetMatch(candidate);
        const uint32_t slot = candidate.slot % kBlockSlotCount;
        quads[lane] = match.terms;
        sum_offsets[lane] = match.sum_offset;
        scales[lane] = match.factors->scales[slot];
        terms[lane] = std::bit_cast<uint16_t>(match.factors->terms[GetTermIndex(slot)]);
        Kernel::MultiplyFineCode(fine_codes + candidate.slot * code_size, code_size,
                                 match.fine_weights, products[lane]);
      }
      LaneIntegers& sums = all_sums[first / kRefineLaneCount];
      Kernel::AddProducts(products, sums);
      const auto [scale_steps, bias_steps, weight_steps, excesses] = TransposeQuads(quads);
      const LaneIntegers wide_terms = __builtin_convertvector(terms, LaneIntegers);
      const LaneFloats row_terms =
          bias_steps * __builtin_convertvector(wide_terms & 0xFF, LaneFloats) +
          weight_steps * __builtin_convertvector(wide_terms >> 8, LaneFloats);
      const LaneFloats residual_terms = scale_steps * __builtin_convertvector(scales, LaneFloats) *
                                        (__builtin_convertvector(sums, LaneFloats) + sum_offsets);
      kept_lanes |= uint64_t{GetLaneMask(!(excesses + row_terms + residual_terms < 0))} << first;
    }
    for (kept_lanes &= ~uint64_t{0} >> (64 - count); kept_lanes != 0;
         kept_lanes &= kept_lanes - 1) {
      const size_t i = std::countr_zero(kept_lanes);
      AppendEstimate(GetCandidate(begin + i), reinterpret_cast<const int32_t*>(all_sums)[i]);
    }
    if (estimate_count_ + 64 > estimates_.size()) FlushEstimates();
    begin_ += count;
    refined_count_ += count;
  }

  [[gnu::always_inline]] void AppendEstimate(Candidate candidate, int32_t sum) {
    const Match& match = GetMatch(candidate);
    const ScheduledRange& range = *match.range;
    const BlockFactors& factors = *match.factors;
    const uint32_t slot = candidate.slot % kBlockSlotCount;
    const auto [bias, weight] = factors.terms[GetTermIndex(slot)];
    const float scale = match.terms[0] * factors.scales[slot];
    estimates_[estimate_count_++] = {
        range.estimates,
        {.slot = range.slot_offset + candidate.slot,
         .score = range.weights[1] * factors.min_bias + range.weights[2] * factors.min_weight +
                  (match.terms[1] * bias + match.terms[2] * weight +
                   scale * (static_cast<float>(sum) + range.sum_offset)),
         .error = range.error_factor * (scale * range.error * factors.fine_error +
                                        ScheduledRange::kTermError * (std::abs(match.terms[1]) +
                                                                      std::abs(match.terms[2])))}};
  }

  // The scan evicts the outputs from the caches, so they are written together.
  [[gnu::noinline]] void FlushEstimates() {
    const auto estimates = std::span(estimates_).first(std::exchange(estimate_count_, 0));
    for (const auto& [output, estimate] : estimates) PrefetchLine(output);
    for (const auto& [output, estimate] : estimates) {
      // The next estimates probably fill this line and reach another.
      if (output->capacity() > 0) PrefetchBytes(std::to_address(output->end()), 2 * kLineBytes);
    }
    for (const auto& [output, estimate] : estimates) output->push_back(estimate);
  }

  static constexpr size_t kCandidateCount =
      kMaxBeginIndex + (kMaxBlockMatchCount + kTileRangeCount) * kBlockSlotCount +
      2 * (kPrefetchDistance + kRefineLaneCount) + kExpansionPadding;

  const uint8_t* blocks_ = nullptr;
  const uint8_t* fine_codes_ = nullptr;
  const ScheduledRange* ranges_ = nullptr;
  BlockPrefetcher* prefetcher_ = nullptr;
  size_t block_match_count_ = 0;
  size_t next_match_index_ = 0;
  // Of the buffered candidates.
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t refined_count_ = 0;
  std::array<BlockMatch, kMaxBlockMatchCount + kTileRangeCount> block_matches_ = {};
  std::array<Match, kMatchCount> matches_ = {};
  // Each has the bits of a Candidate.
  std::array<uint64_t, kCandidateCount> candidates_ = {};
  size_t estimate_count_ = 0;
  std::array<std::pair<std::vector<FineEstimate>*, FineEstimate>, 2048> estimates_ = {};
};

}  // namespace lockstep::index
