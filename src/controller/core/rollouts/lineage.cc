#include "controller/core/rollouts/lineage.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/table.h"

namespace lockstep::controller {
namespace {

using internal::ActivatedVersion;
using Records = google::protobuf::RepeatedPtrField<ActivatedVersion>;

// More than a week of daily builds.
constexpr int kMaxBuildCount = 8;

internal::VersionReference MakeReference(const internal::VersionEntry& version) {
  internal::VersionReference reference;
  reference.set_name(version.name());
  reference.set_manifest_digest(version.manifest().digest());
  return reference;
}

const std::string& GetDigest(const ActivatedVersion& record) {
  return record.version().manifest_digest();
}

bool IsRefresh(const ActivatedVersion& record) { return !record.base_manifest_digest().empty(); }

Records CopyRecords(const cluster::Alias& alias) {
  Records records;
  for (const ActivatedVersion& record : alias.GetTable().controller().activated_versions()) {
    if (cluster::GetAliasName(record) == alias.GetName()) *records.Add() = record;
  }
  return records;
}

const ActivatedVersion* FindRecord(const Records& records, const std::string& digest) {
  const auto record = std::ranges::find(records, digest, GetDigest);
  return record == records.end() ? nullptr : &*record;
}

// Returns the records of `version` and of the versions from which it derives, newest first.
std::vector<const ActivatedVersion*> ListLineage(const Records& records,
                                                 const internal::VersionEntry& version) {
  std::vector<const ActivatedVersion*> lineage;
  const ActivatedVersion* own = FindRecord(records, version.manifest().digest());
  if (own != nullptr) lineage.push_back(own);
  const auto add_record = [&](const ActivatedVersion* record) {
    if (record == nullptr || std::ranges::count(lineage, record) > 0) return false;
    lineage.push_back(record);
    return true;
  };
  // Only the record of a migrated upsert names a base that the old `gc` has deleted.
  const ActivatedVersion* base =
      FindRecord(records, own != nullptr && version.base_manifest_digest().empty()
                              ? own->base_manifest_digest()
                              : version.base_manifest_digest());
  while (add_record(base)) base = FindRecord(records, base->base_manifest_digest());
  // The records of the refreshes in between may have been dropped.
  for (const ActivatedVersion& record : records) {
    if (!IsRefresh(record) && !version.base_manifest_digest().empty() &&
        !record.build_id().empty() && record.build_id() == version.build_id()) {
      add_record(&record);
    }
  }
  return lineage;
}

bool IsDerivedFrom(const Records& records, const internal::VersionEntry& version,
                   const std::string& ancestor_digest) {
  return version.base_manifest_digest() == ancestor_digest ||
         std::ranges::any_of(ListLineage(records, version), [&](const ActivatedVersion* record) {
           return GetDigest(*record) == ancestor_digest;
         });
}

std::optional<ActivatedVersion> FindInActiveLineage(const cluster::Alias& alias,
                                                    const std::string& name) {
  const Records records = CopyRecords(alias);
  for (const auto* record : ListLineage(records, alias.GetActive())) {
    if (record->version().name() == name) return *record;
  }
  return std::nullopt;
}

// Makes the record of `version` the last one, and creates it if there is none.
ActivatedVersion& MoveRecordToEnd(Records& records, const internal::VersionEntry& version) {
  const auto record = std::ranges::find(records, version.manifest().digest(), GetDigest);
  if (record != records.end()) {
    std::rotate(record, std::next(record), records.end());
    return *records.rbegin();
  }
  ActivatedVersion& added = *records.Add();
  *added.mutable_version() = MakeReference(version);
  added.set_build_id(version.build_id());
  added.set_base_manifest_digest(version.base_manifest_digest());
  return added;
}

// A refresh activates the shards of its bases too, also of those whose rollout was skipped.
void AddInactiveBases(Records& records, const internal::VersionEntry& version,
                      const internal::VersionEntry& replaced) {
  if (version.base_manifest_digest().empty()) return;
  std::vector<internal::VersionReference> bases(1);
  bases[0].set_name(version.base_name());
  bases[0].set_manifest_digest(version.base_manifest_digest());
  bases.insert(bases.end(), version.earlier_bases().begin(), version.earlier_bases().end());
  auto base = std::ranges::find_if(bases, [&](const internal::VersionReference& reference) {
    return FindRecord(records, reference.manifest_digest()) != nullptr;
  });
  // Without a known ancestor, the oldest base counts as the build.
  const std::vector<const ActivatedVersion*> lineage = ListLineage(records, version);
  std::string ancestor_digest = base != bases.end() ? base->manifest_digest()
                                : !lineage.empty()  ? GetDigest(*lineage.back())
                                : replaced.build_id() == version.build_id()
                                    ? replaced.manifest().digest()
                                    : "";
  while (base != bases.begin()) {
    ActivatedVersion& record = *records.Add();
    *record.mutable_version() = *--base;
    record.set_build_id(version.build_id());
    record.set_base_manifest_digest(std::exchange(ancestor_digest, base->manifest_digest()));
    *record.mutable_replaced() = MakeReference(replaced);
    record.set_is_only_base(true);
  }
}

// Earlier releases did not set `is_only_base`. They recorded such a base together with its refresh,
// so both replaced the same version, and the history has only the refresh.
bool IsOnlyBase(const cluster::Alias& alias, const Records& records, const ActivatedVersion& base) {
  if (base.is_only_base()) return true;
  const auto was_recorded_with_base = [&](const ActivatedVersion& record) {
    return record.base_manifest_digest() == GetDigest(base) &&
           record.replaced().manifest_digest() == base.replaced().manifest_digest();
  };
  const auto activates_base = [&](const v1::Activation& activation) {
    return activation.version() == base.version().name() &&
           cluster::GetAliasName(activation) == alias.GetName();
  };
  return std::ranges::any_of(records, was_recorded_with_base) &&
         std::ranges::none_of(alias.GetTable().controller().history(), activates_base);
}

// The full build of `active` keeps its record however many refreshes follow it.
void DropOldestRecords(Records& records, const internal::VersionEntry& active) {
  while (std::ranges::count_if(records, IsRefresh) > kMaxRefreshRecordCount)
    records.erase(std::ranges::find_if(records, IsRefresh));
  const auto is_other_build = [&](const ActivatedVersion& record) {
    return !IsRefresh(record) && !IsDerivedFrom(records, active, GetDigest(record));
  };
  while (std::ranges::count_if(records, is_other_build) > kMaxBuildCount)
    records.erase(std::ranges::find_if(records, is_other_build));
}

}  // namespace

void RecordActivatedVersion(const cluster::Alias& alias, const internal::VersionEntry& version,
                            bool is_rollback, internal::ControllerState& state) {
  const internal::VersionEntry& active = alias.GetActive();
  Records records = CopyRecords(alias);
  // The table that `migrate` of release 0.4.0 wrote has no records.
  if (alias.HasActive() && FindRecord(records, active.manifest().digest()) == nullptr) {
    ActivatedVersion& record = MoveRecordToEnd(records, active);
    if (alias.GetRollbackTarget().has_version())
      *record.mutable_replaced() = MakeReference(alias.GetRollbackTarget().version());
  }
  if (!is_rollback && alias.HasActive()) AddInactiveBases(records, version, active);
  const bool is_return = is_rollback || IsDerivedFrom(records, active, version.manifest().digest());
  ActivatedVersion& record = MoveRecordToEnd(records, version);
  record.clear_is_only_base();
  if (alias.HasActive() && !is_return) *record.mutable_replaced() = MakeReference(active);
  DropOldestRecords(records, version);
  for (ActivatedVersion& kept : records) kept.set_alias(alias.GetName());
  cluster::EraseByAlias(*state.mutable_activated_versions(), alias.GetName());
  state.mutable_activated_versions()->MergeFrom(records);
}

cluster::Alias FindAliasOfVersion(const internal::RoutingTable& table, const std::string& name) {
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (version->name() == name) return {table, cluster::GetAliasName(*version)};
  }
  for (const v1::Activation& activation : std::views::reverse(table.controller().history())) {
    const cluster::Alias alias(table, cluster::GetAliasName(activation));
    if (activation.version() == name && alias.HasActive()) return alias;
  }
  for (const cluster::Alias& alias : cluster::ListAliases(table)) {
    if (FindEarlierVersion(alias, name)) return alias;
  }
  return cluster::GetDefaultAlias(table);
}

