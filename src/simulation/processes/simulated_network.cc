#include "simulation/processes/simulated_network.h"

#include <optional>

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kResponseTimeout = 500ms;
// Of the keepalive pings.
constexpr Duration kObjectTimeout = 4s;

class SimulatedLogSource final : public change_log::LogSource {
 public:
  SimulatedLogSource(Incarnation& client, Process& server) : client_(client), server_(server) {}

  absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                    const std::stop_token& stop_token) override {
    client_.SleepFor(DrawDelay(server_), stop_token);
    if (!client_.IsAlive() || !server_.IsListening())
      return absl::UnavailableError("the connection was refused");
    const auto call = std::make_shared<Call>();
    call->finished = client_.CreateCondition();
    const auto client = client_.shared_from_this();
    server_.PostCall({}, [&server = server_, request, call, client](Incarnation& incarnation,
                                                                    const std::stop_token& token) {
      const auto source = server.GetLogSource();
      auto response = source.ok() ? (*source)->ReadLog(request, token) : source.status();
      if (!incarnation.IsAlive()) response = absl::UnavailableError("the connection was reset");
      server.GetScheduler().ScheduleEvent(DrawDelay(server), [call, client, response] {
        call->response = response;
        call->finished->NotifyAll();
      });
    });
    const Duration timeout = request.object_key().empty()
                                 ? (request.wait_ms() * 1ms) + kResponseTimeout
                                 : kObjectTimeout;
    const absl::MutexLock lock(&call->mutex);
    call->finished->WaitUntil(call->mutex, client_.GetTime() + timeout, stop_token,
                              [&] { return call->response.has_value(); });
    return std::move(call->response).value_or(absl::DeadlineExceededError("the call timed out"));
  }

 private:
  struct Call {
    absl::Mutex mutex;
    std::unique_ptr<TaskCondition> finished;
    std::optional<absl::StatusOr<internal::ReadLogResponse>> response;
  };

  static Duration DrawDelay(const Process& server) {
    return server.GetScheduler().DrawDuration(200us, 5ms);
  }

  Incarnation& client_;
  Process& server_;
};

}  // namespace

CallServer::CallServer(Process& process, Incarnation& incarnation) : incarnation_(incarnation) {
  if (incarnation.IsAlive()) process.SetCallServer(*this);
}

void CallServer::StartCall(TaskScheduler::TaskFunction function) {
  calls_.remove_if([](const Call& call) { return call.has_finished; });
  Call& call = calls_.emplace_back();
  call.task = incarnation_.StartTask(
      "call", [&call, function = std::move(function)](const std::stop_token& stop_token) {
        function(stop_token);
        call.has_finished = true;
      });
}

std::shared_ptr<change_log::LogSource> ConnectLogSource(Incarnation& client, Process& server) {
  return std::make_shared<SimulatedLogSource>(client, server);
}

}  // namespace lockstep::simulation
