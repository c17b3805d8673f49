#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/planning/search_planner.h"
#include "index/ivf/search/row_set.h"
#include "index/query_search.h"

namespace lockstep::index {

// The slots that one query scans in one pass, by partition.
class SearchPass {
 public:
  struct Range {
    uint32_t table;
    uint32_t list;
    uint32_t begin_slot;
    uint32_t end_slot;
  };

  // Clears the set of slots that earlier passes have scanned. The arguments outlive the following
  // calls.
  void StartQuery(const RowSet& rows, const QueryTerms& terms, const IvfModel& model);
  // Selects the slots of `cells`, and those of the extra lists that may reach `extra_threshold`,
  // unless an earlier pass had them.
  // The written rows of the ascending `whole_cells` are selected in all bands.
  void SelectRanges(std::span<const CellSelection> cells, float extra_threshold,
                    std::span<const uint32_t> whole_cells = {});
  // Selects all slots of the written rows that no earlier pass had.
  void SelectWrittenRanges(float extra_threshold);

  bool HasWrittenCells() const { return !scanned_bands_.empty(); }
  // Returns whether a pass has had the written rows of a list. Requires HasWrittenCells.
  bool HasScannedWrittenList(uint32_t list_key) const {
    return (scanned_bands_[list_key / kBandCount] >> list_key % kBandCount & 1) != 0;
  }
  uint64_t GetPartitionMask() const { return partition_mask_; }
  uint64_t GetSlotCount() const { return slot_count_; }
  std::span<const Range> GetRanges() const { return ranges_; }
  // Requires a partition of the mask.
  std::span<const Range> GetRanges(size_t partition) const {
    const auto [begin, end] = partition_ranges_[partition];
    return std::span(ranges_).subspan(begin, end - begin);
  }

 private:
  // `band_ends` count from `first_slot`. A selection of the first bands extends to a multiple of
  // `granularity` slots.
  void AddCellRanges(uint32_t table, const CellSelection& cell, uint32_t first_slot,
                     std::span<const uint32_t, kBandCount> band_ends, uint32_t granularity);
  // Adds those of the written rows in `bands` of `cell` that no earlier pass had.
  void AddWrittenRanges(uint32_t cell, uint16_t bands);
  void AddExtraRanges(float threshold);
  void AssignPartitions();
  void AddRange(Range range);

  const RowSet* rows_ = nullptr;
  const QueryTerms* terms_ = nullptr;
  // The outlier cell included.
  uint32_t cell_count_ = 0;
  // The partitions in use are this far apart.
  uint32_t partition_stride_ = 1;
  // In ascending order of partition.
  std::vector<Range> ranges_;
  std::array<std::pair<uint32_t, uint32_t>, kPartitionCount> partition_ranges_;
  uint64_t partition_mask_ = 0;
  uint64_t slot_count_ = 0;
  // The indexes of the tables of written rows that are divided into cells.
  std::vector<uint32_t> written_cell_tables_;
  // By cell: the bands whose written rows a pass has had. Empty unless those have cells.
  std::vector<uint16_t> scanned_bands_;
  // By table and extra list.
  std::vector<uint32_t> extra_block_counts_;
};

}  // namespace lockstep::index
