#include "builder/gc/garbage_collector.h"

#include <algorithm>
#include <map>

#include "builder/split/split_build.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

// Lets a failed build be repeated, and the next step of a split build start, with any --min-age.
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
    const absl::StatusOr<version::StoredManifest> stored = version::ReadManifest(store, name);
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(stored.status(), fmt::format("the cluster uses version \"{}\"", name)));
    // Blobs are kept through the name, which a restored backup may give to an earlier version.
    if (!references.blob_digests.contains(stored->blob.digest())) {
      return absl::FailedPreconditionError(fmt::format(
          "{} is not the version of that name that the cluster uses; if {} is the cluster's store, "
          "delete that object, and the controller restores the right one unless `status` reports "
          "it as lost",
          version::GetVersionKey(name), store.GetUri()));
    }
  }
  return absl::OkStatus();
}

std::set<std::string> ListReferencedKeys(const ClusterReferences& references) {
  std::set<std::string> keys;
  for (const std::string& name : references.versions) keys.insert(version::GetVersionKey(name));
  for (const std::string& name : references.validating_versions)
    keys.insert(version::GetVersionKey(name));
  return keys;
}

absl::StatusOr<std::set<std::string>> ListKeptKeys(store::Store& store,
                                                   const ClusterReferences& references,
                                                   const CollectionOptions& options) {
  std::set<std::string> keys = ListReferencedKeys(references);
  for (const std::string& name : options.kept_versions) {
    // After a misspelt name, the intended version would be deleted.
    LOCKSTEP_RETURN_IF_ERROR(AddContext(version::ReadManifest(store, name).status(), "--keep"));
    keys.insert(version::GetVersionKey(name));
  }
  return keys;
}

void KeepVersion(const internal::Manifest& manifest, CollectionPlan& plan) {
  AddDigests(version::ListBlobs(manifest), plan.kept_digests);
  plan.result.min_export_position =
      std::min(plan.result.min_export_position, version::GetExportPosition(manifest));
}

// A killed collector may have deleted the name of a version that another cluster uses.
absl::Status PlanReferencedManifests(store::Store& store, const ClusterReferences& references,
                                     CollectionPlan& plan) {
  for (const std::string& digest : references.blob_digests) {
    if (!IsDigest(digest) || !plan.kept_digests.insert(digest).second) continue;
    const absl::StatusOr<std::string> bytes =
        store::ReadWholeObject(store, store::GetBlobKey(digest), version::kMaxManifestBytes);
    if (absl::IsNotFound(bytes.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(bytes.status());
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest manifest, version::ParseManifest(*bytes));
    KeepVersion(manifest, plan);
  }
  return absl::OkStatus();
}

absl::Status PlanVersions(store::LockedStore& store, const std::set<std::string>& kept_keys,
                          const CollectionOptions& options, CollectionPlan& plan) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects,
                            store.ListObjects(std::string(version::kVersionPrefix)));
  for (const store::ObjectInfo& object : objects) {
    if (!object.key.ends_with(".json")) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(
        std::string bytes, store::ReadWholeObject(store, object.key, version::kMaxManifestBytes));
    // A newer release may have written it, so the blobs that it needs are unknown.
    const absl::StatusOr<internal::Manifest> manifest = version::ParseManifest(bytes);
    LOCKSTEP_RETURN_IF_ERROR(AddContext(manifest.status(), object.key));
    const bool kept =
        kept_keys.contains(object.key) || !IsOlderThan(store, object, options.min_age);
    (kept ? plan.kept_digests : plan.released_digests).insert(ComputeDigest(bytes));
    if (kept) {
      KeepVersion(*manifest, plan);
      ++plan.result.kept_version_count;
    } else {
      AddDigests(version::ListBlobs(*manifest), plan.released_digests);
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
    LOCKSTEP_ASSIGN_OR_RETURN(const auto references, ReadSplitBuildReferences(store, object.key));
    if (live_directories.contains(get_directory(object.key))) {
      AddDigests(references.blobs, plan.kept_digests);
      plan.result.min_export_position =
          std::min(plan.result.min_export_position, references.export_position);
    } else {
      AddDigests(references.blobs, plan.released_digests);
      plan.deleted_build_keys.push_back(object.key);
    }
  }
  return absl::OkStatus();
}

