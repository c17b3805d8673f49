#include "migration/migration.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <optional>

#include "change_log/history.h"
#include "change_log/writer/log_writer.h"
#include "cluster/alias.h"
#include "common/digest.h"
#include "controller/core/rollouts/versions.h"
#include "lockstep/internal/table.pb.h"
#include "migration/legacy_store.h"
#include "migration/lineage_converter.h"
#include "migration/migration_check.h"
#include "migration/upsert_converter.h"
#include "migration/version_converter.h"
#include "net/json/json.h"
#include "store/store_lock.h"

namespace lockstep::migration {
namespace {

constexpr uint64_t kMaxRecordBytes = 1024;
constexpr size_t kMaxListedIdCount = 20;

// The receipt by which a later run recognizes the entry that `migrate` appended at `log_position`.
uint64_t GetReceiptHash(uint64_t log_position) { return 0x6d69677261746500 + log_position; }

// The rollout id in that receipt, once the log has the upserts of the active version. Otherwise 0.
uint64_t GetUpsertMarker(const LegacyCluster& cluster) {
  const auto digest = ComputeBinaryDigest(cluster.table.active().manifest().digest());
  uint64_t marker = 0;
  std::memcpy(&marker, digest.data(), sizeof(marker));
  return marker;
}

uint64_t GetEndPosition(const change_log::LogWriter& writer) {
  return writer.GetState()->history().end().position();
}

// Returns the position of the last entry of `migrate`. If it is the end, no leader has appended.
uint64_t FindMigratedPosition(const change_log::LogWriter& writer) {
  uint64_t position = 0;
  while (writer.FindReceipt(GetReceiptHash(position + 1))) ++position;
  return position;
}

absl::Status AppendEntry(std::vector<v1::Change> changes, internal::LogCommands commands,
                         uint64_t upsert_marker, change_log::LogWriter& writer) {
  internal::CommandReceipt& receipt = *commands.add_receipts();
  receipt.set_request_hash(GetReceiptHash(GetEndPosition(writer) + 1));
  receipt.set_rollout_id(upsert_marker);
  return writer.AppendChanges(std::move(changes), std::move(commands)).status();
}

absl::Status AppendUpserts(store::Store& store, const LegacyCluster& cluster,
                           change_log::LogWriter& writer) {
  const uint64_t marker = GetUpsertMarker(cluster);
  if (!cluster.table.has_active() ||
      writer.FindReceipt(GetReceiptHash(GetEndPosition(writer))) == marker) {
    return absl::OkStatus();
  }
  const auto append_changes = [&](std::vector<v1::Change> changes, bool is_last) {
    return AppendEntry(std::move(changes), {}, is_last ? marker : 0, writer);
  };
  return AddContext(ConvertUpserts(store, cluster.table, writer, append_changes),
                    "cannot convert the upserts");
}

absl::StatusOr<std::optional<legacy::MigrationRecord>> ReadRecord(store::Store& store,
                                                                  const std::string& key) {
  const auto bytes = store::ReadWholeObject(store, key, kMaxRecordBytes);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(bytes.status());
  legacy::MigrationRecord record;
  LOCKSTEP_RETURN_IF_ERROR(AddContext(ParseJson(*bytes, record), key));
  return record;
}

// Also adds the version's space to `commands`.
absl::StatusOr<internal::VersionEntry> ConvertEntry(VersionConverter& converter,
                                                    const std::string& log_cluster_id,
                                                    const legacy::VersionEntry& source,
                                                    internal::LogCommands& commands) {
  const absl::StatusOr<version::StoredManifest> stored = converter.GetConversion(source.manifest());
  LOCKSTEP_RETURN_IF_ERROR(AddContext(
      stored.status(), fmt::format("the old cluster uses version \"{}\"", source.name())));
  if (const std::string& id = stored->manifest.log_cluster_id();
      !id.empty() && id != log_cluster_id) {
    return absl::FailedPreconditionError(
        fmt::format("version \"{}\" was converted for the new cluster {}; migrate a copy of the "
                    "old directories for a second one",
                    source.name(), id));
  }
  internal::VersionEntry entry = controller::MakeVersionEntry(stored->manifest, stored->blob);
  entry.set_activation_epoch(source.activation_epoch());
  if (std::ranges::count(commands.spaces(), entry.space(), &internal::Space::name) == 0) {
    internal::Space& space = *commands.add_spaces();
    space.set_name(entry.space());
    space.set_dimension(entry.dimension());
  }
  return entry;
}

// The epoch stays, so a client that sends its highest epoch can use both clusters.
absl::Status AddTable(store::Store& store, VersionConverter& converter,
                      const std::string& log_cluster_id, const legacy::RoutingTable& source,
                      internal::LogCommands& commands) {
  internal::RoutingTable table;
  table.set_number(source.number());
  table.set_epoch(source.epoch());
  LOCKSTEP_ASSIGN_OR_RETURN(*table.add_active_versions(),
                            ConvertEntry(converter, log_cluster_id, source.active(), commands));
  const legacy::ControllerState& source_state = source.controller();
  internal::ControllerState& state = *table.mutable_controller();
  if (source.has_previous()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*table.add_previous_versions(),
                              ConvertEntry(converter, log_cluster_id, source.previous(), commands));
    const legacy::Retention& retention = source_state.retention();
    internal::Retention& converted = *state.add_retentions();
    // The new cluster cannot see the clients that still use the old one. Without an earliest time,
    // the previous space stays until `retire` or the next rollout.
    if (retention.has_earliest_time_ms() &&
        table.previous_versions(0).space() == table.active_versions(0).space()) {
      converted.set_earliest_time_ms(retention.earliest_time_ms());
    }
    if (retention.has_latest_time_ms()) converted.set_latest_time_ms(retention.latest_time_ms());
  }
  std::vector<internal::VersionEntry> targets;
  for (const legacy::CachedVersion* target :
       {&source_state.rollback_target(), &source_state.upsert_rollback_target()}) {
    if (!target->has_version()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(targets.emplace_back(),
                              ConvertEntry(converter, log_cluster_id, target->version(), commands));
  }
  if (!targets.empty()) {
    *state.add_rollback_targets()->mutable_version() =
        std::ranges::max(targets, {}, &internal::VersionEntry::activation_epoch);
  }
  for (const legacy::Activation& source_activation : source_state.history()) {
    v1::Activation& activation = *state.add_history();
    activation.set_epoch(source_activation.epoch());
    activation.set_version(source_activation.version());
    activation.set_space(source_activation.space());
    activation.set_time_ms(source_activation.time_ms());
    activation.set_rollback(source_activation.rollback());
  }
  LOCKSTEP_RETURN_IF_ERROR(AddLineage(
      store, targets, source_state.rollback_target().version().activation_epoch(), table));
  commands.set_table(table.SerializeAsString());
  return absl::OkStatus();
}

// One entry has the whole state, so a cluster never starts with a part of it.
absl::Status AppendState(store::Store& store, VersionConverter& converter,
                         const LegacyCluster& cluster, change_log::LogWriter& writer) {
  internal::LogCommands commands;
  internal::Takedown& takedown = *commands.add_takedowns() = cluster.blocklist;
  takedown.set_clears_list(true);
  if (cluster.table.has_active()) {
    LOCKSTEP_RETURN_IF_ERROR(AddTable(store, converter, writer.GetState()->history().cluster_id(),
                                      cluster.table, commands));
  }
  return AppendEntry({}, std::move(commands), GetUpsertMarker(cluster), writer);
}

absl::StatusOr<std::vector<std::string>> ListMissingTakedowns(const LegacyCluster& cluster,
                                                              change_log::LogWriter& writer) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Takedown list, writer.ReadBlocklist());
  std::vector<std::string> ids;
  const auto has_string = [&](const std::string& id) {
    return std::ranges::binary_search(list.added_string_ids(), id);
  };
  for (const uint64_t id : cluster.blocklist.added_ids()) {
    if (!std::ranges::binary_search(list.added_ids(), id) && !has_string(fmt::to_string(id)))
      ids.push_back(fmt::to_string(id));
  }
  std::ranges::remove_copy_if(cluster.blocklist.added_string_ids(), std::back_inserter(ids),
                              has_string);
  return ids;
}

