#include <algorithm>
#include <memory>

#include "builder/gc/garbage_collector.h"
#include "builder/gc/log_collector.h"
#include "change_log/storage/log_garbage.h"
#include "cli/admin_runner.h"
#include "common/process.h"
#include "common/units.h"
#include "controller/core/status/status.h"
#include "store/store_lock.h"

namespace lockstep::cli {
namespace {

struct GcFlags {
  std::string store_uri;
  Duration retry_period = store::kBatchRetryPeriod;
  builder::CollectionOptions options;
  bool ignores_other_clusters = false;
};

constexpr std::string_view kClusterErrorContext =
    "cannot ask the cluster which versions are in use";

// The log has every table with a command, so it shows what a cluster uses even if that is stopped.
absl::StatusOr<v1::ListReferencesResponse> ReadStoredReferences(store::Store& store,
                                                                const std::string& cluster_name) {
  const absl::StatusOr<internal::LogState> state = change_log::ReadLogState(store, cluster_name);
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(state.status(), fmt::format("the log of cluster \"{}\"", cluster_name)));
  internal::RoutingTable table;
  if (!table.ParseFromString(state->table())) {
    return absl::DataLossError(
        fmt::format("the routing table of cluster \"{}\" does not parse", cluster_name));
  }
  return controller::ListStoreReferences(table);
}

absl::StatusOr<std::vector<std::string>> ListOtherClusters(store::Store& store,
                                                           const GcFlags& flags,
                                                           const std::string& cluster_name) {
  if (flags.ignores_other_clusters) return std::vector<std::string>();
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<std::string> names, change_log::ListClusterNames(store));
  std::erase(names, cluster_name);
  return names;
}

absl::StatusOr<builder::ClusterReferences> AddOtherClusters(const v1::ListReferencesResponse& own,
                                                            store::Store& store,
                                                            const GcFlags& flags,
                                                            const std::string& cluster_name) {
  builder::ClusterReferences references{
      .versions = {own.versions().begin(), own.versions().end()},
      .blob_digests = {own.blob_digests().begin(), own.blob_digests().end()},
      .validating_versions = {own.validating_versions().begin(), own.validating_versions().end()}};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto names, ListOtherClusters(store, flags, cluster_name));
  for (const std::string& name : names) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto other, ReadStoredReferences(store, name));
    references.blob_digests.insert(other.blob_digests().begin(), other.blob_digests().end());
    for (const auto* versions : {&other.versions(), &other.validating_versions()})
      references.validating_versions.insert(versions->begin(), versions->end());
  }
  return references;
}

std::string FormatTotalSize(std::span<const store::ObjectInfo> objects) {
  uint64_t size_bytes = 0;
  for (const store::ObjectInfo& object : objects) size_bytes += object.size_bytes;
  return FormatSize(size_bytes);
}

// Deletes replaced objects of the log, which needs neither the lock nor an entry of the log.
absl::Status FreeLogSpace(store::Store& store, const GcFlags& flags,
                          const std::string& cluster_name,
                          std::chrono::system_clock::time_point now) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto objects,
      builder::CollectLogGarbage(store, cluster_name, now - flags.options.min_age,
                                 flags.options.dry_run, GetShutdownToken()));
  if (!flags.options.dry_run) {
    fmt::print("the store may be full; deleted {} objects of the log ({}) first\n", objects.size(),
               FormatTotalSize(objects));
  }
  return absl::OkStatus();
}

