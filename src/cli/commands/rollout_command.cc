// The commands that change which version is active: rollout, activate, abort, rollback and retire.

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <memory>
#include <optional>

#include "cli/admin_runner.h"
#include "cli/flags/removed_flags.h"
#include "cli/status_format.h"
#include "version/names.h"

namespace lockstep::cli {
namespace {

using client::AdminClient;

// Restoring the replica count can take minutes, or wait for a node that is down.
constexpr Duration kRetireWaitTimeout = std::chrono::seconds(10);
constexpr Duration kProgressLineInterval = std::chrono::seconds(5);

// Shows a rollout's progress on standard error: in place on a terminal, else as occasional lines.
class ProgressDisplay {
 public:
  ~ProgressDisplay() {
    if (is_terminal_) fmt::print(stderr, "{}", kEraseLine);
  }

  void ShowRollout(const v1::Rollout& rollout) {
    std::string line = FormatRollout(rollout);
    if (is_terminal_) {
      fmt::print(stderr, "{}{}{}{}", kEraseLine, kDisableWrapping, line, kEnableWrapping);
    } else if (rollout.phase() != shown_phase_ ||
               (line != shown_line_ && Clock::now() >= shown_time_ + kProgressLineInterval)) {
      fmt::print(stderr, "{}\n", line);
      shown_phase_ = rollout.phase();
      shown_line_ = std::move(line);
      shown_time_ = Clock::now();
    }
  }

