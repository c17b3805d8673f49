#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "common/status.h"
#include "index/filter/tag_index.h"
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

  const Schema& GetSchema() const { return properties_.schema; }
  uint32_t GetShard() const { return properties_.shard; }
  size_t GetRowCount() const { return ids_.size(); }
  // By row. The index type chooses the row order, so the ids are not sorted.
  std::span<const uint64_t> GetIds() const { return ids_; }
  // The values are those given to the builder, for every metric.
  std::span<const float> GetVector(size_t row) const { return vectors_.GetRow(row); }
  MatrixView GetVectors() const { return vectors_; }
  std::optional<size_t> FindRow(uint64_t id) const;
  // All rows, in ascending order of id.
  std::span<const uint32_t> GetRowsById() const { return rows_by_id_; }
  const TagIndex& GetTags() const { return tags_; }

  // `Index` is the view class of the schema's index type.
  template <typename Index>
  const Index& GetIndex() const {
    return static_cast<const Index&>(*index_);
  }

 private:
  Segment() = default;

  SegmentProperties properties_;
  std::span<const uint64_t> ids_;
  MatrixView vectors_;
  std::span<const uint32_t> rows_by_id_;
  TagIndex tags_;
  std::unique_ptr<const SegmentIndex> index_;
};

}  // namespace lockstep::index
