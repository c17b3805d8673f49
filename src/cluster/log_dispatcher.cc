#include "cluster/log_dispatcher.h"

#include "common/memory_headroom.h"

namespace lockstep::cluster {

absl::Status LogDispatcher::LoadBlocklist(const internal::LogHistory& history,
                                          const change_log::TakedownReader& read_takedowns) {
  BlocklistPointer blocklist = std::make_shared<Blocklist>();
  LOCKSTEP_RETURN_IF_ERROR(read_takedowns([&](const internal::Takedown& takedown) {
    // Otherwise the freed buffers and lists of all earlier takedowns add to the peak memory.
    ReleaseFreeMemory();
    blocklist = blocklist->ApplyTakedown(takedown, history.takedown_position());
  }));
  blocklist_ = std::move(blocklist);
  return absl::OkStatus();
}

void LogDispatcher::ResetLog(const internal::LogHistory& history) {
  for (LogConsumer* consumer : consumers_) consumer->AdoptBlocklist(blocklist_);
  for (LogConsumer* consumer : consumers_) consumer->ResetLog(history);
}

void LogDispatcher::ApplyEntry(const change_log::EntryPointer& entry) {
  const auto& takedowns = entry->header.commands().takedowns();
  for (const internal::Takedown& takedown : takedowns) {
    blocklist_ = blocklist_->ApplyTakedown(takedown, entry->GetPosition());
  }
  if (!takedowns.empty()) {
    for (LogConsumer* consumer : consumers_) consumer->AdoptBlocklist(blocklist_);
  }
  for (LogConsumer* consumer : consumers_) consumer->ApplyEntry(entry);
}

void LogDispatcher::UpdateLogStatus(const change_log::FollowerStatusPointer& status) {
  for (LogConsumer* consumer : consumers_) consumer->UpdateLogStatus(status);
}

}  // namespace lockstep::cluster
