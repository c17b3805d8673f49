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
#include "index/filter/bitmap.h"
#include "index/filter/filter_index.h"
#include "index/ivf/format/list_directory.h"
#include "index/segment/segment_file.h"
#include "index/types.h"

namespace lockstep::index {

class ExactIndex;

// An immutable view of a segment file: one shard's items and their index. Thread-safe.
class Segment {
 public:
  // `bytes` is 64-byte aligned and outlives the segment. Verifies the checksums and everything that
  // a search relies on; a damaged file gives DATA_LOSS.
  static absl::StatusOr<std::unique_ptr<Segment>> Open(std::span<const std::byte> bytes);

  // Opens all but the codes of `exact`, so the result cannot be searched.
  static absl::StatusOr<std::unique_ptr<Segment>> OpenRows(const SegmentFile& file);

  // Returns a view of the same bytes in which `rows`, and no others, are deleted: no search returns
  // them, and FindRow does not find them. The other accessors still include them.
  std::unique_ptr<Segment> WithDeletedRows(std::span<const uint32_t> rows) const;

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
    for (size_t i = 0; i < size_bytes; i += 64) __builtin_prefetch(bytes + i, 0, 0);
    if (size_bytes % 64 != 0) __builtin_prefetch(bytes + size_bytes - 1, 0, 0);
  }
  std::optional<size_t> FindRow(uint64_t id) const;
  // All rows, in ascending order of id.
  std::span<const uint32_t> GetRowsById() const { return rows_by_id_; }
  const FilterIndex& GetFilterIndex() const { return filter_index_; }
  const TagIndex& GetTags() const { return filter_index_.tags; }
  std::span<const AttributeIndex> GetAttributes() const { return filter_index_.attributes; }
  const StringIdList& GetStringIds() const { return string_ids_; }
  // A bitmap; empty if no row is deleted.
  std::span<const uint64_t> GetDeletedRows() const { return deleted_rows_; }
  bool IsDeleted(size_t row) const { return !deleted_rows_.empty() && HasBit(deleted_rows_, row); }

  // Each needs the index type that it belongs to: `exact`, and `ivf`.
  const ExactIndex& GetExactIndex() const { return *exact_index_; }
  const ListDirectory& GetLists() const { return *lists_; }
  // False for `exact`.
  bool HasLists() const { return lists_ != nullptr; }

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
  std::vector<uint64_t> deleted_rows_;
};

}  // namespace lockstep::index
