#pragma once

#include <deque>
#include <functional>
#include <thread>

#include "absl/synchronization/mutex.h"
#include "change_log/entry.h"

namespace lockstep::cluster {

// Applies entries in order. A node needs a minute for the largest write, so a large entry and those
// behind it run on a thread, while the caller goes on to receive takedowns. One thread at a time
// may call it.
class EntryQueue {
 public:
  using ApplyFunction = std::function<void(const change_log::EntryPointer&)>;

  // An entry of up to this many changes takes a node about 20 ms.
  static constexpr size_t kMaxInlineChangeCount = 10'000;
  // Of the entries behind the one that is being applied.
  static constexpr uint64_t kMaxWaitingBytes = 64 << 20;

  explicit EntryQueue(ApplyFunction apply_entry) : apply_entry_(std::move(apply_entry)) {}
  ~EntryQueue() { DropEntries(); }

  // Blocks while the queue is full.
  void PushEntry(const change_log::EntryPointer& entry);
  // Returns once all entries are applied.
  void WaitForEntries();
  // The same, without the entries that have not started.
  void DropEntries();

 private:
  void ApplyWaitingEntries();

  const ApplyFunction apply_entry_;
  absl::Mutex mutex_;
  std::deque<change_log::EntryPointer> waiting_entries_ ABSL_GUARDED_BY(mutex_);
  uint64_t waiting_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_running_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread thread_;
};

}  // namespace lockstep::cluster
