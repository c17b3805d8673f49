#include "simulation/simulated_controller.h"

#include <list>

namespace lockstep::simulation {

using namespace std::chrono_literals;

struct SimulatedController::Instance {
  Incarnation& incarnation;
  controller::Leader& leader;
  controller::Archive& archive;
  std::list<std::unique_ptr<Task>> calls;
};

void SimulatedController::SubmitCall(Handler handler, ResponseHandler on_response) {
  PostEvent(GetScheduler().DrawDuration(1ms, 50ms), [this, handler = std::move(handler),
                                                     on_response = std::move(on_response)] {
    if (instance_ == nullptr) return;
    const auto run_call = [&instance = *instance_, handler, on_response](const std::stop_token&) {
      const absl::StatusOr<uint64_t> response = handler(instance.leader, instance.archive);
      if (instance.incarnation.IsAlive() && !absl::IsUnavailable(response.status()))
        on_response(response);
    };
    instance_->calls.push_back(instance_->incarnation.StartTask("call", run_call));
  });
}

std::string SimulatedController::DescribeProgress() const {
  if (instance_ == nullptr) return "down";
  const absl::StatusOr<controller::LeaderStatePointer> state = instance_->leader.GetState();
  return state.ok() ? (*state)->progress.waiting_for : state.status().ToString();
}

void SimulatedController::RunMainTask(Incarnation& incarnation, const std::stop_token& stop_token) {
  if (!incarnation.IsAlive()) return;
  SimulatedCoordinator coordinator(services_.etcd, services_.members, *this, incarnation);
  SimulatedStore store(services_.bucket, GetScheduler(), incarnation);
  controller::Leader leader(coordinator, GetName(), core_options_);
  controller::Archive archive(leader, store, archive_options_);
  Instance instance{incarnation, leader, archive};
  instance_ = &instance;
  while (incarnation.SleepFor(1h, stop_token)) {
  }
}

}  // namespace lockstep::simulation
