#include <algorithm>
#include <memory>

#include "cli/command.h"
#include "cli/flags/removed_flags.h"
#include "common/process.h"
#include "common/units.h"
#include "controller/server.h"
#include "migration/migration_check.h"

namespace lockstep::cli {
namespace {

constexpr uint32_t kMaxReplicas = 16;

CommandRunner ConfigureController(CLI::App& command) {
  auto options = std::make_shared<controller::ControllerOptions>();
  controller::PlacementPolicy& policy = options->core.placement;
  AddServerFlags(command, options->server);
  command.add_option("--replicas", policy.replicas, "Replicas of each shard")
      ->check(CLI::Range(1U, kMaxReplicas))
      ->capture_default_str();
  const CLI::Option* min_replicas =
      command
          .add_option("--min-replicas", policy.min_replicas,
                      "Warm replicas that each shard keeps during a rollout (default: the lesser "
                      "of 2 and --replicas)")
          ->check(CLI::Range(1U, kMaxReplicas));
  AddDurationFlag(command, "--repair-grace-period", options->core.repair_grace_period,
                  "How long a node may be missing before its replicas are rebuilt elsewhere");
  AddDurationFlag(command, "--idle-period", options->core.idle_period,
                  "How long the previous version must receive no query to count as idle");
  AddDurationFlag(command, "--slow-p99", options->core.slow_p99,
                  "The p99 of a router above which the status warns after 5 s");
  AddDurationFlag(command, "--store-check-interval", options->monitor.store_check_interval,
                  "How often to test that the store can be written")
      ->check(CLI::Validator(
          [](const std::string& text) {
            return ParseDuration(text).value_or(Duration::max()) > Duration::zero()
                       ? ""
                       : "must be positive";
          },
          ""));
  command
      .add_option("--live-recall-cpu-share", options->monitor.live_recall_cpu_share,
                  "The fraction of the searches' CPU time, or of one core if that is more, for "
                  "recomputing sampled queries exactly; 0 turns that off")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command.add_option("--log-port", options->log_port,
                     "The port on which routers and nodes reach the change log (default: any)");
  AddRemovedFlag(command, "--recover-cluster-id",
                 "a cluster continues from its --store and --cluster-name; after a restore of the "
                 "store, run `lockstep restore`");
  for (const char* flag : {"--inherit-other-blocklists", "--ignore-other-blocklists"}) {
    AddRemovedFlag(
        command, flag,
        "the same --cluster-name keeps the blocklist, and another one starts without it");
  }

  return [options, &policy, min_replicas]() -> absl::Status {
    if (min_replicas->empty()) policy.min_replicas = std::min(policy.min_replicas, policy.replicas);
    if (policy.min_replicas > policy.replicas) {
      throw CLI::ValidationError(fmt::format("--min-replicas {} exceeds --replicas {}",
                                             policy.min_replicas, policy.replicas));
    }
    LOCKSTEP_RETURN_IF_ERROR(CompleteServerOptions(options->server));
    return controller::RunController(*options, migration::CheckStoreIsMigrated, GetShutdownToken());
  };
}

const Command kController("controller", "Run a controller, which places replicas and runs rollouts",
                          ConfigureController);

}  // namespace
}  // namespace lockstep::cli
