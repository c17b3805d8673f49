#include "index/ivf/codes/scan_schedule.h"

#include <bit>
#include <cmath>
#include <utility>

#include "index/ivf/codes/block_prefetcher.h"
#include "index/ivf/codes/codeword_search.h"

namespace lockstep::index {
namespace {

// Per block of a sparse range, on average.
constexpr size_t kMaxSparseSlotCount = 3;
// In lists.
constexpr size_t kCenterPrefetchDistance = 32;
// In ranges.
constexpr size_t kVectorPrefetchDistance = 32;
// The rounding of the query's weights, and what the encoder leaves of a fine code's error along the
// center, as a fraction of the variance for a query that is orthogonal to the center.
constexpr float kCenterErrorVariance = 0.04F;
constexpr int64_t kSparseKey = INT64_MAX;

// Orders by ascending begin block and then by descending end block. Sparse ranges are last.
[[gnu::always_inline]] inline int64_t GetSortKey(const ScanRange& range) {
  const uint32_t begin_block = range.begin_slot / kBlockSlotCount;
  const uint32_t block_count = (range.end_slot - 1) / kBlockSlotCount + 1 - begin_block;
  const int64_t key = (int64_t{begin_block} << 32) - block_count;
  if (range.slot_masks == nullptr) return key;
  size_t slot_count = 0;
  for (const uint64_t mask : std::span(range.slot_masks, block_count)) {
    slot_count += std::popcount(mask);
    if (slot_count > kMaxSparseSlotCount * block_count) return key;
  }
  return kSparseKey;
}

// `center_product` is that of the query with the unit center of the range's list.
[[gnu::always_inline]] inline void WriteRange(const ScanRange& range, float center_product,
                                              ScheduledRange& output) {
  const QueryTables& tables = *range.tables;
  const float cosine = center_product * tables.inverse_norm;
  const float squared_sine = std::max(1 - cosine * cosine, 0.0F);
  const float fine_margin = range.fine_margin * range.error_factor;
  const float term_margin = ScheduledRange::kTermError * fine_margin;
  output.weights = {tables.fine_unit, tables.alpha, center_product, tables.alpha};
  output.margin_weights = {0, term_margin * std::abs(tables.alpha),
                           term_margin * std::abs(center_product), tables.alpha};
  output.fine_weights = tables.GetFineWeights();
  output.estimates = range.estimates;
  output.error =
      tables.fine_error * __builtin_elementwise_sqrt(squared_sine + kCenterErrorVariance);
  output.sum_offset = tables.fine_offset;
  output.sum_margin = fine_margin * output.error;
  output.min_score = range.min_score;
  output.coarse_entries = tables.GetCoarseEntries();
  output.slot_masks = range.slot_masks;
  output.begin_slot = range.begin_slot;
  output.end_slot = range.end_slot;
  output.slot_offset = range.slot_offset;
  output.error_factor = range.error_factor;
  output.test_terms = {
      .alpha = tables.alpha,
      .center_product = center_product,
      .coarse_unit = tables.coarse_unit,
      .inverse_unit = tables.inverse_coarse_unit,
      .coarse_error = tables.coarse_error * __builtin_elementwise_sqrt(squared_sine),
      .coarse_margin = range.coarse_margin * range.error_factor,
      .threshold = range.threshold};
}

}  // namespace

uint32_t ScanSchedule::FindTable(const CodeList& codes) {
  for (uint32_t i = 0; i < table_count_; ++i) {
    const CodeList& other = tables_[i].codes;
    if (other.blocks == codes.blocks && other.fine_codes == codes.fine_codes &&
        other.layout == codes.layout)
      return i;
  }
  if (table_count_ == tables_.size()) tables_.emplace_back();
  Table& table = tables_[table_count_];
  table.codes = codes;
  table.tiles.clear();
  table.runs.clear();
  return table_count_++;
}

// A counting sort of the keys by table and list.
[[gnu::always_inline]] inline void ScanSchedule::GroupRanges(std::span<const CodeList> lists,
                                                             std::span<const ScanRange> ranges) {
  table_count_ = 0;
  lists_.assign(lists.size(), {});
  for (size_t i = 0, next = 0; i < lists.size(); ++i) {
    for (; next < std::min(i + kCenterPrefetchDistance, lists.size()); ++next) {
      PrefetchBytes(lists[next].center.data(), lists[next].center.size_bytes());
    }
    lists_[i].table = FindTable(lists[i]);
    lists_[i].inverse_center_norm = ComputeInverseNorm(lists[i].center);
  }
  for (const ScanRange& range : ranges) {
    lists_[range.list].range_count += range.begin_slot < range.end_slot ? 1 : 0;
    PrefetchLine(range.tables);
  }
  uint32_t range_count = 0;
  for (size_t table = 0; table < table_count_; ++table) {
    for (List& list : lists_) {
      if (list.table == table) list.first_range = range_count += list.range_count;
    }
  }
  sort_keys_.resize(range_count);
  range_indexes_.resize(range_count);
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (ranges[i].begin_slot >= ranges[i].end_slot) continue;
    const uint32_t index = --lists_[ranges[i].list].first_range;
    range_indexes_[index] = i;
    sort_keys_[index] = GetSortKey(ranges[i]);
  }
}

