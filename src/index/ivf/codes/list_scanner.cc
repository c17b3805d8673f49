#include "index/ivf/codes/list_scanner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <span>
#include <utility>

#include "index/ivf/codes/codeword_search.h"
#include "index/ivf/codes/row_refiner.h"
#include "index/ivf/codes/scan_kernels.h"
#include "index/ivf/codes/scan_schedule.h"

namespace lockstep::index {
namespace {

constexpr size_t kMaxKernelRangeCount = 4;
// The loops are also compiled for this constant layout, that of the most common dimension.
constexpr CodeLayout kCommonLayout = {.dimension = 128, .group_count = 32};
// In ranges after the current tile. The ranges themselves are prefetched twice as far ahead.
constexpr size_t kTablePrefetchDistance = 8;

// Adding this to a small float rounds it, and leaves that integer in the lowest bits.
constexpr float kRoundingOffset = 3 << 22;

// Only the lowest 16 bits of each result are valid.
[[gnu::always_inline]] inline LaneIntegers RoundLanes(const LaneFloats& values) {
  return __builtin_bit_cast(LaneIntegers, values + kRoundingOffset);
}

// NaN becomes `minimum`.
[[gnu::always_inline]] inline LaneIntegers RoundLanes(const LaneFloats& values, float minimum,
                                                      float maximum) {
  const LaneFloats raised = values > minimum ? values : minimum;
  return RoundLanes(raised < maximum ? raised : maximum);
}

[[gnu::always_inline]] inline void StoreRepeatedWords(const LaneIntegers& values, int32_t* output) {
  const LaneIntegers repeated = (values & 0xFFFF) | values << 16;
  std::memcpy(output, &repeated, sizeof(repeated));
}

// What the tests of all ranges need of a block.
struct BlockMeans {
  [[gnu::always_inline]] explicit BlockMeans(const BlockFactors& factors)
      : bias_byte(factors.mean_bytes[1]),
        weight_byte(factors.mean_bytes[2]),
        bias(factors.min_bias + bias_byte * factors.bias_step),
        weight(factors.min_weight + weight_byte * factors.weight_step),
        inverse_scale(1 / (factors.scale_step * factors.mean_bytes[0])) {}

  float bias_byte;
  float weight_byte;
  float bias;
  float weight;
  float inverse_scale;
};

// Returns the margins, in units, of rows that need a sum of `needed_sums`. With normal scores and
// errors, these make a row's chance to be a hit the same at the margin of every block.
[[gnu::always_inline]] inline LaneFloats ComputeMargins(const LaneFloats& coarse_margins,
                                                        const LaneFloats& errors,
                                                        float coarse_error,
                                                        const LaneFloats& needed_sums) {
  // What a typical hit needs, in deviations of the scores.
  constexpr float kTypicalHitDeviations = 2.8F;
  // The inverse of the typical norm of t.
  constexpr float kErrorPerDeviation = 1.4F;
  const float ratio = kErrorPerDeviation * coarse_error;
  const LaneFloats changes = ratio * (kTypicalHitDeviations * errors - ratio * needed_sums);
  const LaneFloats limits = kMaxMarginChange * errors;
  const LaneFloats lowered = changes < limits ? changes : limits;
  return coarse_margins * errors + (lowered > -limits ? lowered : -limits);
}

// Writes the tests of one block for the ranges of `vector`. `rounding_variance` is that of a sum of
// entries.
[[gnu::always_inline]] inline void PrepareTests(const TestTerms<LaneFloats>& terms, size_t vector,
                                                const BlockFactors& factors,
                                                const BlockMeans& means, float rounding_variance,
                                                BlockTests& tests) {
  // The three terms of a test, whose bytes are at most 255, then have a sum below 2^15.
  constexpr float kWeightSum = 126;
  // Covers the rounding of the terms' bytes and of their weights.
  constexpr float kLimitSlack = 128;
  const size_t first = vector * kRefineLaneCount;
  const LaneFloats needed_scores =
      terms.threshold - (terms.alpha * means.bias + terms.center_product * means.weight);
  const LaneFloats errors = terms.coarse_error * factors.coarse_error;
  const LaneIntegers margins = RoundLanes(
      ComputeMargins(
          terms.coarse_margin, __builtin_elementwise_sqrt(errors * errors + rounding_variance),
          factors.coarse_error, needed_scores * (terms.inverse_unit * means.inverse_scale)),
      -127, 127);
  StoreRepeatedWords((margins & 0xFF) | margins << 8, tests.margins + first);

  const LaneFloats sum_steps = terms.coarse_unit * factors.scale_step;
  const LaneFloats bias_steps = terms.alpha * factors.bias_step;
  const LaneFloats weight_steps = terms.center_product * factors.weight_step;
  const LaneFloats gains = kWeightSum / (127 * sum_steps + __builtin_elementwise_abs(bias_steps) +
                                         __builtin_elementwise_abs(weight_steps) + kMinCodeDivisor);
  StoreRepeatedWords(RoundLanes(sum_steps * gains * 32768), tests.sum_weights + first);
  const LaneIntegers bias_weights = RoundLanes(bias_steps * gains);
  const LaneIntegers weight_weights = RoundLanes(weight_steps * gains);
  StoreRepeatedWords((bias_weights & 0xFF) | weight_weights << 8, tests.term_weights + first);
  // The rounded weights are exact for the mean bytes.
  const LaneFloats mean_terms =
      means.bias_byte * (__builtin_bit_cast(LaneFloats, bias_weights) - kRoundingOffset) +
      means.weight_byte * (__builtin_bit_cast(LaneFloats, weight_weights) - kRoundingOffset);
  StoreRepeatedWords(RoundLanes(needed_scores * gains + (mean_terms - kLimitSlack), -32768, 32767),
                     tests.limits + first);
}

}  // namespace

struct ListScanner::State {
  template <typename Kernel>
  size_t ScanTables() {
    size_t refined_count = 0;
    for (const ScanSchedule::Table& table : schedule.GetTables()) {
      const CodeLayout layout = table.codes.layout;
      refined_count += layout == kCommonLayout
                           ? ScanTable<Kernel>(table, [] { return kCommonLayout; })
                           : ScanTable<Kernel>(table, [layout] { return layout; });
    }
    return refined_count;
  }

