// Reading, validating and publishing manifests.

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/types.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::version {

inline constexpr uint32_t kManifestFormatVersion = 1;
inline constexpr uint32_t kMaxShardCount = 4096;
inline constexpr size_t kMaxNameBytes = 80;
inline constexpr std::string_view kVersionPrefix = "versions/";

struct StoredManifest {
  internal::Manifest manifest;
  // The manifest's own blob, whose digest identifies the version.
  internal::BlobReference blob;
};

// Accepts 1 to kMaxNameBytes bytes of UTF-8 without control characters. `role` ("version" or
// "space") appears in the error.
absl::Status ValidateName(std::string_view role, std::string_view name);

// Percent-encodes `name` as one path component.
std::string EscapeName(std::string_view name);
std::string GetVersionKey(std::string_view name);

std::string SerializeManifest(const internal::Manifest& manifest);
// Validates every field. Fails with DATA_LOSS.
absl::StatusOr<internal::Manifest> ParseManifest(std::string_view bytes);

// Requires a manifest from ParseManifest.
index::Schema GetSchema(const internal::Manifest& manifest);
uint64_t GetRowCount(const internal::Manifest& manifest);
// Returns every blob that `manifest` refers to.
std::vector<internal::BlobReference> ListBlobs(const internal::Manifest& manifest);

// Fails with INVALID_ARGUMENT for a bad name, NOT_FOUND if no such version was published, and
// DATA_LOSS if its manifest is corrupt. Other errors are transient.
absl::StatusOr<StoredManifest> ReadManifest(store::Store& store, const std::string& name);

// Makes the version visible under its name. Succeeds if the same manifest is already published,
// and fails with ALREADY_EXISTS if another one is.
absl::StatusOr<StoredManifest> PublishManifest(store::Store& store,
                                               const internal::Manifest& manifest);

}  // namespace lockstep::version
