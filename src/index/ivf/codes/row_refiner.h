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

// What refining needs of a range.
struct RefinedRange {
  // The lanes are those of BlockFactors' first four floats, and of RowRefiner::Match::terms.
  using Quad = float __attribute__((ext_vector_type(4)));

  // The rounding of the query's weights, and what the encoder leaves of a fine code's error along
  // the center, as a fraction of the variance for a query that is orthogonal to the center.
  static constexpr float kCenterErrorVariance = 0.04F;
  // The standard deviation of a bias or a weight, in steps.
  static constexpr float kTermError = 0.29F;

  // `center_product` and `squared_sine` relate the range's query to the unit center of its list.
  [[gnu::always_inline]] void PrepareRange(const ScanRange& range, float center_product,
                                           float squared_sine) {
    const QueryTables& tables = *range.tables;
    const float term_margin = kTermError * range.fine_margin;
    weights = {tables.fine_unit, tables.alpha, center_product, tables.alpha};
    margin_weights = {0, term_margin * std::abs(tables.alpha),
                      term_margin * std::abs(center_product), tables.alpha};
    fine_weights = tables.GetFineWeights();
    estimates = range.estimates;
    error = tables.fine_error * std::sqrt(squared_sine + kCenterErrorVariance);
    sum_offset = tables.fine_offset;
    sum_margin = range.fine_margin * error;
    min_score = range.min_score;
  }

  Quad weights;
  Quad margin_weights;
  const int8_t* fine_weights;
  std::vector<FineEstimate>* estimates;
  // In units of the sum of the weighted codes; `error` and `sum_margin` per norm of a code's error.
  float error;
  float sum_offset;
  float sum_margin;
  float min_score;
};

// The second stage of a ListScanner: scores the rows that the coarse codes matched by their fine
// codes. Matches are buffered across blocks and lists, so that the fine codes can be prefetched and
// the loops have few unpredictable branches. `Kernel` is from scan_kernels.h, and `layout` is the
// same in all calls up to FinishRefining. Not thread-safe.
class RowRefiner {
 public:
  // The slots of a block that the coarse codes matched for a range.
  struct BlockMatch {
    uint64_t slots;
    uint32_t block;
    uint32_t range_index;
  };

  // Until FinishRefining, all matches are in the arrays of `list` and for one of `ranges`.
  void StartRefining(const CodeList& list, const RefinedRange* ranges) {
    blocks_ = list.blocks;
    fine_codes_ = list.fine_codes;
    ranges_ = ranges;
  }

  // Has room for kTileRangeCount matches, which AcceptMatches then takes.
  BlockMatch* GetFreeMatches() { return &block_matches_[block_match_count_]; }
  // Returns whether RefineMatches must be called now.
  bool AcceptMatches(const BlockMatch* end) {
    block_match_count_ = end - block_matches_.data();
    return block_match_count_ >= kMaxBlockMatchCount;
  }

  // Refines the buffered matches, except for the last few rows, which it prefetches.
  template <typename Kernel>
  [[gnu::always_inline]] void RefineMatches(CodeLayout layout) {
    ExpandMatches(layout);
    if (candidate_count_ < kPrefetchDistance + kRefineLaneCount) return;
    const size_t count =
        (candidate_count_ - kPrefetchDistance) / kRefineLaneCount * kRefineLaneCount;
    RefineCandidates<Kernel>(layout, count);
    candidate_count_ -= count;
    std::memmove(candidates_.data(), &candidates_[count], candidate_count_ * sizeof(Candidate));
  }

  // Follows RefineMatches. Refines the last rows, and returns the number since StartRefining.
  template <typename Kernel>
  [[gnu::always_inline]] size_t FinishRefining(CodeLayout layout) {
    if (candidate_count_ > 0) {
      std::fill_n(&candidates_[candidate_count_], kPrefetchDistance + kRefineLaneCount,
                  candidates_[candidate_count_ - 1]);
      RefineCandidates<Kernel>(layout, std::exchange(candidate_count_, 0));
    }
    return std::exchange(refined_count_, 0);
  }

 private:
  using Quad = RefinedRange::Quad;

