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
// The prefetch of blocks leads the scan by at least and at most this much.
constexpr size_t kMinPrefetchBytes = 8 << 10;
constexpr size_t kMaxPrefetchBytes = 128 << 10;

// A range whose masks leave at most this many slots per block is refined without a coarse scan,
// which would take longer.
constexpr size_t kMaxSparseSlotCount = 3;

struct AddedList {
  // Such a list has one range, and follows all other lists.
  bool IsSparse() const { return end_block == 0; }

  CodeList codes;
  uint32_t first_range = 0;
  uint32_t range_count = 0;
  // The blocks from the first to the last that a range needs.
  uint32_t begin_block = std::numeric_limits<uint32_t>::max();
  uint32_t end_block = 0;
};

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

bool HasSparseMasks(InstructionSet instruction_set, const ScanRange& range) {
  if (range.slot_masks == nullptr) return false;
  const std::span masks(range.slot_masks, GetEndBlock(range) - GetBeginBlock(range));
  return CallVectorized(instruction_set, [masks] {
    size_t slot_count = 0;
    return std::ranges::all_of(masks, [&](uint64_t mask) {
      return (slot_count += std::popcount(mask)) <= kMaxSparseSlotCount * masks.size();
    });
  });
}

// Yields the blocks of consecutive lists ahead of their scan.
class BlockPrefetcher {
 public:
  // `lists` have one layout.
  explicit BlockPrefetcher(std::span<const AddedList> lists)
      : lists_(lists),
        block_size_(lists.front().codes.layout.GetBlockSizeBytes()),
        max_lead_(kMaxPrefetchBytes / block_size_ + 1) {
    for (size_t i = 0; i < kMinPrefetchBytes / block_size_ + 1; ++i) PrefetchBlock();
  }

  // Returns the next block to prefetch, or `default_block` if the scan is far enough behind.
  [[gnu::always_inline]] const uint8_t* TakeBlock(const uint8_t* default_block) {
    if (lead_ >= max_lead_) return default_block;
    if (next_block_ == end_block_) {
      if (lists_.empty() || lists_.front().IsSparse()) return default_block;
      const AddedList& list = lists_.front();
      lists_ = lists_.subspan(1);
      next_block_ = list.codes.blocks + list.begin_block * block_size_;
      end_block_ = list.codes.blocks + list.end_block * block_size_;
      for (size_t i = 0; i < list.codes.center.size(); i += kLaneCount) {
        PrefetchLine(&list.codes.center[i]);
      }
    }
    ++lead_;
    return std::exchange(next_block_, next_block_ + block_size_);
  }

  // Keeps the minimum lead when the scan passes a block, which it may have skipped.
  [[gnu::always_inline]] void FinishBlock() {
    if (--lead_ * static_cast<ptrdiff_t>(block_size_) < ptrdiff_t{kMinPrefetchBytes}) {
      PrefetchBlock();
    }
  }

 private:
  [[gnu::always_inline]] void PrefetchBlock() {
    const uint8_t* const block = TakeBlock(nullptr);
    for (size_t i = 0; block != nullptr && i < block_size_; i += 64) PrefetchLine(block + i);
  }

  std::span<const AddedList> lists_;
  const size_t block_size_;
  const ptrdiff_t max_lead_;
  ptrdiff_t lead_ = 0;
  const uint8_t* next_block_ = nullptr;
  const uint8_t* end_block_ = nullptr;
};

// Up to kTileRangeCount ranges of one list, by descending end.
struct RangeTile {
  static constexpr size_t kVectorCount = kTileRangeCount / kRefineLaneCount;
  template <typename Vector>
  using Column = std::array<Vector, kVectorCount>;

