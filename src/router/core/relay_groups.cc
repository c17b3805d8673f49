#include "router/core/relay_groups.h"

#include <cmath>

namespace lockstep::router {
namespace {

// With fewer nodes, the second round trip saves at most a few frames.
constexpr size_t kMinGroupCount = 9;

}  // namespace

bool GroupForRelays(const Query& query, const ReplicaChoice& choice, ReplicaChoice& relay_choice) {
  const size_t group_count = choice.groups.size();
  if (group_count < kMinGroupCount || choice.groups.back().node == kNoNode || query.is_lookup ||
      query.selector != nullptr || query.task.is_bulk || query.task.relayed != nullptr ||
      query.task.version->prepared->hit_predictor != nullptr) {
    return false;
  }
  const auto relay_count = static_cast<size_t>(std::sqrt(group_count));
  relay_choice.shards = choice.shards;
  relay_choice.groups.assign(relay_count, {});
  for (size_t index = 0; index < group_count; ++index) {
    ReplicaChoice::Group& relay = relay_choice.groups[index * relay_count / group_count];
    if (relay.node == kNoNode) relay.node = choice.groups[index].node;
    relay.shard_count += choice.groups[index].shard_count;
  }
  return true;
}

}  // namespace lockstep::router
