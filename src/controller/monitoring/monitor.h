#pragma once

#include <grpcpp/server_context.h>

#include "controller/monitoring/command_log.h"
#include "controller/monitoring/dependency_monitor.h"
#include "controller/monitoring/diagnostic_client.h"
#include "controller/monitoring/recall_monitor.h"
#include "net/grpc_server/blocking_server.h"

namespace lockstep::controller {

struct MonitorOptions {
  Duration store_check_interval = std::chrono::seconds(30);
  // See RecallMonitor.
  double live_recall_cpu_share = 0.02;
};

// What a controller observes for operators. None of it affects a decision. Thread-safe.
class Monitor {
 public:
  // The references must outlive the monitor.
  Monitor(const ServerOptions& server, const MonitorOptions& options, const Leader& leader,
          store::Store& store);

  CommandLog& GetCommandLog() { return command_log_; }
  DiagnosticClient& GetDiagnosticClient() { return client_; }
  DependencyMonitor& GetDependencies() { return dependencies_; }

  // Completes the status of `table`.
  void AddToStatus(v1::ClusterStatus& status) const;
  // Appends the problems of etcd and the store to the error of a controller that does not lead.
  absl::Status ExplainError(const absl::Status& error) const;

  // The methods of admin.proto. They block.
  absl::Status ListQueries(const v1::ListQueriesRequest& request, v1::BatchSearchRequest& response);
  absl::Status SearchExactly(const rpc::BlockingCall& call, const v1::BatchSearchRequest& batch,
                             v1::BatchSearchResponse& response);
  absl::Status ListMissingVectors(const v1::ListMissingVectorsRequest& request,
                                  v1::ListMissingVectorsResponse& response);

 private:
  absl::Status ListLiveQueries(const Reports& reports, uint32_t max_count,
                               v1::BatchSearchRequest& response);

  const Leader& leader_;
  store::Store& store_;
  CommandLog command_log_;
  DependencyMonitor dependencies_;
  DiagnosticClient client_;
  RecallMonitor recall_;
};

}  // namespace lockstep::controller
