#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "builder/input/build_input.h"
#include "common/status.h"
#include "manifest/id_list.h"
#include "store/store.h"
#include "validation/written_ids.h"

namespace lockstep::builder {

// The checks of CheckRefresh that need nothing from the store.
absl::Status CheckRefreshInput(const internal::Manifest& base, const BuildInput& input,
                               std::span<const uint32_t> shards);

// Fails if `tag_fields` is not empty, and lacks a named one of `base` or adds a misspelt one.
absl::Status CheckRefreshTagFields(store::Store& store, const internal::Manifest& base,
                                   const BuildInput& input,
                                   std::span<const std::string> tag_fields);

// Fails if `input`, of a refresh or an upsert, has numbers for a string attribute without any value
// in `base`, whose type may be only the default for an empty file.
absl::Status CheckEmptyAttributes(store::Store& store, const internal::Manifest& base,
                                  const BuildInput& input);

// The check of CheckRefresh that the vectors are in the base's space. `shard_rows` has the rows of
// `input` by the shard that --refresh-shards lists for them, and `base_locations` starts with
// theirs.
absl::Status CheckRefreshSpace(store::Store& store, const internal::Manifest& base,
                               const internal::Manifest& refresh, const BuildInput& input,
                               std::span<const std::vector<uint32_t>> shard_rows,
                               const manifest::RowLocations& base_locations, bool trust_space,
                               const validation::LogReplayer& replay_log = {});

// Checks that `input` can replace the ascending `shards` of `base` to make `refresh`: it has the
// base's use of tags, all of its rows are in those shards, none of its ids is in
// another shard, and its vectors are in the base's space. `trust_space` accepts an input that has
// no id in common with the base; it never overrides a disagreement. Reads no segment of another
// shard.
absl::Status CheckRefresh(store::Store& store, const internal::Manifest& base,
                          const internal::Manifest& refresh, const BuildInput& input,
                          const manifest::RowLocations& base_locations,
                          std::span<const uint32_t> shards, bool trust_space,
                          const validation::LogReplayer& replay_log = {});

}  // namespace lockstep::builder
