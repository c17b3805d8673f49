// A build that is repeated must give the same manifest, although the cluster has changed since.

#pragma once

#include <string>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/internal/table.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// Returns whether the shards of two versions have the same rows and export positions.
bool HasSameItems(const internal::SegmentReference& left, const internal::SegmentReference& right);

// Returns whether the store has a version with the name, the rows and the export positions of
// `manifest`, and with intact id overrides and pending items. `manifest` then gets what that build
// took from the log.
absl::StatusOr<bool> CopyPublishedLogBlobs(store::Store& store, internal::Manifest& manifest);

// If version `name` is active, which the store may have lost, gives `table` the version that it
// replaced and the epoch before that.
void RevertActivation(const std::string& name, internal::RoutingTable& table);

}  // namespace lockstep::builder
