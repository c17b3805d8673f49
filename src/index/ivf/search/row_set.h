#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/filter/filter_matcher.h"
#include "index/ivf/codes/list_scanner.h"
#include "index/merged_lists.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index {

// The rows that one query searches: the tables that hold its segments, which are merged lists where
// it has them, with the slots of all tables numbered in one sequence. The const methods are
// thread-safe.
class RowSet {
 public:
  struct RowInterval {
    bool Contains(uint32_t row) const { return row - first < count; }

    uint32_t first = 0;
    uint32_t count = 0;
  };

  struct Table {
    // Null for a segment's own rows, which have no codes.
    const MergedLists* merged = nullptr;
    // The number of slot 0.
    uint32_t first_row = 0;
    // For merged lists: that of the outlier cell, which the extra lists follow. It is 0 for written
    // rows, any of which may fit its cell badly.
    uint32_t first_outlier_slot = 0;
    // The index in `segments_` of the table's first segment.
    size_t first_segment = 0;
    // The rows of the segments that the query does not name are either masked, as by a filter, or
    // left to RemoveUnnamedRows.
    bool masks_unnamed_rows = false;
    // For merged lists: the masks depend on the changes of one of the segments.
    bool has_changes = false;
    // It is the own lists of its segments.
    bool is_written = false;
    // FillMasks may clear a bit.
    bool has_masks = false;
    // Applies changes only to a segment's own rows.
    FilterMatcher matcher;
    // With `has_changes` and second slots: a bit for each passing row source. Otherwise empty.
    std::vector<uint64_t> passing_sources;
    // With `masks_unnamed_rows`: the indexes at which a run of named segments begins or ends.
    std::vector<uint32_t> named_boundaries;
  };

  // The rows whose hits a plan predicts. See PlannerInput.
  struct PlannedRows {
    std::span<const std::span<const BandValues>> list_sizes;
    float row_count = 0;
    float named_fraction = 1;
    float passing_fraction = 1;
    float unplanned_share = 0;
  };

  // The segments of `query` have lists. What it refers to outlives the following calls.
  void StartQuery(const SearchQuery& query, const IvfModel& model);

  std::span<const Table> GetTables() const { return std::span(tables_).first(table_count_); }
  // Written rows may supply none of a query's hits, so a plan counts them only if the search
  // observes its scores: with a filter, or if IsMostlyWritten.
  PlannedRows GetPlannedRows() const;
  bool IsMostlyWritten() const { return 2 * written_cell_rows_.live_count > live_row_count_; }
  size_t GetListedRowCount() const { return listed_row_count_; }
  // A blocklist of much of the catalog counts as a filter, and so do as many deleted rows.
  bool HasFilter() const {
    return has_conditions_ || masked_ids_ != nullptr || masks_deleted_rows_;
  }
  // Those of the tables of written rows, and their share of all rows.
  RowInterval GetWrittenRows() const { return written_rows_; }
  float GetWrittenFraction() const {
    return static_cast<float>(written_rows_.count - second_slot_count_) /
           static_cast<float>(slot_count_ - second_slot_count_);
  }
  // No more rows than this pass the filter and are not deleted.
  size_t GetMaxPassingCount() const { return std::min(max_passing_count_, live_row_count_); }
  // The part of the named rows that may be returned, from a sample, and rather too high than too
  // low.
  float EstimatePassingFraction() const;

  // Sets the bits of the passing slots in `masks`, which starts at slot 64 * `first_word`. An
  // unused slot may pass.
  void FillMasks(const Table& table, size_t first_word, std::span<uint64_t> masks) const;

  // Moves the estimates of named rows to the front, and returns their number.
  size_t RemoveUnnamedRows(std::span<FineEstimate> estimates) const;

  // Requires a table without merged lists.
  const Segment& GetSegment(const Table& table) const { return *segments_[table.first_segment]; }
  // Moves the rows that are not known to be on the blocklist to the front, and returns their
  // number.
  size_t RemoveBlockedRows(std::span<uint32_t> rows) const;
  void ResolveRows(std::span<const uint32_t> rows, std::vector<RowReference>& references) const;
  // Returns the cell and band of `row`, as from GetListKey. A row of an extra list has a cell above
  // the outlier cell.
  uint32_t FindListKey(uint32_t row) const;

 private:
  struct RowCounts {
    size_t stored_count = 0;
    size_t named_count = 0;
    size_t live_count = 0;
  };

  void AddMergedLists(const MergedLists& merged, uint32_t outlier_cell);
  void AddSegment(const Segment& segment, uint32_t list_count);
  Table& AddTable(const FilterIndex& filter_index, const RowChanges* changes);
  void StartSegmentMatchers(Table& table);
  // Every changed row counts as passing, which hides a narrow filter. This counts the passing rows
  // if most of the bound is changed rows, and a sample has nearly none that passes.
  void TightenPassingCount(const SearchQuery& query);
  // Returns the passing slots among one in `stride` words.
  size_t CountSampledSlots(size_t stride) const;
  // Writes the masks of the rows of the element `segment` of `segments_`, with its changes.
  void FillSegmentMasks(size_t segment, size_t first_word, std::span<uint64_t> masks) const;
  // Takes the arguments of FillMasks, and a table of merged lists. Applies the matchers of its
  // segments, which know their changes, in place of the table's.
  void GatherMasks(const Table& table, size_t first_word, std::span<uint64_t> masks) const;
  // FillMasks without the blocklist.
  void FillPassingMasks(const Table& table, size_t first_word, std::span<uint64_t> masks) const;
  void ClearBlockedRows(const Table& table, size_t first_word, std::span<uint64_t> masks) const;
  const Table& FindTable(uint32_t row) const;
  void PrefetchSource(uint32_t row) const;
  RowReference ResolveSlot(const Table& table, uint32_t slot) const;

  // Later elements only keep their memory.
  std::vector<Table> tables_;
  size_t table_count_ = 0;
  // Those of written rows are last.
  std::vector<std::span<const BandValues>> list_sizes_;
  size_t written_list_size_count_ = 0;
  // Of the tables of written rows that are divided into cells.
  RowCounts written_cell_rows_;
  size_t second_slot_count_ = 0;
  // The sum over the tables without merged lists.
  std::vector<BandValues> segment_list_sizes_;
  // Null unless the query names it.
  std::vector<const Segment*> segments_;
  std::vector<const Segment*> unassigned_segments_;
  // By element of `segments_`, for the tables with `has_changes`.
  std::vector<FilterMatcher> segment_matchers_;
  const TagFilter* filter_ = nullptr;
  bool has_conditions_ = false;
  // The size of the blocklist over that of the catalog.
  float blocked_fraction_ = 0;
  // The blocklist if it has more than a few of the candidates, and if it counts as a filter.
  const IdSet* cached_ids_ = nullptr;
  const IdSet* masked_ids_ = nullptr;
  size_t slot_count_ = 0;
  RowInterval written_rows_;
  size_t row_count_ = 0;
  size_t listed_row_count_ = 0;
  size_t named_row_count_ = 0;
  // Those of them that are not deleted.
  size_t live_row_count_ = 0;
  bool masks_deleted_rows_ = false;
  // A table has unnamed rows that it does not mask.
  bool scans_unnamed_rows_ = false;
  size_t max_passing_count_ = 0;
};

}  // namespace lockstep::index
