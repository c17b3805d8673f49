#include "controller/core/lost_upserts.h"

#include "controller/core/rollout.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

// How long an export may be delayed. Every full rollout reads the logs of this period, and an item
// that returns to a logged value within it needs an upsert.
constexpr auto kUpsertLogRetention = std::chrono::days(7);
// Bounds the table to 25 kB more, and suffices for hourly full rollouts.
constexpr size_t kMaxUpsertLogCount = 256;

std::string DescribeCatchUp(const std::string& version) {
  return fmt::format(
      "build the missing changes with `build --base {0} --upsert`, roll that version out with "
      "--hold while {0} is held, and activate it; --discard-upserts accepts the loss",
      version);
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

void RetainUpsertLog(TableUpdate& update) {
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

bool MayReplaceUpserts(const internal::RoutingTable& table, const v1::Rollout& rollout) {
  return rollout.options().discard_upserts() || ListUpsertLogs(table).empty() ||
         (table.controller().has_included_upserts() &&
          table.controller().included_upserts().SerializeAsString() ==
              table.active().upsert_history().SerializeAsString());
}

void RecordUpsertComparison(TableUpdate& update, const UpsertComparison& comparison) {
  update.GetMutableState().clear_included_upserts();
  if (comparison.status.ok())
    *update.GetMutableState().mutable_included_upserts() = comparison.history;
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
  update.GetMutableState().set_refused_version(rollout.version());
}

absl::Status ReleaseUpsertHold(TableUpdate& update, uint64_t rollout_id,
                               const UpsertComparison& comparison, bool discards_upserts) {
  v1::Rollout* rollout = FindOpenRollout(update);
  if (rollout == nullptr || rollout->id() != rollout_id || rollout->epoch() != 0) {
    return absl::OkStatus();
  }
  rollout->clear_reason();
  if (discards_upserts) rollout->mutable_options()->set_discard_upserts(true);
  if (MayReplaceUpserts(update.table, *rollout) ||
      comparison.manifest_digest != GetTargetVersion(update.table, false).manifest().digest()) {
    return absl::OkStatus();
  }
  RecordUpsertComparison(update, comparison);
  return CheckUpsertComparison(comparison, rollout->version());
}

}  // namespace lockstep::controller
