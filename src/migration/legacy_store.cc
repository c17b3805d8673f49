#include "migration/legacy_store.h"

#include <fmt/ranges.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <set>

#include "common/digest.h"
#include "migration/migration_check.h"
#include "version/manifest.h"

namespace lockstep::migration {
namespace {

constexpr uint32_t kMaxLegacyFormatVersion = 3;
constexpr size_t kDigestLength = 64;
constexpr uint64_t kMaxRecordBytes = 64 << 20;
// Release 0.2.0 starts some records with it.
constexpr std::string_view kSecondFormatMarker = "v2\n";

// A record is its SHA-256 digest and its message, under its zero-padded sequence number. An empty
// directory leaves `record` unchanged.
absl::Status ReadLatestRecord(store::Store& store, const std::string& cluster_id,
                              std::string_view directory, google::protobuf::MessageLite& record) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto objects,
      store.ListObjects(fmt::format("{}{}/{}/", kLegacyControlPrefix, cluster_id, directory)));
  const store::ObjectInfo* latest = nullptr;
  for (const store::ObjectInfo& object : objects) {
    const std::string name = std::filesystem::path(object.key).filename();
    if (name.find_first_not_of("0123456789") == std::string::npos) latest = &object;
  }
  if (latest == nullptr) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(std::string bytes,
                            store::ReadWholeObject(store, latest->key, kMaxRecordBytes));
  if (bytes.starts_with(kSecondFormatMarker)) bytes.erase(0, kSecondFormatMarker.size());
  const std::string payload = bytes.substr(std::min(kDigestLength, bytes.size()));
  if (bytes.starts_with(ComputeDigest(payload)) && record.ParseFromString(payload))
    return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} in store {} is corrupt", latest->key, store.GetUri()));
}

absl::StatusOr<LegacyCluster> SelectCluster(store::Store& store, const std::string& cluster_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects,
                            store.ListObjects(std::string(kLegacyControlPrefix)));
  std::set<std::string> ids;
  for (const store::ObjectInfo& object : objects) {
    const std::filesystem::path directory = std::filesystem::path(object.key).parent_path();
    if (directory.filename() == "tables" || directory.filename() == "blocklist")
      ids.insert(directory.parent_path().filename());
  }
  if (ids.contains(cluster_id))
    return LegacyCluster{.id = cluster_id, .is_only_cluster = ids.size() == 1};
  if (cluster_id.empty() && ids.size() <= 1)
    return LegacyCluster{.id = ids.empty() ? "" : *ids.begin()};
  return absl::FailedPreconditionError(
      fmt::format("store {} has the state of the clusters [{}]; --from-cluster-id must name the "
                  "one to continue, whose `lockstep status` shows its id",
                  store.GetUri(), fmt::join(ids, ", ")));
}

template <typename List>
void ApplyDelta(const List& added, const List& removed, List& list) {
  std::set<typename List::value_type> ids(list.begin(), list.end());
  ids.insert(added.begin(), added.end());
  for (const auto& id : removed) ids.erase(id);
  list.Assign(ids.begin(), ids.end());
}

absl::StatusOr<internal::Takedown> ReadBlocklist(store::Store& store,
                                                 const legacy::BlocklistRecord& record) {
  internal::Takedown list;
  if (!record.blob().digest().empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store, record.blob()));
    const std::span ids(reinterpret_cast<const uint64_t*>(bytes.GetBytes().data()),
                        bytes.GetBytes().size() / sizeof(uint64_t));
    list.mutable_added_ids()->Assign(ids.begin(), ids.end());
  }
  const legacy::BlocklistDelta& delta = record.delta();
  if (delta.has_string_blob()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store, delta.string_blob()));
    legacy::BlockedStringIds strings;
    if (!strings.ParseFromString(std::string(bytes.GetStringView())))
      return absl::DataLossError("the string ids of the blocklist do not parse");
    list.mutable_added_string_ids()->Swap(strings.mutable_string_ids());
  }
  ApplyDelta(delta.added_ids(), delta.removed_ids(), *list.mutable_added_ids());
  ApplyDelta(delta.added_string_ids(), delta.removed_string_ids(),
             *list.mutable_added_string_ids());
  return list;
}

}  // namespace

