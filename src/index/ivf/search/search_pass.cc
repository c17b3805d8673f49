#include "index/ivf/search/search_pass.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace lockstep::index {
namespace {

// Each partition costs a query about 30 cache misses, so small tables use fewer of them. Up to
// kParallelPartitionCount, which occupy the threads of a node, they may be half as large.
constexpr size_t kMinPartitionSlotCount = 1 << 18;
constexpr size_t kParallelPartitionCount = 16;

size_t CountPartitions(size_t slot_count) {
  const size_t count =
      std::max(slot_count / kMinPartitionSlotCount,
               std::min(2 * slot_count / kMinPartitionSlotCount, kParallelPartitionCount));
  return std::bit_floor(std::clamp<size_t>(count, 1, kPartitionCount));
}

}  // namespace

void SearchPass::StartQuery(const RowSet& rows, const QueryTerms& terms, const IvfModel& model) {
  rows_ = &rows;
  terms_ = &terms;
  cell_count_ = model.GetOutlierCell() + 1;
  size_t extra_list_count = 0;
  size_t slot_count = 0;
  written_cell_tables_.clear();
  for (const RowSet::Table& table : rows.GetTables()) {
    if (table.merged != nullptr) extra_list_count += table.merged->GetLists().size() - cell_count_;
    if (table.is_written && !table.merged->GetListSizes().empty())
      written_cell_tables_.push_back(&table - rows.GetTables().data());
    slot_count += table.matcher.GetRowCount();
  }
  scanned_bands_.assign(written_cell_tables_.empty() ? 0 : cell_count_, 0);
  extra_block_counts_.assign(extra_list_count, 0);
  partition_stride_ = kPartitionCount / CountPartitions(slot_count);
}

void SearchPass::SelectRanges(std::span<const CellSelection> cells, float extra_threshold,
                              std::span<const uint32_t> whole_cells) {
  ranges_.clear();
  partition_mask_ = slot_count_ = 0;
  const std::span<const RowSet::Table> tables = rows_->GetTables();
  for (const RowSet::Table& table : tables) {
    if (table.merged == nullptr || table.merged->GetListSizes().empty()) continue;
    const std::span<const uint16_t> occupied_bands = table.merged->GetOccupiedBands();
    for (const CellSelection& cell : cells) {
      // Most selected bands of written rows are empty.
      const bool is_read = (occupied_bands[cell.cell] & cell.bands) != 0;
      const MergedLists::List& list = table.merged->GetLists()[is_read ? cell.cell : 0];
      __builtin_prefetch(&list.first_block, 0, 2);
      __builtin_prefetch(&list.band_ends.back(), 0, 2);
    }
  }
  for (const CellSelection& cell : cells) {
    for (; !whole_cells.empty() && whole_cells.front() <= cell.cell;
         whole_cells = whole_cells.subspan(1))
      AddWrittenRanges(whole_cells.front(), UINT16_MAX);
    if (HasWrittenCells()) AddWrittenRanges(cell.cell, cell.bands);
    for (uint32_t table = 0; table < tables.size(); ++table) {
      if (tables[table].merged != nullptr) {
        if (tables[table].is_written || tables[table].merged->GetListSizes().empty()) continue;
        const MergedLists::List& list = tables[table].merged->GetLists()[cell.cell];
        AddCellRanges(table, cell, list.GetFirstSlot(), list.band_ends, kBlockSlotCount);
        continue;
      }
      const ListDirectory& lists = rows_->GetSegment(tables[table]).GetLists();
      const uint32_t* const offsets = lists.FindOffsets(cell.cell);
      if (offsets == nullptr) continue;
      std::array<uint32_t, kBandCount> band_ends;
      for (uint32_t band = 0; band < kBandCount; ++band) {
        band_ends[band] = offsets[std::min(band + 1, lists.GetBandCount())] - offsets[0];
      }
      AddCellRanges(table, cell, offsets[0], band_ends, 1);
    }
  }
  for (const uint32_t cell : whole_cells) AddWrittenRanges(cell, UINT16_MAX);
  AddExtraRanges(extra_threshold);
  AssignPartitions();
}

void SearchPass::SelectWrittenRanges(float extra_threshold) {
  ranges_.clear();
  partition_mask_ = slot_count_ = 0;
  for (uint32_t cell = 0; cell < scanned_bands_.size(); ++cell) AddWrittenRanges(cell, UINT16_MAX);
  AddExtraRanges(extra_threshold);
  AssignPartitions();
}

