#include "builder/garbage_collector.h"

#include <algorithm>
#include <map>

#include "builder/split_build.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "manifest/manifest.h"
#include "manifest/upsert_history.h"

namespace lockstep::builder {
namespace {

// The controller writes a blocklist without the lock, and refers to it only afterwards.
constexpr Duration kMinOrphanAge = std::chrono::hours(1);

struct CollectionPlan {
  // By key: the bytes of the named manifest.
  std::map<std::string, std::string> deleted_manifests;
  std::vector<std::string> deleted_build_keys;
  std::set<std::string> kept_digests;
  // Blobs that a deleted version or build refers to.
  std::set<std::string> released_digests;
  CollectionResult result;
};

void AddDigests(const std::vector<internal::BlobReference>& blobs, std::set<std::string>& digests) {
  for (const internal::BlobReference& blob : blobs) digests.insert(blob.digest());
}

bool IsOlderThan(const store::LockedStore& store, const store::ObjectInfo& object, Duration age) {
  return store.GetLockTime() - object.modification_time >= age;
}

// Guards against a store that belongs to another cluster, and against a cluster that lost its
// state.
absl::Status CheckReferences(store::Store& store, const ClusterReferences& references) {
  if (references.versions.empty()) {
    return absl::FailedPreconditionError(
        "the cluster has no version, so it cannot tell which versions are in use");
  }
  for (const std::string& name : references.versions) {
    const absl::StatusOr<manifest::StoredManifest> stored = manifest::ReadManifest(store, name);
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(stored.status(), fmt::format("the cluster uses version \"{}\"", name)));
    // Blobs are kept through the name, which a restored backup may give to an earlier version.
    if (!references.blob_digests.contains(stored->blob.digest())) {
      return absl::FailedPreconditionError(fmt::format(
          "{} is not the version of that name that the cluster uses; if {} is the cluster's store, "
          "delete that object, and the controller restores the right one",
          manifest::GetVersionKey(name), store.GetUri()));
    }
  }
  return absl::OkStatus();
}

// The other cluster may be running, or be the predecessor whose blocklist is yet to be recovered.
absl::Status CheckOnlyCluster(store::Store& store, const std::string& cluster_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects,
                            store.ListObjects(std::string(store::kControlPrefix)));
  const std::string own_prefix = fmt::format("{}{}/", store::kControlPrefix, cluster_id);
  for (const store::ObjectInfo& object : objects) {
    if (object.key.starts_with(own_prefix)) continue;
    return absl::FailedPreconditionError(fmt::format(
        "store {} holds the state of another cluster than {} ({}); pass --ignore-other-clusters if "
        "the versions and the blocklist of that cluster may be deleted",
        store.GetUri(), cluster_id, object.key));
  }
  return absl::OkStatus();
}

std::set<std::string> ListReferencedKeys(const ClusterReferences& references) {
  std::set<std::string> keys;
  for (const std::string& name : references.versions) keys.insert(manifest::GetVersionKey(name));
  for (const std::string& name : references.validating_versions)
    keys.insert(manifest::GetVersionKey(name));
  return keys;
}

absl::StatusOr<std::set<std::string>> ListKeptKeys(store::Store& store,
                                                   const ClusterReferences& references,
                                                   const CollectionOptions& options) {
  std::set<std::string> keys = ListReferencedKeys(references);
  for (const std::string& name : options.kept_versions) {
    // After a misspelt name, the intended version would be deleted.
    LOCKSTEP_RETURN_IF_ERROR(AddContext(manifest::ReadManifest(store, name).status(), "--keep"));
    keys.insert(manifest::GetVersionKey(name));
  }
  return keys;
}

