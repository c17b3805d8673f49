#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "builder/input/build_input.h"
#include "common/status.h"
#include "manifest/id_list.h"
#include "store/store.h"

namespace lockstep::builder {

// The checks of CheckRefresh that need nothing from the store.
absl::Status CheckRefreshInput(const internal::Manifest& base, const BuildInput& input,
                               std::span<const uint32_t> shards);

// Fails if `tag_fields` is not empty, and lacks a named one of `base`.
absl::Status CheckRefreshTagFields(store::Store& store, const internal::Manifest& base,
                                   std::span<const std::string> tag_fields);

// The error for an input whose space cannot be compared with that of `base`.
absl::Status MakeNoCommonIdError(const internal::Manifest& base, const BuildInput& input);

// Checks that `input` can replace the ascending `shards` of `base` to make `refresh`: it has the
// base's use of tags, all of its rows are in those shards, none of its ids is in
// another shard, and its vectors are in the base's space. `trust_space` accepts an input that has
// no id in common with the base; it never overrides a disagreement. Reads no segment of another
// shard.
absl::Status CheckRefresh(store::Store& store, const internal::Manifest& base,
                          const internal::Manifest& refresh, const BuildInput& input,
                          const manifest::RowLocations& base_locations,
                          std::span<const uint32_t> shards, bool trust_space);

}  // namespace lockstep::builder
