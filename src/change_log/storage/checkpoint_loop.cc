#include "change_log/storage/checkpoint_loop.h"

#include <spdlog/spdlog.h>

#include "change_log/storage/checkpoint_writer.h"
#include "common/metrics.h"

namespace lockstep::change_log {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 5s;

}  // namespace

void CheckpointLoop::Start(internal::LogCheckpoint checkpoint,
                           const internal::LogHistory& history) {
  previous_ = std::move(checkpoint);
  is_required_ = history.checkpoint_position() > previous_.state().history().end().position();
  task_ = scheduler_.StartTask("log-checkpoint", std::bind_front(&CheckpointLoop::RunLoop, this));
}

absl::Status CheckpointLoop::GetDamage() const {
  const absl::MutexLock lock(&mutex_);
  return damage_;
}

void CheckpointLoop::RunLoop(const std::stop_token& stop_token) {
  while (auto started = log_.WaitForCheckpoint(is_required_, TimePoint::max(), stop_token)) {
    const absl::Status status = WriteNextCheckpoint(*std::move(started), stop_token);
    if (status.ok() || stop_token.stop_requested()) continue;
    spdlog::warn("cannot write a checkpoint of the change log: {}", status);
    GetCounter("lockstep_log_failed_checkpoints_total", "Checkpoints that were not written.")
        .Increment();
    scheduler_.SleepFor(kRetryInterval, stop_token);
  }
}

absl::Status CheckpointLoop::WriteNextCheckpoint(internal::LogCheckpoint started,
                                                 const std::stop_token& stop_token) {
  const LogReader reader(scheduler_, {store_.MakeSource()}, started.state().history(),
                         previous_.state().history().end().position(), cache_);
  // Otherwise the checkpoint could hide a restore, and refer to parts that it has lost.
  LOCKSTEP_RETURN_IF_ERROR(log_.CheckStoredEntries());
  LOCKSTEP_ASSIGN_OR_RETURN(
      previous_, WriteCheckpoint(std::move(started), previous_, reader, store_, stop_token));
  is_required_ = false;
  log_.AnnounceCheckpoint(reader.GetHistory().end().position(), stop_token);
  return absl::OkStatus();
}

}  // namespace lockstep::change_log