// The log of upserts of release 0.2.0 can be derived only while their bases exist. Adds those bases
// to `kept_keys` if the derivation fails, as it does in a full store.
absl::Status DeriveSampledLogs(store::Store& store, std::set<std::string>& kept_keys) {
  std::set<std::string> base_keys;
  const auto read_manifest = [&](const std::string& key) -> absl::StatusOr<internal::Manifest> {
    const auto bytes = store::ReadWholeObject(store, key, manifest::kMaxManifestBytes);
    if (absl::IsNotFound(bytes.status())) return internal::Manifest();
    LOCKSTEP_RETURN_IF_ERROR(bytes.status());
    absl::StatusOr<internal::Manifest> manifest = manifest::ParseManifest(*bytes);
    LOCKSTEP_RETURN_IF_ERROR(AddContext(manifest.status(), key));
    return manifest;
  };
  for (const std::string& key : kept_keys) {
    LOCKSTEP_ASSIGN_OR_RETURN(internal::Manifest version, read_manifest(key));
    const absl::Status status = manifest::DeriveLogIfSampled(store, version);
    if (status.ok() || absl::IsDataLoss(status)) continue;
    while (version.upsert_history().has_sample() && !version.base_name().empty()) {
      const std::string base_key = manifest::GetVersionKey(version.base_name());
      if (!base_keys.insert(base_key).second) break;
      LOCKSTEP_ASSIGN_OR_RETURN(version, read_manifest(base_key));
    }
  }
  kept_keys.merge(base_keys);
  return absl::OkStatus();
}

absl::Status PlanVersions(store::LockedStore& store, const std::set<std::string>& kept_keys,
                          const CollectionOptions& options, CollectionPlan& plan) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects,
                            store.ListObjects(std::string(manifest::kVersionPrefix)));
  for (const store::ObjectInfo& object : objects) {
    if (!object.key.ends_with(".json")) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(
        std::string bytes, store::ReadWholeObject(store, object.key, manifest::kMaxManifestBytes));
    // A newer release may have written it, so the blobs that it needs are unknown.
    const absl::StatusOr<internal::Manifest> manifest = manifest::ParseManifest(bytes);
    LOCKSTEP_RETURN_IF_ERROR(AddContext(manifest.status(), object.key));
    const bool kept =
        kept_keys.contains(object.key) || !IsOlderThan(store, object, options.min_age);
    std::set<std::string>& digests = kept ? plan.kept_digests : plan.released_digests;
    digests.insert(ComputeDigest(bytes));
    if (const auto& history = manifest->upsert_history(); history.has_sample()) {
      const auto log_blobs = manifest::ListLogBlobs(store, history.sample());
      if (!absl::IsDataLoss(log_blobs.status())) LOCKSTEP_RETURN_IF_ERROR(log_blobs.status());
      if (log_blobs.ok()) AddDigests(*log_blobs, digests);
    }
    AddDigests(manifest::ListBlobs(*manifest), digests);
    if (kept) {
      ++plan.result.kept_version_count;
    } else {
      plan.result.versions.push_back(manifest->name());
      plan.deleted_manifests[object.key] = std::move(bytes);
    }
  }
  return absl::OkStatus();
}

absl::Status PlanSplitBuilds(store::LockedStore& store, Duration min_age, CollectionPlan& plan) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(std::string(kBuildPrefix)));
  const auto get_directory = [](const std::string& key) { return key.substr(0, key.rfind('/')); };
  std::set<std::string> live_directories;
  for (const store::ObjectInfo& object : objects) {
    if (!IsOlderThan(store, object, min_age)) live_directories.insert(get_directory(object.key));
  }
  for (const store::ObjectInfo& object : objects) {
    if (!object.key.ends_with(".json")) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto blobs, ListSplitBuildBlobs(store, object.key));
    const bool kept = live_directories.contains(get_directory(object.key));
    AddDigests(blobs, kept ? plan.kept_digests : plan.released_digests);
    if (!kept) plan.deleted_build_keys.push_back(object.key);
  }
  return absl::OkStatus();
}

