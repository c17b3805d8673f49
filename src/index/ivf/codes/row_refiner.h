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
// the loops have no unpredictable branches. Not thread-safe.
class RowRefiner {
 public:
  // All `ranges` that get matches before FinishRefining are in lists with `layout`.
  void StartRefining(CodeLayout layout, std::span<const ScanRange> ranges) {
    layout_ = layout;
    ranges_ = ranges;
    if (terms_.size() < ranges.size()) terms_.resize(ranges.size());
    inverse_root_dimension_ = 1 / std::sqrt(static_cast<float>(layout.dimension));
  }

  // Precedes the matches of the range with `index`. `center_product` and `squared_sine` relate its
  // query to the unit center of `list`.
  [[gnu::always_inline]] void PrepareRange(uint32_t index, const CodeList& list,
                                           float center_product, float squared_sine) {
    const ScanRange& range = ranges_[index];
    const QueryTables& tables = *range.tables;
    const float error =
        tables.norm * inverse_root_dimension_ * std::sqrt(squared_sine + kCenterErrorVariance);
    const float term_margin = kTermError * range.fine_margin;
    terms_[index] = {.weights = {tables.fine_unit, tables.alpha, center_product, error},
                     .byte_margins = {0, std::copysign(1.0F, tables.alpha) * term_margin,
                                      std::copysign(1.0F, center_product) * term_margin, 0},
                     .offsets = {tables.fine_offset, range.fine_margin, range.min_score, 0},
                     .blocks = list.blocks,
                     .fine_codes = list.fine_codes,
                     .fine_weights = tables.GetFineWeights()};
  }

  // Up to kTileRangeCount calls may follow a check of IsFull. `slots` may be 0, and may have bits
  // outside the range and its masks.
  [[gnu::always_inline]] void AddMatch(uint32_t range_index, uint32_t block, uint64_t slots) {
    matches_[match_count_] = {slots, {block * kBlockSlotCount, range_index}};
    match_count_ += slots != 0;
  }
  bool IsFull() const { return match_count_ >= kMaxMatchCount; }

  // Refines the buffered matches, except for the last few rows, which it prefetches.
  template <typename Kernel>
  [[gnu::always_inline]] void RefineMatches() {
    ExpandMatches();
    if (candidate_count_ < kPrefetchDistance + kRefineLaneCount) return;
    const size_t count =
        (candidate_count_ - kPrefetchDistance) / kRefineLaneCount * kRefineLaneCount;
    RefineCandidates<Kernel>(count);
    candidate_count_ -= count;
    std::memmove(candidates_.data(), &candidates_[count], candidate_count_ * sizeof(Candidate));
  }

  // Refines all buffered matches, and returns the number of rows refined since StartRefining.
  template <typename Kernel>
  [[gnu::always_inline]] size_t FinishRefining() {
    ExpandMatches();
    if (candidate_count_ > 0) {
      std::fill_n(&candidates_[candidate_count_], kPrefetchDistance + kRefineLaneCount,
                  candidates_[candidate_count_ - 1]);
      RefineCandidates<Kernel>(std::exchange(candidate_count_, 0));
    }
    return std::exchange(refined_count_, 0);
  }

 private:
  using Quad = float __attribute__((ext_vector_type(4)));

  static constexpr size_t kMaxMatchCount = 128;
  // In candidates.
  static constexpr size_t kPrefetchDistance = 64;
  // The rounding of the query's weights, and what the encoder leaves of a fine code's error along
  // the center, as a fraction of the variance for a query that is orthogonal to the center.
  static constexpr float kCenterErrorVariance = 0.03F;
  // The standard deviation of a bias or a weight, in steps.
  static constexpr float kTermError = 0.29F;

  struct Candidate {
    uint32_t slot;
    uint32_t range_index;
  };
  struct Match {
    uint64_t slots;
    // Of the block's first slot.
    Candidate candidate;
  };
  // The lanes of `weights` and `byte_margins` are the scale, the bias, the weight and the error.
  struct RangeTerms {
    Quad weights;
    // Raises the terms by the fine margin times their error.
    Quad byte_margins;
    // QueryTables::fine_offset, ScanRange::fine_margin and ScanRange::min_score.
    Quad offsets;
    const uint8_t* blocks;
    const uint8_t* fine_codes;
    const int8_t* fine_weights;
  };

  [[gnu::always_inline]] void ExpandMatches() {
    constexpr size_t kStep = 4;
    const bool was_empty = candidate_count_ < kPrefetchDistance;
    Candidate* output = &candidates_[candidate_count_];
    for (const Match& match : std::span(matches_).first(std::exchange(match_count_, 0))) {
      const ScanRange& range = ranges_[match.candidate.range_index];
      const uint32_t first_slot = match.candidate.slot;
      uint64_t slots = match.slots;
      slots &= ~uint64_t{0} << (std::max(range.begin_slot, first_slot) - first_slot);
      slots &=
          ~uint64_t{0} >> (std::max(range.end_slot, first_slot + kBlockSlotCount) - range.end_slot);
      if (range.slot_masks != nullptr) {
        slots &=
            range.slot_masks[first_slot / kBlockSlotCount - range.begin_slot / kBlockSlotCount];
      }
      Candidate* const end = output + std::popcount(slots);
      const auto first = std::bit_cast<uint64_t>(match.candidate);
      do {
        for (size_t i = 0; i < kStep; ++i) {
          output[i] = std::bit_cast<Candidate>(first + std::countr_zero(slots));
          slots &= slots - 1;
        }
        output += kStep;
      } while (output < end);
      output = end;
    }
    candidate_count_ = output - candidates_.data();
    for (size_t i = 0; was_empty && i < std::min(candidate_count_, kPrefetchDistance); ++i) {
      PrefetchFineCode(candidates_[i], layout_.GetFineCodeSizeBytes());
    }
  }

