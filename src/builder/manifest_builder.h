// The state of a version that is being built, and the first and last steps of a build.

#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "builder/input/build_input.h"
#include "builder/segment/merged_tag_size.h"
#include "common/status.h"
#include "index/quantizer.h"
#include "version/manifest.h"

namespace lockstep::builder {

// A third of the queries measure the recall; with fewer than this the estimate would be too noisy.
inline constexpr size_t kMinCalibrationQueryCount = 100;

// The first sample queries, which have an expected answer for every segment.
inline constexpr size_t kAnsweredQueryCount = 8;

// What a user chooses about a full version.
struct VersionOptions {
  std::string name;
  std::string space;
  // Without it, GetDefaultShardCount.
  std::optional<uint32_t> shard_count;
  index::Metric metric = index::Metric::kDot;
  index::IndexType index_type = index::IndexType::kExact;
  // A full version without one never loses precision.
  std::optional<index::VectorType> vector_type;
  // Required for ivf. Without it, the sample queries are drawn from the items.
  std::string queries_file;
  double target_recall = 0.95;
  // Those that the tag file has; see kOtherTagsField.
  std::vector<std::string> tag_fields;
  std::vector<std::string> derived_tag_fields;
  // The end of the change log before the export began.
  std::optional<uint64_t> log_position;
  // Whose log `log_position` refers to.
  std::string cluster_name = "default";
  std::vector<std::string> probe_files;
  // As in SampleQueries. False only for the rebuild of a version that lacks it.
  bool tags_keep_selectors = true;
  // The input is a stored version, whose `index_type`, `fallback_reason` and tag fields are kept.
  bool is_copy = false;
  std::optional<internal::RebuildSource> rebuild_source;
  std::string fallback_reason;
};

// `manifest.segments` and `samples.segment_answers` have one element per shard.
struct ManifestBuilder {
  internal::Manifest manifest;
  internal::SampleQueries samples;
  // Null for an exact index.
  std::shared_ptr<const index::Quantizer> quantizer;
  // Those of the base, for a refresh.
  MergedSizes base_merged_sizes;
  // Of the segments that are written from now on.
  uint64_t log_position = 0;

  index::MatrixView GetQueries() const {
    return {std::span(samples.query_values().data(), samples.query_values_size()),
            manifest.dimension()};
  }
};

// Returns a builder without segments. Chooses the sample queries and, for ivf, trains the quantizer
// on `input`, which is all or a uniform sample of the `total_row_count` items.
absl::StatusOr<ManifestBuilder> CreateManifestBuilder(const VersionOptions& options,
                                                      const BuildInput& input,
                                                      uint64_t total_row_count);

// Returns a builder with the segments, the samples and the quantizer of `manifest`.
absl::StatusOr<ManifestBuilder> LoadManifestBuilder(store::Store& store,
                                                    const internal::Manifest& manifest);

// Returns a builder with the content of `base`, for a refresh. Of `options`, only the name, the
// space, the tag fields and the log position are used.
absl::StatusOr<ManifestBuilder> DeriveManifestBuilder(store::Store& store,
                                                      const VersionOptions& options,
                                                      const version::StoredManifest& base);

// Writes the samples and the quantizer, and refers to them in the manifest.
absl::Status PutSharedBlobs(store::Store& store, ManifestBuilder& builder);

// Publishes the version after checking that the store has every blob of it. A version without a
// build id gets one that depends only on its name and its segments.
absl::StatusOr<version::StoredManifest> PublishVersion(store::Store& store,
                                                       ManifestBuilder& builder);

}  // namespace lockstep::builder
