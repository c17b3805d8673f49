// The items that a build reads. Ids, shards, tags and attributes are held in memory; vectors stay
// in their file.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "builder/input/attribute_file.h"
#include "builder/input/row_source.h"
#include "builder/progress_bar.h"
#include "common/status.h"
#include "index/filter/tag_index.h"
#include "index/types.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::builder {

// Paths. At least one of `vectors` and `ids` is required.
struct InputFiles {
  std::string vectors;
  std::string ids;
  std::string shard_assignment;
  std::string tags;
  // `ids` is a text file of string ids.
  bool has_string_ids = false;
  std::vector<AttributeFile> attributes;
  // Of the tags in a line of `tags`.
  std::optional<char> tag_separator;
};

struct BuildInput {
  InputFiles files;
  // Null without `files.vectors`.
  std::unique_ptr<RowSource> vectors;
  // By row, and unique.
  std::vector<uint64_t> ids;
  // By shard: its rows, ascending.
  std::vector<std::vector<uint32_t>> shard_rows;
  std::optional<index::RowTags> tags;
  index::Columns columns;
  v1::IdType id_type = v1::ID_TYPE_UNSIGNED;
  // If not empty, the row-major sample queries of a version without a query file.
  std::vector<float> default_queries;

  // Returns the id of `row` as the user wrote it, for an error message.
  std::string FormatId(uint32_t row) const;
};

// Doubles from 48 as the catalog grows, so that a shard can be built within the default memory
// limit, and a nightly build rarely changes the count.
uint32_t GetDefaultShardCount(uint64_t row_count);

// Checks everything but the values of the vectors.
absl::StatusOr<BuildInput> LoadBuildInput(const InputFiles& files,
                                          std::optional<uint32_t> shard_count);
// The same for rows that join the version `base`: the vectors must have its dimension, the ids must
// fit its id type, and the attributes must be among its own, whose types they get.
absl::StatusOr<BuildInput> LoadBuildInput(const InputFiles& files, const internal::Manifest& base);

// Sets `manifest.columns`, unless the input has only unsigned ids.
void SetColumnSchema(const BuildInput& input, internal::Manifest& manifest);
// Sets AttributeSchema.has_fractions in `manifest`, which has the attributes of `input`.
void RecordFractions(const BuildInput& input, internal::Manifest& manifest);
// Returns whether a row of `attribute` has a value.
bool HasValues(const index::Attribute& attribute);
// Fails if `input` has rows, but lacks an attribute of `base`.
absl::Status CheckAllAttributesGiven(const BuildInput& input, const internal::Manifest& base);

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
