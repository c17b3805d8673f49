#include "controller/core/lost_upserts.h"

#include <algorithm>

#include "controller/core/command_guards.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

// How long an export may be delayed. Every full rollout reads the logs of this period, and an item
// that returns to a logged value within it needs an upsert.
constexpr auto kUpsertLogRetention = std::chrono::days(7);
// Bounds the compressed table to 50 kB more, and suffices for a full build every 10 minutes.
constexpr size_t kMaxUpsertLogCount = 1024;

std::string DescribeCatchUp(const std::string& version) {
  return fmt::format(
      "build the missing changes with `build --base {0} --upsert`, roll that version out with "
      "--hold while {0} is held, and activate it; --discard-upserts accepts the loss",
      version);
}

bool IsComparisonOf(const UpsertComparison& comparison, const internal::RoutingTable& table,
                    const v1::Rollout& rollout) {
  return comparison.manifest_digest ==
         GetTargetVersion(table, rollout.upsert()).manifest().digest();
}

void AddDiscardedLog(const std::string& digest, internal::ControllerState& state) {
  if (std::ranges::count(state.discarded_log_digests(), digest) == 0)
    state.add_discarded_log_digests(digest);
}

bool HasEarlierLog(const internal::ControllerState& state, const std::string& digest) {
  return std::ranges::any_of(state.earlier_upsert_logs(),
                             [&](const auto& log) { return log.blob().digest() == digest; });
}

// Adds the log of the active version, and drops the expired ones.
void AddEarlierLog(TableUpdate& update) {
  std::vector<internal::UpsertLogEntry> logs;
  for (internal::UpsertLogEntry& log : ListUpsertLogs(update.table)) {
    if (log.end_time_ms() == 0) log.set_end_time_ms(update.wall_time_ms);
    const bool is_repeated = !logs.empty() && log.blob().digest() == logs[0].blob().digest();
    if (!is_repeated && logs.size() < kMaxUpsertLogCount &&
        std::chrono::milliseconds(update.wall_time_ms - log.end_time_ms()) < kUpsertLogRetention) {
      logs.push_back(std::move(log));
    }
  }
  update.GetMutableState().mutable_earlier_upsert_logs()->Assign(logs.rbegin(), logs.rend());
}

}  // namespace

std::vector<internal::UpsertLogEntry> ListUpsertLogs(const internal::RoutingTable& table) {
  const auto& earlier = table.controller().earlier_upsert_logs();
  std::vector<internal::UpsertLogEntry> logs(earlier.rbegin(), earlier.rend());
  if (table.active().upsert_history().has_sample()) {
    internal::UpsertLogEntry& log = *logs.emplace(logs.begin());
    *log.mutable_blob() = table.active().upsert_history().sample();
    log.set_space(table.active().space());
  }
  return logs;
}

bool IsDiscardedLog(const internal::RoutingTable& table, const internal::UpsertLogEntry& log) {
  // The log of the active version has no end time; the discarding rollout may have failed.
  return log.end_time_ms() != 0 &&
         std::ranges::count(table.controller().discarded_log_digests(), log.blob().digest()) > 0;
}

std::vector<internal::BlobReference> ListDiscardedLogs(const internal::RoutingTable& table) {
  const internal::ControllerState& state = table.controller();
  std::vector<internal::BlobReference> logs;
  for (const internal::UpsertLogEntry& log : state.earlier_upsert_logs()) {
    if (IsDiscardedLog(table, log)) logs.push_back(log.blob());
  }
  // A digest without an entry is of a log that the active version continues.
  const auto has_entry = [&](const std::string& digest) { return HasEarlierLog(state, digest); };
  if (const auto& history = table.active().upsert_history();
      history.has_sample() && !std::ranges::all_of(state.discarded_log_digests(), has_entry)) {
    logs.push_back(history.sample());
  }
  return logs;
}

void RetainUpsertLog(TableUpdate& update, const internal::VersionEntry& version,
                     bool discards_upserts) {
  internal::ControllerState& state = update.GetMutableState();
  const internal::VersionEntry& active = update.table.active();
  // A refresh and its upserts continue the log of its base, so they need no entry.
  const bool continues_log = version.upsert_history().has_sample() &&
                             version.base_manifest_digest() == active.manifest().digest();
  if (!continues_log) AddEarlierLog(update);
  if (continues_log && !discards_upserts) return;
  auto& digests = *state.mutable_discarded_log_digests();
  const auto is_expired = [&](const std::string& digest) { return !HasEarlierLog(state, digest); };
  digests.erase(std::ranges::remove_if(digests, is_expired).begin(), digests.end());
  if (discards_upserts && active.upsert_history().has_sample())
    AddDiscardedLog(active.upsert_history().sample().digest(), state);
}

