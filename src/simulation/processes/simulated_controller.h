#pragma once

#include <functional>
#include <string>

#include "controller/leader/takedown_log.h"
#include "simulation/processes/simulated_member.h"

namespace lockstep::simulation {

// The real controller::Leader with its change_log::LogWriter.
class SimulatedController final : public Process {
 public:
  // Runs in a task of its own, like a call of the admin service.
  using Handler =
      std::function<absl::StatusOr<uint64_t>(controller::Leader&, controller::TakedownLog&)>;
  // Not called if the controller crashes or the handler fails with UNAVAILABLE.
  using ResponseHandler = std::function<void(const absl::StatusOr<uint64_t>&)>;

  SimulatedController(const Services& services, std::string name,
                      controller::CoreOptions core_options)
      : Process(services.scheduler, std::move(name)),
        services_(services),
        core_options_(core_options) {}

  void SubmitCall(Handler handler, ResponseHandler on_response);
  // Returns what the rollout waits for, or why this controller does not lead.
  std::string DescribeProgress() const;
  absl::StatusOr<std::shared_ptr<change_log::LogSource>> GetLogSource() override;

 private:
  struct Instance;

  void HandleStart() override {}
  void RunMainTask(Incarnation& incarnation, const std::stop_token& stop_token) override;
  void HandleCrash(bool /*loses_disk*/) override { instance_ = nullptr; }

  const Services services_;
  const controller::CoreOptions core_options_;
  // Belongs to the main task.
  Instance* instance_ = nullptr;
};

}  // namespace lockstep::simulation
