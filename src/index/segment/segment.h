#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <typeinfo>
#include <vector>

#include "common/status.h"
#include "index/columns/string_ids.h"
#include "index/filter/bitmap.h"
#include "index/filter/filter_index.h"
#include "index/segment/segment_file.h"
#include "index/segment/segment_index.h"
#include "index/types.h"

namespace lockstep::index {

// An immutable view of a segment file: one shard's items and their index. Thread-safe.
class Segment {
 public:
  // `bytes` is 64-byte aligned and outlives the segment. Verifies the checksums and everything that
  // a search relies on; a damaged file gives DATA_LOSS.
  static absl::StatusOr<std::unique_ptr<Segment>> Open(std::span<const std::byte> bytes);

  // Opens all but the index, so the result cannot be searched.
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

  // `Index` is the view class of an index type and format.
  template <typename Index>
  bool HasIndex() const {
    const SegmentIndex& index = *index_;
    return typeid(index) == typeid(Index);
  }
  template <typename Index>
  const Index& GetIndex() const {
    return static_cast<const Index&>(*index_);
  }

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
  std::shared_ptr<const SegmentIndex> index_;
  std::vector<uint64_t> deleted_rows_;
};

}  // namespace lockstep::index
