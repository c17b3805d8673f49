#include "simulation/clients/takedown_client.h"

#include "cluster/testing/default_alias.h"
#include "controller/admin/blocklist_confirmation.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 2s;
constexpr Duration kConfirmationTimeout = 15s;

}  // namespace

void TakedownClient::ScheduleChange() {
  Scheduler& scheduler = cluster_.scheduler;
  scheduler.ScheduleEvent(scheduler.DrawDuration(10ms, 10s), [this, &scheduler] {
    if (is_stopped_) return;
    if (!HasActive(cluster_.GetTable())) return ScheduleChange();
    v1::UpdateBlocklistRequest request;
    request.mutable_header()->set_request_id(fmt::format("takedown-{}", change_count_));
    if (!blocked_ids_.empty() && scheduler.DrawChance(0.4)) {
      const uint64_t id =
          *std::next(blocked_ids_.begin(), scheduler.DrawIndex(blocked_ids_.size()));
      request.add_removed_ids(id);
      blocked_ids_.erase(id);
      cluster_.checker.RecordRemovalStart(id);
    } else {
      const std::vector shards = {
          static_cast<uint32_t>(scheduler.DrawIndex(cluster_.shape.shard_count))};
      const uint64_t id =
          cluster_.store.SearchShards(GetActive(cluster_.GetTable()).name(), shards).front().id;
      request.add_added_ids(id);
      blocked_ids_.insert(id);
      cluster_.checker.RecordTakedownStart(id);
    }
    has_pending_change_ = true;
    SendChange(request, change_count_);
  });
}

void TakedownClient::SendChange(const v1::UpdateBlocklistRequest& request, uint64_t change_number) {
  if (change_number != change_count_) return;
  const auto handler = [request](controller::Leader& leader,
                                 controller::TakedownLog& takedowns) -> absl::StatusOr<uint64_t> {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t position, takedowns.UpdateBlocklist(request));
    const uint64_t id_count = takedowns.GetBlockedIdCount();
    LOCKSTEP_RETURN_IF_ERROR(controller::WaitForTakedown(leader, position, kConfirmationTimeout));
    return id_count;
  };
  const auto on_response = [this, request,
                            change_number](const absl::StatusOr<uint64_t>& id_count) {
    if (change_number != change_count_) return;
    cluster_.scheduler.TraceEvent("{}: {}", request.ShortDebugString(),
                                  id_count.status().ToString());
    if (!id_count.ok()) return;
    if (*id_count != blocked_ids_.size()) {
      cluster_.checker.RecordViolation(
          fmt::format("P12: the blocklist has {} ids after {} were acknowledged", *id_count,
                      blocked_ids_.size()));
    }
    for (const uint64_t id : request.added_ids()) cluster_.checker.RecordTakedown(id);
    has_pending_change_ = false;
    ++change_count_;
    ScheduleChange();
  };
  for (const auto& controller : cluster_.controllers) controller->SubmitCall(handler, on_response);
  cluster_.scheduler.ScheduleEvent(kRetryInterval,
                                   [=, this] { SendChange(request, change_number); });
}

}  // namespace lockstep::simulation
