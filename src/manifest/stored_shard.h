#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/page_buffer.h"
#include "common/status.h"
#include "index/segment/partial_segment.h"
#include "manifest/delta.h"
#include "manifest/id_list.h"
#include "store/store.h"

namespace lockstep::manifest {

// The base segment and the deltas of one shard, each read from the store and verified when it is
// first needed. Layer 0 is the base segment. Not thread-safe.
class StoredShard {
 public:
  // Both arguments outlive the object.
  StoredShard(store::Store& store, const internal::SegmentReference& reference)
      : store_(store), reference_(reference), layers_(1 + reference.changes().deltas_size()) {}

  size_t GetLayerCount() const { return layers_.size(); }
  const internal::BlobReference& GetBlob(size_t layer) const;
  // Includes the dead rows.
  uint64_t GetRowCount(size_t layer) const;
  // The result is valid as long as this object.
  absl::StatusOr<ShardLayer> LoadLayer(size_t layer);

  // The same for the ids, tags, attributes and cells of the layer, without its vectors.
  absl::StatusOr<const index::Segment*> LoadMetadata(size_t layer);

  struct LayerRows {
    const index::Segment* segment = nullptr;
    std::vector<uint32_t> rows;
  };
  // Finds `ids`, which must be live in the shard. Reads no layer older than the last one needed,
  // and of a layer that LoadLayer has not loaded, no vectors but those of `ids`, if
  // `needs_vectors`.
  absl::StatusOr<std::vector<LayerRows>> FindLiveRows(std::vector<uint64_t> ids,
                                                      bool needs_vectors = true);

  absl::StatusOr<const index::Segment*> LoadSegment() {
    LOCKSTEP_ASSIGN_OR_RETURN(const ShardLayer layer, LoadLayer(0));
    return layer.segment;
  }
  absl::StatusOr<const index::Segment*> LoadMetadata() { return LoadMetadata(0); }
  absl::StatusOr<LayerRows> FindRows(std::vector<uint64_t> ids, bool needs_vectors = true) {
    return TakeLayerRows(0, ids, needs_vectors);
  }

 private:
  struct Layer {
    PageBuffer buffer;
    std::unique_ptr<const index::Segment> segment;
    std::vector<uint64_t> deleted_ids;
    std::optional<index::PartialSegment> partial;
  };

  absl::StatusOr<LayerRows> TakeLayerRows(size_t layer, std::vector<uint64_t>& ids,
                                          bool needs_vectors);

  store::Store& store_;
  const internal::SegmentReference& reference_;
  std::vector<Layer> layers_;
};

// Calls `visit` with each layer that has some of `locations`, and with their indexes. The calls for
// different shards are concurrent.
absl::Status VisitLayers(
    store::Store& store, const internal::Manifest& manifest, const RowLocations& locations,
    absl::FunctionRef<absl::Status(StoredShard&, size_t layer, std::span<const uint32_t> rows)>
        visit);

}  // namespace lockstep::manifest