  Column<LaneIntegers> begin_blocks = {};
  Column<LaneIntegers> end_blocks = {};
  Column<LaneFloats> alphas = {};
  Column<LaneFloats> center_products = {};
  Column<LaneFloats> coarse_units = {};
  Column<LaneFloats> inverse_units = {};
  // Of the code's error of norm 1, in units.
  Column<LaneFloats> coarse_errors = {};
  Column<LaneFloats> coarse_margins = {};
  Column<LaneFloats> thresholds = {};
  // Into the ranges of the ListScanner.
  std::array<uint32_t, kTileRangeCount> indexes = {};
  uint32_t range_count = 0;
  // The slots of a range in its block i are masks[i & index_mask].
  struct SlotMasks {
    const uint64_t* masks;
    uint32_t begin_block;
    uint32_t index_mask;
  };
  std::array<SlotMasks, kTileRangeCount> slot_masks = {};
  // The masks of the ranges that have none of their own, or a part of a block, for one block.
  std::array<uint64_t, kTileRangeCount> block_masks = {};
  // One bit per range that has a part of a block.
  uint32_t partial_ranges = 0;
};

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
[[gnu::always_inline]] inline void PrepareTests(const RangeTile& tile, size_t vector,
                                                const BlockFactors& factors,
                                                const BlockMeans& means, float rounding_variance,
                                                BlockTests& tests) {
  // The three terms of a test, whose bytes are at most 255, then have a sum below 2^15.
  constexpr float kWeightSum = 126;
  // Covers the rounding of the terms' bytes and of their weights.
  constexpr float kLimitSlack = 128;
  const size_t first = vector * kRefineLaneCount;
  const LaneFloats needed_scores =
      tile.thresholds[vector] -
      (tile.alphas[vector] * means.bias + tile.center_products[vector] * means.weight);
  const LaneFloats errors = tile.coarse_errors[vector] * factors.coarse_error;
  const LaneIntegers margins =
      RoundLanes(ComputeMargins(tile.coarse_margins[vector],
                                __builtin_elementwise_sqrt(errors * errors + rounding_variance),
                                factors.coarse_error,
                                needed_scores * (tile.inverse_units[vector] * means.inverse_scale)),
                 -127, 127);
  StoreRepeatedWords((margins & 0xFF) | margins << 8, tests.margins + first);

  const LaneFloats sum_steps = tile.coarse_units[vector] * factors.scale_step;
  const LaneFloats bias_steps = tile.alphas[vector] * factors.bias_step;
  const LaneFloats weight_steps = tile.center_products[vector] * factors.weight_step;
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

// Returns one bit for each range of the first `vector_count` vectors that includes `block`.
[[gnu::always_inline]] inline uint32_t FindActiveRanges(const RangeTile& tile, size_t vector_count,
                                                        int32_t block) {
  uint32_t bits = 0;
  for (size_t vector = 0; vector < vector_count; ++vector) {
    bits |= GetLaneMask((tile.begin_blocks[vector] <= block) & (tile.end_blocks[vector] > block))
            << (vector * kRefineLaneCount);
  }
  return bits;
}

}  // namespace

struct ListScanner::State {
  // `shared_lists` are not empty, and share their layout and arrays.
  template <typename Kernel>
  void ScanLists(std::span<const AddedList> shared_lists) {
    const CodeLayout layout = shared_lists.front().codes.layout;
    if (layout == kCommonLayout)
      return ScanLists<Kernel>(shared_lists, [] { return kCommonLayout; });
    ScanLists<Kernel>(shared_lists, [layout] { return layout; });
  }

  template <typename Kernel>
  void ScanLists(std::span<const AddedList> shared_lists, const auto& get_layout) {
    BlockPrefetcher prefetcher(shared_lists);
    refiner.StartRefining(shared_lists.front().codes, refined_ranges.data());
    const auto refine_matches = [&] { refiner.RefineMatches<Kernel>(get_layout()); };
    for (const AddedList& list : shared_lists) {
      for (size_t first = 0; first < list.range_count; first += kTileRangeCount) {
        Kernel::CallFunction([&] {
          if (first == 0) SortRanges(list);
          const size_t count = std::min(kTileRangeCount, list.range_count - first);
          FillTile(list.codes.center.first(get_layout().dimension),
                   std::span(order).subspan(first, count));
        });
        Kernel::CallFunction([&] {
          if (list.IsSparse()) return MatchMaskedSlots<Kernel>(list, refine_matches);
          ScanTile<Kernel>(get_layout(), list, first == 0, prefetcher, refine_matches);
        });
      }
      if (!list.IsSparse()) counts.loaded_block_count += list.end_block - list.begin_block;
    }
    Kernel::CallFunction(refine_matches);
    Kernel::CallFunction(
        [&] { counts.refined_row_count += refiner.FinishRefining<Kernel>(get_layout()); });
  }

  // Sets `order` to the indexes of the list's ranges, by descending end. Counting the greater keys
  // has no unpredictable branches.
  [[gnu::always_inline]] void SortRanges(const AddedList& list) {
    const size_t count = list.range_count;
    order.resize(count);
    sort_keys.assign((count + kRefineLaneCount - 1) / kRefineLaneCount, -1);
    const int index_bits = std::bit_width(count);
    auto* const keys = reinterpret_cast<int32_t*>(sort_keys.data());
    for (size_t i = 0; i < count; ++i) {
      const uint32_t length = GetEndBlock(ranges[list.first_range + i]) - list.begin_block;
      keys[i] = std::min<uint32_t>(length, INT32_MAX >> index_bits) << index_bits | i;
    }
    for (size_t first = 0; first < count; first += kRefineLaneCount) {
      const LaneIntegers own_keys = sort_keys[first / kRefineLaneCount];
      LaneIntegers ranks = 0;
      for (size_t i = 0; i < count; ++i) ranks -= own_keys < keys[i];
      for (size_t i = first; i < std::min(count, first + kRefineLaneCount); ++i) {
        order[ranks[i - first]] = list.first_range + i;
      }
    }
  }

