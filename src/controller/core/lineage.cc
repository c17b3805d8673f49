#include "controller/core/lineage.h"

#include <algorithm>
#include <ranges>

namespace lockstep::controller {
namespace {

using internal::ActivatedVersion;
using Records = google::protobuf::RepeatedPtrField<ActivatedVersion>;

// More than a day of hourly refreshes, and than a week of daily builds.
constexpr int kMaxRefreshCount = 32;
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

const ActivatedVersion* FindRecord(const Records& records, const std::string& digest) {
  const auto record = std::ranges::find(records, digest, GetDigest);
  return record == records.end() ? nullptr : &*record;
}

// Returns the records of `version` and of the versions from which it derives, newest first.
std::vector<const ActivatedVersion*> ListLineage(const Records& records,
                                                 const internal::VersionEntry& version) {
  std::vector<const ActivatedVersion*> lineage;
  if (const ActivatedVersion* own = FindRecord(records, version.manifest().digest()))
    lineage.push_back(own);
  const auto add_record = [&](const ActivatedVersion* record) {
    if (record == nullptr || std::ranges::count(lineage, record) > 0) return false;
    lineage.push_back(record);
    return true;
  };
  const ActivatedVersion* base = FindRecord(records, version.base_manifest_digest());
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

const ActivatedVersion* FindInActiveLineage(const internal::RoutingTable& table,
                                            const std::string& name) {
  for (const auto* record : ListLineage(table.controller().activated_versions(), table.active())) {
    if (record->version().name() == name) return record;
  }
  return nullptr;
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

// The full build of `active` keeps its record however many refreshes follow it.
void DropOldestRecords(Records& records, const internal::VersionEntry& active) {
  while (std::ranges::count_if(records, IsRefresh) > kMaxRefreshCount)
    records.erase(std::ranges::find_if(records, IsRefresh));
  const auto is_other_build = [&](const ActivatedVersion& record) {
    return !IsRefresh(record) && !IsDerivedFrom(records, active, GetDigest(record));
  };
  while (std::ranges::count_if(records, is_other_build) > kMaxBuildCount)
    records.erase(std::ranges::find_if(records, is_other_build));
}

}  // namespace

void RecordActivatedVersion(internal::RoutingTable& table, const internal::VersionEntry& version,
                            bool is_rollback) {
  const internal::VersionEntry& active = table.active();
  const internal::ControllerState& state = table.controller();
  Records& records = *table.mutable_controller()->mutable_activated_versions();
  // The table that `migrate` writes has no records.
  if (table.has_active() && FindRecord(records, active.manifest().digest()) == nullptr) {
    ActivatedVersion& record = MoveRecordToEnd(records, active);
    if (state.has_rollback_target())
      *record.mutable_replaced() = MakeReference(state.rollback_target().version());
  }
  // A refresh of a build that has not been active activates that build too.
  if (!version.base_manifest_digest().empty() && !is_rollback && table.has_active() &&
      active.build_id() != version.build_id() && ListLineage(records, version).empty()) {
    ActivatedVersion& base = *records.Add();
    base.mutable_version()->set_name(version.base_name());
    base.mutable_version()->set_manifest_digest(version.base_manifest_digest());
    base.set_build_id(version.build_id());
    *base.mutable_replaced() = MakeReference(active);
  }
  const bool is_return = is_rollback || IsDerivedFrom(records, active, version.manifest().digest());
  ActivatedVersion& record = MoveRecordToEnd(records, version);
  if (table.has_active() && !is_return) *record.mutable_replaced() = MakeReference(active);
  DropOldestRecords(records, version);
}

bool IsInActiveLineage(const internal::RoutingTable& table, const std::string& name) {
  return table.has_active() &&
         (name == table.active().name() || FindInActiveLineage(table, name) != nullptr);
}

std::optional<internal::VersionReference> FindReplacedVersion(const internal::RoutingTable& table,
                                                              const std::string& name) {
  const internal::ControllerState& state = table.controller();
  // If a rollback has activated `name`, that rollback is reversed.
  if (const internal::VersionEntry& last = state.rollback_target().version();
      name == table.active().name() && last.has_manifest() &&
      !IsDerivedFrom(state.activated_versions(), last, table.active().manifest().digest())) {
    return MakeReference(last);
  }
  const ActivatedVersion* record = FindInActiveLineage(table, name);
  if (record == nullptr || !record->has_replaced()) return std::nullopt;
  return record->replaced();
}

std::optional<internal::VersionReference> FindEarlierVersion(const internal::RoutingTable& table,
                                                             const std::string& name) {
  const internal::ControllerState& state = table.controller();
  if (state.has_rollback_target() && state.rollback_target().version().name() == name)
    return MakeReference(state.rollback_target().version());
  // A name can be reused after garbage collection, so the last record counts.
  for (const ActivatedVersion& record : std::views::reverse(state.activated_versions())) {
    if (record.version().name() == name) return record.version();
    if (record.has_replaced() && record.replaced().name() == name) return record.replaced();
  }
  if (std::ranges::count(state.history(), name, &v1::Activation::version) == 0) return std::nullopt;
  internal::VersionReference reference;
  reference.set_name(name);
  return reference;
}

std::vector<std::string> ListRollbackTargets(const internal::RoutingTable& table) {
  const internal::ControllerState& state = table.controller();
  std::vector<std::string> names;
  if (state.has_rollback_target()) names.push_back(state.rollback_target().version().name());
  for (const ActivatedVersion* record : ListLineage(state.activated_versions(), table.active())) {
    if (record->has_replaced()) names.push_back(record->replaced().name());
  }
  return names;
}

}  // namespace lockstep::controller
