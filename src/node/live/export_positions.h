#pragma once

#include <cstdint>
#include <optional>
#include <span>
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

  // Returns nothing if the id belongs to another shard. A string id is its hash, and all strings
  // with one hash belong to one shard.
  std::optional<uint64_t> FindPosition(uint64_t id) const;

  // Returns the segment's rows with `id`, which for string ids is a hash.
  std::span<const uint32_t> FindRows(uint64_t id) const;
  // Requires string ids.
  std::string_view GetStringId(uint32_t row) const { return segment_.GetStringIds().GetValue(row); }

  uint64_t GetLowestPosition() const { return lowest_position_; }
  // Returns whether the segment holds an id that hashes to another shard.
  bool HasDisplacedRows() const { return has_displaced_rows_; }

 private:
  uint64_t GetHash(uint64_t stored_id) const;

  const index::Segment& segment_;
  const bool has_string_ids_;
  const uint32_t shard_count_;
  const uint64_t stored_position_;
  const uint64_t absent_position_;
  const internal::IdOverrides overrides_;
  uint64_t lowest_position_ = 0;
  bool has_displaced_rows_ = false;
};

}  // namespace lockstep::node
