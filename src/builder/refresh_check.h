#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "builder/input/build_input.h"
#include "common/status.h"
#include "store/store.h"
#include "validation/written_items.h"
#include "version/id_list.h"

namespace lockstep::builder {

// Fails if `tag_fields` is not empty, and lacks a named one of `base` or adds a misspelt one.
absl::Status CheckRefreshTagFields(store::Store& store, const internal::Manifest& base,
                                   const BuildInput& input,
                                   std::span<const std::string> tag_fields);

// Checks that `input` can replace the ascending `shards` of `base` to make `refresh`: it has the
// base's use of tags, all of its rows are in those shards, none of its ids is in another shard, and
// the vectors that the log has not replaced are in the base's space. `trust_space` accepts an input
// with few or no ids in common with the base, or with a minority that looks like another model's.
// Reads no segment of another shard.
absl::Status CheckRefresh(store::Store& store, const internal::Manifest& base,
                          const internal::Manifest& refresh, const BuildInput& input,
                          const version::RowLocations& base_locations,
                          std::span<const uint32_t> shards, bool trust_space,
                          const validation::LogReplayer& replay_log);

}  // namespace lockstep::builder
