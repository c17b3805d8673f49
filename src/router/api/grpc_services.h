#pragma once

#include <memory>
#include <string>

#include "net/grpc_server/health_service.h"
#include "router/api/bulk_call_runner.h"
#include "router/api/write_forwarder.h"
#include "router/routes_source.h"
#include "router/worker.h"

namespace lockstep::router {

// The services of GrpcApi for the connections of one worker. Used on that worker's thread only.
class GrpcServices {
 public:
  // The references must stay valid until the worker has stopped. `on_unready_search` is called
  // for each search that fails because the router is not ready.
  GrpcServices(Worker& worker, const RoutesSource& routes_source, const BulkCallRunner& bulk_runner,
               WriteForwarder& write_forwarder, const std::string& token,
               std::function<void()> on_unready_search);

  const std::shared_ptr<const rpc::MethodTable>& GetMethods() const { return methods_; }
  Worker& GetWorker() const { return worker_; }

  // Sends what has changed to the calls of WatchEpoch and of the health service's Watch.
  void NotifyWatchers();
  void ReportNotServing();
  // Also ends all watches.
  void StartDraining();

 private:
  absl::Status CheckReadiness() const;
  absl::Status StartGetItems(const rpc::Request& request) const;
  absl::Status StartSearch(bool is_batch, const rpc::Request& request);
  void StartBulkSearch(SearchCall call, const rpc::Request& request) const;
  absl::Status StartWrite(const rpc::Request& request) const;
  absl::Status AnswerGetEpoch(const rpc::Request& request) const;
  absl::Status WatchEpoch(const rpc::Request& request);

  Worker& worker_;
  const RoutesSource& routes_source_;
  const BulkCallRunner& bulk_runner_;
  WriteForwarder& write_forwarder_;
  const std::function<void()> on_unready_search_;
  std::shared_ptr<const rpc::MethodTable> methods_;
  rpc::HealthService health_;
  rpc::WatcherList epoch_watchers_;
  // As of the last NotifyWatchers.
  bool is_ready_ = false;
  bool is_stopping_ = false;
};

}  // namespace lockstep::router
