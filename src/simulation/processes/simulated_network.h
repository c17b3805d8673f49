// Calls between the tasks of different processes.

#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "change_log/log_source.h"
#include "simulation/processes/process.h"

namespace lockstep::simulation {

// By address.
using ProcessMap = std::map<std::string, Process*>;

// Runs the calls that a process receives, each in a task of its own. Its main task owns the server,
// and destroys it before what the calls use.
class CallServer {
 public:
  CallServer(Process& process, Incarnation& incarnation);
  CallServer(const CallServer&) = delete;
  CallServer& operator=(const CallServer&) = delete;

  void StartCall(TaskScheduler::TaskFunction function);

 private:
  struct Call {
    bool has_finished = false;
    std::unique_ptr<Task> task;
  };

  Incarnation& incarnation_;
  std::list<Call> calls_;
};

// Returns a connection of `client` to the LogService of `server`, with the real client's timeouts.
std::shared_ptr<change_log::LogSource> ConnectLogSource(Incarnation& client, Process& server);

}  // namespace lockstep::simulation
