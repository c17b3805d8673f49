#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "net/acceptor.h"
#include "net/address.h"
#include "net/security.h"
#include "node/serving/query_loop.h"

namespace lockstep::node {

struct QueryServerOptions {
  Address address;
  Security security;
  uint32_t thread_count = 1;
  NewerTableCallback on_newer_table;
  // The event loops of this process's router, which stop before the server is destroyed. If there
  // are none, the server starts `thread_count` loops.
  std::vector<boost::asio::io_context*> shared_contexts;
};

// Serves the protocol of frames.proto from the current replica snapshot, from Start until
// destruction. Thread-safe.
class QueryServer {
 public:
  // `snapshot_holder`, `faults` and `statistics` outlive the server.
  static absl::StatusOr<std::unique_ptr<QueryServer>> Start(const QueryServerOptions& options,
                                                            ReplicaSnapshotHolder& snapshot_holder,
                                                            const FaultInjector& faults,
                                                            QueryStatistics& statistics);
  ~QueryServer();

  uint16_t GetPort() const { return port_; }
  ScanTotals GetScanTotals() { return scheduler_->GetTotals(); }

  // `loop_index` is an index into QueryServerOptions::shared_contexts.
  query::LocalNode& GetLocalNode(size_t loop_index) { return *loops_.at(loop_index); }

  // Tells the routers that the node is stopping. It keeps answering.
  void AnnounceStopping();
  // Waits until the routers send no more sub-queries and all received ones have finished, or until
  // `timeout` passes.
  void DrainQueries(Duration timeout);

 private:
  QueryServer(ReplicaSnapshotHolder& snapshot_holder, QueryStatistics& statistics)
      : snapshot_holder_(snapshot_holder), statistics_(statistics) {}

  void StartAccepting();
  void RouteFinishedTasks(std::vector<TaskPointer> tasks);
  size_t CountConnections() const;

  ReplicaSnapshotHolder& snapshot_holder_;
  QueryStatistics& statistics_;
  uint16_t port_ = 0;
  std::vector<std::unique_ptr<QueryLoop>> loops_;
  std::optional<SearchScheduler> scheduler_;
  std::unique_ptr<Acceptor> acceptor_;
  // For the connection that is being accepted.
  QueryLoop* chosen_loop_ = nullptr;
};

}  // namespace lockstep::node