  [[gnu::always_inline]] void FillTile(std::span<const float> center,
                                       std::span<const uint32_t> indexes) {
    const float inverse_center_norm = ComputeInverseNorm(center);
    tile.range_count = indexes.size();
    tile.partial_ranges = 0;
    tile.end_blocks = {};
    for (size_t i = 0; i < indexes.size(); ++i) {
      const ScanRange& range = ranges[indexes[i]];
      const QueryTables& tables = *range.tables;
      const auto set_lane = [i](auto& column, auto value) {
        std::memcpy(reinterpret_cast<char*>(column.data()) + i * sizeof(value), &value,
                    sizeof(value));
      };
      const float center_product =
          inverse_center_norm *
          ComputeLaneProduct(tables.GetVector(), center.data(), center.size());
      const float cosine = center_product * tables.inverse_norm;
      const float squared_sine = std::max(1 - cosine * cosine, 0.0F);
      set_lane(tile.begin_blocks, GetBeginBlock(range));
      set_lane(tile.end_blocks, GetEndBlock(range));
      set_lane(tile.alphas, tables.alpha);
      set_lane(tile.center_products, center_product);
      set_lane(tile.coarse_units, tables.coarse_unit);
      set_lane(tile.inverse_units, tables.inverse_coarse_unit);
      set_lane(tile.coarse_errors, tables.coarse_error * std::sqrt(squared_sine));
      set_lane(tile.coarse_margins, range.coarse_margin);
      set_lane(tile.thresholds, range.threshold);
      tile.indexes[i] = indexes[i];
      const bool has_partial_block = (range.begin_slot | range.end_slot) % kBlockSlotCount != 0;
      tile.partial_ranges |= uint32_t{has_partial_block} << i;
      tile.block_masks[i] = ~uint64_t{0};
      tile.slot_masks[i] = {&tile.block_masks[i], 0, 0};
      if (range.slot_masks != nullptr && !has_partial_block) {
        tile.slot_masks[i] = {range.slot_masks, GetBeginBlock(range), ~uint32_t{0}};
      }
      tests.entries[i] = tables.GetCoarseEntries();
      refined_ranges[indexes[i]].PrepareRange(range, center_product, squared_sine);
    }
  }

  template <typename Kernel>
  [[gnu::always_inline]] void MatchMaskedSlots(const AddedList& list, const auto& refine_matches) {
    const ScanRange range = ranges[list.first_range];
    for (uint32_t block = GetBeginBlock(range); block < GetEndBlock(range); ++block) {
      const uint64_t slots = GetSlotMask(range, block);
      if (slots == 0) continue;
      PrefetchFactors(list.codes.blocks + block * list.codes.layout.GetBlockSizeBytes());
      RowRefiner::BlockMatch* const match = refiner.GetFreeMatches();
      *match = {slots, block, list.first_range};
      if (refiner.AcceptMatches(match + 1)) Kernel::CallFunction(refine_matches);
    }
  }

