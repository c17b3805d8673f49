#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "router/core/engine.h"
#include "router/core/reporting/report_builder.h"
#include "simulation/processes/simulated_node.h"

namespace lockstep::simulation {

using NodeMap = std::map<std::string, std::unique_ptr<SimulatedNode>>;

// The real router::Engine and router::ReportBuilder, on connections that delay and reorder frames.
class SimulatedRouter final : public SimulatedMember, private router::NodeTransport {
 public:
  using AnswerHandler = std::function<void(const absl::StatusOr<v1::SearchResponse>&)>;

  SimulatedRouter(const Services& services, const NodeMap& nodes, std::string name);

  // Must run as an event of this process. A crash drops `on_answer`.
  void StartSearch(const v1::SearchRequest& request, const AnswerHandler& on_answer);
  void BreakConnection(const SimulatedNode& node);

 private:
  void StartRole() override;
  void StopRole() override;
  void ApplyTable() override;
  std::string SerializeReport() override;
  void HandleLogStatus(change_log::LogFollower& follower, Incarnation& incarnation) override;
  void SendFrame(router::NodeIndex node, const internal::RequestFrame& frame) override;
  void FetchTable(router::NodeIndex node) override;
  void RunEngine();
  Duration DrawFrameDelay();
  SimulatedNode& GetNode(router::NodeIndex node) const {
    return *nodes_.at(routes_->nodes[node].name);
  }

  const NodeMap& nodes_;
  std::shared_ptr<router::SharedPins> pins_;
  std::optional<router::Engine> engine_;
  std::optional<router::ReportBuilder> report_builder_;
  router::PreparedVersions prepared_versions_;
  router::RoutesPointer routes_;
  // By node name. A frame of an earlier connection is dropped.
  std::map<std::string, uint64_t> connection_numbers_;
  uint64_t status_revision_ = 0;
  TimePoint wake_time_ = TimePoint::max();
};

}  // namespace lockstep::simulation