bool IsInActiveLineage(const cluster::Alias& alias, const std::string& name) {
  return FindDigestInActiveLineage(alias, name).has_value();
}

std::optional<std::string> FindDigestInActiveLineage(const cluster::Alias& alias,
                                                     const std::string& name) {
  if (!alias.HasActive()) return std::nullopt;
  if (name == alias.GetActive().name()) return alias.GetActive().manifest().digest();
  const std::optional<ActivatedVersion> record = FindInActiveLineage(alias, name);
  return record ? std::optional(GetDigest(*record)) : std::nullopt;
}

bool IsBaseOfActive(const cluster::Alias& alias, const std::string& manifest_digest) {
  return alias.HasActive() && manifest_digest != alias.GetActive().manifest().digest() &&
         IsDerivedFrom(CopyRecords(alias), alias.GetActive(), manifest_digest);
}

std::optional<std::string> FindPossibleRefresh(const cluster::Alias& alias,
                                               const std::string& name) {
  const Records records = CopyRecords(alias);
  const std::vector<const ActivatedVersion*> lineage = ListLineage(records, alias.GetActive());
  if (lineage.empty() || !lineage.back()->has_unknown_base()) return std::nullopt;
  // The old history is short, so any name may be that of a base unless the table shows otherwise.
  const bool is_later =
      std::ranges::count(alias.GetTable().controller().rollouts(), name, &v1::Rollout::version) >
          0 ||
      std::ranges::any_of(
          std::ranges::find(records, GetDigest(*lineage.back()), GetDigest), records.end(),
          [&](const ActivatedVersion& record) { return record.version().name() == name; });
  return is_later ? std::nullopt : std::optional(lineage.back()->version().name());
}

