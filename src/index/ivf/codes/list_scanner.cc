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

namespace lockstep::index {
namespace {

constexpr size_t kMaxKernelRangeCount = 4;
// The loops are also compiled for this constant layout, that of the most common dimension.
constexpr CodeLayout kCommonLayout = {.dimension = 128, .group_count = 32};
// A range whose masks leave at most this many slots per block is refined without a coarse scan,
// which would take longer.
constexpr size_t kMaxSparseSlotCount = 3;

// In lists.
constexpr size_t kCenterPrefetchDistance = 4;
// In ranges.
constexpr size_t kVectorPrefetchDistance = 12;

struct AddedList {
  CodeList codes;
  float inverse_center_norm = 0;
  // Its ranges for the coarse scan in the scanner's `order`, until they have tiles.
  uint32_t first_range = 0;
  uint32_t range_count = 0;
};

// Up to kTileRangeCount ranges that start at one block, by descending end.
struct Tile {
  // Into the scanner's `order`.
  uint32_t first_range;
  uint32_t range_count;
  uint32_t begin_block;
  uint32_t end_block;
};

// What the tests of the blocks need of one range, or of one per lane.
template <typename Value>
struct TestTerms {
  Value alpha;
  Value center_product;
  Value coarse_unit;
  Value inverse_unit;
  // Of the code's error of norm 1, in units.
  Value coarse_error;
  Value coarse_margin;
  Value threshold;
};

bool ShareArrays(const CodeList& left, const CodeList& right) {
  return left.blocks == right.blocks && left.fine_codes == right.fine_codes &&
         left.layout == right.layout;
}

uint32_t GetBeginBlock(const ScanRange& range) { return range.begin_slot / kBlockSlotCount; }
uint32_t GetEndBlock(const ScanRange& range) { return (range.end_slot - 1) / kBlockSlotCount + 1; }

// Returns the slots of `range` in one of its blocks.
[[gnu::always_inline]] inline uint64_t GetSlotMask(const ScanRange& range, uint32_t block) {
  const uint32_t first_slot = block * kBlockSlotCount;
  const uint64_t mask =
      ~uint64_t{0} << (std::max(range.begin_slot, first_slot) - first_slot) &
      ~uint64_t{0} >> (std::max(range.end_slot, first_slot + kBlockSlotCount) - range.end_slot);
  return range.slot_masks == nullptr ? mask : mask & range.slot_masks[block - GetBeginBlock(range)];
}

// Returns the first block of which `range` may omit a slot, or UINT32_MAX.
uint32_t FindFirstMaskedBlock(const ScanRange& range) {
  if (range.slot_masks != nullptr || range.begin_slot % kBlockSlotCount != 0)
    return GetBeginBlock(range);
  return range.end_slot % kBlockSlotCount != 0 ? range.end_slot / kBlockSlotCount : UINT32_MAX;
}

[[gnu::always_inline]] inline bool HasSparseMasks(const ScanRange& range) {
  if (range.slot_masks == nullptr) return false;
  const std::span masks(range.slot_masks, GetEndBlock(range) - GetBeginBlock(range));
  size_t slot_count = 0;
  for (const uint64_t mask : masks) {
    if ((slot_count += std::popcount(mask)) > kMaxSparseSlotCount * masks.size()) return false;
  }
  return true;
}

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
  size_t ScanLists() {
    Kernel::CallFunction([&] { PrepareRanges(); });
    size_t refined_count = 0;
    // The prefetches continue across all lists that share their arrays.
    for (const AddedList& list : lists) {
      if (list.codes.blocks == nullptr) continue;
      const CodeList arrays = list.codes;
      Kernel::CallFunction([&] { MakeTiles(arrays); });
      refined_count += arrays.layout == kCommonLayout
                           ? ScanArrays<Kernel>(arrays, [] { return kCommonLayout; })
                           : ScanArrays<Kernel>(arrays, [&] { return arrays.layout; });
      for (AddedList& other : lists) {
        if (ShareArrays(other.codes, arrays)) other.codes.blocks = nullptr;
      }
    }
    return refined_count;
  }

