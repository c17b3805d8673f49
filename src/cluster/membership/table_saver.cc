#include "cluster/membership/table_saver.h"

#include <spdlog/spdlog.h>

#include "common/backoff.h"
#include "common/metrics.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

// Below the time that a router has to confirm an activation.
constexpr Duration kWriteTimeout = 1s;
// Between a write and one of SaveLater.
constexpr Duration kMinWriteInterval = 100ms;

}  // namespace

TableSaver::TableSaver(TaskScheduler& scheduler, SaveFunction save_table)
    : scheduler_(scheduler),
      save_table_(std::move(save_table)),
      task_(scheduler_.StartTask("table-saver", std::bind_front(&TableSaver::RunLoop, this))) {}

void TableSaver::SaveNow(TablePointer table) {
  const absl::MutexLock lock(&mutex_);
  const TimePoint now = scheduler_.GetTime();
  SubmitTable(std::move(table), now);
  const uint64_t submitted_count = submitted_count_;
  changed_->WaitUntil(
      mutex_, std::min(now, write_start_time_) + kWriteTimeout, {},
      [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return attempted_count_ >= submitted_count; });
}

void TableSaver::SaveLater(TablePointer table, Duration delay) {
  const absl::MutexLock lock(&mutex_);
  SubmitTable(std::move(table),
              std::max(scheduler_.GetTime() + delay, write_end_time_ + kMinWriteInterval));
}

void TableSaver::SubmitTable(TablePointer table, TimePoint due_time) {
  pending_table_ = std::move(table);
  due_time_ = std::min(due_time_, due_time);
  ++submitted_count_;
  changed_->NotifyAll();
}

void TableSaver::RunLoop(const std::stop_token& stop_token) {
  Backoff backoff(kMinWriteInterval, 2s);
  const absl::MutexLock lock(&mutex_);
  while (pending_table_ != nullptr || !stop_token.stop_requested()) {
    const TimePoint due_time = due_time_;
    const bool is_rescheduled = changed_->WaitUntil(
        mutex_, due_time, stop_token,
        [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return due_time_ != due_time; });
    if (is_rescheduled || pending_table_ == nullptr) continue;

    const TablePointer table = std::exchange(pending_table_, nullptr);
    const uint64_t submitted_count = submitted_count_;
    due_time_ = TimePoint::max();
    write_start_time_ = scheduler_.GetTime();
    mutex_.Unlock();
    const absl::Status status = save_table_(*table);
    mutex_.Lock();
    write_start_time_ = TimePoint::max();
    write_end_time_ = scheduler_.GetTime();
    attempted_count_ = submitted_count;
    changed_->NotifyAll();
    if (status.ok()) {
      backoff.Reset();
      continue;
    }
    spdlog::warn("cannot save the routing table: {}", status);
    GetCounter("lockstep_failed_table_saves_total", "Table writes that are retried.").Increment();
    if (pending_table_ == nullptr && !stop_token.stop_requested()) {
      SubmitTable(table, write_end_time_ + backoff.TakeDelay());
    }
  }
}

}  // namespace lockstep::cluster