absl::StatusOr<builder::CollectionResult> CollectVersions(client::AdminClient& admin,
                                                          store::Store& unlocked_store,
                                                          const GcFlags& flags,
                                                          const std::string& cluster_name) {
  const auto lock_store = [&] {
    return store::LockStore(unlocked_store, store::LockRole::kCollector, store::kDefaultLockTimeout,
                            GetShutdownToken());
  };
  auto locked = lock_store();
  // A full S3 bucket answers with a status of 5xx, which is UNAVAILABLE.
  if (absl::IsResourceExhausted(locked.status()) || absl::IsUnavailable(locked.status())) {
    LOCKSTEP_RETURN_IF_ERROR(
        FreeLogSpace(unlocked_store, flags, cluster_name, std::chrono::system_clock::now()));
    locked = lock_store();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store, std::move(locked));
  // The leader answers after an append, which fails with ABORTED while the store is full. The plan
  // may then come from the log: no version loses a blob unless the leader answers the second call,
  // after the version's name has been deleted.
  bool is_first_call = true;
  // The unlocked store still answers after a signal.
  const auto get_references = [&]() -> absl::StatusOr<builder::ClusterReferences> {
    absl::StatusOr<v1::ListReferencesResponse> own = admin.ListReferences(store->GetLockKey());
    if (std::exchange(is_first_call, false) && absl::IsAborted(own.status())) {
      LOCKSTEP_RETURN_IF_ERROR(
          FreeLogSpace(unlocked_store, flags, cluster_name, store->GetLockTime()));
      own = admin.ListReferences(store->GetLockKey());
      if (absl::IsAborted(own.status())) own = ReadStoredReferences(unlocked_store, cluster_name);
    }
    LOCKSTEP_RETURN_IF_ERROR(AddContext(own.status(), kClusterErrorContext));
    return AddOtherClusters(*own, unlocked_store, flags, cluster_name);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(builder::CollectionResult result,
                            builder::CollectGarbage(*store, get_references, flags.options));
  // No build publishes a version with an older export while the lock is held.
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t position,
                            builder::FindLogPositionBefore(
                                *store, cluster_name, result.start_time - flags.options.min_age));
  result.min_export_position = std::min(result.min_export_position, position);
  if (!flags.options.dry_run && result.min_export_position > 0)
    LOCKSTEP_RETURN_IF_ERROR(admin.TruncateLog(result.min_export_position));
  return result;
}

absl::Status RunGc(client::AdminClient& admin, const GcFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store,
                            store::OpenStore(flags.store_uri, flags.retry_period));
  // Waits for a leader without the lock, while a signal still ends the process at once.
  const absl::StatusOr<v1::ClusterStatus> status = admin.GetStatus(/*omit_replicas=*/true);
  LOCKSTEP_RETURN_IF_ERROR(AddContext(status.status(), kClusterErrorContext));
  LOCKSTEP_ASSIGN_OR_RETURN(const builder::CollectionResult result,
                            CollectVersions(admin, *store, flags, status->cluster_name()));
  const std::string_view verb = flags.options.dry_run ? "would delete" : "deleted";
  for (const std::string& name : result.versions) fmt::print("{} version \"{}\"\n", verb, name);
  fmt::print("{} {} versions and {} blobs ({}); kept {} versions\n", verb, result.versions.size(),
             result.blobs.size(), FormatTotalSize(result.blobs), result.kept_version_count);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto log_objects,
                            builder::CollectLogGarbage(*store, status->cluster_name(),
                                                       result.start_time - flags.options.min_age,
                                                       flags.options.dry_run, GetShutdownToken()));
  fmt::print("{} {} objects of the log ({}); kept the changes after position {}\n", verb,
             log_objects.size(), FormatTotalSize(log_objects), result.min_export_position);
  return absl::OkStatus();
}

CommandRunner ConfigureGc(CLI::App& command) {
  const auto flags = std::make_shared<GcFlags>();
  command.add_option("--store", flags->store_uri, "The cluster's store")->required();
  AddDurationFlag(
      command, "--min-age", flags->options.min_age,
      "Keep versions that were published, and the log for exports that began, more recently");
  AddDurationFlag(command, "--retry-period", flags->retry_period,
                  "How long to repeat a failed S3 request");
  command.add_option("--keep", flags->options.kept_versions, "Further versions to keep");
  command.add_flag("--dry-run", flags->options.dry_run, "Only print what would be deleted");
  command.add_flag("--ignore-other-clusters", flags->ignores_other_clusters,
                   "Also delete the versions that only other clusters of this store need");
  return MakeAdminRunner(command,
                         [flags](client::AdminClient& admin) { return RunGc(admin, *flags); });
}

const Command kGcCommand("gc",
                         "Delete the versions that the cluster no longer needs from its store",
                         ConfigureGc);

}  // namespace
}  // namespace lockstep::cli
