// What a version's export has of the written items.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "store/store.h"
#include "validation/content_profile.h"
#include "validation/written_items.h"

namespace lockstep::validation {

// Applies `change` to `item` as a node does for the version of `manifest`.
void ApplyChange(const v1::Change& change, const internal::Manifest& manifest, ItemFields& item);

struct ExportedItem {
  ItemFields fields;
  // The shard of its row, or else its hash shard.
  uint32_t shard = 0;
  bool has_row = false;
  // The version applies the item's changes after this position.
  uint64_t log_position = 0;
};

class ExportedFields {
 public:
  // Reads the ids, tags and attributes of `shards`, and recounts those shards in the `profile` of
  // `manifest`: each item counts with its WrittenItems::GetItemWeight, and no written item counts.
  // `manifest` outlives the result.
  static absl::StatusOr<ExportedFields> Extract(store::Store& store,
                                                const internal::Manifest& manifest,
                                                std::span<const uint32_t> shards,
                                                const WrittenItems& written,
                                                ContentProfile& profile);

  // May be called once for each written id. A row outside the shards of Extract is taken as absent.
  ExportedItem TakeItem(uint64_t id);

 private:
  explicit ExportedFields(const internal::Manifest& manifest) : manifest_(&manifest) {}

  const internal::Manifest* manifest_;
  // The rows, the pending items and the ids that a refresh has dropped.
  absl::flat_hash_map<uint64_t, ExportedItem> items_;
};

}  // namespace lockstep::validation
