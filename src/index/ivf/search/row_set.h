#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/filter/filter_matcher.h"
#include "index/ivf/format/list_table.h"
#include "index/ivf/search/block_kernel.h"
#include "index/ivf/search/candidate_buffer.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index {

// The rows that one query searches: the list tables that hold its segments, merged ones where it
// has them, with their rows numbered consecutively. It rejects the rows that the query excludes,
// that are deleted, or that belong to a merged segment which the query does not name. Not
// thread-safe.
class RowSet final : public RowVerifier {
 public:
  struct Table {
    const ListTable* lists = nullptr;
    // A multiple of kBlockRowCount.
    uint32_t first_row = 0;
    // Empty for a segment's own table.
    std::span<const uint32_t> row_sources;
    // The index in `segments_` of the table's first segment.
    size_t first_segment = 0;
    FilterMatcher matcher;
  };

  // `query` outlives the following calls, and its segments have an IvfIndex.
  void StartQuery(const SearchQuery& query, float catalog_row_count);

  std::span<Table> GetTables() { return std::span(tables_).first(table_count_); }
  // A blocklist of much of the catalog counts as a filter.
  bool HasFilter() const { return HasConditions(query_->filter) || MasksBlockedRows(); }
  bool MasksBlockedRows() const { return masked_fraction_ > 0; }
  // If false, KeepRejectedRows rejects no row.
  bool NeedsVerification() const { return needs_verification_; }
  // Of the tables.
  size_t GetRowCount() const { return row_count_; }
  size_t GetMaxPassingCount() const { return max_passing_count_; }
  // The rows that pass the filter, from a sample, and rather too high than too low.
  float EstimatePassingCount();

  // Clears the blocked rows in `references`, which are of `table`, and moves those that keep a row
  // to the front. Returns their number. Needs MasksBlockedRows.
  size_t ClearBlockedRows(const Table& table, std::span<BlockReference> references);

  // Makes `rows` those that pass the filter.
  void ListPassingRows(std::vector<uint32_t>& rows);
  // Makes `references` those of `rows`. That of a segment that the query does not name has null.
  void ResolveRows(std::span<const uint32_t> rows, std::vector<RowReference>& references) const;
  void KeepRejectedRows(std::span<const uint32_t> rows, std::vector<uint32_t>& indexes) override;

 private:
  // Looks up the rows of `row_mask` that belong to a segment of the query.
  BlockedRowCache::BlockMasks FindBlockedRows(const Table& table, BlockReference reference);
  void AddMergedLists(const MergedLists& merged);
  void AddTable(const ListTable& lists, const FilterIndex& filter_index,
                std::span<const uint32_t> row_sources, size_t first_segment);

  const SearchQuery* query_ = nullptr;
  // Later elements only keep their memory.
  std::vector<Table> tables_;
  size_t table_count_ = 0;
  std::vector<const Segment*> segments_;
  std::vector<const Segment*> unassigned_segments_;
  bool needs_verification_ = false;
  // The size of the blocklist over that of the catalog, if it counts as a filter.
  float masked_fraction_ = 0;
  size_t row_count_ = 0;
  size_t max_passing_count_ = 0;
  std::vector<uint32_t> rows_;
  std::vector<RowReference> references_;
  std::vector<uint64_t> bitmap_;
};

}  // namespace lockstep::index
