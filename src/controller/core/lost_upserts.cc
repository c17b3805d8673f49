#include "controller/core/lost_upserts.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "controller/core/command_guards.h"
#include "controller/core/rollout.h"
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

template <typename Predicate>
void EraseDigests(google::protobuf::RepeatedPtrField<std::string>& digests,
                  const Predicate& is_erased) {
  digests.erase(std::ranges::remove_if(digests, is_erased).begin(), digests.end());
}

// Returns null if the history has none.
const v1::Activation* FindLastFullActivation(const internal::RoutingTable& table) {
  const auto history = table.controller().history() | std::views::reverse;
  const auto activation = std::ranges::find(history, false, &v1::Activation::upsert);
  return activation == history.end() ? nullptr : &*activation;
}

// Returns the first of `logs` that are neither expired nor repeated. An entry without an end time
// ends at `wall_time_ms`.
std::vector<internal::UpsertLogEntry> TrimLogs(std::vector<internal::UpsertLogEntry> logs,
                                               int64_t wall_time_ms) {
  std::vector<internal::UpsertLogEntry> kept;
  std::set<std::string> digests;
  for (internal::UpsertLogEntry& log : logs) {
    if (log.end_time_ms() == 0) log.set_end_time_ms(wall_time_ms);
    if (kept.size() < kMaxUpsertLogCount &&
        std::chrono::milliseconds(wall_time_ms - log.end_time_ms()) < kUpsertLogRetention &&
        digests.insert(log.blob().digest()).second) {
      kept.push_back(std::move(log));
    }
  }
  return kept;
}

// Adds the first `log_count` logs of ListUpsertLogs to the withdrawn ones, and drops the expired.
void WithdrawLogs(TableUpdate& update, size_t log_count) {
  std::vector<internal::UpsertLogEntry> logs = ListUpsertLogs(update.table);
  logs.resize(std::min(logs.size(), log_count));
  // Their retention starts at the withdrawal, and not when their version was replaced.
  for (internal::UpsertLogEntry& log : logs) {
    log.clear_end_time_ms();
    EraseDigests(*update.GetMutableState().mutable_sampled_log_digests(),
                 [&](const std::string& digest) { return digest == log.blob().digest(); });
  }
  auto& withdrawn = *update.GetMutableState().mutable_withdrawn_upsert_logs();
  logs.insert(logs.end(), withdrawn.begin(), withdrawn.end());
  logs = TrimLogs(std::move(logs), update.wall_time_ms);
  withdrawn.Assign(logs.begin(), logs.end());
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
  // The log of the active version has no end time, and is in force again after a return.
  return log.end_time_ms() != 0 &&
         std::ranges::count(table.controller().discarded_log_digests(), log.blob().digest()) > 0;
}

bool IsSampledLog(const internal::RoutingTable& table, const internal::BlobReference& log) {
  return std::ranges::count(table.controller().sampled_log_digests(), log.digest()) > 0;
}

void RetainUpsertLog(TableUpdate& update, const v1::Rollout& rollout,
                     const internal::VersionEntry& version) {
  internal::ControllerState& state = update.GetMutableState();
  const internal::VersionEntry& active = update.table.active();
  const bool is_built_on_active = version.base_manifest_digest() == active.manifest().digest();
  const size_t active_log_count = active.upsert_history().has_sample() ? 1 : 0;
  if (rollout.upsert()) {
    if (is_built_on_active) return;
    WithdrawLogs(update, active_log_count);
    // The version of a pending rollout may have these changes, unless a new comparison says
    // otherwise.
    if (FindPendingRollout(update, /*upsert=*/false) != nullptr) state.set_restores_upserts(true);
    // So may the rollback target, and a rollback compares nothing.
    if (const internal::VersionEntry& target = state.rollback_target().version();
        SharesFullBuild(target, active) &&
        target.upsert_history().upsert_count() >= active.upsert_history().upsert_count()) {
      state.mutable_rollback_target()->mutable_included_upserts()->Clear();
    }
    return;
  }
  if (!state.rollback_target().has_included_upserts()) {
    WithdrawLogs(update, 0);
  } else {
    // A rollback undoes only what followed its target. Another version may lack any logged change.
    WithdrawLogs(update, rollout.rollback() ? active_log_count : kMaxUpsertLogCount);
    for (const std::string& digest : state.unverifiable_log_digests()) {
      if (!rollout.rollback() && HasEarlierLog(state, digest)) AddDiscardedLog(digest, state);
    }
  }
  state.clear_unverifiable_log_digests();
  // A refresh and its upserts continue the log of its base, so they need no entry.
  if (is_built_on_active && version.upsert_history().has_sample()) return;
  const auto logs = TrimLogs(ListUpsertLogs(update.table), update.wall_time_ms);
  state.mutable_earlier_upsert_logs()->Assign(logs.rbegin(), logs.rend());
  const auto is_expired = [&](const std::string& digest) { return !HasEarlierLog(state, digest); };
  EraseDigests(*state.mutable_discarded_log_digests(), is_expired);
  EraseDigests(*state.mutable_sampled_log_digests(), [&](const std::string& digest) {
    return is_expired(digest) && digest != version.upsert_history().sample().digest();
  });
  if (state.rollback_target().has_included_upserts() && active_log_count > 0)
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
  if (!rollout.upsert()) {
    internal::ControllerState& state = update.GetMutableState();
    const bool is_compared = IsComparisonOf(comparison, update.table, rollout);
    // Without a comparison, or if upserts have been withdrawn since, the version may restore them.
    state.set_restores_upserts(comparison.restores_upserts || !is_compared ||
                               comparison.history.upsert_count() >
                                   update.table.active().upsert_history().upsert_count());
    if (is_compared) state.set_lacking_manifest_digest(comparison.lacking_manifest_digest);
    state.mutable_unverifiable_log_digests()->Assign(comparison.unverifiable_log_digests.begin(),
                                                     comparison.unverifiable_log_digests.end());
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
  state.clear_lacking_manifest_digest();
  state.clear_unverifiable_log_digests();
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
      "it is held because upsert {} became active after its validation, or release 0.2.0 validated "
      "it; `activate {}` compares the two again; if it lacks changes, {}",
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

bool NeedsRollbackComparison(const internal::RoutingTable& table) {
  const internal::ControllerState& state = table.controller();
  const v1::Activation* last_full = FindLastFullActivation(table);
  const internal::UpsertHistory& history = table.active().upsert_history();
  return last_full != nullptr && last_full->version() == table.active().name() &&
         (!last_full->rollback() || IsSampledLog(table, history.sample())) &&
         state.has_rollback_target() && !state.rollback_target().lacks_upserts() &&
         state.activated_upserts().upsert_count() < history.upsert_count();
}

bool IsLastFullActivationRollback(const internal::RoutingTable& table) {
  const v1::Activation* last_full = FindLastFullActivation(table);
  return last_full != nullptr && last_full->rollback();
}

void RecordRollbackComparison(TableUpdate& update, uint64_t epoch) {
  if (update.table.epoch() != epoch) return;
  *update.GetMutableState().mutable_activated_upserts() = update.table.active().upsert_history();
}

}  // namespace lockstep::controller