  // In the order in which they were added, so that the vector of a query is loaded once.
  [[gnu::always_inline]] void PrepareRanges() {
    const QueryTables* last_tables = nullptr;
    for (uint32_t i = 0; i < ranges.size(); ++i) {
      const ScanRange& range = ranges[i];
      if (range.begin_slot >= range.end_slot) continue;
      const bool is_sparse = HasSparseMasks(range);
      (is_sparse ? sparse_ranges : dense_ranges).push_back(i);
      lists[range.list].range_count += is_sparse ? 0 : 1;
      if (std::exchange(last_tables, range.tables) != range.tables) PrefetchLine(range.tables);
    }
    uint32_t range_count = 0;
    for (size_t i = 0; i < lists.size(); ++i) {
      const auto center =
          lists[std::min(i + kCenterPrefetchDistance, lists.size() - 1)].codes.center;
      PrefetchBytes(center.data(), center.size_bytes());
      lists[i].inverse_center_norm = ComputeInverseNorm(lists[i].codes.center);
      lists[i].first_range = range_count += lists[i].range_count;
    }
    order.resize(range_count);
    for (const uint32_t index : dense_ranges)
      order[--lists[ranges[index].list].first_range] = index;
    test_terms.resize(std::max(test_terms.size(), ranges.size()));
    refined_ranges.resize(test_terms.size());
    for (size_t i = 0; i < ranges.size(); ++i) {
      const ScanRange& range = ranges[i];
      const QueryTables& tables = *range.tables;
      const AddedList& list = lists[range.list];
      const std::span<const float> center = list.codes.center;
      const QueryTables* const later =
          ranges[std::min(i + kVectorPrefetchDistance, ranges.size() - 1)].tables;
      if (std::exchange(last_tables, later) != later)
        PrefetchBytes(later->GetVector(), center.size_bytes());
      const float center_product =
          list.inverse_center_norm *
          ComputeLaneProduct(tables.GetVector(), center.data(), center.size());
      const float cosine = center_product * tables.inverse_norm;
      const float squared_sine = std::max(1 - cosine * cosine, 0.0F);
      test_terms[i] = {
          .alpha = tables.alpha,
          .center_product = center_product,
          .coarse_unit = tables.coarse_unit,
          .inverse_unit = tables.inverse_coarse_unit,
          .coarse_error = tables.coarse_error * __builtin_elementwise_sqrt(squared_sine),
          .coarse_margin = range.coarse_margin,
          .threshold = range.threshold};
      refined_ranges[i].PrepareRange(range, center_product, squared_sine);
    }
  }

  // Sorts by ascending begin and then descending end. Counting the lower keys has no unpredictable
  // branches.
  [[gnu::always_inline]] void SortRanges(std::span<uint32_t> indexes) {
    if (indexes.size() < 2) return;
    unsorted_indexes.assign(indexes.begin(), indexes.end());
    tie_counts.assign(indexes.size(), 0);
    sort_keys.resize(indexes.size());
    std::ranges::transform(indexes, sort_keys.begin(), [&](uint32_t index) {
      return (int64_t{GetBeginBlock(ranges[index])} << 32) - GetEndBlock(ranges[index]);
    });
    for (size_t i = 0; i < indexes.size(); ++i) {
      size_t rank = 0;
#pragma clang loop vectorize_width(4) interleave_count(1)
      for (const int64_t key : sort_keys) rank += key < sort_keys[i] ? 1 : 0;
      indexes[rank + tie_counts[rank]++] = unsorted_indexes[i];
    }
  }

  [[gnu::always_inline]] void MakeTiles(const CodeList& arrays) {
    tiles.clear();
    runs.clear();
    const size_t block_size = arrays.layout.GetBlockSizeBytes();
    for (const AddedList& list : lists) {
      if (!ShareArrays(list.codes, arrays)) continue;
      SortRanges(std::span(order).subspan(list.first_range, list.range_count));
      for (uint32_t i = list.first_range; i < list.first_range + list.range_count; ++i) {
        const ScanRange& range = ranges[order[i]];
        if (i == list.first_range || tiles.back().range_count == kTileRangeCount ||
            tiles.back().begin_block != GetBeginBlock(range)) {
          tiles.emplace_back(uint32_t{i}, 0U, GetBeginBlock(range), GetEndBlock(range));
          runs.emplace_back(arrays.blocks + GetBeginBlock(range) * block_size,
                            arrays.blocks + GetEndBlock(range) * block_size);
        }
        ++tiles.back().range_count;
      }
    }
  }

  // Returns the number of refined rows.
  template <typename Kernel>
  size_t ScanArrays(const CodeList& arrays, const auto& get_layout) {
    refiner.StartRefining(arrays, refined_ranges.data(), prefetcher);
    const auto refine_matches = [&] { refiner.RefineMatches<Kernel>(get_layout()); };
    Kernel::CallFunction([&] {
      prefetcher.SetCachedLines(reinterpret_cast<const uint8_t*>(&tests));
      prefetcher.StartRuns(runs);
      for (size_t i = 0; i < tiles.size(); ++i) {
        if (i + 1 < tiles.size()) PrefetchTables(get_layout(), tiles[i + 1]);
        ScanTile<Kernel>(get_layout, arrays.blocks, tiles[i], refine_matches);
      }
      for (const uint32_t index : sparse_ranges) {
        if (ShareArrays(lists[ranges[index].list].codes, arrays)) {
          MatchMaskedSlots<Kernel>(arrays, index, refine_matches);
        }
      }
    });
    Kernel::CallFunction(refine_matches);
    size_t refined_count = 0;
    Kernel::CallFunction([&] { refined_count = refiner.FinishRefining<Kernel>(get_layout()); });
    return refined_count;
  }

