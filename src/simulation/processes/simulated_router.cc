#include "simulation/processes/simulated_router.h"

#include <algorithm>

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr double kStragglerProbability = 0.01;

}  // namespace

SimulatedRouter::SimulatedRouter(const Services& services, const NodeMap& nodes, std::string name)
    : SimulatedMember(services, std::move(name), /*is_router=*/true), nodes_(nodes) {}

void SimulatedRouter::StartSearch(const v1::SearchRequest& request,
                                  const AnswerHandler& on_answer) {
  router::SearchCall call{.arrival_time = GetScheduler().GetTime()};
  *call.batch.add_requests() = request;
  call.on_finish = [on_answer](const absl::Status& status, v1::BatchSearchResponse& batch) {
    on_answer(status.ok() ? absl::StatusOr<v1::SearchResponse>(batch.responses(0)) : status);
  };
  engine_->StartCall(std::move(call), GetScheduler().GetTime());
  RunEngine();
}

void SimulatedRouter::BreakConnection(const SimulatedNode& node) {
  const uint64_t number = connection_numbers_[node.GetName()];
  PostEvent(DrawFrameDelay(), [this, &node, number] {
    const auto route = std::ranges::find(routes_->nodes, node.GetName(), &router::NodeRoute::name);
    if (route == routes_->nodes.end() || connection_numbers_[node.GetName()] != number) return;
    ++connection_numbers_[node.GetName()];
    engine_->HandleDisconnect(route - routes_->nodes.begin(), GetScheduler().GetTime());
    RunEngine();
  });
}

void SimulatedRouter::StartRole() {
  router::NodeTransport& transport = *this;
  pins_ = std::make_shared<router::SharedPins>();
  engine_.emplace(
      router::EngineOptions{.seed = GetScheduler().DrawIndex(1000) + 1, .shared_pins = pins_},
      transport);
  report_builder_.emplace(1, GetScheduler().GetTime());
}

void SimulatedRouter::StopRole() {
  engine_.reset();
  routes_.reset();
  prepared_versions_.clear();
  wake_time_ = TimePoint::max();
  for (auto& [name, number] : connection_numbers_) ++number;
}

void SimulatedRouter::ApplyTable() {
  for (const internal::VersionEntry* version : cluster::ListVersions(*GetTable())) {
    if (prepared_versions_.contains(version->name())) continue;
    const auto prepared = std::make_shared<router::PreparedVersion>();
    prepared->row_counts.assign(version->segments_size(), ModelStore::kRowsPerSegment);
    PostEvent(GetScheduler().DrawDuration(1ms, 300ms), [this, name = version->name(), prepared] {
      if (prepared_versions_.emplace(name, prepared).second) ApplyTable();
    });
  }
  const TimePoint now = GetScheduler().GetTime();
  pins_->RetainVersions(*GetTable());
  pins_->SetLogStatus(GetLogStatus());
  routes_ = router::BuildRoutes(GetTable(), prepared_versions_,
                                GetLogStatus()->CanAnswer() ? GetBlocklist() : nullptr,
                                routes_.get(), now);
  engine_->SetRoutes(routes_, now);
  RunEngine();
}

std::string SimulatedRouter::SerializeReport() {
  const TimePoint now = GetScheduler().GetTime();
  report_builder_->SetStatus(0, engine_->GetStatus());
  report_builder_->AddStatistics(engine_->TakeStatistics(), now);
  internal::RouterReport report =
      report_builder_->BuildReport(*GetTable(), GetLogStatus()->MakeReport(), now);
  report.set_grpc_address(GetName());
  report.set_peer_address(GetName());
  return report.SerializeAsString();
}

void SimulatedRouter::HandleLogStatus(change_log::LogFollower& /*follower*/,
                                      Incarnation& /*incarnation*/) {
  pins_->SetLogStatus(GetLogStatus());
}

void SimulatedRouter::SendFrame(router::NodeIndex node, const internal::RequestFrame& frame) {
  SimulatedNode& peer = GetNode(node);
  if (!peer.IsAlive()) return BreakConnection(peer);
  const uint64_t number = connection_numbers_[peer.GetName()];
  peer.PostEvent(DrawFrameDelay(), [this, &peer, node, number, frame] {
    if (frame.table_number() > peer.GetTable()->number()) peer.CatchUpFromPeer(*this);
    const auto send_reply = [this, &peer, node, number](const internal::ReplyFrame& reply) {
      PostEvent(DrawFrameDelay(), [this, &peer, node, number, reply] {
        if (connection_numbers_[peer.GetName()] != number) return;
        engine_->HandleFrame(node, reply, GetScheduler().GetTime());
        RunEngine();
      });
    };
    if (connection_numbers_[peer.GetName()] == number) peer.AcceptConnection(GetName(), send_reply);
    send_reply(peer.AnswerFrame(frame));
  });
}

void SimulatedRouter::FetchTable(router::NodeIndex node) { CatchUpFromPeer(GetNode(node)); }

void SimulatedRouter::RunEngine() {
  const TimePoint now = GetScheduler().GetTime();
  engine_->RunDueWork(now);
  if (std::exchange(status_revision_, engine_->GetStatusRevision()) !=
      engine_->GetStatusRevision()) {
    PublishReport();
  }
  const TimePoint wake_time = std::max(engine_->GetWakeTime(), now + 10us);
  if (wake_time >= wake_time_) return;
  wake_time_ = wake_time;
  PostEvent(wake_time - now, [this, wake_time] {
    if (wake_time_ != wake_time) return;
    wake_time_ = TimePoint::max();
    RunEngine();
  });
}

Duration SimulatedRouter::DrawFrameDelay() {
  if (GetScheduler().DrawChance(kStragglerProbability)) return 100ms;
  return GetScheduler().DrawDuration(200us, 3ms);
}

}  // namespace lockstep::simulation
