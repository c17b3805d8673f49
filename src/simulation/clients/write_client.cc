#include "simulation/clients/write_client.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 1s;

}  // namespace

void WriteClient::ScheduleWrite() {
  Scheduler& scheduler = cluster_.scheduler;
  scheduler.ScheduleEvent(scheduler.DrawDuration(1ms, cluster_.shape.max_write_interval), [this] {
    if (is_stopped_) return;
    v1::WriteRequest request;
    request.set_producer_id("producer");
    request.set_sequence(write_count_ + 1);
    for (size_t index = cluster_.scheduler.DrawIndex(3); index < 3; ++index)
      *request.add_changes() = DrawChange();
    cluster_.writes.RecordRequest(request);
    has_pending_write_ = true;
    SendWrite(request);
  });
}

v1::Change WriteClient::DrawChange() {
  Scheduler& scheduler = cluster_.scheduler;
  v1::Change change;
  const uint64_t id =
      ModelStore::kFirstWrittenId + scheduler.DrawIndex(ModelStore::kWrittenIdCount);
  if (scheduler.DrawChance(0.02)) {
    change.mutable_delete_()->set_id(
        std::to_string(scheduler.DrawIndex(cluster_.store.GetIdLimit())));
  } else if (scheduler.DrawChance(0.3)) {
    change.mutable_delete_()->set_id(std::to_string(id));
  } else {
    change.mutable_put()->set_id(std::to_string(id));
    const auto score = static_cast<float>(1 + scheduler.DrawIndex(12));
    for (const std::string& space : cluster_.shape.ListSpaces()) {
      v1::ItemVector& vector = *change.mutable_put()->add_vectors();
      vector.set_space(space);
      vector.add_values(score);
    }
  }
  return change;
}

void WriteClient::SendWrite(const v1::WriteRequest& request) {
  if (request.sequence() <= write_count_) return;
  const auto handler = [request](controller::Leader& leader,
                                 controller::TakedownLog&) -> absl::StatusOr<uint64_t> {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, leader.GetWriter());
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::WriteResponse response, writer->AppendWrite(request));
    if (!response.errors().empty()) return absl::InternalError(response.errors(0).message());
    return response.log_position();
  };
  const auto on_response =
      [this, sequence = request.sequence()](const absl::StatusOr<uint64_t>& position) {
        if (!position.ok())
          cluster_.scheduler.TraceEvent("write {}: {}", sequence, position.status());
        if (absl::IsInternal(position.status()))
          cluster_.checker.RecordViolation(fmt::format("a write failed: {}", position.status()));
        if (!position.ok() || sequence <= write_count_) return;
        cluster_.checker.RecordViolation(cluster_.writes.RecordAcknowledgement(
            sequence, *position, cluster_.scheduler.GetTime()));
        has_pending_write_ = false;
        ++write_count_;
        ScheduleWrite();
      };
  for (const auto& controller : cluster_.controllers) controller->SubmitCall(handler, on_response);
  cluster_.scheduler.ScheduleEvent(kRetryInterval, [=, this] { SendWrite(request); });
}

}  // namespace lockstep::simulation
