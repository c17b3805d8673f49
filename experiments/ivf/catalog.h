// An ivf version in memory, with tags for every kind of filter.

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/page_buffer.h"
#include "index/ivf/training/training.h"
#include "index/merged_lists.h"
#include "index/segment/segment.h"

namespace lockstep::experiments {

struct CatalogOptions {
  // Holds vectors.npy, calibration_queries.npy and queries.npy.
  std::string directory;
  std::string metric = "dot";
  uint32_t shard_count = 48;
  // Only the first this many shards are built, as on one node of a cluster.
  uint32_t loaded_shard_count = 48;
  bool uses_float16 = false;
  bool has_tags = false;
  // Unless it is empty, this directory keeps the quantizer, the segments and the calibration.
  std::string cache_directory;
  // Only its choices are used.
  index::TrainingInput training;
};

// The percentages P of the tags "random-P", "correlated-P" (a cap around one direction) and
// "unusual-P" (the rows that are hits least often).
inline constexpr double kTagPercentages[] = {50, 10, 3, 1, 0.1};

struct Catalog {
  index::Schema schema;
  // Of vectors.npy, whose row numbers are the ids.
  uint64_t row_count = 0;
  std::vector<float> calibration_queries;
  std::vector<float> queries;
  std::shared_ptr<const index::Quantizer> quantizer;
  std::vector<PageBuffer> files;
  std::vector<std::unique_ptr<index::Segment>> owned_segments;
  std::vector<const index::Segment*> segments;
};

// Returns the cached file `name` if it exists. Otherwise calls `compute`, and caches its result.
std::string LoadOrCompute(const CatalogOptions& options, std::string_view name,
                          const std::function<std::string()>& compute);

// Stops the process on an error.
Catalog BuildCatalog(const CatalogOptions& options);

}  // namespace lockstep::experiments
