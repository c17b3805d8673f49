// An export cannot hold an item that has no vector in its space. The version carries such an item
// without a vector, so that the log's later changes, such as add_vector, apply to it.

#pragma once

#include <string>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// Sets SegmentReference.pending_items in `manifest`, which has its export positions and its id
// overrides. The items are those that `manifest` omits, that existed at its export position, and
// that writes show may have lacked a vector in its space then or later. Their fields come from the
// log of `cluster_name` and from an earlier version: `base` for a refresh, which is otherwise null,
// or else one that the cluster has activated. It also sets the other fields of PendingItems, and
// gives a full build signed ids if an active version has them.
absl::Status SetPendingItems(store::Store& store, const std::string& cluster_name,
                             const internal::Manifest* base, internal::Manifest& manifest);

}  // namespace lockstep::builder
