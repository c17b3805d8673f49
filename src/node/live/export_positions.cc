#include "node/live/export_positions.h"

#include <algorithm>

#include "index/columns/string_ids.h"
#include "version/id_hash.h"

namespace lockstep::node {

ExportPositions::ExportPositions(const internal::Manifest& manifest, const index::Segment& segment,
                                 internal::IdOverrides overrides)
    : segment_(segment),
      has_string_ids_(manifest.columns().id_type() == v1::ID_TYPE_STRING),
      shard_count_(manifest.segments_size()),
      stored_position_(manifest.segments(segment.GetShard()).log_position()),
      absent_position_(manifest.segments(segment.GetShard()).absent_log_position()),
      overrides_(std::move(overrides)),
      lowest_position_(std::min(stored_position_, absent_position_)) {
  for (const auto& dropped : overrides_.dropped_ids()) {
    lowest_position_ = std::min(lowest_position_, dropped.log_position());
  }
  has_displaced_rows_ = std::ranges::any_of(segment.GetIds(), [&](uint64_t id) {
    return version::GetDefaultShard(GetHash(id), shard_count_) != segment.GetShard();
  });
}

uint64_t ExportPositions::GetHash(uint64_t stored_id) const {
  return has_string_ids_ ? index::GetStringHash(stored_id) : stored_id;
}

std::span<const uint32_t> ExportPositions::FindRows(uint64_t id) const {
  const auto get_hash = [this](uint32_t row) { return GetHash(segment_.GetIds()[row]); };
  return std::ranges::equal_range(segment_.GetRowsById(), id, {}, get_hash);
}

std::optional<uint64_t> ExportPositions::FindPosition(uint64_t id) const {
  const auto get_hash = [this](uint32_t row) { return GetHash(segment_.GetIds()[row]); };
  if (std::ranges::binary_search(segment_.GetRowsById(), id, {}, get_hash)) return stored_position_;
  if (version::GetDefaultShard(id, shard_count_) != segment_.GetShard() ||
      std::ranges::binary_search(overrides_.displaced_ids(), id)) {
    return std::nullopt;
  }
  for (const auto& dropped : overrides_.dropped_ids()) {
    if (std::ranges::binary_search(dropped.ids(), id)) return dropped.log_position();
  }
  return absent_position_;
}

}  // namespace lockstep::node
