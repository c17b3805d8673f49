#include "version/manifest.h"

#include <algorithm>
#include <limits>

#include "common/digest.h"
#include "net/json/json.h"
#include "version/column_schema.h"
#include "version/probes.h"

namespace lockstep::version {
namespace {

constexpr uint64_t kMaxBlobBytes = uint64_t{1} << 40;

absl::Status ValidateBlob(std::string_view field, const internal::BlobReference& blob) {
  if (IsDigest(blob.digest()) && blob.size_bytes() <= kMaxBlobBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} is not a valid blob reference", field));
}

absl::Status ValidateRange(std::string_view field, uint64_t value, uint64_t maximum) {
  if (value >= 1 && value <= maximum) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} is {}, expected 1 to {}", field, value, maximum));
}

// Returns each blob of `segment` with the name of its field.
std::vector<std::pair<std::string_view, const internal::BlobReference*>> ListNamedBlobs(
    const internal::SegmentReference& segment) {
  std::vector<std::pair<std::string_view, const internal::BlobReference*>> blobs = {
      {"blob", &segment.blob()}, {"ids", &segment.ids()}, {"fingerprint", &segment.fingerprint()}};
  if (segment.has_id_checks()) blobs.emplace_back("id_checks", &segment.id_checks());
  if (segment.has_id_overrides()) blobs.emplace_back("id_overrides", &segment.id_overrides());
  if (segment.has_pending_items()) blobs.emplace_back("pending_items", &segment.pending_items());
  return blobs;
}

absl::Status ValidateManifest(const internal::Manifest& manifest) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateManifestHeader(manifest));
  std::vector<std::string_view> digests;
  for (const internal::SegmentReference& segment : manifest.segments()) {
    for (const auto& [field, blob] : ListNamedBlobs(segment)) {
      LOCKSTEP_RETURN_IF_ERROR(
          ValidateBlob(fmt::format("segments[{}].{}", digests.size(), field), *blob));
    }
    digests.emplace_back(segment.blob().digest());
  }
  std::ranges::sort(digests);
  if (const auto duplicate = std::ranges::adjacent_find(digests); duplicate != digests.end()) {
    return absl::InvalidArgumentError(fmt::format("two shards have segment {}", *duplicate));
  }
  if (!manifest.probes().empty())
    LOCKSTEP_RETURN_IF_ERROR(ValidateProbes(GetProbeValues(manifest), manifest.dimension()));
  LOCKSTEP_RETURN_IF_ERROR(ValidateBlob("samples", manifest.samples()));
  if (GetSchema(manifest).type == index::IndexType::kIvf) {
    LOCKSTEP_RETURN_IF_ERROR(ValidateBlob("quantizer", manifest.quantizer()));
  } else if (manifest.has_quantizer()) {
    return absl::InvalidArgumentError("an exact index has a quantizer");
  }
  if (manifest.base_name().empty() && manifest.base_manifest_digest().empty()) {
    return absl::OkStatus();
  }
  if (!IsDigest(manifest.base_manifest_digest())) {
    return absl::InvalidArgumentError("base_manifest_digest is not a digest");
  }
  return ValidateName("base version", manifest.base_name());
}

std::string SerializeWithoutCalibration(internal::Manifest manifest) {
  const double target_recall = manifest.recall().target();
  manifest.clear_calibration();
  manifest.clear_recall();
  // Their records depend on the checkpoints that the log had during the build.
  for (auto& segment : *manifest.mutable_segments()) segment.clear_pending_items();
  manifest.mutable_recall()->set_target(target_recall);
  return SerializeManifest(manifest);
}

}  // namespace

std::string GetVersionKey(std::string_view name) {
  return fmt::format("{}{}.json", kVersionPrefix, EscapeName(name));
}

std::string SerializeManifest(const internal::Manifest& manifest) {
  return FormatJson(manifest, JsonLayout::kIndented);
}

