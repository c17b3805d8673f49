#include "migration/legacy_shard.h"

#include <cstring>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "migration/legacy_store.h"

namespace lockstep::migration {
namespace {

// Returns the segment file at the start of the blob of a delta.
absl::StatusOr<std::span<const std::byte>> ParseDelta(std::span<const std::byte> blob,
                                                      legacy::DeltaTrailer& trailer) {
  uint64_t segment_size = 0;
  if (blob.size() >= sizeof(segment_size)) {
    const size_t content_size = blob.size() - sizeof(segment_size);
    std::memcpy(&segment_size, &blob[content_size], sizeof(segment_size));
    if (segment_size <= content_size &&
        trailer.ParseFromArray(&blob[segment_size],
                               static_cast<int>(content_size - segment_size))) {
      return blob.first(segment_size);
    }
  }
  return absl::DataLossError("the trailer of a delta does not parse");
}

// Skips the rows of `later_ids`. A delta then adds the ids that it has or deletes.
absl::StatusOr<ShardLayer> ReadLayer(store::Store& store, const internal::BlobReference& blob,
                                     bool is_delta, absl::flat_hash_set<uint64_t>& later_ids) {
  ShardLayer layer;
  LOCKSTEP_ASSIGN_OR_RETURN(layer.content.bytes, ReadLegacyBlob(store, blob));
  std::span<const std::byte> segment_bytes = layer.content.bytes.GetBytes();
  legacy::DeltaTrailer trailer;
  if (is_delta) {
    LOCKSTEP_ASSIGN_OR_RETURN(segment_bytes, ParseDelta(segment_bytes, trailer));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(layer.content.segment, index::Segment::Open(segment_bytes));
  const std::span<const uint64_t> ids = layer.content.segment->GetIds();
  for (uint32_t row = 0; row < ids.size(); ++row) {
    if (!later_ids.contains(ids[row])) layer.live_rows.push_back(row);
  }
  if (is_delta) later_ids.insert(ids.begin(), ids.end());
  later_ids.insert(trailer.deleted_ids().begin(), trailer.deleted_ids().end());
  return layer;
}

}  // namespace

absl::StatusOr<std::vector<ShardLayer>> ReadShardLayers(store::Store& store,
                                                        const legacy::Shard& shard) {
  std::vector<ShardLayer> layers;
  absl::flat_hash_set<uint64_t> later_ids;
  for (const legacy::Delta& delta : std::views::reverse(shard.changes().deltas())) {
    LOCKSTEP_ASSIGN_OR_RETURN(layers.emplace_back(),
                              ReadLayer(store, delta.blob(), /*is_delta=*/true, later_ids));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(layers.emplace_back(),
                            ReadLayer(store, shard.blob(), /*is_delta=*/false, later_ids));
  uint64_t row_count = 0;
  for (const ShardLayer& layer : layers) row_count += layer.live_rows.size();
  const uint64_t expected_count =
      shard.has_changes() ? shard.changes().live_row_count() : shard.row_count();
  if (row_count == expected_count) return layers;
  return absl::DataLossError(fmt::format("segment {} and its deltas have {} live rows, expected {}",
                                         shard.blob().digest(), row_count, expected_count));
}

absl::StatusOr<std::vector<uint64_t>> ReadDeltaIds(store::Store& store,
                                                   const legacy::Shard& shard) {
  absl::flat_hash_set<uint64_t> ids;
  for (const legacy::Delta& delta : shard.changes().deltas())
    LOCKSTEP_RETURN_IF_ERROR(ReadLayer(store, delta.blob(), /*is_delta=*/true, ids).status());
  return std::vector(ids.begin(), ids.end());
}

}  // namespace lockstep::migration
