#include "simulation/processes/simulated_controller.h"

namespace lockstep::simulation {

using namespace std::chrono_literals;

struct SimulatedController::Instance {
  controller::Leader& leader;
  controller::TakedownLog& takedowns;
};

void SimulatedController::SubmitCall(Handler handler, ResponseHandler on_response) {
  PostCall(GetScheduler().DrawDuration(1ms, 50ms),
           [this, handler = std::move(handler), on_response = std::move(on_response)](
               Incarnation& incarnation, const std::stop_token&) {
             const absl::StatusOr<uint64_t> response =
                 handler(instance_->leader, instance_->takedowns);
             if (incarnation.IsAlive() && !absl::IsUnavailable(response.status()))
               on_response(response);
           });
}

absl::StatusOr<std::shared_ptr<change_log::LogSource>> SimulatedController::GetLogSource() {
  return instance_->leader.GetWriter();
}

std::string SimulatedController::DescribeProgress() const {
  if (instance_ == nullptr) return "down";
  const absl::StatusOr<controller::LeaderStatePointer> state = instance_->leader.GetState();
  if (!state.ok()) return state.status().ToString();
  std::string text;
  for (const auto& [alias, rollout] : (*state)->progress.rollouts)
    text += fmt::format("[{}: {}]", alias, rollout.waiting_for);
  return text;
}

void SimulatedController::RunMainTask(Incarnation& incarnation, const std::stop_token& stop_token) {
  if (!incarnation.IsAlive()) return;
  SimulatedCoordinator coordinator(services_.etcd, services_.members, *this, incarnation);
  SimulatedStore store(services_.bucket, GetScheduler(), incarnation);
  controller::Leader leader(coordinator, store,
                            {.name = GetName(),
                             .log_address = GetName(),
                             .core = core_options_,
                             .log = {.connect = services_.MakeLogConnector(incarnation)}});
  controller::TakedownLog takedowns(leader);
  Instance instance{leader, takedowns};
  instance_ = &instance;
  CallServer call_server(*this, incarnation);
  while (incarnation.SleepFor(1h, stop_token)) {
  }
}

}  // namespace lockstep::simulation
