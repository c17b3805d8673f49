#include "controller/leader/takedown_log.h"

namespace lockstep::controller {

TakedownLog::TakedownLog(Leader& leader) : leader_(leader), mutex_(leader.GetScheduler()) {}

absl::StatusOr<uint64_t> TakedownLog::UpdateBlocklist(const v1::UpdateBlocklistRequest& request) {
  const TaskMutexLock lock(&mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const WriterPointer writer, leader_.GetWriter());
  LOCKSTEP_RETURN_IF_ERROR(MapAppendError(writer->GetHealth()));
  // The outcome of a failed append is known once a later one is durable.
  if (has_pending_append_) {
    LOCKSTEP_RETURN_IF_ERROR(MapAppendError(writer->AppendCommands({}).status()));
    has_pending_append_ = false;
  }
  LOCKSTEP_RETURN_IF_ERROR(LoadBlocklist(writer));
  const internal::CommandReceipt receipt = MakeReceipt(request.header());
  if (writer->FindReceipt(receipt.request_hash())) return blocklist_->GetPosition();
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  LOCKSTEP_RETURN_IF_ERROR(CheckCommandHeader(*state->snapshot.table, request.header()));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Takedown takedown, blocklist_->MakeTakedown(request));
  internal::LogCommands commands;
  *commands.add_takedowns() = takedown;
  *commands.add_receipts() = receipt;
  const absl::StatusOr<internal::LogPoint> point = writer->AppendCommands(std::move(commands));
  has_pending_append_ = !point.ok();
  LOCKSTEP_RETURN_IF_ERROR(MapAppendError(point.status()));
  SetBlocklist(blocklist_->ApplyTakedown(takedown, point->position()));
  return point->position();
}

absl::StatusOr<cluster::BlocklistPointer> TakedownLog::ReadBlocklist() {
  const TaskMutexLock lock(&mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const WriterPointer writer, leader_.GetWriter());
  LOCKSTEP_RETURN_IF_ERROR(LoadBlocklist(writer));
  return blocklist_;
}

bool TakedownLog::IsCountCurrent() const {
  const absl::StatusOr<WriterPointer> writer = leader_.GetWriter();
  return !writer.ok() || !(*writer)->GetHealth().ok() ||
         (*writer)->GetState()->history().takedown_position() == counted_position_;
}

absl::Status TakedownLog::LoadBlocklist(const WriterPointer& writer) {
  const uint64_t position = writer->GetState()->history().takedown_position();
  if (writer_.lock() == writer && blocklist_->GetPosition() == position) return absl::OkStatus();
  const absl::StatusOr<internal::Takedown> takedown = writer->ReadBlocklist();
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(takedown.status()));
  SetBlocklist(std::make_shared<cluster::Blocklist>()->ApplyTakedown(*takedown, position));
  writer_ = writer;
  return absl::OkStatus();
}

void TakedownLog::SetBlocklist(cluster::BlocklistPointer blocklist) {
  blocklist_ = std::move(blocklist);
  blocked_id_count_ = blocklist_->CountEntries();
  counted_position_ = blocklist_->GetPosition();
}

}  // namespace lockstep::controller