  [[gnu::always_inline]] const int8_t* GetCoarseEntries(CodeLayout layout, uint32_t index) const {
    return refined_ranges[index].fine_weights - size_t{layout.group_count} * kCodewordCount;
  }

  [[gnu::always_inline]] void PrefetchTables(CodeLayout layout, const Tile& tile) const {
    for (const uint32_t index : std::span(order).subspan(tile.first_range, tile.range_count)) {
      PrefetchBytes(GetCoarseEntries(layout, index),
                    size_t{layout.group_count} * kCodewordCount + layout.dimension);
    }
  }

  template <typename Kernel>
  [[gnu::always_inline]] void MatchMaskedSlots(const CodeList& arrays, uint32_t index,
                                               const auto& refine_matches) {
    const ScanRange range = ranges[index];
    for (uint32_t block = GetBeginBlock(range); block < GetEndBlock(range); ++block) {
      const uint64_t slots = GetSlotMask(range, block);
      if (slots == 0) continue;
      PrefetchBytes(arrays.blocks + block * arrays.layout.GetBlockSizeBytes(),
                    sizeof(BlockFactors));
      BlockMatch* const match = refiner.GetFreeMatches();
      *match = {slots, block, index};
      if (refiner.AcceptMatches(match + 1)) Kernel::CallFunction(refine_matches);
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
  [[gnu::always_inline]] void ScanTile(const auto& get_layout, const uint8_t* blocks, Tile tile,
                                       const auto& refine_matches) {
    const CodeLayout layout = get_layout();
    const uint32_t* const indexes = &order[tile.first_range];
    uint32_t end_blocks[kTileRangeCount];
    uint32_t first_masked_block = tile.end_block;
    size_t count = tile.range_count;
    for (size_t lane = 0; lane < count; ++lane) {
      const ScanRange& range = ranges[indexes[lane]];
      end_blocks[lane] = GetEndBlock(range);
      first_masked_block = std::min(first_masked_block, FindFirstMaskedBlock(range));
      tests.entries[lane] = GetCoarseEntries(layout, indexes[lane]);
      tests.range_indexes[lane] = indexes[lane];
      FillLane(lane, test_terms[indexes[lane]]);
    }
    const float rounding_variance = static_cast<float>(layout.group_count) / 12;
    // No block has a scale step of 0.
    LaneIntegers tested_header = 0;
    for (uint32_t block = tile.begin_block; block < tile.end_block; ++block) {
      while (end_blocks[count - 1] <= block) --count;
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
          const uint64_t mask = GetSlotMask(ranges[unmasked.range_index], block);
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
  // The blocks of a list become null once it has been scanned.
  std::vector<AddedList> lists;
  std::vector<ScanRange> ranges;
  // These two have at least one element per range.
  std::vector<TestTerms<float>> test_terms;
  std::vector<RefinedRange> refined_ranges;
  // Indexes of `ranges`. `order` has the dense ones by list.
  std::vector<uint32_t> dense_ranges;
  std::vector<uint32_t> sparse_ranges;
  std::vector<uint32_t> order;
  std::vector<Tile> tiles;
  // By tile.
  std::vector<BlockPrefetcher::Bytes> runs;
  // For SortRanges.
  std::vector<uint32_t> unsorted_indexes;
  std::vector<uint32_t> tie_counts;
  std::vector<int64_t> sort_keys;
};

ListScanner::ListScanner(InstructionSet instruction_set) : state_(std::make_unique<State>()) {
  const bool lacks_kernel =
      instruction_set == InstructionSet::kAvx512 && !Avx512ScanKernel::IsSupported();
  state_->instruction_set = lacks_kernel ? InstructionSet::kAvx2 : instruction_set;
}

ListScanner::~ListScanner() = default;

uint32_t ListScanner::AddList(const CodeList& list) {
  state_->lists.emplace_back().codes = list;
  return state_->lists.size() - 1;
}

ScanRange& ListScanner::AddRange(const ScanRange& range) {
  return state_->ranges.emplace_back(range);
}

size_t ListScanner::ScanLists() {
  State& state = *state_;
  const auto scan_lists =
      SelectKernel(state.instruction_set, &State::ScanLists<PortableScanKernel>,
                   &State::ScanLists<Avx2ScanKernel>, &State::ScanLists<Avx512ScanKernel>);
  const size_t refined_count = (state.*scan_lists)();
  state.lists.clear();
  state.ranges.clear();
  state.dense_ranges.clear();
  state.sparse_ranges.clear();
  return refined_count;
}

}  // namespace lockstep::index
