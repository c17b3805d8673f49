#include "change_log/storage/entry_prefetcher.h"

#include <algorithm>

#include "change_log/storage/object_source.h"

namespace lockstep::change_log {
namespace {

// Above the entries of a full-rate stream.
constexpr uint64_t kMaxPrefetchedEntryBytes = 2 << 20;

}  // namespace

absl::StatusOr<EntryPointer> EntryPrefetcher::ReadEntry(uint64_t position) {
  const bool is_started = position <= last_started_position_;
  last_started_position_ = std::max(last_started_position_, position);
  while (last_started_position_ < std::min(last_position_, position + workers_.size() - 1)) {
    StartRead(++last_started_position_);
  }
  if (is_started) {
    absl::StatusOr<EntryPointer> entry = WaitForResult(position);
    if (!absl::IsOutOfRange(entry.status())) return entry;
  }
  return read_entry_(position, kMaxObjectBytes);
}

void EntryPrefetcher::StartRead(uint64_t position) {
  Worker& worker = workers_[position % workers_.size()];
  if (worker.task == nullptr) {
    worker.changed = scheduler_.CreateCondition();
    worker.task = scheduler_.StartTask(
        "log-read", std::bind_front(&EntryPrefetcher::RunWorker, this, std::ref(worker)));
  }
  const absl::MutexLock lock(&worker.mutex);
  worker.position = position;
  worker.result.reset();
  worker.changed->NotifyAll();
}

void EntryPrefetcher::RunWorker(Worker& worker, const std::stop_token& stop_token) const {
  for (uint64_t position = 0;;) {
    {
      const absl::MutexLock lock(&worker.mutex);
      worker.changed->WaitUntil(
          worker.mutex, TimePoint::max(), stop_token,
          [&]() ABSL_SHARED_LOCKS_REQUIRED(worker.mutex) { return worker.position != position; });
      if (stop_token.stop_requested()) return;
      position = worker.position;
    }
    absl::StatusOr<EntryPointer> entry = read_entry_(position, kMaxPrefetchedEntryBytes);
    const absl::MutexLock lock(&worker.mutex);
    if (worker.position == position) worker.result = std::move(entry);
    worker.changed->NotifyAll();
  }
}

absl::StatusOr<EntryPointer> EntryPrefetcher::WaitForResult(uint64_t position) {
  Worker& worker = workers_[position % workers_.size()];
  const absl::MutexLock lock(&worker.mutex);
  worker.changed->WaitUntil(
      worker.mutex, TimePoint::max(), {},
      [&]() ABSL_SHARED_LOCKS_REQUIRED(worker.mutex) { return worker.result.has_value(); });
  return std::exchange(worker.result, std::nullopt).value_or(absl::CancelledError("no result"));
}

}  // namespace lockstep::change_log
