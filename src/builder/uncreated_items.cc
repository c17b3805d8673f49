#include "builder/uncreated_items.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "builder/exported_items.h"
#include "change_log/change_values.h"
#include "change_log/storage/log_garbage.h"
#include "cluster/cluster_hash.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

// By id.
using CreationPositions = std::map<std::string, uint64_t>;

// Returns, by id, the ascending positions after `position` of the updates that can create an item
// and follow one that cannot. A put replaces the whole item, so the changes before it do not
// matter.
absl::StatusOr<std::map<std::string, std::vector<uint64_t>>> ListCandidates(
    store::Store& store, const std::string& cluster_name, uint64_t position) {
  absl::flat_hash_set<std::string> updated_ids;
  std::map<std::string, std::vector<uint64_t>> candidates;
  const auto record_change = [&](uint64_t change_position, int64_t, const v1::Change& change) {
    const std::string& id = change_log::GetChangeId(change);
    if (change.update().create_if_absent()) {
      if (updated_ids.erase(id) > 0) candidates[id].push_back(change_position);
    } else if (change.has_update()) {
      updated_ids.insert(id);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      change_log::ReplayStoredChanges(store, cluster_name, position, record_change).status());
  return candidates;
}

// Returns the ids of `creations` that existed in `earlier` just before their position, or may have.
// Removes from `creations` all but those whose export in `earlier` is too new to tell.
absl::StatusOr<absl::flat_hash_set<std::string>> FindExistingItems(
    store::Store& store, const std::string& cluster_name, uint64_t cluster_hash,
    const internal::Manifest& earlier, CreationPositions& creations) {
  const std::vector ids(std::views::keys(creations).begin(), std::views::keys(creations).end());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto items, FindExportedItems(store, earlier, ids));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::PendingItems pending,
                            ReadPendingItems(store, earlier, cluster_hash));
  absl::flat_hash_set<std::string> existing_ids;
  for (const auto& [id, item] : items) {
    if (item.row_id) existing_ids.insert(id);
  }
  for (const std::string& id : pending.uncreated_ids()) existing_ids.erase(id);
  for (const auto* records :
       {&pending.records(), &pending.omitted_records(), &pending.unverified_records()}) {
    for (const internal::ChangeRecord& record : *records)
      existing_ids.insert(change_log::GetChangeId(record.change()));
  }
  const auto apply_change = [&](uint64_t position, int64_t, const v1::Change& change) {
    const std::string& id = change_log::GetChangeId(change);
    const auto item = items.find(id);
    if (item != items.end() && position > item->second.log_position &&
        position < creations.at(id)) {
      if (change_log::MayCreateItem(change)) existing_ids.insert(id);
      if (change.has_delete_()) existing_ids.erase(id);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(change_log::ReplayStoredChanges(store, cluster_name,
                                                           version::GetExportPosition(earlier),
                                                           apply_change)
                               .status());
  std::erase_if(creations, [&](const auto& creation) {
    const auto item = items.find(creation.first);
    return item == items.end() || item->second.log_position < creation.second;
  });
  for (const auto& [id, position] : creations) existing_ids.erase(id);
  return existing_ids;
}

// Returns the version that preceded `manifest`: its base, or else `previous` if that is older.
// Returns nothing if there is none, or if the store or the log no longer has it.
absl::StatusOr<std::optional<internal::Manifest>> ReadPredecessor(
    store::Store& store, const internal::LogState& log, const internal::Manifest& manifest,
    const internal::VersionEntry* previous) {
  absl::StatusOr<internal::Manifest> predecessor = absl::NotFoundError("");
  if (!manifest.base_name().empty()) {
    auto base = version::ReadManifest(store, manifest.base_name());
    if (!base.ok()) predecessor = base.status();
    if (base.ok() && base->blob.digest() == manifest.base_manifest_digest())
      predecessor = std::move(base->manifest);
  } else if (previous != nullptr &&
             previous->export_log_position() < version::GetExportPosition(manifest)) {
    predecessor = version::ReadManifestBlob(store, previous->manifest());
  }
  if (absl::IsNotFound(predecessor.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(predecessor.status());
  if (version::GetExportPosition(*predecessor) < log.history().truncated_position())
    return std::nullopt;
  return *std::move(predecessor);
}

// Removes from `creations` the items that the alias of `active` served just before, or may have.
absl::Status EraseExistingItems(store::Store& store, const std::string& cluster_name,
                                const internal::LogState& log, const internal::RoutingTable& table,
                                const internal::VersionEntry& active,
                                CreationPositions& creations) {
  const internal::VersionEntry* previous = nullptr;
  for (const auto& target : table.controller().rollback_targets()) {
    if (target.version().alias() == active.alias()) previous = &target.version();
  }
  CreationPositions undecided = creations;
  LOCKSTEP_ASSIGN_OR_RETURN(std::optional<internal::Manifest> earlier,
                            version::ReadManifestBlob(store, active.manifest()));
  while (earlier) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const auto existing_ids,
        FindExistingItems(store, cluster_name, cluster::HashClusterIdentity(table), *earlier,
                          undecided));
    for (const std::string& id : existing_ids) creations.erase(id);
    if (undecided.empty()) break;
    LOCKSTEP_ASSIGN_OR_RETURN(earlier, ReadPredecessor(store, log, *earlier, previous));
  }
  for (const auto& [id, position] : undecided) creations.erase(id);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<std::vector<std::string>>> FindUncreatedIds(
    store::Store& store, const std::string& cluster_name, const internal::LogState& log,
    const internal::RoutingTable& table, const internal::Manifest& manifest) {
  std::vector<std::vector<std::string>> shards(manifest.segments_size());
  if (table.active_versions().empty()) return shards;
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto candidates,
      ListCandidates(store, cluster_name, version::GetExportPosition(manifest)));
  const std::vector ids(std::views::keys(candidates).begin(), std::views::keys(candidates).end());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto rows, FindExportedItems(store, manifest, ids));
  CreationPositions creations;
  for (const auto& [id, row] : rows) {
    const std::vector<uint64_t>& positions = candidates.at(id);
    const auto position = std::ranges::upper_bound(positions, row.log_position);
    if (row.row_id && position != positions.end()) creations[id] = *position;
  }
  for (const internal::VersionEntry& active : table.active_versions()) {
    if (creations.empty()) break;
    LOCKSTEP_RETURN_IF_ERROR(
        EraseExistingItems(store, cluster_name, log, table, active, creations));
  }
  for (const auto& [id, position] : creations) shards[rows.at(id).shard].push_back(id);
  return shards;
}

}  // namespace lockstep::builder
