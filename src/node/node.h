// The node role: it holds the replicas that the routing table assigns to it, and searches them.

#pragma once

#include <cstdint>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "cluster/runtime.h"
#include "node/replicas/replica_stager.h"
#include "node/serving/query_server.h"

namespace lockstep::node {

struct NodeOptions {
  std::string zone = "default";
  uint16_t query_port = 0;
  uint64_t index_memory_limit_bytes = 0;
  uint32_t thread_count = 1;
  // See StagingPacer.
  uint64_t staging_bytes_per_second = StagingPacer::kRateByThreadCount;
  double staging_cpu_share = 0.1;
  // See PagePool.
  uint64_t release_bytes_per_second = kDefaultReleaseRate;
  WarmUpOptions warm_up;
  // Serves POST /v1/faults. Off because the route can slow the node down at will; turn it on for
  // tests and drills. See journal/warm-gate.md for what it is used to show.
  bool enable_fault_injection = false;
};

class Node : public cluster::Role {
 public:
  // `runtime` outlives the node.
  static std::unique_ptr<Node> Create(const NodeOptions& options, cluster::Runtime& runtime);

  // Must precede Runtime::RunRoles. See QueryServerOptions for `shared_contexts`. The result is
  // valid until StopServing.
  virtual absl::StatusOr<QueryServer*> StartQueryServer(
      std::vector<boost::asio::io_context*> shared_contexts) = 0;
};

// Serves until `stop_token` is stopped, and then drains. Fails only during start-up.
absl::Status RunNode(const ServerOptions& server, const NodeOptions& options,
                     const std::stop_token& stop_token);

}  // namespace lockstep::node
