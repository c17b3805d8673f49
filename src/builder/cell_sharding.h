// Assigns rows to shards by their ivf cells, for `--sharding cells`. Except for the first, the
// functions do nothing for a version with other shards.

#pragma once

#include <span>
#include <string>

#include "builder/input/build_input.h"
#include "builder/manifest_builder.h"
#include "index/segment/segment.h"
#include "manifest/id_list.h"

namespace lockstep::builder {

// Sets `manifest.cell_shards` from the builder's new quantizer.
void ChooseCellShards(ManifestBuilder& builder);

// Moves each row of `input` to the shard of its nearest cell, unless the input has a shard
// assignment or no vectors.
absl::Status AssignRowsByCell(const ManifestBuilder& builder, BuildInput& input);

// The same for a refresh of the ascending `shards`, except that an id of the base keeps its shard.
// A user cannot compute the shards, so the input may be the whole catalog: the rows of other shards
// are left out of `input.shard_rows`.
absl::Status AssignRefreshedRows(const ManifestBuilder& builder,
                                 const manifest::RowLocations& base_locations,
                                 std::span<const uint32_t> shards, BuildInput& input);

// Moves the rows that AssignRefreshedRows has kept to the shards of their nearest cells. Returns,
// by shard, those that thereby leave `shards`.
absl::StatusOr<std::vector<std::vector<uint32_t>>> MoveRefreshedRows(
    const ManifestBuilder& builder, manifest::RowLocations base_locations,
    std::span<const uint32_t> shards, BuildInput& input);

// Returns the `cells` of the segment's reference. A delta follows the `older_layers` of its shard.
std::string DescribeSegmentCells(const ManifestBuilder& builder, const index::Segment& segment,
                                 const internal::SegmentReference& older_layers = {});

}  // namespace lockstep::builder