// Fails unless the new cluster has what the old one has changed since `record`.
absl::Status CheckChangesAreRepeated(const LegacyCluster& cluster,
                                     const legacy::MigrationRecord& record,
                                     change_log::LogWriter& writer) {
  std::vector<std::string> steps;
  if (cluster.blocklist_sequence != record.blocklist_sequence()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, ListMissingTakedowns(cluster, writer));
    if (!ids.empty()) {
      steps.push_back(fmt::format(
          "it blocks {} ids that the new cluster does not, such as {}: pass its `blocklist list` "
          "to `blocklist add`",
          ids.size(),
          fmt::join(std::span(ids).first(std::min(ids.size(), kMaxListedIdCount)), " ")));
    }
  }
  internal::RoutingTable table;
  if (!table.ParseFromString(writer.GetState()->table()))
    return absl::DataLossError("the routing table in the log does not parse");
  const std::string& name = cluster.table.active().name();
  const auto is_repetition = [&](const v1::Activation& activation) {
    return activation.epoch() > record.epoch() && activation.version() == name;
  };
  if (cluster.table.epoch() != record.epoch() &&
      lockstep::cluster::GetDefaultAlias(table).GetActive().name() != name &&
      std::ranges::none_of(table.controller().history(), is_repetition)) {
    steps.push_back(
        fmt::format("it activated version \"{0}\", which is now converted: run "
                    "`lockstep rollout {0}`, and repeat its new upserts with `lockstep write`",
                    name));
  }
  if (steps.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the old cluster {} changed the store after the migration, and the new cluster "
                  "has started since; {}",
                  cluster.id, fmt::join(steps, "; ")));
}

