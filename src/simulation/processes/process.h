#pragma once

#include <memory>
#include <string>
#include <vector>

#include "change_log/log_source.h"
#include "simulation/tasks/incarnation.h"

namespace lockstep::simulation {

class CallServer;

// Something that can crash, pause, and lose its connection to etcd.
class Process {
 public:
  using CallHandler = std::function<void(Incarnation&, const std::stop_token&)>;

  Process(Scheduler& scheduler, std::string name) : scheduler_(scheduler), name_(std::move(name)) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  const std::string& GetName() const { return name_; }
  bool IsAlive() const { return incarnation_ != nullptr; }
  bool IsRunning() const { return IsAlive() && !is_paused_; }
  Scheduler& GetScheduler() const { return scheduler_; }

  void StartProcess();
  void CrashProcess(bool loses_disk);
  void SetPaused(bool is_paused);
  // The event is dropped if the process crashes first, and deferred while it is paused.
  void PostEvent(Duration delay, Event event);
  // Runs `event` now and then after each `interval`, until the process crashes.
  void RepeatEvent(Duration interval, const Event& event);

  // `server` runs the calls until the process crashes.
  void SetCallServer(CallServer& server) { call_server_ = &server; }
  bool IsListening() const { return call_server_ != nullptr; }
  // Like PostEvent, for a handler that may block. It is also dropped unless the process listens.
  void PostCall(Duration delay, CallHandler handler);
  // For a call that is running.
  virtual absl::StatusOr<std::shared_ptr<change_log::LogSource>> GetLogSource() = 0;

  bool is_cut_off = false;
  // Added to the delay of the watch events from etcd.
  Duration watch_lag{};

 protected:
  virtual void HandleStart() = 0;
  // The main task of `incarnation`. It must return after `stop_token` is stopped.
  virtual void RunMainTask(Incarnation& incarnation, const std::stop_token& stop_token) = 0;
  virtual void HandleCrash(bool loses_disk) = 0;

 private:
  Scheduler& scheduler_;
  const std::string name_;
  // Null while the process is down.
  std::shared_ptr<Incarnation> incarnation_;
  CallServer* call_server_ = nullptr;
  bool is_paused_ = false;
  std::vector<Event> deferred_events_;
};

}  // namespace lockstep::simulation
