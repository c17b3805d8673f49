#pragma once

#include <string>

#include "builder/row_difference.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::builder {

// Returns PendingItems.new_row_ids of each shard of `manifest`, from the active versions of `table`
// and the log of `cluster_name`. It leaves out a row if they do not prove that its item is absent.
absl::StatusOr<ShardRowIds> FindNewRowIds(store::Store& store, const std::string& cluster_name,
                                          const internal::RoutingTable& table,
                                          const internal::Manifest& manifest);

}  // namespace lockstep::builder
