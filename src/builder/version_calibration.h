// The sample queries of a version, and the calibration of its ivf index with them.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "builder/manifest_builder.h"
#include "common/status.h"
#include "index/ivf/calibration/calibration.h"
#include "store/store.h"

namespace lockstep::builder {

// Returns up to `max_count` rows of the file at `path`. They are a uniform sample in random order,
// because a query log is often sorted by time, language or category.
absl::StatusOr<std::vector<float>> ReadQueryFile(const std::string& path, size_t max_count,
                                                 const index::Schema& schema);

// For a refresh: replaces the sample queries with those of the file at `path`, but for the first
// ones, whose expected answers the unchanged shards keep.
absl::Status ReplaceSampleQueries(const std::string& path, ManifestBuilder& builder);

// Returns the segments that have rows, first those of the ascending `first_shards`. `store`
// outlives the result.
absl::StatusOr<index::StreamedCatalog> OpenStreamedCatalog(store::Store& store,
                                                           const internal::Manifest& manifest,
                                                           std::span<const uint32_t> first_shards,
                                                           uint64_t memory_limit_bytes);

// Sets the calibration and the measured recall of an ivf version that has all of its segments, by
// searching them. A calibration that it has from its base is only tightened.
absl::StatusOr<index::Calibration> CalibrateVersion(store::Store& store,
                                                    std::span<const uint32_t> new_shards,
                                                    uint64_t memory_limit_bytes,
                                                    ManifestBuilder& builder);

}  // namespace lockstep::builder
