#include "controller/core/shard_loads.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace lockstep::controller {
namespace {

// Below this rate per shard, the loads are noisy and no node is busy.
constexpr float kMinMeanSearchesPerSecond = 50;
// The change of one shard's load that is recorded, relative to that load or to the mean.
constexpr float kMinChange = 0.25F;

bool AppliesTo(const internal::ShardLoads& loads, const internal::VersionEntry& version) {
  return loads.cell_shards_hash() != 0 && loads.cell_shards_hash() == version.cell_shards_hash() &&
         loads.loads_size() == version.segments_size();
}

}  // namespace

void RecordShardLoads(TableUpdate& update) {
  const internal::VersionEntry& active = update.table.active();
  if (active.cell_shards_hash() == 0) return;
  std::vector<float> loads(active.segments_size());
  double qps = 0;
  for (const auto& [name, router] : update.reports.routers) {
    if (!AppliesTo(router->shard_loads(), active)) continue;
    std::ranges::transform(loads, router->shard_loads().loads(), loads.begin(), std::plus());
    qps += router->query_qps();
  }
  const float mean = std::reduce(loads.begin(), loads.end()) / static_cast<float>(loads.size());
  if (!std::isfinite(mean) || mean < kMinMeanSearchesPerSecond) return;
  const float divisor = std::max(mean, static_cast<float>(qps));
  for (float& load : loads) load /= divisor;
  const auto is_similar = [&](float load, float recorded) {
    return std::abs(load - recorded) < kMinChange * std::max(mean / divisor, recorded);
  };
  if (std::ranges::equal(loads, GetShardLoads(update.table), is_similar)) return;
  internal::ShardLoads& recorded = *update.GetMutableState().mutable_shard_loads();
  recorded.set_cell_shards_hash(active.cell_shards_hash());
  recorded.mutable_loads()->Assign(loads.begin(), loads.end());
}

std::span<const float> GetShardLoads(const internal::RoutingTable& table) {
  const internal::ShardLoads& recorded = table.controller().shard_loads();
  if (!AppliesTo(recorded, table.active())) return {};
  return {recorded.loads().data(), static_cast<size_t>(recorded.loads_size())};
}

}  // namespace lockstep::controller
