#include <memory>

#include "cli/command.h"
#include "migration/migration.h"

namespace lockstep::cli {
namespace {

struct MigrateFlags {
  std::string store_uri;
  Duration retry_period = store::kBatchRetryPeriod;
  migration::MigrationOptions options;
};

absl::Status RunMigrate(const MigrateFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store,
                            store::OpenStore(flags.store_uri, flags.retry_period));
  LOCKSTEP_ASSIGN_OR_RETURN(const migration::MigrationResult result,
                            migration::MigrateStore(*store, flags.options));
  for (const std::string& name : result.converted_versions)
    fmt::print("converted version \"{}\"\n", name);
  if (result.converted_versions.empty()) fmt::print("no version is left to convert\n");
  if (result.cluster_id.empty()) return absl::OkStatus();
  if (result.has_changed) {
    fmt::print(
        "the old cluster changed the store after the last migration; the new cluster has "
        "those changes\n");
  }
  fmt::print("cluster \"{}\" continues cluster {} from epoch {}, with {} and {} blocked ids\n",
             flags.options.cluster_name, result.cluster_id, result.epoch,
             result.active_version.empty() ? "no version"
                                           : fmt::format("version \"{}\"", result.active_version),
             result.blocked_id_count);
  return absl::OkStatus();
}

CommandRunner ConfigureMigrate(CLI::App& command) {
  const auto flags = std::make_shared<MigrateFlags>();
  command.add_option("--store", flags->store_uri, "A directory or s3://bucket/prefix")->required();
  command.add_option("--from-cluster-id", flags->options.from_cluster_id,
                     "The old cluster to continue, if several have used the store");
  AddClusterNameFlag(command, flags->options.cluster_name);
  AddSizeFlag(command, "--memory-limit", flags->options.memory_limit_bytes,
              "Memory for vectors and segments");
  AddDurationFlag(command, "--retry-period", flags->retry_period,
                  "How long an S3 request is repeated after a transient error");
  return [flags] { return RunMigrate(*flags); };
}

const Command kMigrateCommand("migrate",
                              "Convert a store of release 0.3.0 or earlier, and delete nothing",
                              ConfigureMigrate);

}  // namespace
}  // namespace lockstep::cli
