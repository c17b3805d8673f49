#include "simulation/processes/process.h"

#include "simulation/processes/simulated_network.h"

namespace lockstep::simulation {

void Process::StartProcess() {
  if (IsAlive()) return;
  incarnation_ = std::make_shared<Incarnation>(scheduler_);
  HandleStart();
  incarnation_->StartMainTask(
      std::bind_front(&Process::RunMainTask, this, std::ref(*incarnation_)));
}

void Process::CrashProcess(bool loses_disk) {
  if (!IsAlive()) return;
  std::exchange(incarnation_, nullptr)->Crash();
  call_server_ = nullptr;
  is_paused_ = false;
  deferred_events_.clear();
  HandleCrash(loses_disk);
}

void Process::SetPaused(bool is_paused) {
  if (!IsAlive()) return;
  is_paused_ = is_paused;
  incarnation_->SetPaused(is_paused);
  if (is_paused) return;
  for (Event& event : std::exchange(deferred_events_, {})) PostEvent({}, std::move(event));
}

void Process::PostEvent(Duration delay, Event event) {
  if (!IsAlive()) return;
  scheduler_.ScheduleEvent(delay, [this, incarnation = incarnation_, event = std::move(event)] {
    if (!incarnation->IsAlive()) return;
    if (is_paused_) {
      deferred_events_.push_back(event);
    } else {
      event();
    }
  });
}

void Process::PostCall(Duration delay, CallHandler handler) {
  PostEvent(delay, [this, handler = std::move(handler)] {
    if (!IsListening()) return;
    call_server_->StartCall([handler, &incarnation = *incarnation_](const std::stop_token& token) {
      if (incarnation.IsAlive()) handler(incarnation, token);
    });
  });
}

void Process::RepeatEvent(Duration interval, const Event& event) {
  event();
  PostEvent(interval, [this, interval, event] { RepeatEvent(interval, event); });
}

}  // namespace lockstep::simulation