  static constexpr size_t kMaxBlockMatchCount = 128;
  // In candidates.
  static constexpr size_t kPrefetchDistance = 96;
  // A ring of this size holds the matches of all buffered candidates.
  static constexpr size_t kMatchCount = 512;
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
    const RefinedRange* range;
    float sum_offset;
  };

  const Match& GetMatch(Candidate candidate) const {
    return *reinterpret_cast<const Match*>(reinterpret_cast<const char*>(matches_.data()) +
                                           candidate.match_offset);
  }

  [[gnu::always_inline]] void ExpandMatches(CodeLayout layout) {
    constexpr size_t kStep = 6;
    const size_t old_count = candidate_count_;
    Candidate* output = &candidates_[old_count];
    size_t match_index = next_match_index_;
    for (auto [slots, block, range_index] :
         std::span(block_matches_).first(std::exchange(block_match_count_, 0))) {
      const RefinedRange& range = ranges_[range_index];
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
      Candidate* const end = output + std::popcount(slots);
      do {
#pragma unroll
        for (size_t i = 0; i < kStep; ++i) {
          output[i] = std::bit_cast<Candidate>(first + std::countr_zero(slots));
          slots &= slots - 1;
        }
        output += kStep;
      } while (output < end);
      output = end;
    }
    next_match_index_ = match_index;
    candidate_count_ = output - candidates_.data();
    for (size_t i = old_count; i < std::min(candidate_count_, kPrefetchDistance); ++i) {
      PrefetchFineCode(layout, candidates_[i].slot);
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

  // The first `count` candidates are followed by at least kPrefetchDistance valid ones. The first
  // loop has no unpredictable branch, and selects the few rows for the second.
  template <typename Kernel>
  [[gnu::always_inline]] void RefineCandidates(CodeLayout layout, size_t count) {
    const size_t code_size = layout.GetFineCodeSizeBytes();
    const size_t chunk_count = (code_size + kFineChunkBytes - 1) / kFineChunkBytes;
    const uint8_t* const fine_codes = fine_codes_;
    for (size_t first = 0; first < count; first += kRefineLaneCount) {
      using LaneWords = uint16_t __attribute__((ext_vector_type(kRefineLaneCount)));
      using LaneBytes = uint8_t __attribute__((ext_vector_type(kRefineLaneCount)));
      Quad quads[kRefineLaneCount];
      LaneFloats sum_offsets;
      LaneBytes scales;
      LaneWords terms;
      LaneIntegers products[kRefineLaneCount];
#pragma unroll
      for (size_t lane = 0; lane < kRefineLaneCount; ++lane) {
        PrefetchFineCode(layout, candidates_[first + lane + kPrefetchDistance].slot);
        const Candidate candidate = candidates_[first + lane];
        const Match& match = GetMatch(candidate);
        const uint32_t slot = candidate.slot % kBlockSlotCount;
        quads[lane] = match.terms;
        sum_offsets[lane] = match.sum_offset;
        scales[lane] = match.factors->scales[slot];
        terms[lane] = std::bit_cast<uint16_t>(match.factors->terms[GetTermIndex(slot)]);
        Kernel::MultiplyFineCode(fine_codes + candidate.slot * code_size, match.fine_weights,
                                 chunk_count, products[lane]);
      }
      LaneIntegers& sums = sums_[first / kRefineLaneCount];
      Kernel::AddLanes(products, sums);
      const auto [scale_steps, bias_steps, weight_steps, excesses] = TransposeQuads(quads);
      const LaneIntegers wide_terms = __builtin_convertvector(terms, LaneIntegers);
      const LaneFloats row_terms =
          bias_steps * __builtin_convertvector(wide_terms & 0xFF, LaneFloats) +
          weight_steps * __builtin_convertvector(wide_terms >> 8, LaneFloats);
      const LaneFloats residual_terms = scale_steps * __builtin_convertvector(scales, LaneFloats) *
                                        (__builtin_convertvector(sums, LaneFloats) + sum_offsets);
      kept_lanes_[first / kRefineLaneCount] =
          ~GetLaneMask(excesses + row_terms + residual_terms < 0);
    }
    for (size_t first = 0; first < count; first += 64) {
      uint64_t bits;
      std::memcpy(&bits, &kept_lanes_[first / kRefineLaneCount], sizeof(bits));
      bits &= ~uint64_t{0} >> (64 - std::min<size_t>(count - first, 64));
      for (; bits != 0; bits &= bits - 1) {
        const size_t i = first + std::countr_zero(bits);
        AppendEstimate(candidates_[i], sums_[i / kRefineLaneCount][i % kRefineLaneCount]);
      }
    }
    refined_count_ += count;
  }

  [[gnu::always_inline]] void AppendEstimate(Candidate candidate, int32_t sum) const {
    const Match& match = GetMatch(candidate);
    const RefinedRange& range = *match.range;
    const BlockFactors& factors = *match.factors;
    const uint32_t slot = candidate.slot % kBlockSlotCount;
    const auto [bias, weight] = factors.terms[GetTermIndex(slot)];
    const float scale = match.terms[0] * factors.scales[slot];
    range.estimates->push_back(
        {.slot = candidate.slot,
         .score = range.weights[1] * factors.min_bias + range.weights[2] * factors.min_weight +
                  (match.terms[1] * bias + match.terms[2] * weight +
                   scale * (static_cast<float>(sum) + range.sum_offset)),
         .error =
             scale * range.error * factors.fine_error +
             RefinedRange::kTermError * (std::abs(match.terms[1]) + std::abs(match.terms[2]))});
  }

  static constexpr size_t kCandidateCount =
      (kMaxBlockMatchCount + kTileRangeCount) * kBlockSlotCount +
      2 * (kPrefetchDistance + kRefineLaneCount);

  const uint8_t* blocks_ = nullptr;
  const uint8_t* fine_codes_ = nullptr;
  const RefinedRange* ranges_ = nullptr;
  size_t block_match_count_ = 0;
  size_t next_match_index_ = 0;
  size_t candidate_count_ = 0;
  size_t refined_count_ = 0;
  std::array<BlockMatch, kMaxBlockMatchCount + kTileRangeCount> block_matches_ = {};
  std::array<Match, kMatchCount> matches_ = {};
  std::array<Candidate, kCandidateCount> candidates_ = {};
  // By kRefineLaneCount candidates.
  std::array<LaneIntegers, kCandidateCount / kRefineLaneCount> sums_ = {};
  std::array<uint8_t, kCandidateCount / kRefineLaneCount> kept_lanes_ = {};
};

}  // namespace lockstep::index