absl::StatusOr<internal::Manifest> ParseManifest(std::string_view bytes) {
  internal::Manifest manifest;
  absl::Status status = ParseJson(bytes, manifest);
  if (status.ok()) status = ValidateManifest(manifest);
  if (!status.ok()) return absl::DataLossError(fmt::format("the manifest is corrupt: {}", status));
  return manifest;
}

absl::Status ValidateManifestHeader(const internal::Manifest& manifest) {
  if (manifest.format_version() != kFormatVersion) {
    return absl::InvalidArgumentError(fmt::format("format_version is {}, expected {}",
                                                  manifest.format_version(), kFormatVersion));
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateName("version", manifest.name()));
  LOCKSTEP_RETURN_IF_ERROR(ValidateColumnSchema(manifest.columns()));
  LOCKSTEP_RETURN_IF_ERROR(ValidateName("space", manifest.space()));
  LOCKSTEP_RETURN_IF_ERROR(index::ParseMetric(manifest.metric()).status());
  LOCKSTEP_RETURN_IF_ERROR(index::ParseIndexType(manifest.index_type()).status());
  LOCKSTEP_RETURN_IF_ERROR(ValidateRange("dimension", manifest.dimension(), index::kMaxDimension));
  return ValidateRange("the shard count", manifest.segments_size(), kMaxShardCount);
}

index::Schema GetSchema(const internal::Manifest& manifest) {
  return {.metric = index::ParseMetric(manifest.metric()).value(),
          .type = index::ParseIndexType(manifest.index_type()).value(),
          .dimension = manifest.dimension()};
}

uint64_t GetRowCount(const internal::Manifest& manifest) {
  uint64_t row_count = 0;
  for (const auto& segment : manifest.segments()) row_count += segment.row_count();
  return row_count;
}

uint64_t GetExportPosition(const internal::Manifest& manifest) {
  uint64_t position = std::numeric_limits<uint64_t>::max();
  for (const internal::SegmentReference& segment : manifest.segments()) {
    position = std::min({position, segment.log_position(), segment.absent_log_position()});
    if (segment.has_dropped_log_position())
      position = std::min(position, segment.dropped_log_position());
  }
  return position;
}

std::vector<uint32_t> ListUnsharedShards(const internal::Manifest& manifest,
                                         const internal::Manifest& other) {
  std::set<std::string_view> other_digests;
  for (const auto& segment : other.segments()) other_digests.insert(segment.blob().digest());
  std::vector<uint32_t> shards;
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    if (!other_digests.contains(manifest.segments(shard).blob().digest())) shards.push_back(shard);
  }
  return shards;
}

std::vector<internal::BlobReference> ListBlobs(const internal::SegmentReference& segment) {
  std::vector<internal::BlobReference> blobs;
  for (const auto& [field, blob] : ListNamedBlobs(segment)) blobs.push_back(*blob);
  return blobs;
}

std::vector<internal::BlobReference> ListBlobs(const internal::Manifest& manifest) {
  std::vector<internal::BlobReference> blobs = {manifest.samples()};
  if (manifest.has_quantizer()) blobs.push_back(manifest.quantizer());
  for (const internal::SegmentReference& segment : manifest.segments()) {
    std::ranges::copy(ListBlobs(segment), std::back_inserter(blobs));
  }
  return blobs;
}

