#include "change_log/storage/checkpoint_loop.h"

#include <spdlog/spdlog.h>

#include "change_log/storage/checkpoint_writer.h"
#include "change_log/storage/stored_checkpoints.h"
#include "common/metrics.h"

namespace lockstep::change_log {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 5s;
constexpr Duration kDamagePollInterval = 1s;
constexpr Duration kPartCheckInterval = 10s;

uint64_t GetPosition(const internal::LogCheckpoint& checkpoint) {
  return checkpoint.state().history().end().position();
}

}  // namespace

void CheckpointLoop::Start(internal::LogCheckpoint checkpoint,
                           const internal::LogHistory& history) {
  previous_ = std::move(checkpoint);
  is_required_ = history.checkpoint_position() > GetPosition(previous_);
  task_ = scheduler_.StartTask("log-checkpoint", std::bind_front(&CheckpointLoop::RunLoop, this));
}

absl::Status CheckpointLoop::GetDamage() const {
  const absl::MutexLock lock(&mutex_);
  return damage_;
}

void CheckpointLoop::RunLoop(const std::stop_token& stop_token) {
  TimePoint part_check_time = scheduler_.GetTime() + kPartCheckInterval;
  while (!stop_token.stop_requested()) {
    // A backup that replaces the store's content in place spares the newest entries, so no append
    // notices it.
    log_.CheckForGap(GetPosition(previous_));
    if (store_.TakeDamageSignal() || scheduler_.GetTime() >= part_check_time) {
      CheckPrevious().IgnoreError();
      part_check_time = scheduler_.GetTime() + kPartCheckInterval;
    }
    auto started = log_.WaitForCheckpoint(is_required_ || !GetDamage().ok(),
                                          scheduler_.GetTime() + kDamagePollInterval, stop_token);
    if (!started) continue;
    const absl::Status status = WriteNextCheckpoint(*std::move(started), stop_token);
    if (status.ok() || stop_token.stop_requested()) continue;
    spdlog::warn("cannot write a checkpoint of the change log: {}", status);
    GetCounter("lockstep_log_failed_checkpoints_total", "Checkpoints that were not written.")
        .Increment();
    if (IsLostEverywhere(status)) {
      const absl::MutexLock lock(&mutex_);
      damage_.Update(absl::DataLossError(status.message()));
    }
    scheduler_.SleepFor(kRetryInterval, stop_token);
  }
}

absl::Status CheckpointLoop::CheckPrevious() {
  const absl::Status status = CheckCheckpoint(store_, GetPosition(previous_));
  const absl::MutexLock lock(&mutex_);
  if (status.ok() || absl::IsDataLoss(status)) damage_ = status;
  return damage_;
}

absl::StatusOr<internal::LogCheckpoint> CheckpointLoop::RepairPrevious(
    const LogReader& reader) const {
  spdlog::warn("repairing checkpoint {} of the change log: {}", GetPosition(previous_),
               GetDamage());
  // A restore of the store, or a later leader's gc, may have removed the checkpoint.
  LOCKSTEP_RETURN_IF_ERROR(store_.CheckEnd(reader.GetHistory()));
  if (CopyCheckpoint(previous_, reader, store_, PartCheck::kSize).ok()) return previous_;
  LOCKSTEP_ASSIGN_OR_RETURN(CheckpointChoice choice,
                            ChooseCheckpoint(store_, {.history = &reader.GetHistory()}));
  return std::move(choice.checkpoint);
}

absl::Status CheckpointLoop::WriteNextCheckpoint(internal::LogCheckpoint started,
                                                 const std::stop_token& stop_token) {
  const LogReader reader(scheduler_,
                         {store_.MakeSource(), MakeAnyObjectSource(list_copies_, stop_token)},
                         started.state().history(), GetPosition(previous_), cache_);
  // Otherwise the checkpoint could hide a restore, and refer to parts that it has lost.
  LOCKSTEP_RETURN_IF_ERROR(log_.CheckStoredEntries());
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint base,
                            GetDamage().ok() ? previous_ : RepairPrevious(reader));
  LOCKSTEP_ASSIGN_OR_RETURN(
      previous_, WriteCheckpoint(std::move(started), base,
                                 reader.ReplaceCheckpoint(GetPosition(base)), store_, stop_token));
  // It shares parts with its base, which were not read.
  is_required_ = !CheckPrevious().ok();
  if (is_required_) return GetDamage();
  log_.AnnounceCheckpoint(GetPosition(previous_), stop_token);
  return absl::OkStatus();
}

}  // namespace lockstep::change_log
