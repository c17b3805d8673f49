#include "cluster/log_dispatcher.h"

namespace lockstep::cluster {

void LogDispatcher::ResetLog(const internal::LogHistory& history,
                             const internal::Takedown& blocklist) {
  blocklist_ = Blocklist().ApplyTakedown(blocklist, history.takedown_position());
  for (LogConsumer* consumer : consumers_) consumer->AdoptBlocklist(blocklist_);
  for (LogConsumer* consumer : consumers_) consumer->ResetLog(history, blocklist);
}

void LogDispatcher::ApplyEntry(const change_log::EntryPointer& entry) {
  const auto& takedowns = entry->message.commands().takedowns();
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
