#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "controller/core/core.h"
#include "simulation/model_member.h"

namespace lockstep::simulation {

struct AdminCall {
  v1::CommandHeader header;
  controller::CommandFunction command;
  // Not called if the controller is a standby, crashes, or cannot commit.
  std::function<void(const absl::StatusOr<uint64_t>&)> on_response;
};

// The real controller::Core, driven like controller::Leader drives it, on a delayed view of etcd.
class SimulatedController final : public Process {
 public:
  // `members` are the nodes and the routers, by address.
  SimulatedController(Scheduler& scheduler, ModelEtcd& etcd, const controller::CoreOptions& options,
                      const std::map<std::string, ModelMember*>& members, std::string name);

  void SubmitCall(const AdminCall& call);
  const std::string& GetWaitingFor() const { return waiting_for_; }

 private:
  void HandleStart() override;
  void HandleCrash(bool loses_disk) override;
  void MaintainLease();
  void AdoptView(ViewPointer view);
  void RunStep();
  // Returns whether the step must end, because a process holds a newer table than etcd.
  bool RecoverFromPeers();
  void ApplyDecision(controller::Decision decision, const Event& on_commit);

  ModelEtcd& etcd_;
  const controller::CoreOptions options_;
  const std::map<std::string, ModelMember*>& members_;
  ViewPointer view_;
  std::optional<controller::Core> core_;
  int64_t term_ = 0;
  bool has_asked_peers_ = false;
  bool is_writing_ = false;
  int64_t written_revision_ = 0;
  std::deque<AdminCall> calls_;
  std::string waiting_for_;
};

}  // namespace lockstep::simulation