absl::Status PlanBlobs(store::LockedStore& store, CollectionPlan& plan) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(std::string(store::kBlobPrefix)));
  for (const store::ObjectInfo& object : objects) {
    const std::string digest = object.key.substr(store::kBlobPrefix.size());
    if (IsDigest(digest) && !plan.kept_digests.contains(digest) &&
        (plan.released_digests.contains(digest) || IsOlderThan(store, object, kMinOrphanAge))) {
      plan.result.blobs.push_back(object);
    }
  }
  return absl::OkStatus();
}

// Once their names are deleted, no rollout of the versions can start. One that started before shows
// in the references, and gets its name back. That renews the version's age, so an interruption
// restores no other name.
absl::Status DeleteVersionNames(store::Store& store, const ReferenceSource& get_references,
                                const CollectionPlan& plan) {
  absl::Status status;
  std::vector<std::string> deleted_keys;
  for (const auto& [key, bytes] : plan.deleted_manifests) {
    status = store.DeleteObject(key);
    // After another error, the deletion may have taken effect.
    if (!absl::IsCancelled(status)) deleted_keys.push_back(key);
    if (!status.ok()) break;
  }
  if (deleted_keys.empty()) return status;
  const absl::StatusOr<ClusterReferences> references = get_references();
  status.Update(references.status());
  if (references.ok()) {
    const std::set<std::string> referenced_keys = ListReferencedKeys(*references);
    std::erase_if(deleted_keys, [&](const auto& key) { return !referenced_keys.contains(key); });
  }
  for (const std::string& key : deleted_keys) {
    LOCKSTEP_RETURN_IF_ERROR(
        store.PutObject(key, plan.deleted_manifests.at(key), store::PutMode::kReplace));
    status.Update(
        absl::AbortedError(fmt::format("the cluster started to use {}; no blob was deleted", key)));
  }
  return status;
}

absl::Status ExecutePlan(store::Store& store, const ReferenceSource& get_references,
                         const CollectionPlan& plan) {
  LOCKSTEP_RETURN_IF_ERROR(DeleteVersionNames(store, get_references, plan));
  for (const std::string& key : plan.deleted_build_keys) {
    LOCKSTEP_RETURN_IF_ERROR(store.DeleteObject(key));
  }
  return RunInParallel(plan.result.blobs.size(), [&](size_t index) {
    return store.DeleteObject(plan.result.blobs[index].key);
  });
}

}  // namespace

absl::StatusOr<CollectionResult> CollectGarbage(store::LockedStore& store,
                                                const ReferenceSource& get_references,
                                                const CollectionOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterReferences references, get_references());
  LOCKSTEP_RETURN_IF_ERROR(CheckReferences(store, references));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto kept_keys, ListKeptKeys(store, references, options));
  CollectionPlan plan{.result = {.start_time = store.GetLockTime()}};
  LOCKSTEP_RETURN_IF_ERROR(PlanVersions(store, kept_keys, options, plan));
  // No process holds the lock between the steps of a split build.
  LOCKSTEP_RETURN_IF_ERROR(PlanSplitBuilds(store, std::max(options.min_age, kMinOrphanAge), plan));
  LOCKSTEP_RETURN_IF_ERROR(PlanReferencedManifests(store, references, plan));
  LOCKSTEP_RETURN_IF_ERROR(PlanBlobs(store, plan));
  if (!options.dry_run) {
    LOCKSTEP_RETURN_IF_ERROR(ExecutePlan(store, get_references, plan));
    LOCKSTEP_RETURN_IF_ERROR(store.DeleteAbandonedWrites(store.GetLockTime() - kMinOrphanAge));
  }
  return std::move(plan.result);
}

}  // namespace lockstep::builder
