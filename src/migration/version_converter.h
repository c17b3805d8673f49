// Publishes the versions of formats 1 to 3 in the current format, under their names.

#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "builder/manifest_builder.h"
#include "common/status.h"
#include "lockstep/internal/legacy.pb.h"
#include "store/store.h"
#include "version/manifest.h"

namespace lockstep::migration {

// An `exact` segment without deltas is copied, and one with deltas is encoded again. A full `ivf`
// version is rebuilt, and its refreshes get its new quantizer. An upsert becomes a refresh of its
// base.
class VersionConverter {
 public:
  // `store` holds a build's lock, and outlives the object.
  VersionConverter(store::Store& store, uint64_t memory_limit_bytes)
      : store_(store), memory_limit_bytes_(memory_limit_bytes) {}

  // The log `log_cluster_id` has the upserts of `table` up to `point`. That becomes the export
  // position of the active version, of each version that IsNewerThanUpserts, and of their upserts.
  // Every other version has the export position 0.
  void SetExportPoint(legacy::RoutingTable table, std::string log_cluster_id,
                      internal::LogPoint point) {
    table_ = std::move(table);
    export_points_[table_.active().manifest().digest()] = {std::move(log_cluster_id),
                                                           std::move(point)};
  }

  // Converts the versions below versions/ that no earlier run has, each after its base. Returns
  // their names.
  absl::StatusOr<std::vector<std::string>> ConvertNewVersions();

  // Returns the conversion of the manifest `legacy_blob`, and repeats it if `gc` has deleted it.
  absl::StatusOr<version::StoredManifest> GetConversion(const internal::BlobReference& legacy_blob);

 private:
  struct ConvertedShard {
    internal::SegmentReference segment;
    internal::SegmentAnswers answers;
  };

  struct ExportPoint {
    std::string log_cluster_id;
    internal::LogPoint point;
  };

  // Returns nothing if the version is not converted, or its conversion was deleted.
  absl::StatusOr<std::optional<version::StoredManifest>> FindConversion(
      const std::string& legacy_digest);
  absl::StatusOr<version::StoredManifest> ConvertVersion(const std::string& legacy_digest,
                                                         const legacy::Manifest& source);
  // `base` is the conversion of the version's base, or null.
  absl::StatusOr<builder::ManifestBuilder> ConvertContent(const legacy::Manifest& source,
                                                          const internal::Manifest* base);
  // Returns the shards that no earlier version had.
  absl::StatusOr<std::vector<uint32_t>> ConvertShards(const legacy::Manifest& source,
                                                      uint32_t old_outlier_cell,
                                                      builder::ManifestBuilder& builder);

  store::Store& store_;
  const uint64_t memory_limit_bytes_;
  // By ListShardKeys. Refreshes share most of their shards.
  std::map<std::string, ConvertedShard> converted_shards_;
  legacy::RoutingTable table_;
  // By the digest of the old manifest.
  std::map<std::string, ExportPoint> export_points_;
};

}  // namespace lockstep::migration