  [[gnu::always_inline]] void PrefetchFineCode(Candidate candidate, size_t code_size) const {
    const uint8_t* const code =
        terms_[candidate.range_index].fine_codes + candidate.slot * code_size;
    for (size_t i = 0; i < code_size; i += 64) PrefetchLine(code + i);
    if (code_size % 64 != 0) PrefetchLine(code + code_size - 1);
  }

  // Returns the bytes of `slot` in the lanes of RangeTerms::weights.
  [[gnu::always_inline]] static Quad LoadFactorBytes(const BlockFactors& factors, uint32_t slot) {
    using Bytes = uint8_t __attribute__((ext_vector_type(4)));
    uint16_t terms;
    std::memcpy(&terms, factors.terms[GetTermIndex(slot)], sizeof(terms));
    const uint32_t bytes = factors.scales[slot] * 0x0100'0001U | uint32_t{terms} << 8;
    return __builtin_convertvector(__builtin_bit_cast(Bytes, bytes), Quad);
  }

  [[gnu::always_inline]] static Quad DecodeFactors(const BlockFactors& factors, const Quad& bytes) {
    const Quad steps = {factors.scale_step, factors.bias_step, factors.weight_step,
                        factors.fine_error_step};
    Quad minimums;
    std::memcpy(&minimums, &factors.coarse_error, sizeof(minimums));
    minimums[0] = 0;
    return bytes * steps + minimums;
  }

  // Returns lane i of each of the `quads` in column i.
  [[gnu::always_inline]] static std::array<LaneFloats, 4> TransposeQuads(const Quad* quads) {
    LaneFloats rows[4];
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

  // The first `count` candidates are followed by at least kPrefetchDistance valid ones.
  template <typename Kernel>
  [[gnu::always_inline]] void RefineCandidates(size_t count) {
    using Booleans = bool __attribute__((ext_vector_type(kRefineLaneCount)));
    const size_t block_size = layout_.GetBlockSizeBytes();
    const size_t code_size = layout_.GetFineCodeSizeBytes();
    const size_t chunk_count = (code_size + kFineChunkBytes - 1) / kFineChunkBytes;
    const RangeTerms* const all_terms = terms_.data();
    for (size_t first = 0; first < count; first += kRefineLaneCount) {
      const uint8_t* codes[kRefineLaneCount];
      const int8_t* weights[kRefineLaneCount];
      Quad products[kRefineLaneCount];
      Quad offsets[kRefineLaneCount];
#pragma unroll
      for (size_t lane = 0; lane < kRefineLaneCount; ++lane) {
        PrefetchFineCode(candidates_[first + lane + kPrefetchDistance], code_size);
        const Candidate candidate = candidates_[first + lane];
        const RangeTerms& terms = all_terms[candidate.range_index];
        const auto& factors = *reinterpret_cast<const BlockFactors*>(
            terms.blocks + candidate.slot / kBlockSlotCount * block_size);
        codes[lane] = terms.fine_codes + candidate.slot * code_size;
        weights[lane] = terms.fine_weights;
        const Quad bytes = LoadFactorBytes(factors, candidate.slot % kBlockSlotCount);
        products[lane] = DecodeFactors(factors, bytes + terms.byte_margins) * terms.weights;
        offsets[lane] = terms.offsets;
      }
      LaneIntegers sums;
      Kernel::MultiplyFineCodes(codes, weights, chunk_count, sums);
      const auto [scales, biases, center_terms, errors] = TransposeQuads(products);
      const auto [fine_offsets, margins, min_scores, unused] = TransposeQuads(offsets);
      const LaneFloats residual_terms =
          scales * (__builtin_convertvector(sums, LaneFloats) + fine_offsets);
      const LaneIntegers is_dropped =
          (biases + center_terms) + (residual_terms + margins * errors) < min_scores;
      uint32_t lanes = __builtin_bit_cast(uint8_t, __builtin_convertvector(~is_dropped, Booleans));
      lanes &= (1U << std::min(count - first, kRefineLaneCount)) - 1;
      for (; lanes != 0; lanes &= lanes - 1) {
        const size_t lane = std::countr_zero(lanes);
        AppendEstimate(candidates_[first + lane], residual_terms[lane]);
      }
    }
    refined_count_ += count;
  }

  [[gnu::always_inline]] void AppendEstimate(Candidate candidate, float residual_term) const {
    const RangeTerms& terms = terms_[candidate.range_index];
    const auto& factors = *reinterpret_cast<const BlockFactors*>(
        terms.blocks + candidate.slot / kBlockSlotCount * layout_.GetBlockSizeBytes());
    const Quad products =
        DecodeFactors(factors, LoadFactorBytes(factors, candidate.slot % kBlockSlotCount)) *
        terms.weights;
    const float term_steps = std::abs(terms.weights[1]) * factors.bias_step +
                             std::abs(terms.weights[2]) * factors.weight_step;
    ranges_[candidate.range_index].estimates->push_back({candidate.slot,
                                                         products[1] + products[2] + residual_term,
                                                         products[3] + kTermError * term_steps});
  }

  CodeLayout layout_;
  float inverse_root_dimension_ = 0;
  std::span<const ScanRange> ranges_;
  // By range.
  std::vector<RangeTerms> terms_;
  size_t match_count_ = 0;
  size_t candidate_count_ = 0;
  size_t refined_count_ = 0;
  std::array<Match, kMaxMatchCount + kTileRangeCount> matches_ = {};
  std::array<Candidate, (kMaxMatchCount + kTileRangeCount) * kBlockSlotCount +
                            2 * (kPrefetchDistance + kRefineLaneCount)>
      candidates_ = {};
};

}  // namespace lockstep::index