  // Returns the number of refined rows.
  template <typename Kernel>
  size_t ScanTable(const ScanSchedule::Table& table, const auto& get_layout) {
    if (table.tiles.empty()) return 0;
    const std::span<const ScheduledRange> scheduled = schedule.GetRanges();
    refiner.StartRefining(table.codes, scheduled.data(), prefetcher);
    const auto refine_matches = [&] { refiner.RefineMatches<Kernel>(get_layout()); };
    Kernel::CallFunction([&] {
      const size_t table_bytes =
          size_t{get_layout().group_count} * kCodewordCount + get_layout().dimension;
      prefetcher.StartRuns(table.runs, reinterpret_cast<const uint8_t*>(&tests));
      size_t next = table.tiles.front().first_range;
      for (const auto [first, count] : table.tiles) {
        for (; next < std::min(first + count + kTablePrefetchDistance, scheduled.size()); ++next) {
          PrefetchBytes(&scheduled[std::min(next + kTablePrefetchDistance, scheduled.size() - 1)],
                        sizeof(ScheduledRange));
          PrefetchBytes(scheduled[next].coarse_entries, table_bytes);
        }
        tests.first_range_index = first;
        if (scheduled[first].is_sparse) {
          MatchMaskedSlots<Kernel>(table.codes, scheduled[first], refine_matches);
        } else {
          ScanTile<Kernel>(get_layout, table.codes.blocks, scheduled.subspan(first, count),
                           refine_matches);
        }
      }
    });
    Kernel::CallFunction(refine_matches);
    size_t refined_count = 0;
    Kernel::CallFunction([&] { refined_count = refiner.FinishRefining<Kernel>(get_layout()); });
    return refined_count;
  }

  template <typename Kernel>
  [[gnu::always_inline]] void MatchMaskedSlots(const CodeList& codes, const ScheduledRange& range,
                                               const auto& refine_matches) {
    for (uint32_t block = range.GetBeginBlock(); block < range.GetEndBlock(); ++block) {
      const uint64_t slots = range.GetSlotMask(block);
      if (slots == 0) continue;
      PrefetchBytes(codes.blocks + block * codes.layout.GetBlockSizeBytes(), sizeof(BlockFactors));
      if (refiner.AcceptMatches(
              AppendMatch(slots, block, tests.first_range_index, refiner.GetFreeMatches()))) {
        Kernel::CallFunction(refine_matches);
      }
    }
  }

  [[gnu::always_inline]] void FillLane(size_t lane, const TestTerms<float>& terms) {
    constexpr size_t kTermCount = sizeof(terms) / sizeof(float);
    auto* const columns = reinterpret_cast<float*>(&lane_terms[lane / kRefineLaneCount]);
    const auto values = std::bit_cast<std::array<float, kTermCount>>(terms);
#pragma unroll
    for (size_t i = 0; i < kTermCount; ++i) {
      columns[i * kRefineLaneCount + lane % kRefineLaneCount] = values[i];
    }
  }

