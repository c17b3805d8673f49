// Tells each shard which ids of the change log it owns, and from which export position on.

#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "absl/functional/function_ref.h"
#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::version {

// The result is empty for a segment without `id_overrides`. Fails with DATA_LOSS.
absl::StatusOr<internal::IdOverrides> ReadIdOverrides(store::Store& store,
                                                      const internal::SegmentReference& segment);

// For a full version, whose segments have their `log_position`: sets `absent_log_position` and
// `id_overrides`. Reads the ids of all shards if `has_assigned_shards`, and otherwise nothing.
absl::Status SetIdOverrides(store::Store& store, bool has_assigned_shards,
                            internal::Manifest& manifest);

// Visits the id and the position of each put and delete after `position`.
using ReplacementReader = std::function<absl::Status(
    uint64_t position, absl::FunctionRef<void(uint64_t id, uint64_t position)> visitor)>;

// The same for a refresh that has replaced the ascending `shards` of `base` by one export.
//
// An export of hashed shards shows that an id of those shards does not exist. One of assigned
// shards shows that only for the ids that it removes: an item that a write has created may be
// assigned to any other shard. That includes a removed id that a write has created again.
absl::Status UpdateIdOverrides(store::Store& store, const internal::Manifest& base,
                               std::span<const uint32_t> shards, bool has_assigned_shards,
                               const ReplacementReader& read_replacements,
                               internal::Manifest& refresh);

}  // namespace lockstep::version