bool HasActivationRecord(const cluster::Alias& alias, const std::string& manifest_digest) {
  return FindRecord(CopyRecords(alias), manifest_digest) != nullptr;
}

std::optional<internal::VersionReference> FindReplacedVersion(const cluster::Alias& alias,
                                                              const std::string& name) {
  const Records records = CopyRecords(alias);
  // If a rollback has activated `name`, that rollback is reversed.
  if (const internal::VersionEntry& last = alias.GetRollbackTarget().version();
      name == alias.GetActive().name() && last.has_manifest() &&
      !IsDerivedFrom(records, last, alias.GetActive().manifest().digest())) {
    return MakeReference(last);
  }
  const std::optional<ActivatedVersion> record = FindInActiveLineage(alias, name);
  if (!record || !record->has_replaced()) return std::nullopt;
  return record->replaced();
}

std::optional<internal::VersionReference> FindEarlierVersion(const cluster::Alias& alias,
                                                             const std::string& name) {
  const Records records = CopyRecords(alias);
  if (alias.GetRollbackTarget().has_version() && alias.GetRollbackTarget().version().name() == name)
    return MakeReference(alias.GetRollbackTarget().version());
  // A name can be reused after garbage collection, so the last record counts.
  for (const ActivatedVersion& record : std::views::reverse(records)) {
    if (record.version().name() == name && !IsOnlyBase(alias, records, record))
      return record.version();
    if (record.has_replaced() && record.replaced().name() == name) return record.replaced();
  }
  const internal::ControllerState& state = alias.GetTable().controller();
  for (const v1::Activation& activation : std::views::reverse(state.history())) {
    const auto digest = std::ranges::find(state.activation_digests(), activation.epoch(),
                                          &internal::ActivationDigest::epoch);
    if (activation.version() != name || cluster::GetAliasName(activation) != alias.GetName() ||
        digest == state.activation_digests().end()) {
      continue;
    }
    internal::VersionReference reference;
    reference.set_name(name);
    reference.set_manifest_digest(digest->manifest_digest());
    return reference;
  }
  return std::nullopt;
}

std::vector<std::string> ListRollbackTargets(const cluster::Alias& alias) {
  const Records records = CopyRecords(alias);
  std::vector<std::string> names;
  if (alias.GetRollbackTarget().has_version())
    names.push_back(alias.GetRollbackTarget().version().name());
  for (const ActivatedVersion* record : ListLineage(records, alias.GetActive())) {
    if (record->has_replaced()) names.push_back(record->replaced().name());
    // A new build under its name would make `rollback --from` that name ambiguous.
    names.push_back(record->version().name());
  }
  return names;
}

}  // namespace lockstep::controller
