#include "controller/core/lost_upserts.h"

#include "controller/core/rollout.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

std::string DescribeCatchUp(const std::string& version) {
  return fmt::format(
      "build the missing changes with `build --base {0} --upsert`, roll that version out with "
      "--hold while {0} is held, and activate it; --discard-upserts accepts the loss",
      version);
}

}  // namespace

bool MayReplaceUpserts(const internal::RoutingTable& table, const v1::Rollout& rollout) {
  const internal::UpsertHistory& history = table.active().upsert_history();
  return rollout.options().discard_upserts() || !history.has_sample() ||
         history.SerializeAsString() == table.controller().included_upserts().SerializeAsString();
}

void RecordUpsertComparison(TableUpdate& update, const UpsertComparison& comparison) {
  update.GetMutableState().clear_included_upserts();
  if (comparison.status.ok() && comparison.history.has_sample()) {
    *update.GetMutableState().mutable_included_upserts() = comparison.history;
  }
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
