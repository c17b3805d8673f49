#pragma once

#include <memory>
#include <string>

#include "net/grpc_server/health_service.h"
#include "router/api/bulk_call_runner.h"
#include "router/routes_source.h"
#include "router/worker.h"

namespace lockstep::router {

// SearchService, health checking and reflection for the connections of one worker. Used on that
// worker's thread only.
class GrpcServices {
 public:
  // The references must stay valid until the worker has stopped.
  GrpcServices(Worker& worker, const RoutesSource& routes_source, const BulkCallRunner& bulk_runner,
               const std::string& token);

  const std::shared_ptr<const rpc::MethodTable>& GetMethods() const { return methods_; }
  Worker& GetWorker() const { return worker_; }

  // Sends what has changed to the calls of WatchEpoch and of the health service's Watch.
  void NotifyWatchers();
  void ReportNotServing();
  // Also ends all watches.
  void StartDraining();

 private:
  absl::Status StartSearch(bool is_batch, const rpc::Request& request);
  void StartBulkSearch(SearchCall call, const rpc::Request& request) const;
  absl::Status AnswerGetEpoch(const rpc::Request& request) const;
  absl::Status WatchEpoch(const rpc::Request& request);
  bool IsServing() const { return !is_stopping_ && routes_source_.GetRevision() > 0; }

  Worker& worker_;
  const RoutesSource& routes_source_;
  const BulkCallRunner& bulk_runner_;
  std::shared_ptr<const rpc::MethodTable> methods_;
  rpc::HealthService health_;
  rpc::WatcherList epoch_watchers_;
  bool is_stopping_ = false;
};

}  // namespace lockstep::router
