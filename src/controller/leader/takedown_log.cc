#include "controller/leader/takedown_log.h"

#include <algorithm>

namespace lockstep::controller {

TakedownLog::TakedownLog(Leader& leader) : leader_(leader), mutex_(leader.GetScheduler()) {}

absl::StatusOr<uint64_t> TakedownLog::UpdateBlocklist(const v1::UpdateBlocklistRequest& request) {
  Update update{request};
  queue_mutex_.Lock();
  queue_.push_back(&update);
  queue_mutex_.Unlock();
  const TaskMutexLock lock(&mutex_);
  if (update.result) return *update.result;
  queue_mutex_.Lock();
  const std::vector<Update*> updates = std::exchange(queue_, {});
  queue_mutex_.Unlock();
  const absl::StatusOr<uint64_t> position = AppendUpdates(updates);
  for (Update* queued : updates) queued->result = queued->result.value_or(position);
  return update.result.value_or(position);
}

absl::StatusOr<uint64_t> TakedownLog::AppendUpdates(std::span<Update* const> updates) {
  LOCKSTEP_ASSIGN_OR_RETURN(const WriterPointer writer, leader_.WaitForWriter());
  // The outcome of a failed append is known once a later one is durable.
  if (has_pending_append_) {
    LOCKSTEP_RETURN_IF_ERROR(MapAppendError(writer->AppendCommands({}).status()));
    has_pending_append_ = false;
  }
  LOCKSTEP_RETURN_IF_ERROR(LoadBlocklist(writer));
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  cluster::BlocklistPointer blocklist = blocklist_;
  internal::LogCommands commands;
  for (Update* update : updates) {
    const internal::CommandReceipt receipt = MakeReceipt(update->request.header());
    if (writer->FindReceipt(receipt.request_hash()) ||
        std::ranges::count(commands.receipts(), receipt.request_hash(),
                           &internal::CommandReceipt::request_hash) > 0) {
      continue;
    }
    const absl::Status status =
        CheckCommandHeader(*state->snapshot.table, update->request.header());
    absl::StatusOr<internal::Takedown> takedown =
        status.ok() ? blocklist->MakeTakedown(update->request) : status;
    if (!takedown.ok()) {
      update->result = takedown.status();
      continue;
    }
    blocklist = blocklist->ApplyTakedown(*takedown, blocklist->GetPosition());
    *commands.add_takedowns() = *std::move(takedown);
    *commands.add_receipts() = receipt;
  }
  if (commands.takedowns().empty()) return blocklist_->GetPosition();
  const absl::StatusOr<internal::LogPoint> point = writer->AppendCommands(std::move(commands));
  has_pending_append_ = !point.ok();
  LOCKSTEP_RETURN_IF_ERROR(MapAppendError(point.status()));
  SetBlocklist(blocklist->ApplyTakedown({}, point->position()));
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