 private:
  static constexpr const char* kEraseLine = "\r\x1b[K";
  static constexpr const char* kDisableWrapping = "\x1b[?7l";
  static constexpr const char* kEnableWrapping = "\x1b[?7h";

  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  v1::RolloutPhase shown_phase_ = v1::ROLLOUT_PHASE_UNSPECIFIED;
  std::string shown_line_;
  TimePoint shown_time_;
};

absl::StatusOr<v1::Rollout> WaitWithProgress(AdminClient& admin, uint64_t rollout_id,
                                             v1::RolloutPhase phase, TimePoint deadline) {
  ProgressDisplay display;
  return admin.WaitForRollout(
      rollout_id, phase, [&](const v1::Rollout& rollout) { display.ShowRollout(rollout); },
      deadline);
}

absl::Status FollowRollout(AdminClient& admin, const absl::StatusOr<uint64_t>& rollout_id,
                           v1::RolloutPhase phase, TimePoint deadline = TimePoint::max()) {
  LOCKSTEP_RETURN_IF_ERROR(rollout_id.status());
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout rollout,
                            WaitWithProgress(admin, *rollout_id, phase, deadline));
  fmt::print("{}\n", FormatRollout(rollout));
  return absl::OkStatus();
}

void AddRemovedUpsertFlag(CLI::App& command, const std::string& name) {
  AddRemovedFlag(command, name,
                 "`lockstep write` replaces upserts, and no rollout or rollback undoes a write");
}

CLI::Option* AddMaxMissingVectorsFlag(CLI::App& command, uint64_t& max_count) {
  return command.add_option(
      "--max-missing-vectors", max_count,
      "Activate although this many written items lack a vector in the version's space");
}

void AddAliasFlag(CLI::App& command, std::string& alias, const std::string& description) {
  alias = "default";
  command.add_option("--alias", alias, description)
      ->capture_default_str()
      ->check([](const std::string& name) {
        return std::string(version::ValidateName("alias", name).message());
      });
}

// Returns "VERSION" if no rollout is pending, or if no controller answers.
std::string GetPendingVersionName(AdminClient& admin) {
  const absl::StatusOr<v1::ClusterStatus> status = admin.GetStatus(/*omit_replicas=*/true);
  return status.ok() && status->has_rollout() &&
                 status->rollout().phase() < v1::ROLLOUT_PHASE_ACTIVE
             ? status->rollout().version()
             : "VERSION";
}

std::string GetActiveVersionName(AdminClient& admin) {
  const absl::StatusOr<v1::ClusterStatus> status = admin.GetStatus(/*omit_replicas=*/true);
  return status.ok() && status->has_active() ? status->active().version() : "VERSION";
}

[[noreturn]] void ThrowUnnamedCommandError(std::string_view command, std::string_view version) {
  throw CLI::ValidationError(fmt::format("name the version: lockstep {} {}", command, version));
}

struct RolloutFlags {
  std::string version;
  std::string alias;
  std::string wait_for = "active";
  bool hold = false;
  bool force = false;
  bool accept_content_change = false;
  uint64_t max_missing_vectors = 0;
  bool dry_run = false;
  bool json = false;
  Duration retain = std::chrono::minutes(2);
  Duration max_retain{};
  const CLI::Option* max_retain_flag = nullptr;
};

v1::RolloutOptions MakeRolloutOptions(const RolloutFlags& flags) {
  using std::chrono::milliseconds;
  v1::RolloutOptions options;
  options.set_hold(flags.hold);
  options.set_force(flags.force);
  options.set_accept_content_change(flags.accept_content_change);
  options.set_max_missing_vectors(flags.max_missing_vectors);
  options.set_retain_ms(std::chrono::ceil<milliseconds>(flags.retain).count());
  if (!flags.max_retain_flag->empty()) {
    options.set_max_retain_ms(std::chrono::ceil<milliseconds>(flags.max_retain).count());
  }
  return options;
}

v1::RolloutPhase GetAwaitedPhase(const RolloutFlags& flags) {
  if (flags.wait_for == "staged" || flags.hold) {
    return v1::ROLLOUT_PHASE_STAGED;
  }
  return flags.wait_for == "active" ? v1::ROLLOUT_PHASE_ACTIVE : v1::ROLLOUT_PHASE_COMPLETE;
}

absl::Status RunRollout(AdminClient& admin, const RolloutFlags& flags) {
  v1::RolloutOptions options = MakeRolloutOptions(flags);
  if (!flags.dry_run) {
    return FollowRollout(admin, admin.StartRollout(flags.version, options, flags.alias),
                         GetAwaitedPhase(flags));
  }
  absl::StatusOr<v1::RolloutPlan> plan = admin.PlanRollout(flags.version, options, flags.alias);
  absl::Status status = plan.status();
  // The whole comparison is printed also for a version that the content gate refuses.
  if (absl::IsFailedPrecondition(status) && !flags.accept_content_change) {
    options.set_accept_content_change(true);
    plan = admin.PlanRollout(flags.version, options, flags.alias);
  }
  if (plan.ok()) {
    fmt::print("{}", flags.json ? ConvertToJson(*plan).dump() + "\n" : FormatRolloutPlan(*plan));
  }
  return status;
}

CommandRunner ConfigureRollout(CLI::App& command) {
  auto flags = std::make_shared<RolloutFlags>();
  command.add_option("VERSION", flags->version, "A version in the cluster's store")->required();
  AddAliasFlag(command, flags->alias, "The alias to roll out in; its first rollout creates it");
  command
      .add_option("--wait-for", flags->wait_for,
                  "The phase at which the command returns; the rollout goes on without it")
      ->check(CLI::IsMember({"staged", "active", "complete"}))
      ->capture_default_str();
  command.add_flag("--hold", flags->hold, "Stop and return at staged; `activate` continues");
  command.add_flag(
      "--dry-run", flags->dry_run,
      "Print the waves, each node's peak memory and the content comparison, and change nothing");
  command.add_flag("--json", flags->json, "Print the plan of --dry-run as JSON");
  AddDurationFlag(command, "--retain", flags->retain,
                  "Keep the previous version resident this long, and then until it is idle");
  flags->max_retain_flag = AddDurationFlag(command, "--max-retain", flags->max_retain,
                                           "Retire the previous version after this long, even if "
                                           "it is in use")
                               ->default_str("none");
  command.add_flag("--force", flags->force,
                   "Skip the capacity checks, and the check that the version's base is active");
  command.add_flag("--accept-content-change", flags->accept_content_change,
                   "Allow a version that lost or changed much of the active catalog");
  AddMaxMissingVectorsFlag(command, flags->max_missing_vectors)->capture_default_str();
  AddRemovedUpsertFlag(command, "--discard-upserts");
  return MakeAdminRunner(command,
                         [flags](AdminClient& admin) { return RunRollout(admin, *flags); });
}

CommandRunner ConfigureActivate(CLI::App& command) {
  const CLI::Option* version = command.add_option("VERSION", "The held version; required");
  auto max_count = std::make_shared<uint64_t>();
  const CLI::Option* max_count_flag = AddMaxMissingVectorsFlag(command, *max_count);
  AddRemovedUpsertFlag(command, "--discard-upserts");
  return MakeAdminRunner(command, [version, max_count, max_count_flag](AdminClient& admin) {
    if (version->empty()) ThrowUnnamedCommandError("activate", GetPendingVersionName(admin));
    return FollowRollout(
        admin,
        admin.ActivateRollout(version->as<std::string>(),
                              max_count_flag->empty() ? std::nullopt : std::optional(*max_count)),
        v1::ROLLOUT_PHASE_ACTIVE);
  });
}

CommandRunner ConfigureAbort(CLI::App& command) {
  const CLI::Option* version =
      command.add_option("VERSION", "The version that is being rolled out; required");
  return MakeAdminRunner(command, [version](AdminClient& admin) {
    if (version->empty()) ThrowUnnamedCommandError("abort", GetPendingVersionName(admin));
    LOCKSTEP_RETURN_IF_ERROR(admin.AbortRollout(version->as<std::string>()).status());
    fmt::print("the rollout is aborted\n");
    return absl::OkStatus();
  });
}

// A rollback does not wait for missing vectors. It has succeeded, so an error here is ignored.
void WarnOfOmittedItems(AdminClient& admin, uint64_t rollout_id) {
  const absl::StatusOr<v1::ClusterStatus> status = admin.GetStatus(/*omit_replicas=*/true);
  if (!status.ok()) return;
  for (const v1::AliasStatus& alias : status->aliases()) {
    const v1::VersionStatus& active = alias.active();
    if (alias.rollout().id() != rollout_id || active.missing_vector_count() == 0) continue;
    spdlog::warn(
        "version {0} omits {1} items that have no vector in space {2}; `missing-vectors --space "
        "{2}` lists them",
        active.version(), active.missing_vector_count(), active.space());
  }
}

CommandRunner ConfigureRollback(CLI::App& command) {
  CLI::Option* from_version =
      command
          .add_option("--from",
                      "The version to withdraw: activate what it replaced, or abort its rollout")
          ->type_name("VERSION");
  const CLI::Option* to_version =
      command.add_option("--to", "The version to return to, which has been active before")
          ->type_name("VERSION")
          ->excludes(from_version);
  auto drops_changes = std::make_shared<bool>();
  command.add_flag("--drop-unfit-changes", *drops_changes,
                   "Roll back although the version's types cannot hold some written ids or values");
  AddRemovedUpsertFlag(command, "--past-upserts");
  AddRemovedUpsertFlag(command, "--discard-upserts");
  return MakeAdminRunner(command, [=](AdminClient& admin) -> absl::Status {
    if (from_version->empty() && to_version->empty())
      ThrowUnnamedCommandError("rollback --from", GetActiveVersionName(admin));
    LOCKSTEP_ASSIGN_OR_RETURN(
        const v1::CommandResponse response,
        to_version->empty()
            ? admin.StartRollbackFrom(from_version->as<std::string>(), *drops_changes)
            : admin.StartRollbackTo(to_version->as<std::string>(), *drops_changes));
    if (!response.message().empty()) fmt::print("{}\n", response.message());
    if (response.rollout_id() == 0) return absl::OkStatus();
    LOCKSTEP_RETURN_IF_ERROR(FollowRollout(admin, response.rollout_id(), v1::ROLLOUT_PHASE_ACTIVE));
    WarnOfOmittedItems(admin, response.rollout_id());
    return absl::OkStatus();
  });
}

CommandRunner ConfigureRetire(CLI::App& command) {
  auto alias = std::make_shared<std::string>();
  AddAliasFlag(command, *alias, "The alias whose previous version to free");
  return MakeAdminRunner(command, [alias](AdminClient& admin) {
    const absl::StatusOr<uint64_t> rollout_id = admin.RetirePreviousVersion(*alias);
    if (rollout_id.ok() && *rollout_id == 0) {
      fmt::print("no previous version is resident\n");
      return absl::OkStatus();
    }
    return FollowRollout(admin, rollout_id, v1::ROLLOUT_PHASE_COMPLETE,
                         Clock::now() + kRetireWaitTimeout);
  });
}

const Command kRolloutCommand("rollout", "Stage a version, warm it and activate it",
                              ConfigureRollout);
const Command kActivateCommand("activate", "Activate the rollout that --hold stopped",
                               ConfigureActivate);
const Command kAbortCommand("abort", "End a rollout that is not yet active", ConfigureAbort);
const Command kRollbackCommand("rollback", "Withdraw a version, or return to an earlier one",
                               ConfigureRollback);
const Command kRetireCommand("retire", "Free the previous version now", ConfigureRetire);

}  // namespace
}  // namespace lockstep::cli