void SearchPass::AssignPartitions() {
  // The extra lists are in the partition of the outlier cell.
  const uint64_t partitions_per_cell = (uint64_t{kPartitionCount} << 32) / cell_count_;
  for (uint32_t i = 0; i < ranges_.size(); ++i) {
    const size_t partition =
        std::min(ranges_[i].list, cell_count_ - 1) * partitions_per_cell >> 32 & -partition_stride_;
    if ((partition_mask_ >> partition & 1) == 0) partition_ranges_[partition].first = i;
    partition_ranges_[partition].second = i + 1;
    partition_mask_ |= uint64_t{1} << partition;
  }
}

[[gnu::always_inline]] inline void SearchPass::AddCellRanges(
    uint32_t table, const CellSelection& cell, uint32_t first_slot,
    std::span<const uint32_t, kBandCount> band_ends, uint32_t granularity) {
  const auto find_prefix_end = [&](uint16_t bands) {
    const int band_count = std::countr_one(bands);
    const uint32_t end = band_count == 0 ? 0 : band_ends[band_count - 1];
    return std::min((end + granularity - 1) & -granularity, band_ends.back());
  };
  const uint16_t all_bands = cell.bands | cell.scanned_bands;
  const uint32_t scanned_end = find_prefix_end(cell.scanned_bands);
  const uint32_t prefix_end = find_prefix_end(all_bands);
  if ((all_bands & (all_bands + 1)) == 0 && (cell.scanned_bands & (cell.scanned_bands + 1)) == 0) {
    return AddRange({table, cell.cell, first_slot + scanned_end, first_slot + prefix_end});
  }
  Range range = {table, cell.cell, 0, 0};
  for (uint32_t band = 0; band < kBandCount; ++band) {
    if ((cell.scanned_bands >> band & 1) != 0) continue;
    const uint32_t begin = first_slot + std::max(band == 0 ? 0 : band_ends[band - 1], scanned_end);
    const uint32_t end =
        first_slot + std::min(band_ends[band], (cell.bands >> band & 1) != 0 ? ~0U : prefix_end);
    if (begin >= end) continue;
    if (begin != range.end_slot) {
      AddRange(range);
      range.begin_slot = begin;
    }
    range.end_slot = end;
  }
  AddRange(range);
}

void SearchPass::AddWrittenRanges(uint32_t cell, uint16_t bands) {
  const CellSelection selection = {cell, static_cast<uint16_t>(bands & ~scanned_bands_[cell]),
                                   scanned_bands_[cell]};
  scanned_bands_[cell] |= bands;
  for (const uint32_t table : written_cell_tables_) {
    const MergedLists& merged = *rows_->GetTables()[table].merged;
    if ((merged.GetOccupiedBands()[cell] & scanned_bands_[cell]) == 0) continue;
    const MergedLists::List& list = merged.GetLists()[cell];
    AddCellRanges(table, selection, list.GetFirstSlot(), list.band_ends, kBlockSlotCount);
  }
}

void SearchPass::AddExtraRanges(float threshold) {
  auto scanned_count = extra_block_counts_.begin();
  const std::span<const RowSet::Table> tables = rows_->GetTables();
  for (uint32_t table = 0; table < tables.size() && tables[table].merged != nullptr; ++table) {
    const MergedLists& merged = *tables[table].merged;
    for (uint32_t i = cell_count_; i < merged.GetLists().size(); ++i, ++scanned_count) {
      const MergedLists::List& list = merged.GetLists()[i];
      const uint32_t block_count = merged.CountExtraBlocks(i, *terms_, threshold);
      AddRange({table, i, list.GetFirstSlot() + *scanned_count * kBlockSlotCount,
                list.GetFirstSlot() + std::min(block_count * kBlockSlotCount, list.row_count)});
      *scanned_count = std::max(*scanned_count, block_count);
    }
  }
}

[[gnu::always_inline]] inline void SearchPass::AddRange(Range range) {
  if (range.begin_slot >= range.end_slot) return;
  // A copy of the whole range would wait for the stores of its members.
  ranges_.emplace_back(range.table, range.list, range.begin_slot, range.end_slot);
  slot_count_ += range.end_slot - range.begin_slot;
}

}  // namespace lockstep::index
