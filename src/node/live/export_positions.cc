#include "node/live/export_positions.h"

#include <algorithm>

#include "index/columns/segment_columns.h"
#include "manifest/id_hash.h"

namespace lockstep::node {

ExportPositions::ExportPositions(const internal::Manifest& manifest, const index::Segment& segment,
                                 internal::IdOverrides overrides)
    : segment_(segment),
      shard_count_(manifest.segments_size()),
      stored_position_(manifest.segments(segment.GetShard()).log_position()),
      absent_position_(manifest.segments(segment.GetShard()).absent_log_position()),
      overrides_(std::move(overrides)),
      lowest_position_(std::min(stored_position_, absent_position_)) {
  for (const auto& dropped : overrides_.dropped_ids()) {
    lowest_position_ = std::min(lowest_position_, dropped.log_position());
  }
  const bool has_string_ids = manifest.columns().id_type() == v1::ID_TYPE_STRING;
  has_displaced_rows_ = std::ranges::any_of(segment.GetIds(), [&](uint64_t id) {
    const uint64_t hash = has_string_ids ? index::GetStringHash(id) : id;
    return manifest::GetDefaultShard(hash, shard_count_) != segment.GetShard();
  });
}

std::optional<uint64_t> ExportPositions::FindPosition(uint64_t id,
                                                      std::string_view string_id) const {
  if (string_id.empty() ? segment_.FindRow(id) : index::FindStringId(segment_, string_id, id)) {
    return stored_position_;
  }
  if (manifest::GetDefaultShard(id, shard_count_) != segment_.GetShard() ||
      std::ranges::binary_search(overrides_.displaced_ids(), id)) {
    return std::nullopt;
  }
  for (const auto& dropped : overrides_.dropped_ids()) {
    if (std::ranges::binary_search(dropped.ids(), id)) return dropped.log_position();
  }
  return absent_position_;
}

}  // namespace lockstep::node
