#include "simulation/simulated_controller.h"

#include "controller/leader/peer_tables.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWriteTimeout = 1s;
// Such a write reaches etcd after its timeout, possibly in another leader's term.
constexpr double kLateWriteProbability = 0.02;

}  // namespace

SimulatedController::SimulatedController(Scheduler& scheduler, ModelEtcd& etcd,
                                         const controller::CoreOptions& options,
                                         const std::map<std::string, ModelMember*>& members,
                                         std::string name)
    : Process(scheduler, std::move(name)), etcd_(etcd), options_(options), members_(members) {
  etcd.AddWatcher(*this, true, [this](ViewPointer view) { AdoptView(std::move(view)); });
}

void SimulatedController::SubmitCall(const AdminCall& call) {
  PostEvent(GetScheduler().DrawDuration(1ms, 50ms), [this, call] {
    if (core_) calls_.push_back(call);
    RunStep();
  });
}

void SimulatedController::HandleStart() {
  view_ = std::make_shared<controller::EtcdView>();
  if (etcd_.IsReachable(*this)) etcd_.RevokeLease(GetName());
  RepeatEvent(500ms, [this] { MaintainLease(); });
}

void SimulatedController::HandleCrash(bool /*loses_disk*/) {
  core_.reset();
  calls_.clear();
  is_writing_ = false;
}

void SimulatedController::MaintainLease() {
  if (etcd_.IsReachable(*this)) {
    etcd_.RenewLease(*this);
    etcd_.ClaimLeadership(*this);
  }
  RunStep();
}

void SimulatedController::AdoptView(ViewPointer view) {
  if (view->revision <= view_->revision) return;
  view_ = std::move(view);
  RunStep();
}

void SimulatedController::RunStep() {
  if (view_->leader.value != GetName()) {
    core_.reset();
    calls_.clear();
    return;
  }
  if (!core_ || term_ != view_->leader.revision) {
    core_.emplace(options_);
    term_ = view_->leader.revision;
    has_asked_peers_ = false;
  }
  if (is_writing_ || view_->revision < written_revision_ || RecoverFromPeers()) return;

  const TimePoint now = GetScheduler().GetTime();
  const controller::Snapshot snapshot{view_->table,
                                      controller::SelectValidReports(view_->reports, *view_->table),
                                      now, now.time_since_epoch() / 1ms};
  if (calls_.empty()) return ApplyDecision(core_->ComputeDecision(snapshot), [] {});
  const AdminCall call = calls_.front();
  calls_.pop_front();
  absl::StatusOr<controller::Decision> decision =
      core_->ApplyCommand(snapshot, call.header, call.command);
  if (!decision.ok()) return call.on_response(decision.status());
  const uint64_t rollout_id = decision->rollout_id;
  ApplyDecision(*std::move(decision), [call, rollout_id] { call.on_response(rollout_id); });
}

bool SimulatedController::RecoverFromPeers() {
  const internal::RoutingTable& table = *view_->table;
  const std::vector<std::string> peers_ahead = controller::ListPeersAhead(table, view_->reports);
  std::vector<std::string> peers = peers_ahead;
  if (!has_asked_peers_) {
    for (const internal::NodeEntry& node : table.nodes()) peers.push_back(node.grpc_address());
  }
  const internal::RoutingTable* newest = &table;
  for (const std::string& address : peers) {
    const ModelMember& member = *members_.at(address);
    if (member.IsRunning() && member.GetTable()->number() > newest->number()) {
      newest = member.GetTable().get();
    }
  }
  if (newest == &table) {
    has_asked_peers_ = true;
    return !peers_ahead.empty();
  }
  core_.emplace(options_);
  ApplyDecision({.table = controller::AdoptTable(table, *newest)}, [] {});
  return true;
}

void SimulatedController::ApplyDecision(controller::Decision decision, const Event& on_commit) {
  waiting_for_ = decision.progress.waiting_for;
  for (const std::string& router : decision.expired_routers) {
    if (etcd_.IsReachable(*this)) etcd_.RevokeLease(router);
  }
  if (!decision.table) return on_commit();
  if (!etcd_.IsReachable(*this)) return;

  const bool is_late = GetScheduler().DrawChance(kLateWriteProbability);
  is_writing_ = true;
  if (is_late) PostEvent(kWriteTimeout, [this] { is_writing_ = false; });
  const auto table = std::make_shared<internal::RoutingTable>(*std::move(decision.table));
  const Duration delay = is_late ? GetScheduler().DrawDuration(kWriteTimeout, 8s)
                                 : GetScheduler().DrawDuration(1ms, 20ms);
  GetScheduler().ScheduleEvent(delay, [this, base = view_, table, is_late, on_commit] {
    const bool committed = etcd_.CommitTable(*base, table);
    if (is_late) return;
    PostEvent(1ms, [this, committed, revision = etcd_.GetView().revision, on_commit] {
      is_writing_ = false;
      if (!committed) return;
      written_revision_ = revision;
      on_commit();
    });
  });
}

}  // namespace lockstep::simulation
