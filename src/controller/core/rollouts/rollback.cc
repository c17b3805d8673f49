#include "controller/core/rollouts/rollback.h"

#include "controller/core/rollouts/lineage.h"
#include "controller/core/rollouts/rollout.h"
#include "controller/core/rollouts/rollout_admission.h"
#include "controller/core/rollouts/unchanged_commands.h"
#include "controller/core/rollouts/versions.h"
#include "version/names.h"

namespace lockstep::controller {
namespace {

bool IsReferenced(const internal::VersionEntry& version,
                  const internal::VersionReference& reference) {
  return version.name() == reference.name() &&
         reference.manifest_digest() == version.manifest().digest();
}

const internal::VersionEntry* FindListedVersion(const cluster::Alias& alias,
                                                const internal::VersionReference& reference) {
  for (const internal::VersionEntry* version :
       {&alias.GetActive(), &alias.GetPrevious(), &alias.GetStaged(),
        &alias.GetRollbackTarget().version()}) {
    if (IsReferenced(*version, reference)) return version;
  }
  return nullptr;
}

absl::StatusOr<internal::VersionEntry> GetTargetEntry(const cluster::Alias& alias,
                                                      const internal::VersionReference& target,
                                                      const internal::VersionEntry& stored) {
  if (const internal::VersionEntry* listed = FindListedVersion(alias, target)) return *listed;
  if (IsReferenced(stored, target)) return stored;
  if (target.manifest_digest().starts_with(kUnknownDigestPrefix)) {
    return absl::FailedPreconditionError(fmt::format(
        "the migrated cluster did not record the manifest of version {0}; use `rollout {0}`",
        target.name()));
  }
  if (stored.name() != target.name())
    return absl::AbortedError("busy: another version became active during the command");
  return absl::FailedPreconditionError(fmt::format(
      "version {0} in the store is not the one that was active under that name; use `rollout {0}`",
      target.name()));
}

// The repetition of a rollback waits until the routers have confirmed the first one.
v1::CommandResponse MakeUnchangedResponse(TableUpdate& update, const std::string& message) {
  const v1::Rollout* open = FindOpenRollout(update);
  const bool is_unconfirmed = open != nullptr && open->rollback() && open->epoch() != 0 &&
                              open->phase() != v1::ROLLOUT_PHASE_ACTIVE;
  return MakeResponse(is_unconfirmed ? open->id() : 0, message);
}

// Staging a third version frees the previous one at once. Unlike a rollout, a rollback does not
// wait for the idle period of a version that no request has asked for.
absl::Status CheckPreviousIsUnused(const TableUpdate& update,
                                   const internal::VersionEntry& target) {
  const cluster::Alias alias = update.GetAlias();
  const auto has_request = [&](const auto& entry) {
    return std::ranges::any_of(entry.second->previous_versions(), [&](const auto& use) {
      return use.activation_epoch() == alias.GetPrevious().activation_epoch() &&
             use.was_requested();
    });
  };
  if (!alias.HasPrevious() || IsSameVersion(target, alias.GetPrevious()) ||
      IsPreviousVersionIdle(update) || std::ranges::none_of(update.reports.routers, has_request)) {
    return absl::OkStatus();
  }
  return absl::AbortedError(
      fmt::format("busy: the previous version {0} (space {1}) is in use, and loading version "
                  "{2} would free "
                  "it; run `rollback --to {0}`, or free it with the retire command",
                  alias.GetPrevious().name(), alias.GetPrevious().space(), target.name()));
}

CommandResult BeginRollback(TableUpdate& update, const internal::VersionReference& target,
                            const internal::VersionEntry& stored) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VersionEntry version,
                            GetTargetEntry(update.GetAlias(), target, stored));
  if (v1::Rollout* pending = FindPendingRollout(update)) {
    const internal::VersionEntry& staged = GetTargetVersion(update.GetAlias());
    const bool has_target = IsSameVersion(staged, version);
    if (has_target && pending->rollback()) {
      pending->mutable_options()->set_hold(false);
      return MakeResponse(pending->id());
    }
    // A refresh of the withdrawn version is obsolete, and frequent ones must not block a rollback.
    if (!has_target &&
        staged.base_manifest_digest() != update.GetAlias().GetActive().manifest().digest())
      return CheckNoPendingRollout(update);
    AbortIfStaging(update, {}, pending->version(), "rollback");
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckPreviousIsUnused(update, version));
  v1::RolloutOptions options;
  options.set_force(true);
  LOCKSTEP_ASSIGN_OR_RETURN(v1::Rollout * rollout, BeginStaging(update, version, options));
  rollout->set_rollback(true);
  return MakeResponse(rollout->id());
}

}  // namespace

std::optional<internal::VersionReference> FindUnlistedRollbackTarget(
    const internal::RoutingTable& table, const std::string& version, RollbackDirection direction) {
  const cluster::Alias alias = FindAliasOfVersion(table, version);
  const auto target = direction == RollbackDirection::kFrom ? FindReplacedVersion(alias, version)
                                                            : FindEarlierVersion(alias, version);
  return target && FindListedVersion(alias, *target) == nullptr ? target : std::nullopt;
}

CommandResult StartRollbackFrom(TableUpdate& update, std::span<const Validation> validations,
                                const std::string& version, const internal::VersionEntry& stored) {
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("version", version));
  update.alias_name = FindAliasOfVersion(update.table, version).GetName();
  const bool has_aborted = AbortIfStaging(update, validations, version, "rollback") != 0;
  if (const auto target = FindReplacedVersion(update.GetAlias(), version))
    return BeginRollback(update, *target, stored);
  const std::string active =
      update.GetAlias().HasActive() ? update.GetAlias().GetActive().name() : "none";
  if (has_aborted) {
    return MakeResponse(0, fmt::format("the rollout of version {} is aborted; the active version "
                                       "is {}",
                                       version, active));
  }
  if (IsInActiveLineage(update.GetAlias(), version)) {
    return absl::FailedPreconditionError(
        fmt::format("no other version has been active before version {}", version));
  }
  if (const std::optional<std::string> refresh = FindPossibleRefresh(update.GetAlias(), version)) {
    return absl::FailedPreconditionError(fmt::format(
        "version {1} may be a refresh of version {0}, but the `gc` before `migrate` deleted the "
        "manifests that show it; `rollout` the version to return to, or use `rollback --from {1}`",
        version, *refresh));
  }
  RecordUnchangedCommand(update, internal::UnchangedCommand::KIND_ROLLBACK_FROM, version);
  return MakeUnchangedResponse(
      update, fmt::format("nothing changed: version {} is not active; the active version is {}",
                          version, active));
}

CommandResult StartRollbackTo(TableUpdate& update, const std::string& version,
                              const internal::VersionEntry& stored) {
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("version", version));
  update.alias_name = FindAliasOfVersion(update.table, version).GetName();
  if (version == update.GetAlias().GetActive().name()) {
    // That rollback would otherwise replace `version` after this command has succeeded.
    if (const v1::Rollout* pending = FindPendingRollout(update);
        pending != nullptr && pending->rollback()) {
      return CheckNoPendingRollout(update);
    }
    RecordUnchangedCommand(update, internal::UnchangedCommand::KIND_ROLLBACK_TO, version);
    return MakeUnchangedResponse(
        update, fmt::format("nothing changed: version {} is already active", version));
  }
  if (const auto target = FindEarlierVersion(update.GetAlias(), version))
    return BeginRollback(update, *target, stored);
  return absl::FailedPreconditionError(fmt::format(
      "version {0} is not among the recently active versions; use `rollout {0}`", version));
}

}  // namespace lockstep::controller
