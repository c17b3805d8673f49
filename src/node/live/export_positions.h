#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "index/segment/segment.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::node {

// The ids whose changes apply in one shard of a version, and the log position after which they do.
// Each id belongs to exactly one shard: the one whose segment holds it, else its hash shard.
// Immutable.
class ExportPositions {
 public:
  // `segment` is that of one of the shards of `manifest`, and outlives this object. Visits its ids.
  ExportPositions(const internal::Manifest& manifest, const index::Segment& segment,
                  internal::IdOverrides overrides);

  // Returns nothing if the id belongs to another shard. In a version with string ids, `id` is the
  // hash of `string_id`; otherwise `string_id` is empty.
  std::optional<uint64_t> FindPosition(uint64_t id, std::string_view string_id) const;

  uint64_t GetLowestPosition() const { return lowest_position_; }
  // Returns whether the segment holds an id that hashes to another shard.
  bool HasDisplacedRows() const { return has_displaced_rows_; }
  uint64_t GetSizeBytes() const { return size_bytes_; }

 private:
  const index::Segment& segment_;
  const uint32_t shard_count_;
  const uint64_t stored_position_;
  const uint64_t absent_position_;
  const internal::IdOverrides overrides_;
  const uint64_t size_bytes_ = overrides_.ByteSizeLong();
  uint64_t lowest_position_ = 0;
  bool has_displaced_rows_ = false;
};

}  // namespace lockstep::node
