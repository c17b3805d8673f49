#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/columns/string_ids.h"
#include "index/filter/filter_index.h"
#include "index/ivf/format/list_directory.h"
#include "index/live/row_changes.h"
#include "index/segment/segment_file.h"
#include "index/types.h"

namespace lockstep::index {

class ExactIndex;

// The values of one attribute in a segment. Either member may be null.
struct AttributeColumn {
  std::string_view GetValue(size_t row) const {
    if (const auto value = changes != nullptr ? changes->FindValue(row) : std::nullopt)
      return *value;
    return stored != nullptr ? stored->GetValue(row) : std::string_view();
  }

  const AttributeIndex* stored = nullptr;
  const ColumnChanges* changes = nullptr;
};

// An immutable view of a segment file: one shard's items and their index. Thread-safe.
class Segment {
 public:
  // `bytes` is 64-byte aligned and outlives the segment. Verifies the checksums and everything that
  // a search relies on; a damaged file gives DATA_LOSS.
  static absl::StatusOr<std::unique_ptr<Segment>> Open(std::span<const std::byte> bytes);

  // Opens all but the codes of `exact`, so the result cannot be searched.
  static absl::StatusOr<std::unique_ptr<Segment>> OpenRows(const SegmentFile& file);

  // The same without tags, attributes and string ids, whose sections it does not read.
  static absl::StatusOr<std::unique_ptr<Segment>> OpenWithoutColumns(const SegmentFile& file);

  // Returns a segment without an index, stored tags or stored attributes, in which deleted rows may
  // repeat an id. The arguments outlive it, and the row count is that of `ids`.
  static Segment ViewRows(SegmentProperties properties, std::span<const uint64_t> ids,
                          std::span<const float> vectors, StringIdList string_ids,
                          const RowChanges* changes);

  // Returns a view of the same bytes with `changes`, which outlives it. Searches, FindRow and
  // FindColumn apply the changes. The other accessors return what is stored.
  Segment WithChanges(const RowChanges* changes) const;
  // Returns a view of the same rows with other stored tags and attributes.
  Segment WithFilterIndex(FilterIndex filter_index) const;
  void SetOwnLists(std::shared_ptr<const MergedLists> lists) { own_lists_ = std::move(lists); }

  const Schema& GetSchema() const { return properties_.schema; }
  uint32_t GetShard() const { return properties_.shard; }
  size_t GetSizeBytes() const { return size_bytes_; }
  size_t GetRowCount() const { return ids_.size(); }
  // By row. The index type chooses the row order, so the ids are not sorted.
  std::span<const uint64_t> GetIds() const { return ids_; }
  // The values are those given to the builder, for every metric.
  std::vector<float> GetVector(size_t row) const;
  // Fills `values` with the vectors of consecutive rows.
  void ReadVectors(size_t first_row, std::span<float> values) const;
  VectorType GetVectorType() const { return properties_.vector_type; }
  // The stored values of a row, for a ScoreFunction.
  std::span<const std::byte> GetVectorBytes(size_t row) const {
    return {vectors_.data() + row * vector_size_bytes_, vector_size_bytes_};
  }
  void PrefetchVector(size_t row) const {
    // The hardware prefetcher takes over for the rest of a longer vector.
    const size_t size_bytes = std::min<size_t>(vector_size_bytes_, 1024);
    const std::byte* const bytes = GetVectorBytes(row).data();
    for (size_t i = 0; i < size_bytes; i += 64) __builtin_prefetch(bytes + i, 0, 2);
    if (size_bytes % 64 != 0) __builtin_prefetch(bytes + size_bytes - 1, 0, 2);
  }
  std::optional<size_t> FindRow(uint64_t id) const;
  // All rows, in ascending order of id. Empty for a segment of ViewRows.
  std::span<const uint32_t> GetRowsById() const { return rows_by_id_; }
  const FilterIndex& GetFilterIndex() const { return filter_index_; }
  const TagIndex& GetTags() const { return filter_index_.tags; }
  std::span<const AttributeIndex> GetAttributes() const { return filter_index_.attributes; }
  const StringIdList& GetStringIds() const { return string_ids_; }
  AttributeColumn FindColumn(std::string_view attribute) const;

  // Null for a segment as it was opened.
  const RowChanges* GetChanges() const { return changes_; }
  size_t GetLiveRowCount() const {
    return GetRowCount() - (changes_ != nullptr ? changes_->deleted_rows.row_count : 0);
  }
  bool IsDeleted(size_t row) const {
    return changes_ != nullptr &&
           (changes_->deleted_rows.GetRowMask(row / 64) >> row % 64 & 1) != 0;
  }

  bool HasIndex() const { return HasExactIndex() || HasLists(); }
  bool HasExactIndex() const { return exact_index_ != nullptr; }
  // Each needs the index type that it belongs to: `exact`, and `ivf`.
  const ExactIndex& GetExactIndex() const { return *exact_index_; }
  const ListDirectory& GetLists() const { return *lists_; }
  // False for `exact`.
  bool HasLists() const { return lists_ != nullptr; }
  // The codes of a segment of written rows, which it shares with those of other shards. Null for a
  // version's segment, whose codes are in SearchQuery::merged_lists.
  const MergedLists* GetOwnLists() const { return own_lists_.get(); }

 private:
  Segment() = default;

  SegmentProperties properties_;
  size_t size_bytes_ = 0;
  std::span<const uint64_t> ids_;
  std::span<const std::byte> vectors_;
  size_t vector_size_bytes_ = 0;
  std::span<const uint32_t> rows_by_id_;
  FilterIndex filter_index_;
  StringIdList string_ids_;
  std::shared_ptr<const ExactIndex> exact_index_;
  std::shared_ptr<const ListDirectory> lists_;
  std::shared_ptr<const MergedLists> own_lists_;
  const RowChanges* changes_ = nullptr;
};

}  // namespace lockstep::index
