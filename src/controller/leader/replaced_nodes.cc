#include "controller/leader/replaced_nodes.h"

#include <algorithm>

#include "controller/core/nodes/membership.h"

namespace lockstep::controller {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(500);

bool CanProbe(const internal::NodeEntry& node) {
  return IsReplacedNode(node) && !node.is_address_reassigned();
}

}  // namespace

ReplacedNodeRemover::ReplacedNodeRemover(TaskScheduler& scheduler, AddressProber probe_addresses)
    : scheduler_(scheduler),
      probe_addresses_(std::move(probe_addresses)),
      worker_(std::bind_front(&ReplacedNodeRemover::RunProbes, this), scheduler) {}

void ReplacedNodeRemover::RemoveStoppedNodes(const internal::RoutingTable& current,
                                             std::optional<internal::RoutingTable>& next) {
  mutex_.Lock();
  const std::set<std::string> refused_addresses = std::exchange(refused_addresses_, {});
  mutex_.Unlock();
  const auto has_stopped = [&](const internal::NodeEntry& node) {
    return CanProbe(node) && refused_addresses.contains(node.grpc_address());
  };
  if (std::ranges::any_of(current.nodes(), has_stopped)) {
    if (!next) next.emplace(current).set_number(current.number() + 1);
    auto& nodes = *next->mutable_nodes();
    nodes.erase(std::remove_if(nodes.begin(), nodes.end(), has_stopped), nodes.end());
  }
  std::set<std::string> addresses;
  for (const internal::NodeEntry& node : (next ? *next : current).nodes()) {
    if (CanProbe(node)) addresses.insert(node.grpc_address());
  }
  if (!addresses.empty()) worker_.SubmitValue(std::move(addresses));
}

void ReplacedNodeRemover::RunProbes(const std::set<std::string>& addresses,
                                    const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) return;
  ProbeResult result = probe_addresses_(addresses);
  mutex_.Lock();
  refused_addresses_ = std::move(result.refused_addresses);
  mutex_.Unlock();
  scheduler_.SleepFor(kProbeInterval, stop_token);
}

}  // namespace lockstep::controller
