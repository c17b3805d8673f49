// Derives the size of a cluster of servers from the cost of a query. See docs/operations/sizing.md.

#pragma once

#include <cstdint>

#include "common/status.h"
#include "common/time.h"

namespace lockstep::capacity {

// The controller's limit.
inline constexpr uint32_t kMaxReplicaCount = 16;

struct Demand {
  double peak_qps = 0;
  // CPU time to plan and search one query over all shards, on one host, and for each further host.
  Duration search_time{};
  Duration sub_query_time{};
  // CPU time for the network, the protocol and merging, on each host that a query reaches.
  Duration overhead_per_host = std::chrono::microseconds(100);
  uint64_t version_size_bytes = 0;
  uint32_t shard_count = 48;
  uint32_t replica_count = 3;
  uint32_t cores_per_host = 16;
  uint64_t max_host_memory_bytes = uint64_t{64} << 30;
  // With one host down. The rest absorbs bursts and the loads of a rollout.
  double max_utilization = 0.6;
};

struct ClusterSize {
  uint32_t host_count = 0;
  uint32_t replica_count = 0;
  uint32_t hosts_per_query = 0;
  // Of a query on all of those hosts.
  Duration search_time{};
  double busy_core_count = 0;
  // At the peak, with one host down.
  double utilization = 0;
  // Per host.
  uint64_t index_memory_limit_bytes = 0;
  uint64_t memory_bytes = 0;
};

// Returns the fewest hosts that carry the peak and complete a rollout while one of them is down.
// It raises the replica count where that saves hosts. Fails with OUT_OF_RANGE if no number of hosts
// does.
absl::StatusOr<ClusterSize> ChooseClusterSize(const Demand& demand);

}  // namespace lockstep::capacity
