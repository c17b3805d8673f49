#include "migration/migration.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>

#include "change_log/log_writer.h"
#include "controller/core/versions.h"
#include "lockstep/internal/table.pb.h"
#include "migration/legacy_store.h"
#include "migration/version_converter.h"
#include "net/json.h"
#include "store/migration_check.h"
#include "store/store_lock.h"

namespace lockstep::migration {
namespace {

constexpr uint64_t kMaxRecordBytes = 1024;
constexpr size_t kMaxListedIdCount = 20;

// The receipt by which a later run recognizes the entry that `migrate` appended at `log_position`.
uint64_t GetReceiptHash(uint64_t log_position) { return 0x6d69677261746500 + log_position; }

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
                                                    const legacy::VersionEntry& source,
                                                    internal::LogCommands& commands) {
  const absl::StatusOr<manifest::StoredManifest> stored =
      converter.GetConversion(source.manifest());
  LOCKSTEP_RETURN_IF_ERROR(AddContext(
      stored.status(), fmt::format("the old cluster uses version \"{}\"", source.name())));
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
absl::Status AddTable(VersionConverter& converter, const legacy::RoutingTable& source,
                      internal::LogCommands& commands) {
  internal::RoutingTable table;
  table.set_number(source.number());
  table.set_epoch(source.epoch());
  LOCKSTEP_ASSIGN_OR_RETURN(*table.mutable_active(),
                            ConvertEntry(converter, source.active(), commands));
  const legacy::ControllerState& source_state = source.controller();
  internal::ControllerState& state = *table.mutable_controller();
  if (source.has_previous()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*table.mutable_previous(),
                              ConvertEntry(converter, source.previous(), commands));
    const legacy::Retention& retention = source_state.retention();
    if (retention.has_earliest_time_ms())
      state.mutable_retention()->set_earliest_time_ms(retention.earliest_time_ms());
    if (retention.has_latest_time_ms())
      state.mutable_retention()->set_latest_time_ms(retention.latest_time_ms());
  }
  const legacy::CachedVersion& target = source_state.has_rollback_target()
                                            ? source_state.rollback_target()
                                            : source_state.upsert_rollback_target();
  if (target.has_version()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*state.mutable_rollback_target()->mutable_version(),
                              ConvertEntry(converter, target.version(), commands));
  }
  for (const legacy::Activation& source_activation : source_state.history()) {
    v1::Activation& activation = *state.add_history();
    activation.set_epoch(source_activation.epoch());
    activation.set_version(source_activation.version());
    activation.set_space(source_activation.space());
    activation.set_time_ms(source_activation.time_ms());
    activation.set_rollback(source_activation.rollback());
  }
  commands.set_table(table.SerializeAsString());
  return absl::OkStatus();
}

// One entry has the whole state, so a cluster never starts with a part of it.
absl::Status AppendState(VersionConverter& converter, const LegacyCluster& cluster,
                         change_log::LogWriter& writer) {
  internal::LogCommands commands;
  internal::Takedown& takedown = *commands.add_takedowns() = cluster.blocklist;
  takedown.set_clears_list(true);
  if (cluster.table.has_active())
    LOCKSTEP_RETURN_IF_ERROR(AddTable(converter, cluster.table, commands));
  commands.add_receipts()->set_request_hash(
      GetReceiptHash(writer.GetState()->history().end().position() + 1));
  return writer.AppendCommands(std::move(commands)).status();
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
  if (cluster.table.epoch() != record.epoch() && table.active().name() != name &&
      std::ranges::none_of(table.controller().history(), is_repetition)) {
    steps.push_back(
        fmt::format("it activated version \"{0}\", which is now converted: run "
                    "`lockstep rollout {0}`",
                    name));
  }
  if (steps.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the old cluster {} changed the store after the migration, and the new cluster "
                  "has started since; {}",
                  cluster.id, fmt::join(steps, "; ")));
}

// Returns whether the old cluster has changed since an earlier run.
absl::StatusOr<bool> MigrateCluster(store::Store& store, const std::string& cluster_name,
                                    VersionConverter& converter, const LegacyCluster& cluster) {
  const std::string key =
      fmt::format("{}{}.json", store::kMigratedClusterPrefix, manifest::EscapeName(cluster_name));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto earlier, ReadRecord(store, key));
  if (earlier && !earlier->cluster_id().empty() && earlier->cluster_id() != cluster.id) {
    return absl::FailedPreconditionError(
        fmt::format("cluster \"{}\" continues cluster {}; choose another --cluster-name",
                    cluster_name, earlier->cluster_id()));
  }
  legacy::MigrationRecord record;
  record.set_cluster_id(cluster.id);
  record.set_epoch(cluster.table.epoch());
  record.set_blocklist_sequence(cluster.blocklist_sequence);
  if (earlier && earlier->epoch() == record.epoch() &&
      earlier->blocklist_sequence() == record.blocklist_sequence()) {
    return false;
  }
  if (!cluster.id.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const auto writer,
        change_log::LogWriter::Open(
            {.scheduler = GetThreadScheduler(), .store = store, .cluster_name = cluster_name}));
    const uint64_t end_position = writer->GetState()->history().end().position();
    if (end_position == 0 || writer->FindReceipt(GetReceiptHash(end_position))) {
      LOCKSTEP_RETURN_IF_ERROR(AppendState(converter, cluster, *writer));
    } else if (earlier || writer->FindReceipt(GetReceiptHash(1))) {
      LOCKSTEP_RETURN_IF_ERROR(
          CheckChangesAreRepeated(cluster, earlier.value_or(legacy::MigrationRecord()), *writer));
    } else {
      return absl::FailedPreconditionError(
          fmt::format("cluster \"{}\" already has a log of its own; choose another --cluster-name",
                      cluster_name));
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(store.PutObject(key, FormatJson(record), store::PutMode::kReplace));
  return earlier.has_value();
}

}  // namespace

absl::StatusOr<MigrationResult> MigrateStore(store::Store& store, const MigrationOptions& options) {
  // Refuses a wrong store or id before any write.
  LOCKSTEP_RETURN_IF_ERROR(ReadLegacyCluster(store, options.from_cluster_id).status());
  LOCKSTEP_RETURN_IF_ERROR(store.CreateIfAbsent());
  // The `gc` of every release respects this lock.
  LOCKSTEP_ASSIGN_OR_RETURN(const auto locked, store::LockStore(store, store::LockRole::kBuild));
  VersionConverter converter(*locked, options.memory_limit_bytes);
  MigrationResult result;
  LOCKSTEP_ASSIGN_OR_RETURN(result.converted_versions, converter.ConvertNewVersions());
  // The old cluster may have changed during the conversion.
  LOCKSTEP_ASSIGN_OR_RETURN(const LegacyCluster cluster,
                            ReadLegacyCluster(*locked, options.from_cluster_id));
  LOCKSTEP_ASSIGN_OR_RETURN(result.has_changed,
                            MigrateCluster(*locked, options.cluster_name, converter, cluster));
  result.cluster_id = cluster.id;
  result.active_version = cluster.table.active().name();
  result.epoch = cluster.table.epoch();
  result.blocked_id_count =
      cluster.blocklist.added_ids_size() + cluster.blocklist.added_string_ids_size();
  return result;
}

}  // namespace lockstep::migration
