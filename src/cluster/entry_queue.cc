#include "cluster/entry_queue.h"

#include "common/process.h"

namespace lockstep::cluster {

void EntryQueue::PushEntry(const change_log::EntryPointer& entry) {
  const auto has_capacity = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !is_running_ || waiting_bytes_ + entry->bytes.size() <= kMaxWaitingBytes;
  };
  absl::ReleasableMutexLock lock(&mutex_, absl::Condition(&has_capacity));
  if (!is_running_ && entry->change_count <= kMaxInlineChangeCount) {
    lock.Release();
    return apply_entry_(entry);
  }
  waiting_entries_.push_back(entry);
  waiting_bytes_ += entry->bytes.size();
  if (std::exchange(is_running_, true)) return;
  lock.Release();
  thread_ = std::jthread([this] { ApplyWaitingEntries(); });
}

void EntryQueue::WaitForEntries() { thread_ = {}; }

void EntryQueue::DropEntries() {
  {
    const absl::MutexLock lock(&mutex_);
    waiting_entries_.clear();
    waiting_bytes_ = 0;
  }
  WaitForEntries();
}

void EntryQueue::ApplyWaitingEntries() {
  SetThreadName("log-apply");
  while (true) {
    absl::ReleasableMutexLock lock(&mutex_);
    is_running_ = !waiting_entries_.empty();
    if (!is_running_) return;
    const change_log::EntryPointer entry = std::move(waiting_entries_.front());
    waiting_entries_.pop_front();
    waiting_bytes_ -= entry->bytes.size();
    lock.Release();
    apply_entry_(entry);
  }
}

}  // namespace lockstep::cluster