// The objects below `prefix` are named by the digest of the blob that they are or describe.
absl::Status PlanBlobs(store::LockedStore& store, std::string_view prefix, CollectionPlan& plan) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(std::string(prefix)));
  for (const store::ObjectInfo& object : objects) {
    const std::string digest = object.key.substr(prefix.size());
    if (IsDigest(digest) && !plan.kept_digests.contains(digest) &&
        (plan.released_digests.contains(digest) || IsOlderThan(store, object, kMinOrphanAge))) {
      plan.result.blobs.push_back(object);
    }
  }
  return absl::OkStatus();
}

// Once their names are gone, no rollout of the versions can start. One that started before shows
// in the references.
absl::Status DeleteVersionNames(store::Store& store, const ReferenceSource& get_references,
                                const CollectionPlan& plan) {
  if (plan.deleted_manifests.empty()) return absl::OkStatus();
  for (const auto& [key, bytes] : plan.deleted_manifests) {
    LOCKSTEP_RETURN_IF_ERROR(store.DeleteObject(key));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterReferences references, get_references());
  for (const std::string& key : ListReferencedKeys(references)) {
    if (plan.deleted_manifests.contains(key)) {
      return absl::AbortedError(
          fmt::format("the cluster started to use {}; nothing was deleted", key));
    }
  }
  return absl::OkStatus();
}

absl::Status DeleteBlob(store::Store& store, const store::ObjectInfo& blob) {
  // A blocklist can return to an earlier content, which the controller then writes again.
  const absl::StatusOr<store::ObjectInfo> current = store.GetObjectInfo(blob.key);
  if (absl::IsNotFound(current.status())) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(current.status());
  if (current->modification_time != blob.modification_time) return absl::OkStatus();
  return store.DeleteObject(blob.key);
}

absl::Status ExecutePlan(store::Store& store, const ReferenceSource& get_references,
                         const CollectionPlan& plan) {
  if (absl::Status status = DeleteVersionNames(store, get_references, plan); !status.ok()) {
    for (const auto& [key, bytes] : plan.deleted_manifests) {
      LOCKSTEP_RETURN_IF_ERROR(store.PutObject(key, bytes, store::PutMode::kReplace));
    }
    return status;
  }
  for (const std::string& key : plan.deleted_build_keys) {
    LOCKSTEP_RETURN_IF_ERROR(store.DeleteObject(key));
  }
  return RunInParallel(plan.result.blobs.size(),
                       [&](size_t index) { return DeleteBlob(store, plan.result.blobs[index]); });
}

}  // namespace

absl::StatusOr<CollectionResult> CollectGarbage(store::LockedStore& store,
                                                const ReferenceSource& get_references,
                                                const CollectionOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterReferences references, get_references());
  LOCKSTEP_RETURN_IF_ERROR(CheckReferences(store, references));
  if (!options.ignore_other_clusters) {
    LOCKSTEP_RETURN_IF_ERROR(CheckOnlyCluster(store, references.cluster_id));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto kept_keys, ListKeptKeys(store, references, options));
  if (!options.dry_run) LOCKSTEP_RETURN_IF_ERROR(DeriveSampledLogs(store, kept_keys));
  CollectionPlan plan{.kept_digests = references.blob_digests};
  LOCKSTEP_RETURN_IF_ERROR(PlanVersions(store, kept_keys, options, plan));
  // No process holds the lock between the steps of a split build.
  LOCKSTEP_RETURN_IF_ERROR(PlanSplitBuilds(store, std::max(options.min_age, kMinOrphanAge), plan));
  LOCKSTEP_RETURN_IF_ERROR(PlanBlobs(store, store::kBlobPrefix, plan));
  LOCKSTEP_RETURN_IF_ERROR(PlanBlobs(store, manifest::kRowDigestsPrefix, plan));
  if (!options.dry_run) {
    LOCKSTEP_RETURN_IF_ERROR(ExecutePlan(store, get_references, plan));
    LOCKSTEP_RETURN_IF_ERROR(store.DeleteAbandonedWrites(store.GetLockTime() - kMinOrphanAge));
  }
  return std::move(plan.result);
}

}  // namespace lockstep::builder
