#include "change_log/follower/log_tree.h"

#include <optional>

namespace lockstep::change_log {

SourceAddresses ChooseSources(const internal::RoutingTable& table, const std::string& node_name,
                              uint64_t router_seed, uint64_t seed) {
  SourceAddresses sources{.parent = table.leader_address(), .leader = table.leader_address()};
  std::vector<const std::string*> live_addresses;
  std::vector<const std::string*> suspect_addresses;
  std::optional<size_t> own_index;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (node.name() == node_name) {
      own_index = live_addresses.size();
    } else {
      (node.suspect() ? suspect_addresses : live_addresses).push_back(&node.grpc_address());
    }
  }
  if (own_index && *own_index >= kTreeFanOut) {
    sources.parent = *live_addresses[*own_index / kTreeFanOut - 1];
  } else if (node_name.empty() && !live_addresses.empty()) {
    sources.parent = *live_addresses[router_seed % live_addresses.size()];
  }
  for (const auto* addresses : {&live_addresses, &suspect_addresses}) {
    for (size_t i = 0; i < addresses->size() && sources.nodes.size() < kTreeFanOut; ++i) {
      sources.nodes.push_back(*(*addresses)[(seed % addresses->size() + i) % addresses->size()]);
    }
  }
  return sources;
}

}  // namespace lockstep::change_log
