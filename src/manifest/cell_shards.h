// The manifest's record of shards that hold neighbouring cells.

#pragma once

#include <memory>
#include <string>

#include "common/status.h"
#include "index/ivf/sharding/hit_predictor.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::manifest {

inline bool HasCellShards(const internal::Manifest& manifest) {
  return !manifest.cell_shards().empty();
}

// Returns the `cells` of a SegmentReference or a DeltaReference.
std::string SerializeSegmentCells(const index::SegmentCells& cells);

// Returns null unless HasCellShards(manifest). Damaged fields give DATA_LOSS.
absl::StatusOr<std::unique_ptr<index::HitPredictor>> CreateHitPredictor(
    const internal::Manifest& manifest, const std::shared_ptr<const index::Quantizer>& quantizer);

}  // namespace lockstep::manifest
