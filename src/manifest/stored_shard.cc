#include "manifest/stored_shard.h"

#include <algorithm>
#include <functional>
#include <map>

#include "common/parallel.h"

namespace lockstep::manifest {

absl::StatusOr<ShardLayer> StoredShard::LoadLayer(size_t layer) {
  Layer& loaded = layers_[layer];
  if (loaded.segment == nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(loaded.buffer, PageBuffer::Allocate(GetBlob(layer).size_bytes()));
    LOCKSTEP_RETURN_IF_ERROR(store::ReadBlobInto(store_, GetBlob(layer), loaded.buffer.GetBytes()));
    ParsedDelta content{.segment_bytes = loaded.buffer.GetBytes()};
    if (layer > 0) {
      LOCKSTEP_ASSIGN_OR_RETURN(content, ParseDelta(loaded.buffer.GetBytes()));
    }
    loaded.deleted_ids.assign(content.trailer.deleted_ids().begin(),
                              content.trailer.deleted_ids().end());
    LOCKSTEP_ASSIGN_OR_RETURN(loaded.segment, index::Segment::Open(content.segment_bytes));
  }
  return ShardLayer{loaded.segment.get(), loaded.deleted_ids};
}

const internal::BlobReference& StoredShard::GetBlob(size_t layer) const {
  return layer == 0 ? reference_.blob()
                    : reference_.changes().deltas(static_cast<int>(layer) - 1).blob();
}

uint64_t StoredShard::GetRowCount(size_t layer) const {
  return layer == 0 ? reference_.row_count()
                    : reference_.changes().deltas(static_cast<int>(layer) - 1).row_count();
}

absl::StatusOr<const index::Segment*> StoredShard::LoadMetadata(size_t layer) {
  Layer& loaded = layers_[layer];
  if (loaded.segment != nullptr) return loaded.segment.get();
  if (!loaded.partial.has_value()) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        loaded.partial,
        index::PartialSegment::Open(
            std::bind_front(store::ReadBlobRange, std::ref(store_), GetBlob(layer).digest()),
            GetBlob(layer).size_bytes()));
  }
  return &loaded.partial->GetSegment();
}

// Removes the ids that the layer has from `ids`.
absl::StatusOr<StoredShard::LayerRows> StoredShard::TakeLayerRows(size_t layer,
                                                                  std::vector<uint64_t>& ids,
                                                                  bool needs_vectors) {
  Layer& loaded = layers_[layer];
  const bool is_partial = loaded.segment == nullptr;
  LayerRows found;
  LOCKSTEP_ASSIGN_OR_RETURN(found.segment, LoadMetadata(layer));
  std::erase_if(ids, [&](uint64_t id) {
    const std::optional<size_t> row = found.segment->FindRow(id);
    if (row.has_value()) found.rows.push_back(*row);
    return row.has_value();
  });
  if (is_partial && needs_vectors && !found.rows.empty())
    LOCKSTEP_RETURN_IF_ERROR(loaded.partial->LoadVectors(found.rows));
  return found;
}

absl::StatusOr<std::vector<StoredShard::LayerRows>> StoredShard::FindLiveRows(
    std::vector<uint64_t> ids, bool needs_vectors) {
  std::vector<LayerRows> found;
  for (size_t layer = layers_.size(); layer-- > 0 && !ids.empty();) {
    absl::StatusOr<LayerRows> layer_rows = TakeLayerRows(layer, ids, needs_vectors);
    LOCKSTEP_RETURN_IF_ERROR(AddContext(layer_rows.status(), "blob " + GetBlob(layer).digest()));
    if (!layer_rows->rows.empty()) found.push_back(*std::move(layer_rows));
  }
  if (ids.empty()) return found;
  return absl::DataLossError(
      fmt::format("segment {} and its deltas lack id {}", reference_.blob().digest(), ids.front()));
}

absl::Status VisitLayers(
    store::Store& store, const internal::Manifest& manifest, const RowLocations& locations,
    absl::FunctionRef<absl::Status(StoredShard&, size_t layer, std::span<const uint32_t> rows)>
        visit) {
  // Each visit may have to load a segment.
  constexpr size_t kMaxConcurrentShardCount = 4;
  std::vector<std::map<uint16_t, std::vector<uint32_t>>> rows_by_layer(manifest.segments_size());
  for (uint32_t row = 0; row < locations.size(); ++row) {
    if (const auto& found = locations[row])
      rows_by_layer[found->shard][found->layer].push_back(row);
  }
  const auto visit_shard = [&](size_t shard) -> absl::Status {
    StoredShard stored(store, manifest.segments(static_cast<int>(shard)));
    for (const auto& [layer, rows] : rows_by_layer[shard]) {
      LOCKSTEP_RETURN_IF_ERROR(visit(stored, layer, rows));
    }
    return absl::OkStatus();
  };
  return RunInParallel(rows_by_layer.size(), visit_shard, kMaxConcurrentShardCount);
}

}  // namespace lockstep::manifest