// Fails unless the log of `cluster_name` is empty, or continues `cluster`.
absl::Status CheckClusterName(const std::string& cluster_name, const LegacyCluster& cluster,
                              const std::optional<legacy::MigrationRecord>& earlier,
                              const change_log::LogWriter& writer) {
  if (earlier && !earlier->cluster_id().empty() && earlier->cluster_id() != cluster.id) {
    return absl::FailedPreconditionError(
        fmt::format("cluster \"{}\" continues cluster {}; choose another --cluster-name",
                    cluster_name, earlier->cluster_id()));
  }
  if (earlier || cluster.id.empty() || GetEndPosition(writer) == 0 ||
      FindMigratedPosition(writer) > 0) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "cluster \"{}\" already has a log of its own; choose another --cluster-name", cluster_name));
}

// Precedes the conversion of the active version, whose manifest has the position of the upserts.
absl::Status MigrateUpserts(store::Store& store, const LegacyCluster& cluster,
                            change_log::LogWriter& writer, VersionConverter& converter) {
  if (FindMigratedPosition(writer) == GetEndPosition(writer))
    LOCKSTEP_RETURN_IF_ERROR(AppendUpserts(store, cluster, writer));
  const change_log::StatePointer state = writer.GetState();
  // A position is valid in one log only, and other clusters of the store may use the version.
  if (state->change_position() > 0 && cluster.is_only_cluster) {
    converter.SetExportPoint(cluster.table, state->history().cluster_id(),
                             change_log::GetPoint(state->history(), FindMigratedPosition(writer)));
  }
  return absl::OkStatus();
}

absl::Status MigrateState(store::Store& store, const LegacyCluster& cluster,
                          const legacy::MigrationRecord& earlier, change_log::LogWriter& writer,
                          VersionConverter& converter) {
  if (cluster.id.empty()) return absl::OkStatus();
  if (FindMigratedPosition(writer) == GetEndPosition(writer))
    return AppendState(store, converter, cluster, writer);
  return CheckChangesAreRepeated(cluster, earlier, writer);
}

absl::StatusOr<std::shared_ptr<change_log::LogWriter>> OpenLog(store::Store& store,
                                                               const std::string& cluster_name) {
  // The entry that announces a checkpoint would have no receipt.
  return change_log::LogWriter::Open(
      {.scheduler = GetThreadScheduler(),
       .store = store,
       .cluster_name = cluster_name,
       .checkpoint_entry_count = std::numeric_limits<uint32_t>::max(),
       .checkpoint_bytes = std::numeric_limits<uint64_t>::max()});
}

}  // namespace

absl::StatusOr<MigrationResult> MigrateStore(store::Store& store, const MigrationOptions& options) {
  // Refuses a wrong store or id before any write.
  LOCKSTEP_RETURN_IF_ERROR(ReadLegacyCluster(store, options.from_cluster_id).status());
  LOCKSTEP_RETURN_IF_ERROR(store.CreateIfAbsent());
  // The `gc` of every release respects this lock.
  LOCKSTEP_ASSIGN_OR_RETURN(const auto locked, store::LockStore(store, store::LockRole::kBuild));
  const std::string key =
      fmt::format("{}{}.json", kMigratedClusterPrefix, version::EscapeName(options.cluster_name));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto earlier, ReadRecord(*locked, key));
  VersionConverter converter(*locked, options.memory_limit_bytes);
  LegacyCluster cluster;
  std::shared_ptr<change_log::LogWriter> writer;
  const auto migrate_upserts = [&]() -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(cluster, ReadLegacyCluster(*locked, options.from_cluster_id));
    LOCKSTEP_ASSIGN_OR_RETURN(writer, OpenLog(*locked, options.cluster_name));
    LOCKSTEP_RETURN_IF_ERROR(CheckClusterName(options.cluster_name, cluster, earlier, *writer));
    return MigrateUpserts(*locked, cluster, *writer, converter);
  };
  LOCKSTEP_RETURN_IF_ERROR(migrate_upserts());
  MigrationResult result;
  LOCKSTEP_ASSIGN_OR_RETURN(result.converted_versions, converter.ConvertNewVersions());
  // Either cluster may have changed during the conversion.
  LOCKSTEP_RETURN_IF_ERROR(migrate_upserts());
  legacy::MigrationRecord record;
  record.set_cluster_id(cluster.id);
  record.set_epoch(cluster.table.epoch());
  record.set_blocklist_sequence(cluster.blocklist_sequence);
  if (!earlier || earlier->epoch() != record.epoch() ||
      earlier->blocklist_sequence() != record.blocklist_sequence()) {
    LOCKSTEP_RETURN_IF_ERROR(MigrateState(
        *locked, cluster, earlier.value_or(legacy::MigrationRecord()), *writer, converter));
    LOCKSTEP_RETURN_IF_ERROR(locked->PutObject(key, FormatJson(record), store::PutMode::kReplace));
    result.has_changed = earlier.has_value();
  }
  result.cluster_id = cluster.id;
  result.active_version = cluster.table.active().name();
  result.epoch = cluster.table.epoch();
  result.blocked_id_count =
      cluster.blocklist.added_ids_size() + cluster.blocklist.added_string_ids_size();
  return result;
}

}  // namespace lockstep::migration
