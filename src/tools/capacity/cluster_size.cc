#include "tools/capacity/cluster_size.h"

#include <algorithm>
#include <cmath>

#include "common/units.h"

namespace lockstep::capacity {
namespace {

constexpr uint32_t kMaxHostCount = 1000;
// Index memory during a rollout in waves, relative to the steady state.
constexpr double kWaveMemoryFactor = 1.4;
// For a server's buffers and for the operating system.
constexpr uint64_t kOtherMemoryBytes = uint64_t{2} << 30;

ClusterSize EvaluateHostCount(const Demand& demand, uint32_t host_count) {
  const uint32_t live_count = host_count - 1;
  const uint32_t replica_count = std::min(demand.replica_count, live_count);
  // With no host to rebuild the lost replicas on, no replica can be dropped to free memory.
  const double memory_factor = replica_count < demand.replica_count ? 2 : kWaveMemoryFactor;
  const uint32_t shards_per_host =
      (demand.shard_count * replica_count + live_count - 1) / live_count;
  ClusterSize size{.host_count = host_count, .replica_count = demand.replica_count};
  size.hosts_per_query =
      std::min(demand.shard_count, (host_count + demand.replica_count - 1) / demand.replica_count);
  size.search_time = demand.search_time + (size.hosts_per_query - 1) * demand.sub_query_time;
  size.busy_core_count =
      demand.peak_qps *
      ToSeconds(size.search_time + size.hosts_per_query * demand.overhead_per_host);
  size.utilization = size.busy_core_count / (live_count * demand.cores_per_host);
  const double shard_bytes = static_cast<double>(demand.version_size_bytes) / demand.shard_count;
  size.index_memory_limit_bytes =
      std::llround(std::ceil(memory_factor * shards_per_host) * shard_bytes);
  size.memory_bytes = size.index_memory_limit_bytes + kOtherMemoryBytes;
  return size;
}

bool MeetsDemand(const ClusterSize& size, const Demand& demand) {
  return size.utilization <= demand.max_utilization &&
         size.memory_bytes <= demand.max_host_memory_bytes;
}

// Returns the fewest hosts for `demand.replica_count`, or the most if no number suffices.
ClusterSize FindHostCount(const Demand& demand) {
  // A host without a replica searches nothing.
  const uint32_t max_host_count =
      std::min(kMaxHostCount, demand.shard_count * demand.replica_count);
  ClusterSize size;
  for (uint32_t host_count = demand.replica_count; host_count <= max_host_count; ++host_count) {
    size = EvaluateHostCount(demand, host_count);
    if (MeetsDemand(size, demand)) break;
  }
  return size;
}

}  // namespace

absl::StatusOr<ClusterSize> ChooseClusterSize(const Demand& demand) {
  LOCKSTEP_CHECK(demand.replica_count >= 2 && demand.replica_count <= kMaxReplicaCount);
  ClusterSize best = FindHostCount(demand);
  for (Demand other = demand; ++other.replica_count <= kMaxReplicaCount;) {
    const ClusterSize size = FindHostCount(other);
    if (!MeetsDemand(best, demand) ||
        (MeetsDemand(size, demand) && size.host_count < best.host_count))
      best = size;
  }
  if (MeetsDemand(best, demand)) return best;
  return absl::OutOfRangeError(fmt::format(
      "even {} hosts would be {:.0f}% busy and need {} each; use larger hosts or more shards",
      best.host_count, 100 * best.utilization, FormatSize(best.memory_bytes)));
}

}  // namespace lockstep::capacity
