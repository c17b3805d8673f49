#pragma once

#include <cstdint>

#include "absl/container/flat_hash_set.h"
#include "lockstep/internal/pending_items.pb.h"
#include "node/live/export_positions.h"

namespace lockstep::node {

// Decides which of the changes that `restore` has appended apply to one export. Not thread-safe.
class MergeFilter {
 public:
  MergeFilter() = default;
  MergeFilter(const internal::PendingItems& items, v1::IdType id_type);

  // Adds an item of which a later change has shown that it existed at the export position.
  void AddPendingId(uint64_t id) { pending_ids_.insert(id); }
  // Returns whether `condition` holds for the item `id` of the shard of `positions`.
  bool IsMet(const v1::MergeCondition& condition, const ExportPositions& positions,
             uint64_t id) const;

 private:
  // The items that existed at the export position and have no row, and the reverse.
  absl::flat_hash_set<uint64_t> pending_ids_;
  absl::flat_hash_set<uint64_t> uncreated_ids_;
};

}  // namespace lockstep::node