absl::StatusOr<PageBuffer> ReadLegacyBlob(store::Store& store,
                                          const internal::BlobReference& blob) {
  const std::string key = fmt::format("{}{}", store::kUnmigratedBlobPrefix, blob.digest());
  absl::Status loss =
      absl::DataLossError(fmt::format("{} in store {} is missing or corrupt", key, store.GetUri()));
  if (!IsDigest(blob.digest())) return loss;
  const absl::StatusOr<store::ObjectInfo> object = store.GetObjectInfo(key);
  if (absl::IsNotFound(object.status())) return loss;
  LOCKSTEP_RETURN_IF_ERROR(object.status());
  if (object->size_bytes != blob.size_bytes()) return loss;
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer, PageBuffer::Allocate(blob.size_bytes()));
  size_t offset = 0;
  LOCKSTEP_RETURN_IF_ERROR(
      store.ReadObject(key, {.size_bytes = blob.size_bytes()}, [&](std::string_view chunk) {
        std::memcpy(buffer.GetBytes().data() + offset, chunk.data(), chunk.size());
        offset += chunk.size();
        return absl::OkStatus();
      }));
  if (ComputeDigest(buffer.GetStringView()) != blob.digest()) return loss;
  return buffer;
}

absl::StatusOr<legacy::Manifest> ReadLegacyManifest(store::Store& store,
                                                    const internal::BlobReference& blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store, blob));
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  const std::string_view text = bytes.GetStringView();
  legacy::Manifest manifest;
  if (google::protobuf::util::JsonStringToMessage({text.data(), text.size()}, &manifest, options)
          .ok() &&
      manifest.format_version() >= 1 && manifest.format_version() <= kMaxLegacyFormatVersion) {
    return manifest;
  }
  return absl::DataLossError(fmt::format("blob {} is not a manifest of format 1 to {}",
                                         blob.digest(), kMaxLegacyFormatVersion));
}

absl::StatusOr<std::map<std::string, internal::BlobReference>> ListLegacyVersions(
    store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects,
                            store.ListObjects(std::string(kLegacyVersionPrefix)));
  std::map<std::string, internal::BlobReference> versions;
  for (const store::ObjectInfo& object : objects) {
    if (!object.key.ends_with(".json")) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::string bytes,
        store::ReadWholeObject(store, object.key, version::kMaxManifestBytes));
    const internal::BlobReference blob = store::MakeBlobReference(bytes);
    // The content-addressed copy is the checksum of the named one.
    LOCKSTEP_RETURN_IF_ERROR(AddContext(ReadLegacyBlob(store, blob).status(), object.key));
    versions[blob.digest()] = blob;
  }
  return versions;
}

absl::StatusOr<LegacyCluster> ReadLegacyCluster(store::Store& store,
                                                const std::string& cluster_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(LegacyCluster cluster, SelectCluster(store, cluster_id));
  if (cluster.id.empty()) return cluster;
  LOCKSTEP_RETURN_IF_ERROR(ReadLatestRecord(store, cluster.id, "tables", cluster.table));
  legacy::BlocklistRecord record;
  LOCKSTEP_RETURN_IF_ERROR(ReadLatestRecord(store, cluster.id, "blocklist", record));
  // A store that has lost the latest record may have its copy in the table.
  if (record.sequence() < cluster.table.controller().blocklist_sequence()) {
    record.set_sequence(cluster.table.controller().blocklist_sequence());
    *record.mutable_blob() = cluster.table.blocklist();
    *record.mutable_delta() = cluster.table.blocklist_delta();
  }
  cluster.blocklist_sequence = record.sequence();
  absl::StatusOr<internal::Takedown> blocklist = ReadBlocklist(store, record);
  LOCKSTEP_RETURN_IF_ERROR(AddContext(blocklist.status(), "the blocklist"));
  cluster.blocklist = *std::move(blocklist);
  return cluster;
}

}  // namespace lockstep::migration
