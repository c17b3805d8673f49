// An export is read after its position, so it can have an item that a later write created. An
// update between that position and the creation did nothing, and must not change the row.

#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/internal/table.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// Returns PendingItems.uncreated_ids by shard: the rows of `manifest` that have such an update in
// the log of `cluster_name`, and that no alias of `table` served before their creation.
absl::StatusOr<std::vector<std::vector<std::string>>> FindUncreatedIds(
    store::Store& store, const std::string& cluster_name, const internal::LogState& log,
    const internal::RoutingTable& table, const internal::Manifest& manifest);

}  // namespace lockstep::builder
