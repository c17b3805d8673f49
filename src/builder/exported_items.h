#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/internal/pending_items.pb.h"
#include "lockstep/v1/write.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// What a stored version has of one item.
struct ExportedItem {
  // The log's changes after this position apply to the item.
  uint64_t log_position = 0;
  // That of its row, or else its hash shard.
  uint32_t shard = 0;
  // Set if a segment has the item: the id of its row.
  std::optional<uint64_t> row_id;
};

// Returns an element for each of the distinct `ids` of changes that the version's id type can hold.
absl::StatusOr<std::map<std::string, ExportedItem>> FindExportedItems(
    store::Store& store, const internal::Manifest& manifest, std::span<const std::string> ids);

// Returns, by id, a put without vectors for each of `items` that has a row. It has the row's
// attributes, and its tags but those of derived fields that are not in `kept_fields`.
absl::StatusOr<std::map<std::string, v1::PutItem>> ReadExportedFields(
    store::Store& store, const internal::Manifest& manifest,
    const std::map<std::string, ExportedItem>& items, std::span<const std::string> kept_fields);

// Returns none if they are of another cluster than that of `cluster_hash`. Fails with DATA_LOSS.
absl::StatusOr<internal::PendingItems> ReadShardPendingItems(
    store::Store& store, const internal::SegmentReference& segment, uint64_t cluster_hash);

// Returns those of all shards. Fails with DATA_LOSS.
absl::StatusOr<internal::PendingItems> ReadPendingItems(store::Store& store,
                                                        const internal::Manifest& manifest,
                                                        uint64_t cluster_hash);

}  // namespace lockstep::builder
