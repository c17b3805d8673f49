#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "common/status.h"
#include "tools/generator/generator.h"

namespace lockstep::generator {

struct DatasetOptions {
  GeneratorOptions generator;
  uint64_t first_row = 0;
  uint64_t row_count = 0;
  uint64_t query_count = 0;
  // If not empty, only the rows whose default shard, of `shard_count`, is listed are written.
  std::vector<uint32_t> only_shards;
  uint32_t shard_count = 0;
  // Writes only the rows that `generator` changes.
  bool only_changed = false;
  // Also writes tags.txt.
  bool writes_tags = false;
};

// Writes vectors.npy, ids.npy, queries.npy and calibration_queries.npy, each atomically. Returns
// the number of items written.
absl::StatusOr<uint64_t> WriteDataset(const DatasetOptions& options,
                                      const std::filesystem::path& output_directory);

}  // namespace lockstep::generator