absl::StatusOr<StoredManifest> ReadManifest(store::Store& store, const std::string& name) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateName("version", name));
  const std::string key = GetVersionKey(name);
  const absl::StatusOr<std::string> bytes = store::ReadWholeObject(store, key, kMaxManifestBytes);
  if (absl::IsNotFound(bytes.status())) {
    return absl::NotFoundError(
        fmt::format("version \"{}\" does not exist in store {}", name, store.GetUri()));
  }
  if (absl::IsOutOfRange(bytes.status())) return absl::DataLossError(bytes.status().message());
  LOCKSTEP_RETURN_IF_ERROR(bytes.status());
  absl::StatusOr<internal::Manifest> manifest = ParseManifest(*bytes);
  if (!manifest.ok()) return AddContext(manifest.status(), key);
  if (manifest->name() != name) {
    return absl::DataLossError(
        fmt::format("{} holds the manifest of version \"{}\"", key, manifest->name()));
  }
  // The content-addressed copy is the checksum of the named one.
  internal::BlobReference blob = store::MakeBlobReference(*bytes);
  const absl::Status copy_status = store::ReadBlob(store, blob).status();
  if (absl::IsDataLoss(copy_status)) {
    return AddContext(copy_status, fmt::format("{} is corrupt or was edited", key));
  }
  LOCKSTEP_RETURN_IF_ERROR(copy_status);
  return StoredManifest{*std::move(manifest), std::move(blob)};
}

absl::StatusOr<internal::Manifest> ReadManifestBlob(store::Store& store,
                                                    const internal::BlobReference& blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, blob));
  return ParseManifest(bytes);
}

absl::StatusOr<internal::SampleQueries> ReadSampleQueries(store::Store& store,
                                                          const internal::Manifest& manifest) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, manifest.samples()));
  internal::SampleQueries samples;
  if (samples.ParseFromString(bytes) &&
      samples.segment_answers_size() == manifest.segments_size()) {
    return samples;
  }
  return absl::DataLossError(fmt::format("blob {} is not a sample set of {} shards",
                                         manifest.samples().digest(), manifest.segments_size()));
}

absl::Status VerifyRefreshBlobs(store::Store& store, const internal::SegmentReference& segment) {
  for (const auto& [field, blob] : ListNamedBlobs(segment)) {
    if (blob == &segment.blob() || blob == &segment.id_overrides()) continue;
    LOCKSTEP_RETURN_IF_ERROR(
        store::StreamBlob(store, *blob, [](std::string_view) { return absl::OkStatus(); }));
  }
  return absl::OkStatus();
}

absl::StatusOr<StoredManifest> PublishManifest(store::Store& store,
                                               const internal::Manifest& manifest) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateManifest(manifest));
  const std::string bytes = SerializeManifest(manifest);
  if (bytes.size() > kMaxManifestBytes) {
    return absl::ResourceExhaustedError(fmt::format(
        "the manifest of version \"{}\" would have {} bytes, and the limit is {}; use fewer shards",
        manifest.name(), bytes.size(), kMaxManifestBytes));
  }
  const std::string key = GetVersionKey(manifest.name());
  LOCKSTEP_ASSIGN_OR_RETURN(internal::BlobReference blob, store::PutBlob(store, bytes));
  const absl::Status status = store.PutObject(key, bytes, store::PutMode::kIfAbsent);
  if (!absl::IsAlreadyExists(status)) {
    LOCKSTEP_RETURN_IF_ERROR(status);
    LOCKSTEP_ASSIGN_OR_RETURN(internal::Manifest published, ParseManifest(bytes));
    return StoredManifest{std::move(published), std::move(blob)};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string existing_bytes,
                            store::ReadWholeObject(store, key, kMaxManifestBytes));
  const absl::StatusOr<internal::Manifest> existing = ParseManifest(existing_bytes);
  if (!existing.ok() ||
      SerializeWithoutCalibration(*existing) != SerializeWithoutCalibration(manifest)) {
    return absl::AlreadyExistsError(fmt::format(
        "version \"{}\" already exists in store {} with different content; a version is "
        "immutable, so choose another name, or delete {} if that file is corrupt",
        manifest.name(), store.GetUri(), key));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(StoredManifest stored, ReadManifest(store, manifest.name()));
  // Renews the age by which garbage collection keeps the version.
  LOCKSTEP_RETURN_IF_ERROR(store.PutObject(key, existing_bytes, store::PutMode::kReplace));
  return stored;
}

}  // namespace lockstep::version
