// The items that a build reads. Ids, shards and tags are held in memory; vectors stay in their
// file.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "builder/input/row_source.h"
#include "builder/progress_bar.h"
#include "common/status.h"
#include "index/filter/tag_index.h"
#include "index/types.h"

namespace lockstep::builder {

// Paths. `vectors` or, for an upsert, `ids` is required.
struct InputFiles {
  std::string vectors;
  std::string ids;
  std::string shard_assignment;
  std::string tags;
};

struct BuildInput {
  InputFiles files;
  // Null without a vector file.
  std::unique_ptr<RowSource> vectors;
  // By row, and unique.
  std::vector<uint64_t> ids;
  // By shard: its rows, ascending.
  std::vector<std::vector<uint32_t>> shard_rows;
  std::optional<index::RowTags> tags;
};

// Checks everything but the values of the vectors.
absl::StatusOr<BuildInput> LoadBuildInput(const InputFiles& files, uint32_t shard_count);

struct GatherTarget {
  // Ascending.
  std::span<const uint32_t> rows;
  // Receives the vectors of `rows`.
  std::span<float> values;
};

// Fills all `targets` in one parallel pass over the file, and validates each vector. `progress`
// gets one unit per row, and may be null.
absl::Status GatherVectors(const BuildInput& input, index::Metric metric,
                           std::span<const GatherTarget> targets, ProgressBar* progress);

// Returns the vectors of `rows`, which are unique, in the given order.
absl::StatusOr<std::vector<float>> ReadVectors(const BuildInput& input, index::Metric metric,
                                               std::span<const uint32_t> rows);

}  // namespace lockstep::builder
