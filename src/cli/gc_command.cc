#include <memory>

#include "builder/garbage_collector.h"
#include "cli/admin_runner.h"
#include "common/process.h"
#include "common/units.h"
#include "store/store_lock.h"

namespace lockstep::cli {
namespace {

struct GcFlags {
  std::string store_uri;
  Duration retry_period = store::kBatchRetryPeriod;
  builder::CollectionOptions options;
};

constexpr std::string_view kClusterErrorContext =
    "cannot ask the cluster which versions are in use";

absl::StatusOr<builder::ClusterReferences> GetReferences(client::AdminClient& admin,
                                                         const std::string& lock_key) {
  const absl::StatusOr<v1::ListReferencesResponse> response = admin.ListReferences(lock_key);
  LOCKSTEP_RETURN_IF_ERROR(AddContext(response.status(), kClusterErrorContext));
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::ClusterStatus status,
                            admin.GetStatus(/*omit_replicas=*/true));
  return builder::ClusterReferences{
      .cluster_id = status.cluster_id(),
      .versions = {response->versions().begin(), response->versions().end()},
      .blob_digests = {response->blob_digests().begin(), response->blob_digests().end()},
      .validating_versions = {response->validating_versions().begin(),
                              response->validating_versions().end()}};
}

absl::Status RunGc(client::AdminClient& admin, const GcFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto unlocked_store,
                            store::OpenStore(flags.store_uri, flags.retry_period));
  // Waits for a leader without the lock, while a signal still ends the process at once.
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(admin.GetStatus(/*omit_replicas=*/true).status(), kClusterErrorContext));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store,
                            store::LockStore(*unlocked_store, store::LockRole::kCollector,
                                             store::kDefaultLockTimeout, GetShutdownToken()));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const builder::CollectionResult result,
      builder::CollectGarbage(
          *store, [&] { return GetReferences(admin, store->GetLockKey()); }, flags.options));
  const std::string_view verb = flags.options.dry_run ? "would delete" : "deleted";
  for (const std::string& name : result.versions) fmt::print("{} version \"{}\"\n", verb, name);
  uint64_t size_bytes = 0;
  for (const store::ObjectInfo& blob : result.blobs) size_bytes += blob.size_bytes;
  fmt::print("{} {} versions and {} blobs ({}); kept {} versions\n", verb, result.versions.size(),
             result.blobs.size(), FormatSize(size_bytes), result.kept_version_count);
  return absl::OkStatus();
}

CommandRunner ConfigureGc(CLI::App& command) {
  const auto flags = std::make_shared<GcFlags>();
  command.add_option("--store", flags->store_uri, "The cluster's store")->required();
  AddDurationFlag(command, "--min-age", flags->options.min_age,
                  "Keep versions that were published more recently");
  AddDurationFlag(command, "--retry-period", flags->retry_period,
                  "How long to repeat a failed S3 request");
  command.add_option("--keep", flags->options.kept_versions, "Further versions to keep");
  command.add_flag("--dry-run", flags->options.dry_run, "Only print what would be deleted");
  command.add_flag("--ignore-other-clusters", flags->options.ignore_other_clusters,
                   "Also delete what only other clusters of this store need, including blocklists");
  return MakeAdminRunner(command,
                         [flags](client::AdminClient& admin) { return RunGc(admin, *flags); });
}

const Command kGcCommand("gc",
                         "Delete the versions that the cluster no longer needs from its store",
                         ConfigureGc);

}  // namespace
}  // namespace lockstep::cli