// In the given order, so that the vector of a query is loaded once.
[[gnu::always_inline]] inline void ScanSchedule::MultiplyCenters(
    std::span<const CodeList> lists, std::span<const ScanRange> ranges) {
  center_products_.resize(ranges.size());
  ranges_.resize(std::max(ranges_.size(), ranges.size()));
  const QueryTables* prefetched_tables = nullptr;
  for (size_t i = 0, next = 0; i < ranges.size(); ++i) {
    const std::span<const float> center = lists[ranges[i].list].center;
    for (; next < std::min(i + kVectorPrefetchDistance, ranges.size()); ++next) {
      const QueryTables* const tables = ranges[next].tables;
      if (std::exchange(prefetched_tables, tables) != tables)
        PrefetchBytes(tables->GetVector(), center.size_bytes());
    }
    // The last scan has evicted them.
    PrefetchBytes(&ranges_[i], sizeof(ScheduledRange));
    center_products_[i] =
        lists_[ranges[i].list].inverse_center_norm *
        ComputeLaneProduct(ranges[i].tables->GetVector(), center.data(), center.size());
  }
}

// Counting the lower keys has fewer unpredictable branches than a comparison sort.
[[gnu::always_inline]] inline void ScanSchedule::WriteRanges(std::span<const ScanRange> ranges) {
  using Keys = int64_t __attribute__((ext_vector_type(8)));
  constexpr Keys kLanes = {0, 1, 2, 3, 4, 5, 6, 7};
  const size_t range_count = sort_keys_.size();
  tie_counts_.assign(range_count, 0);
  sorted_indexes_.resize(range_count);
  sort_keys_.resize(range_count + 8);
  for (const List list : lists_) {
    const int64_t* const keys = &sort_keys_[list.first_range];
    for (uint32_t i = 0; i < list.range_count; ++i) {
      Keys counts = 0;
      for (int64_t first = 0; first < list.range_count; first += 8) {
        Keys others;
        std::memcpy(&others, keys + first, sizeof(others));
        counts -= (others < keys[i]) & (kLanes < list.range_count - first);
      }
      const size_t index = list.first_range + __builtin_reduce_add(counts);
      sorted_indexes_[index + tie_counts_[index]++] = list.first_range + i;
    }
  }
  sort_keys_.resize(range_count);
  for (size_t i = 0; i < range_count; ++i) {
    const uint32_t range_index = range_indexes_[sorted_indexes_[i]];
    ranges_[i].is_sparse = sort_keys_[sorted_indexes_[i]] == kSparseKey;
    WriteRange(ranges[range_index], center_products_[range_index], ranges_[i]);
  }
}

void ScanSchedule::AddTiles(const List& list) {
  Table& table = tables_[list.table];
  const size_t block_size = table.codes.layout.GetBlockSizeBytes();
  const uint32_t end = list.first_range + list.range_count;
  for (uint32_t first = list.first_range, next = first; first < end; first = next) {
    const ScheduledRange& range = ranges_[next++];
    if (!range.is_sparse) {
      while (next < std::min<size_t>(end, first + kTileRangeCount) && !ranges_[next].is_sparse &&
             ranges_[next].GetBeginBlock() == range.GetBeginBlock()) {
        ++next;
      }
      table.runs.emplace_back(table.codes.blocks + range.GetBeginBlock() * block_size,
                              table.codes.blocks + range.GetEndBlock() * block_size);
    }
    table.tiles.emplace_back(first, next - first);
  }
}

void ScanSchedule::ScheduleRanges(InstructionSet instruction_set, std::span<const CodeList> lists,
                                  std::span<const ScanRange> ranges) {
  CallVectorized(instruction_set, [&] {
    GroupRanges(lists, ranges);
    MultiplyCenters(lists, ranges);
    WriteRanges(ranges);
  });
  for (const List& list : lists_) AddTiles(list);
}

}  // namespace lockstep::index