bool MayReplaceUpserts(const internal::RoutingTable& table, const v1::Rollout& rollout) {
  if (rollout.options().discard_upserts() || ListUpsertLogs(table).empty()) return true;
  const internal::ControllerState& state = table.controller();
  const auto is_current = [&](const internal::UpsertHistory& history) {
    return history.SerializeAsString() == table.active().upsert_history().SerializeAsString();
  };
  if (!rollout.upsert())
    return state.has_included_upserts() && is_current(state.included_upserts());
  const internal::VersionEntry& next = table.next_upsert();
  return (next.upsert() && next.base_manifest_digest() == table.active().manifest().digest()) ||
         (state.has_upsert_included_upserts() && is_current(state.upsert_included_upserts()));
}

void RecordUpsertComparison(TableUpdate& update, v1::Rollout& rollout,
                            const UpsertComparison& comparison) {
  const auto set_included_upserts = [&](const internal::UpsertHistory& history) {
    internal::ControllerState& state = update.GetMutableState();
    *(rollout.upsert() ? state.mutable_upsert_included_upserts()
                       : state.mutable_included_upserts()) = history;
  };
  ClearUpsertComparison(update, rollout.upsert());
  if (!rollout.upsert()) update.GetMutableState().set_restores_upserts(comparison.restores_upserts);
  if (rollout.options().discard_upserts()) {
    for (const std::string& digest : comparison.lost_log_digests)
      AddDiscardedLog(digest, update.GetMutableState());
  }
  if (rollout.options().hold() && rollout.options().discard_upserts() && !rollout.rollback()) {
    rollout.mutable_options()->set_discard_upserts(false);
    if (!rollout.upsert()) update.GetMutableState().set_has_discarded_upserts(true);
    set_included_upserts(update.table.active().upsert_history());
  } else if (comparison.status.ok() && IsComparisonOf(comparison, update.table, rollout)) {
    set_included_upserts(comparison.history);
  }
}

void ClearUpsertComparison(TableUpdate& update, bool upsert) {
  internal::ControllerState& state = update.GetMutableState();
  upsert ? state.clear_upsert_included_upserts() : state.clear_included_upserts();
  if (upsert) return;
  state.clear_has_discarded_upserts();
  state.clear_restores_upserts();
}

absl::Status CheckUpsertComparison(const UpsertComparison& comparison, const std::string& version) {
  if (!absl::IsFailedPrecondition(comparison.status)) return comparison.status;
  return absl::FailedPreconditionError(
      fmt::format("{}; {}", std::string(comparison.status.message()), DescribeCatchUp(version)));
}

void HoldIfUpsertsFollowed(TableUpdate& update, v1::Rollout& rollout) {
  if (rollout.options().hold() || MayReplaceUpserts(update.table, rollout)) return;
  rollout.mutable_options()->set_hold(true);
  rollout.set_reason(fmt::format(
      "it is held because upsert {} became active after its validation; `activate {}` compares the "
      "two again; if it lacks changes, {}",
      update.table.active().name(), rollout.version(), DescribeCatchUp(rollout.version())));
  RecordFailedCommand(update, rollout.version(), rollout.upsert());
}

absl::Status ReleaseUpsertHold(TableUpdate& update, uint64_t rollout_id,
                               const UpsertComparison& comparison, bool discards_upserts) {
  auto& rollouts = *update.GetMutableState().mutable_rollouts();
  const auto rollout = std::ranges::find(rollouts, rollout_id, &v1::Rollout::id);
  if (rollout == rollouts.end() || rollout->epoch() != 0) return absl::OkStatus();
  rollout->clear_reason();
  if (discards_upserts) rollout->mutable_options()->set_discard_upserts(true);
  if (MayReplaceUpserts(update.table, *rollout) ||
      !IsComparisonOf(comparison, update.table, *rollout)) {
    return absl::OkStatus();
  }
  RecordUpsertComparison(update, *rollout, comparison);
  return CheckUpsertComparison(comparison, rollout->version());
}

}  // namespace lockstep::controller