  // The first tile of a list has its longest range, and advances the prefetch.
  template <typename Kernel>
  [[gnu::always_inline]] void ScanTile(CodeLayout layout, const AddedList& list, bool is_first_tile,
                                       BlockPrefetcher& prefetcher, const auto& refine_matches) {
    const size_t block_size = layout.GetBlockSizeBytes();
    const float rounding_variance = static_cast<float>(layout.group_count) / 12;
    size_t vector_count = (tile.range_count + kRefineLaneCount - 1) / kRefineLaneCount;
    const int32_t end_block =
        is_first_tile ? list.end_block : __builtin_reduce_max(tile.end_blocks[0]);
    for (int32_t block = list.begin_block; block < end_block; ++block) {
      while (vector_count > 1 && tile.end_blocks[vector_count - 1][0] <= block) --vector_count;
      uint32_t active_ranges = FindActiveRanges(tile, vector_count, block);
      for (uint32_t bits = active_ranges & tile.partial_ranges; bits != 0; bits &= bits - 1) {
        const int lane = std::countr_zero(bits);
        tile.block_masks[lane] = GetSlotMask(ranges[tile.indexes[lane]], block);
      }
      RowRefiner::BlockMatch* match = refiner.GetFreeMatches();
      const uint8_t* const bytes = list.codes.blocks + block * block_size;
      const auto& factors = *reinterpret_cast<const BlockFactors*>(bytes);
      const BlockMeans means(factors);
      for (size_t vector = 0; vector < vector_count; ++vector) {
        PrepareTests(tile, vector, factors, means, rounding_variance, tests);
      }
      size_t count = std::popcount(active_ranges);
      counts.scanned_block_count += count;
      const auto match_ranges = [&]<size_t kCount>() __attribute__((always_inline)) {
        std::array<uint32_t, kCount> lanes;
#pragma unroll
        for (uint32_t& lane : lanes) {
          lane = std::countr_zero(active_ranges);
          active_ranges &= active_ranges - 1;
        }
        const auto masks = Kernel::MatchBlock(
            {bytes, layout.group_count / 2, prefetcher.TakeBlock(bytes + block_size)}, tests,
            lanes);
#pragma unroll
        for (size_t i = 0; i < kCount; ++i) {
          const auto [slot_masks, begin_block, index_mask] = tile.slot_masks[lanes[i]];
          const uint64_t slots = masks[i] & slot_masks[(block - begin_block) & index_mask];
          *match = {slots, static_cast<uint32_t>(block), tile.indexes[lanes[i]]};
          match += slots != 0;
        }
      };
      for (; count >= kMaxKernelRangeCount; count -= kMaxKernelRangeCount) {
        match_ranges.template operator()<kMaxKernelRangeCount>();
      }
      if (count == 3) match_ranges.template operator()<3>();
      if (count == 2) match_ranges.template operator()<2>();
      if (count == 1) match_ranges.template operator()<1>();
      if (is_first_tile) prefetcher.FinishBlock();
      if (refiner.AcceptMatches(match)) Kernel::CallFunction(refine_matches);
    }
  }

  RangeTile tile;
  BlockTests tests = {};
  RowRefiner refiner;
  InstructionSet instruction_set = InstructionSet::kPortable;
  // Only the last one may have no ranges.
  std::vector<AddedList> lists;
  std::vector<ScanRange> ranges;
  std::vector<std::pair<CodeList, ScanRange>> sparse_ranges;
  // At least one per range.
  std::vector<RefinedRange> refined_ranges;
  std::vector<LaneIntegers> sort_keys;
  std::vector<uint32_t> order;
  ScanCounts counts;
};

ListScanner::ListScanner(InstructionSet instruction_set) : state_(std::make_unique<State>()) {
  state_->instruction_set = instruction_set;
}

ListScanner::~ListScanner() = default;

void ListScanner::AddList(const CodeList& list) {
  std::vector<AddedList>& lists = state_->lists;
  if (lists.empty() || lists.back().range_count > 0) lists.emplace_back();
  lists.back().codes = list;
  lists.back().first_range = state_->ranges.size();
}

void ListScanner::AddRange(const ScanRange& range) {
  if (range.begin_slot >= range.end_slot) return;
  AddedList& list = state_->lists.back();
  if (HasSparseMasks(state_->instruction_set, range)) {
    state_->sparse_ranges.emplace_back(list.codes, range);
    return;
  }
  ++list.range_count;
  list.begin_block = std::min(list.begin_block, GetBeginBlock(range));
  list.end_block = std::max(list.end_block, GetEndBlock(range));
  state_->ranges.push_back(range);
}

ScanCounts ListScanner::ScanLists() {
  State& state = *state_;
  if (!state.lists.empty() && state.lists.back().range_count == 0) state.lists.pop_back();
  for (const auto& [codes, range] : state.sparse_ranges) {
    state.lists.push_back({codes, static_cast<uint32_t>(state.ranges.size()), 1});
    state.ranges.push_back(range);
  }
  state.sparse_ranges.clear();
  state.refined_ranges.resize(std::max(state.refined_ranges.size(), state.ranges.size()));
  for (auto begin = state.lists.begin(); begin != state.lists.end();) {
    const auto end = std::find_if(begin, state.lists.end(), [&](const AddedList& list) {
      return list.codes.layout != begin->codes.layout || list.codes.blocks != begin->codes.blocks ||
             list.codes.fine_codes != begin->codes.fine_codes;
    });
    const std::span<const AddedList> lists(std::exchange(begin, end), end);
    if (state.instruction_set == InstructionSet::kAvx512) {
      state.ScanLists<Avx512ScanKernel>(lists);
    } else if (state.instruction_set == InstructionSet::kAvx2) {
      state.ScanLists<Avx2ScanKernel>(lists);
    } else {
      state.ScanLists<PortableScanKernel>(lists);
    }
  }
  state.lists.clear();
  state.ranges.clear();
  return std::exchange(state.counts, {});
}

}  // namespace lockstep::index
