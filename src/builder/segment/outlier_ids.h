// Finds the rows of a refresh that an `ivf` search would miss unless they are in the outlier cell.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "builder/manifest_builder.h"
#include "common/status.h"
#include "store/store.h"
#include "version/id_list.h"

namespace lockstep::builder {

// For a refresh of `shards`: returns the ascending ids that the base has in the outlier cell of
// those shards, and the new or changed rows of `input` that need it.
absl::StatusOr<std::vector<uint64_t>> FindRefreshOutlierIds(
    store::Store& store, const ManifestBuilder& builder, const BuildInput& input,
    const version::RowLocations& base_locations, std::span<const uint32_t> shards,
    uint64_t memory_limit_bytes);

// Sets the outlier cell in `known_cells`, which is as in SegmentInput, for those of `ids` that are
// in the ascending `outlier_ids`.
void MarkOutliers(const index::Quantizer* quantizer, std::span<const uint64_t> ids,
                  std::span<const uint64_t> outlier_ids, std::vector<uint32_t>& known_cells);

}  // namespace lockstep::builder
