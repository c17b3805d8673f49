#include "cluster/log_dispatcher.h"

#include "change_log/storage/object_source.h"
#include "common/memory_headroom.h"

namespace lockstep::cluster {

absl::Status LogDispatcher::LoadBlocklist(const internal::LogHistory& history,
                                          const change_log::TakedownReader& read_takedowns) {
  absl::Status status;
  const auto visit_takedowns = [&](const Blocklist::TakedownVisitor& visitor) {
    status = read_takedowns([&](const internal::Takedown& takedown) {
      // Otherwise the freed buffers of all earlier takedowns add to the peak memory.
      ReleaseFreeMemory();
      visitor(takedown);
    });
  };
  BlocklistPointer blocklist =
      Blocklist().ApplyTakedowns(visit_takedowns, history.takedown_position());
  LOCKSTEP_RETURN_IF_ERROR(status);
  blocklist_ = std::move(blocklist);
  return absl::OkStatus();
}

void LogDispatcher::ResetLog(const internal::LogHistory& history) {
  for (LogConsumer* consumer : consumers_) consumer->AdoptBlocklist(blocklist_);
  entry_queue_.WaitForEntries();
  for (LogConsumer* consumer : consumers_) consumer->ResetLog(history);
}

void LogDispatcher::ApplyEntry(const change_log::EntryPointer& entry) {
  if (entry->has_takedowns) {
    const auto visit_takedowns = [&](const Blocklist::TakedownVisitor& visitor) {
      entry->ForEachTakedownPart([&](const internal::Takedown& takedown) {
        // The buffers in which a large entry has arrived, and those that the list has outgrown.
        if (entry->bytes.size() > change_log::kObjectRangeBytes) ReleaseFreeMemory();
        visitor(takedown);
      });
    };
    blocklist_ = blocklist_->ApplyTakedowns(visit_takedowns, entry->GetPosition());
    for (LogConsumer* consumer : consumers_) consumer->AdoptBlocklist(blocklist_);
  }
  entry_queue_.PushEntry(entry);
}

void LogDispatcher::UpdateLogStatus(const change_log::FollowerStatusPointer& status) {
  for (LogConsumer* consumer : consumers_) consumer->UpdateLogStatus(status);
}

}  // namespace lockstep::cluster