  template <typename Kernel>
  [[gnu::always_inline]] void ScanTile(const auto& get_layout, const uint8_t* blocks,
                                       std::span<const ScheduledRange> tile,
                                       const auto& refine_matches) {
    const CodeLayout layout = get_layout();
    uint32_t first_masked_block = UINT32_MAX;
    size_t count = tile.size();
    for (size_t lane = 0; lane < count; ++lane) {
      first_masked_block = std::min(first_masked_block, tile[lane].FindFirstMaskedBlock());
      tests.entries[lane] = tile[lane].coarse_entries;
      FillLane(lane, tile[lane].test_terms);
    }
    const float rounding_variance = static_cast<float>(layout.group_count) / 12;
    // No block has a scale step of 0.
    LaneIntegers tested_header = 0;
    const uint32_t end_block = tile.front().GetEndBlock();
    for (uint32_t block = tile.front().GetBeginBlock(); block < end_block; ++block) {
      while (tile[count - 1].end_slot <= block * kBlockSlotCount) --count;
      const uint8_t* const bytes = blocks + block * layout.GetBlockSizeBytes();
      const auto& factors = *reinterpret_cast<const BlockFactors*>(bytes);
      const LaneIntegers header = *reinterpret_cast<const LaneIntegers*>(bytes);
      constexpr uint32_t kUnusedLane = 1 << offsetof(BlockFactors, fine_error) / sizeof(float);
      if ((GetLaneMask(header != tested_header) & ~kUnusedLane) != 0) {
        tested_header = header;
        const BlockMeans means(factors);
        for (size_t vector = 0; vector * kRefineLaneCount < count; ++vector) {
          PrepareTests(lane_terms[vector], vector, factors, means, rounding_variance, tests);
        }
      }
      BlockMatch* const first_match = refiner.GetFreeMatches();
      BlockMatch* match = first_match;
      size_t lane = 0;
      const auto match_ranges = [&]<size_t kCount>() __attribute__((always_inline)) {
        const uint8_t* const prefetched =
            prefetcher.TakeLines(GetPrefetchRate(kCount) * layout.group_count / 4);
        match = Kernel::template MatchBlock<kCount>(get_layout, bytes, block, prefetched, tests,
                                                    lane, match);
      };
      for (; lane + kMaxKernelRangeCount <= count; lane += kMaxKernelRangeCount) {
        match_ranges.template operator()<kMaxKernelRangeCount>();
      }
      if (count - lane == 1) match_ranges.template operator()<1>();
      if (count - lane == 2) match_ranges.template operator()<2>();
      if (count - lane == 3) match_ranges.template operator()<3>();
      prefetcher.SkipBytes(layout.GetBlockSizeBytes());
      if (block >= first_masked_block) {
        for (const BlockMatch unmasked :
             std::span(first_match, std::exchange(match, first_match))) {
          const uint64_t mask =
              tile[unmasked.range_index - tests.first_range_index].GetSlotMask(block);
          match = AppendMatch(unmasked.slots & mask, block, unmasked.range_index, match);
        }
      }
      if (refiner.AcceptMatches(match)) Kernel::CallFunction(refine_matches);
    }
  }

  // Of the current tile.
  std::array<TestTerms<LaneFloats>, kTileRangeCount / kRefineLaneCount> lane_terms = {};
  BlockTests tests = {};
  RowRefiner refiner;
  BlockPrefetcher prefetcher;
  InstructionSet instruction_set = InstructionSet::kPortable;
  std::vector<CodeList> lists;
  std::vector<ScanRange> ranges;
  ScanSchedule schedule;
};

ListScanner::ListScanner(InstructionSet instruction_set) : state_(std::make_unique<State>()) {
  const bool lacks_kernel =
      instruction_set == InstructionSet::kAvx512 && !Avx512ScanKernel::IsSupported();
  state_->instruction_set = lacks_kernel ? InstructionSet::kAvx2 : instruction_set;
}

ListScanner::~ListScanner() = default;

uint32_t ListScanner::AddList(const CodeList& list) {
  state_->lists.push_back(list);
  return state_->lists.size() - 1;
}

ScanRange& ListScanner::AddRange(const ScanRange& range) {
  return state_->ranges.emplace_back(range);
}

size_t ListScanner::ScanLists() {
  State& state = *state_;
  if (state.lists.empty()) return 0;
  state.schedule.ScheduleRanges(state.instruction_set, state.lists, state.ranges);
  state.lists.clear();
  state.ranges.clear();
  return (state.*SelectKernel(state.instruction_set, &State::ScanTables<PortableScanKernel>,
                              &State::ScanTables<Avx2ScanKernel>,
                              &State::ScanTables<Avx512ScanKernel>))();
}

}  // namespace lockstep::index
