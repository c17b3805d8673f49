#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/filter/filter_matcher.h"
#include "index/ivf/format/code_scanner.h"
#include "index/ivf/format/codes.h"
#include "index/merged_lists.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index {

// The rows that one query searches: the tables that hold its segments, which are merged lists where
// it has them, with all rows numbered in one sequence. Not thread-safe.
class RowSet {
 public:
  struct Table {
    const ListDirectory* lists = nullptr;
    // Null for a segment's own rows, which have no codes.
    const MergedLists* merged = nullptr;
    uint32_t first_row = 0;
    // The index in `segments_` of the table's first segment.
    size_t first_segment = 0;
    // The rows of the segments that the query does not name are masked, as by a filter.
    bool has_unnamed_segments = false;
    // Applies changes only to a segment's own rows.
    FilterMatcher matcher;
    // For merged lists: the masks depend on the changes of one of the segments.
    bool has_changes = false;
  };

  // What `query` refers to, but for its array of segments, outlives the following calls.
  void StartQuery(const SearchQuery& query, const IvfModel& model);

  std::span<Table> GetTables() { return std::span(tables_).first(table_count_); }
  // A blocklist of much of the catalog counts as a filter, and so do as many deleted rows.
  bool HasFilter() const { return has_conditions_ || masked_ids_ != nullptr || MasksDeletedRows(); }
  bool MasksDeletedRows() const { return masks_deleted_rows_; }
  // About the part of the candidates that is on a shorter blocklist.
  float GetUnmaskedBlockedFraction() const;
  // Of the tables, which may hold segments that the query does not name.
  size_t GetRowCount() const { return row_count_; }
  // The part of those rows that is in the query's segments.
  float GetNamedFraction() const {
    return static_cast<float>(named_row_count_) / static_cast<float>(row_count_);
  }
  size_t GetMaxPassingCount() const { return std::min(max_passing_count_, live_row_count_); }
  // The part of the rows that passes the filter, from a sample, and rather too high than too low.
  float EstimatePassingFraction();

  // Appends the blocks of a merged table that have a passing row from `begin` up to `end`. Those
  // rows are in `cell`.
  void AppendBlocks(Table& table, uint32_t begin, uint32_t end, CellTerms cell,
                    std::vector<RowRange>& ranges) {
    if (HasFilter() || table.has_unnamed_segments)
      return AppendMaskedBlocks(table, begin, end, cell, ranges);
    ranges.emplace_back() = MakeRange(table, begin, end, cell);
  }
  // Appends the numbers of the passing rows of any table from `begin` up to `end`.
  void AppendRows(Table& table, uint32_t begin, uint32_t end, std::vector<uint32_t>& rows);
  // Makes `references` all passing rows of a table with `has_changes`.
  void ListPassingRows(const Table& table, std::vector<RowReference>& references);

  // For CodeScanner::RefineRows.
  std::span<const uint8_t* const> GetFineCodePages() const { return page_codes_; }
  void ResolveRows(std::span<const uint32_t> rows, std::vector<RowReference>& references) const;
  bool IsInOutlierCell(uint32_t row) const;

 private:
  // The filter on one segment of merged lists.
  struct SegmentFilter {
    bool HasChanges() const { return !changed_columns.empty() || deleted_rows != nullptr; }
    void EvaluateWord(uint32_t new_word);

    // The changed columns that the filter reads.
    std::vector<const ColumnChanges*> changed_columns;
    // Null unless those are masked.
    const ColumnChanges* deleted_rows = nullptr;
    FilterMatcher matcher;
    // The word that was evaluated last, its changed rows, and those of them that pass.
    uint32_t word = 0;
    uint64_t changed_rows = 0;
    uint64_t passing_rows = 0;
  };

  RowRange MakeRange(const Table& table, uint32_t begin, uint32_t end, CellTerms cell) const {
    return {table.merged->GetBlocks() + begin / kBlockRowCount * GetBlockSizeBytes(dimension_),
            table.first_row + begin, table.first_row + end, cell};
  }
  void AppendMaskedBlocks(Table& table, uint32_t begin, uint32_t end, CellTerms cell,
                          std::vector<RowRange>& ranges);
  void AddMergedLists(const MergedLists& merged, const TagFilter* filter);
  void AddTable(const ListDirectory& lists, const FilterIndex& filter_index,
                const TagFilter* filter, const RowChanges* changes);
  void StartSegmentFilters(Table& table, float named_fraction);
  // Corrects the bits of the changed rows of a merged table from `begin` up to `end`. `masks`
  // starts at the word of `begin`.
  void ApplyChanges(const Table& table, uint32_t begin, uint32_t end, std::span<uint64_t> masks);
  const Table& FindTable(uint32_t row) const { return tables_[page_tables_[row / kPageRowCount]]; }
  RowReference ResolveRow(const Table& table, uint32_t table_row) const;
  // Makes `masks_` the passing rows from `begin` up to `end`, from the word of `begin` on.
  void FillMasks(Table& table, uint32_t begin, uint32_t end);
  // Returns those of the rows `row_mask` of a merged table's block that are not blocked.
  uint32_t ClearBlockedRows(const Table& table, uint32_t block, uint32_t row_mask) const;

  size_t dimension_ = 0;
  uint32_t outlier_cell_ = 0;
  // Later elements only keep their memory.
  std::vector<Table> tables_;
  size_t table_count_ = 0;
  // A table's first row is a multiple of kPageRowCount, so one look-up finds the table of a row.
  std::vector<uint32_t> page_tables_;
  // Of the merged tables, which come first.
  std::vector<const uint8_t*> page_codes_;
  // Null unless the query names it.
  std::vector<const Segment*> segments_;
  std::vector<const Segment*> unassigned_segments_;
  // By element of `segments_`, for the tables with `has_changes`.
  std::vector<SegmentFilter> segment_filters_;
  const TagFilter* filter_ = nullptr;
  bool has_conditions_ = false;
  // The blocklist if it counts as a filter, and its size over that of the catalog.
  const IdSet* masked_ids_ = nullptr;
  float masked_fraction_ = 0;
  size_t row_count_ = 0;
  size_t named_row_count_ = 0;
  // Those of them that are not deleted.
  size_t live_row_count_ = 0;
  bool masks_deleted_rows_ = false;
  size_t max_passing_count_ = 0;
  std::vector<uint64_t> masks_;
};

}  // namespace lockstep::index
