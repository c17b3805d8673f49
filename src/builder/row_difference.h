// Compares the ids of two stored versions.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// By shard, each ascending.
using ShardRowIds = std::vector<std::vector<uint64_t>>;

// Returns the ids of the rows of `manifest` that `other` lacks. It compares 64-bit ids, and strings
// by their hashes.
absl::StatusOr<ShardRowIds> ListRowsNotIn(store::Store& store, const internal::Manifest& manifest,
                                          const internal::Manifest& other);

// Returns the ids of those rows of `manifest`, as changes name them.
absl::StatusOr<std::vector<std::string>> FormatRowIds(store::Store& store,
                                                      const internal::Manifest& manifest,
                                                      const ShardRowIds& row_ids);

// Returns the result of change_log::ConvertId for the item of a row of `manifest`.
uint64_t GetRowKey(const internal::Manifest& manifest, uint64_t row_id);

}  // namespace lockstep::builder
