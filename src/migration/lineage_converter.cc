#include "migration/lineage_converter.h"

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/alias.h"
#include "controller/admin/base_versions.h"
#include "controller/core/rollouts/lineage.h"
#include "controller/core/rollouts/versions.h"
#include "migration/legacy_store.h"
#include "version/manifest.h"

namespace lockstep::migration {
namespace {

using VersionsByName = std::map<std::string, internal::VersionEntry>;

// Adds `version`, and the stored versions from which it derives.
absl::Status AddVersionAndBases(store::Store& store, internal::VersionEntry version,
                                VersionsByName& versions) {
  while (versions.emplace(version.name(), version).second && !version.base_name().empty()) {
    const absl::StatusOr<version::StoredManifest> base =
        version::ReadManifest(store, version.base_name());
    if (absl::IsNotFound(base.status())) break;
    LOCKSTEP_RETURN_IF_ERROR(base.status());
    if (base->blob.digest() != version.base_manifest_digest()) break;
    version = controller::MakeVersionEntry(base->manifest, base->blob);
  }
  return absl::OkStatus();
}

// The history has only names, and `gc` may have freed one for a version that was never active.
internal::VersionEntry GetActivatedVersion(const VersionsByName& versions,
                                           const std::string& name) {
  if (const auto found = versions.find(name); found != versions.end()) return found->second;
  internal::VersionEntry version;
  version.set_name(name);
  version.mutable_manifest()->set_digest(std::string(controller::kUnknownDigestPrefix) + name);
  version.set_build_id(version.manifest().digest());
  return version;
}

// Returns the names of the old versions that have a base, which the store may lack.
absl::StatusOr<std::set<std::string>> ListDerivedNames(store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto blobs, ListLegacyVersions(store));
  std::set<std::string> names;
  for (const auto& [digest, blob] : blobs) {
    LOCKSTEP_ASSIGN_OR_RETURN(const legacy::Manifest manifest, ReadLegacyManifest(store, blob));
    if (!manifest.base_manifest_digest().empty()) names.insert(manifest.name());
  }
  return names;
}

}  // namespace

absl::Status AddLineage(store::Store& store, std::span<const internal::VersionEntry> targets,
                        uint64_t replaced_epoch, internal::RoutingTable& table) {
  VersionsByName versions;
  for (const internal::VersionEntry* version : cluster::ListVersions(table))
    LOCKSTEP_RETURN_IF_ERROR(AddVersionAndBases(store, *version, versions));
  std::vector<v1::Activation> activations;
  const auto& history = table.controller().history();
  for (const internal::VersionEntry& target : targets) {
    LOCKSTEP_RETURN_IF_ERROR(AddVersionAndBases(store, target, versions));
    // Upserts may have pushed that activation out of the history.
    if (target.activation_epoch() == replaced_epoch && !history.empty() &&
        replaced_epoch < history[0].epoch()) {
      activations.emplace_back().set_version(target.name());
    }
  }
  activations.insert(activations.end(), history.begin(), history.end());

  internal::RoutingTable replayed;
  for (const v1::Activation& activation : activations) {
    const cluster::Alias alias = cluster::GetDefaultAlias(replayed);
    internal::VersionEntry version = GetActivatedVersion(versions, activation.version());
    LOCKSTEP_RETURN_IF_ERROR(controller::ReadEarlierBases(store, alias, version));
    // An upsert derives from the version that it replaced, even if the store has lost either.
    if (activation.epoch() > replaced_epoch + 1 && !activation.rollback() &&
        activation.epoch() > history[0].epoch() && version.base_manifest_digest().empty()) {
      version.set_base_name(alias.GetActive().name());
      version.set_base_manifest_digest(alias.GetActive().manifest().digest());
    }
    controller::RecordActivatedVersion(alias, version, activation.rollback(),
                                       *replayed.mutable_controller());
    cluster::SetByAlias(*replayed.mutable_active_versions(), std::move(version));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::set<std::string> derived_names, ListDerivedNames(store));
  for (auto& record : *replayed.mutable_controller()->mutable_activated_versions()) {
    const std::string& name = record.version().name();
    record.set_has_unknown_base(record.base_manifest_digest().empty() && record.has_replaced() &&
                                (derived_names.contains(name) || !versions.contains(name)));
  }
  *table.mutable_controller()->mutable_activated_versions() =
      replayed.controller().activated_versions();
  return absl::OkStatus();
}

}  // namespace lockstep::migration
