#pragma once

#include <vector>

#include "change_log/follower/log_follower.h"
#include "cluster/blocklist/blocklist.h"
#include "cluster/entry_queue.h"

namespace lockstep::cluster {

// A router or a node, as the log reaches it. While it applies a large entry, another thread can
// give it the blocklists and the statuses of later ones.
class LogConsumer : public change_log::LogSubscriber {
 public:
  // Precedes the ResetLog or the ApplyEntry that changes the list.
  virtual void AdoptBlocklist(const BlocklistPointer& blocklist) = 0;
};

// Passes one follower's calls to the consumers of a process, which share its blocklist.
class LogDispatcher : public change_log::LogSubscriber {
 public:
  explicit LogDispatcher(std::vector<LogConsumer*> consumers) : consumers_(std::move(consumers)) {}

  absl::Status LoadBlocklist(const internal::LogHistory& history,
                             const change_log::TakedownReader& read_takedowns) override;
  void ResetLog(const internal::LogHistory& history) override;
  void ApplyEntry(const change_log::EntryPointer& entry) override;
  void UpdateLogStatus(const change_log::FollowerStatusPointer& status) override;

  // Call it once the follower has stopped. The consumers get no call after the return.
  void StopDispatching() { entry_queue_.DropEntries(); }

 private:
  const std::vector<LogConsumer*> consumers_;
  BlocklistPointer blocklist_;
  EntryQueue entry_queue_{[this](const change_log::EntryPointer& entry) {
    for (LogConsumer* consumer : consumers_) consumer->ApplyEntry(entry);
  }};
};

}  // namespace lockstep::cluster
