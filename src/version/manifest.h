// Reading, validating and publishing manifests.

#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/types.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"
#include "version/format_version.h"
#include "version/names.h"

namespace lockstep::version {

inline constexpr uint32_t kMaxShardCount = 4096;
inline constexpr uint64_t kMaxManifestBytes = 16 << 20;
inline constexpr std::string_view kVersionPrefix = "manifests/";

struct StoredManifest {
  internal::Manifest manifest;
  // The manifest's own blob, whose digest identifies the version.
  internal::BlobReference blob;
};

std::string GetVersionKey(std::string_view name);

std::string SerializeManifest(const internal::Manifest& manifest);
// Validates every field. Fails with DATA_LOSS.
absl::StatusOr<internal::Manifest> ParseManifest(std::string_view bytes);

// Validates the names, the schema and the shard count, which GetSchema relies on.
absl::Status ValidateManifestHeader(const internal::Manifest& manifest);

// Requires a manifest from ParseManifest.
index::Schema GetSchema(const internal::Manifest& manifest);
uint64_t GetRowCount(const internal::Manifest& manifest);
// Returns the lowest export position of the shards. The version needs the change log after it.
uint64_t GetExportPosition(const internal::Manifest& manifest);
// Returns the shards of `manifest` whose segments `other` does not have.
std::vector<uint32_t> ListUnsharedShards(const internal::Manifest& manifest,
                                         const internal::Manifest& other);
// Both return every blob that their argument refers to.
std::vector<internal::BlobReference> ListBlobs(const internal::SegmentReference& segment);
std::vector<internal::BlobReference> ListBlobs(const internal::Manifest& manifest);

// Fails with INVALID_ARGUMENT for a bad name, NOT_FOUND if no such version was published, and
// DATA_LOSS if its manifest is corrupt. Other errors are transient.
absl::StatusOr<StoredManifest> ReadManifest(store::Store& store, const std::string& name);
// Reads a manifest by its digest. Fails with DATA_LOSS if it is missing or corrupt.
absl::StatusOr<internal::Manifest> ReadManifestBlob(store::Store& store,
                                                    const internal::BlobReference& blob);

// Fails with DATA_LOSS if the blob is missing or corrupt.
absl::StatusOr<internal::SampleQueries> ReadSampleQueries(store::Store& store,
                                                          const internal::Manifest& manifest);

// Reads the blobs of `segment` that only later builds need, and that no node therefore verifies.
// Fails with DATA_LOSS if one is missing or corrupt.
absl::Status VerifyRefreshBlobs(store::Store& store, const internal::SegmentReference& segment);

// Makes the version visible under its name, unless the manifest exceeds kMaxManifestBytes. If the
// name exists, returns its version provided that only the calibration differs, which depends on the
// builder's memory, and otherwise fails with ALREADY_EXISTS.
absl::StatusOr<StoredManifest> PublishManifest(store::Store& store,
                                               const internal::Manifest& manifest);

}  // namespace lockstep::version
