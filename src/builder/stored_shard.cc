#include "builder/stored_shard.h"

namespace lockstep::builder {
namespace {

absl::StatusOr<PageBuffer> ReadAlignedBlob(store::Store& store,
                                           const internal::BlobReference& blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer, PageBuffer::Allocate(blob.size_bytes()));
  LOCKSTEP_RETURN_IF_ERROR(store::ReadBlobInto(store, blob, buffer.GetBytes()));
  return buffer;
}

}  // namespace

absl::StatusOr<manifest::ShardLayer> StoredShard::LoadLayer(size_t layer) {
  Layer& loaded = layers_[layer];
  if (loaded.segment == nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        loaded.buffer,
        ReadAlignedBlob(
            store_, layer == 0 ? reference_.blob()
                               : reference_.changes().deltas(static_cast<int>(layer) - 1).blob()));
    manifest::ParsedDelta content{.segment_bytes = loaded.buffer.GetBytes()};
    if (layer > 0) {
      LOCKSTEP_ASSIGN_OR_RETURN(content, manifest::ParseDelta(loaded.buffer.GetBytes()));
    }
    loaded.deleted_ids.assign(content.trailer.deleted_ids().begin(),
                              content.trailer.deleted_ids().end());
    LOCKSTEP_ASSIGN_OR_RETURN(loaded.segment, index::Segment::Open(content.segment_bytes));
  }
  return manifest::ShardLayer{loaded.segment.get(), loaded.deleted_ids};
}

absl::StatusOr<std::vector<StoredShard::LayerRows>> StoredShard::FindLiveRows(
    std::vector<uint64_t> ids) {
  std::vector<LayerRows> found;
  for (size_t layer = layers_.size(); layer-- > 0 && !ids.empty();) {
    LOCKSTEP_ASSIGN_OR_RETURN(const manifest::ShardLayer loaded, LoadLayer(layer));
    LayerRows layer_rows{.segment = loaded.segment};
    std::erase_if(ids, [&](uint64_t id) {
      const std::optional<size_t> row = loaded.segment->FindRow(id);
      if (row.has_value()) layer_rows.rows.push_back(*row);
      return row.has_value();
    });
    if (!layer_rows.rows.empty()) found.push_back(std::move(layer_rows));
  }
  if (ids.empty()) return found;
  return absl::DataLossError(
      fmt::format("segment {} and its deltas lack id {}", reference_.blob().digest(), ids.front()));
}

}  // namespace lockstep::builder
