#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/codes/list_scanner.h"

namespace lockstep::index {

// The ranges that are scanned together. Their tables fit in the L1 cache.
inline constexpr size_t kTileRangeCount = 32;

// What the coarse test of a block needs of one range, or of one per lane.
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

// A ScanRange with the terms of its query and list. A row that refining rejects needs only its
// first cache line.
struct alignas(64) ScheduledRange {
  // The lanes are those of BlockFactors' first four floats.
  using Quad = float __attribute__((ext_vector_type(4)));

  // The standard deviation of a bias or a weight, in steps.
  static constexpr float kTermError = 0.29F;

  uint32_t GetBeginBlock() const { return begin_slot / kBlockSlotCount; }
  uint32_t GetEndBlock() const { return (end_slot - 1) / kBlockSlotCount + 1; }

  // Returns the first block of which the range may omit a slot, or UINT32_MAX.
  uint32_t FindFirstMaskedBlock() const {
    if (slot_masks != nullptr || begin_slot % kBlockSlotCount != 0) return GetBeginBlock();
    return end_slot % kBlockSlotCount != 0 ? end_slot / kBlockSlotCount : UINT32_MAX;
  }

  // Returns the slots of the range in one of its blocks.
  [[gnu::always_inline]] uint64_t GetSlotMask(uint32_t block) const {
    const uint32_t first_slot = block * kBlockSlotCount;
    const uint64_t mask =
        ~uint64_t{0} << (std::max(begin_slot, first_slot) - first_slot) &
        ~uint64_t{0} >> (std::max(end_slot, first_slot + kBlockSlotCount) - end_slot);
    return slot_masks == nullptr ? mask : mask & slot_masks[block - GetBeginBlock()];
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

  const int8_t* coarse_entries;
  const uint64_t* slot_masks;
  uint32_t begin_slot;
  uint32_t end_slot;
  uint32_t slot_offset;
  float error_factor;
  TestTerms<float> test_terms;
  // Its masks leave so few slots that refining all of them is faster than a coarse scan.
  bool is_sparse;
};

// The order in which a ListScanner scans its ranges. Not thread-safe; its memory can be reused.
class ScanSchedule {
 public:
  // Up to kTileRangeCount ranges that start at one block, by descending end, or one sparse range.
  struct Tile {
    uint32_t first_range;
    uint32_t range_count;
  };
  // The tiles of all lists that share the layout and the arrays of `codes`.
  struct Table {
    CodeList codes;
    std::vector<Tile> tiles;
    // The blocks of each tile that is not sparse.
    std::vector<std::span<const uint8_t>> runs;
  };

  // Replaces the schedule with one of the non-empty `ranges`.
  void ScheduleRanges(InstructionSet instruction_set, std::span<const CodeList> lists,
                      std::span<const ScanRange> ranges);

  std::span<const Table> GetTables() const { return std::span(tables_).first(table_count_); }
  // Those of a table are consecutive.
  std::span<const ScheduledRange> GetRanges() const {
    return std::span(ranges_).first(sort_keys_.size());
  }

 private:
  struct List {
    uint32_t table = 0;
    uint32_t first_range = 0;
    uint32_t range_count = 0;
    float inverse_center_norm = 0;
  };

  uint32_t FindTable(const CodeList& codes);
  void GroupRanges(std::span<const CodeList> lists, std::span<const ScanRange> ranges);
  void MultiplyCenters(std::span<const CodeList> lists, std::span<const ScanRange> ranges);
  void WriteRanges(std::span<const ScanRange> ranges);
  void AddTiles(const List& list);

  // Later elements of these two only keep their memory.
  std::vector<Table> tables_;
  size_t table_count_ = 0;
  std::vector<ScheduledRange> ranges_;
  std::vector<List> lists_;
  // By given range: the product of its query with the unit center of its list.
  std::vector<float> center_products_;
  // These two have the non-empty given ranges, grouped by list.
  std::vector<uint32_t> range_indexes_;
  std::vector<int64_t> sort_keys_;
  // By scheduled range: its index in those.
  std::vector<uint32_t> sorted_indexes_;
  std::vector<uint32_t> tie_counts_;
};

}  // namespace lockstep::index
