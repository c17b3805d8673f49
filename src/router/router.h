// The router role: it scatters each query over the nodes, and forwards writes to the leader.

#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <thread>
#include <vector>

#include "cluster/runtime.h"
#include "router/api/grpc_api.h"
#include "router/core/options.h"
#include "router/reporter.h"
#include "router/routes_source.h"
#include "router/worker.h"

namespace lockstep::router {

struct RouterOptions {
  uint32_t thread_count = 1;
  EngineOptions engine;
  // After SIGTERM, the ports stay open this long while health checks fail.
  Duration drain_delay = std::chrono::seconds(5);
};

// Owns the parts of a router, and starts and stops them in order.
class Router final : public cluster::Role {
 public:
  // `runtime` outlives the router. Only one role of a process may trim its blob cache.
  Router(const RouterOptions& options, cluster::Runtime& runtime, bool trims_blob_cache);
  ~Router() override { StopServing(); }

  // Must precede Runtime::RunRoles.
  absl::Status StartWorkers();
  std::span<const std::unique_ptr<Worker>> GetWorkers() const { return workers_; }

  absl::Status StartServing() override;
  std::vector<HttpRoute> ListHttpRoutes() override;
  void AnnounceStop() override;
  void DrainQueries() override;
  void StopServing() override;
  void AdoptTable(const cluster::TablePointer& table) override;
  bool AdoptVisiblePoint(const internal::LogPoint& point) override;
  void AdoptBlocklist(const cluster::BlocklistPointer& blocklist) override;
  void UpdateLogStatus(const change_log::FollowerStatusPointer& status) override;
  absl::Status WaitUntilVisible(const internal::WaitUntilVisibleRequest& request,
                                const std::function<bool()>& is_cancelled) override;
  absl::Status CheckReadiness() const override;
  absl::Status ListQuerySamples(const internal::ListQuerySamplesRequest& request,
                                internal::ListQuerySamplesResponse& response) override {
    reporter_.GetQueryMonitor().ListSamples(request, response);
    return absl::OkStatus();
  }

 private:
  // Fails until the nodes have the position below which a new router answers nothing.
  absl::Status CheckStartPosition() const;
  void StartReports();
  void SubmitHttpCall(SearchCall call);
  void NotifyRoutesChange();

  const RouterOptions options_;
  cluster::Runtime& runtime_;
  Reporter reporter_{options_.thread_count, *options_.engine.shared_pins};
  std::vector<std::unique_ptr<Worker>> workers_;
  // Declared after `workers_`, because its threads notify them.
  RoutesSource routes_source_;
  // These two are shared by the gRPC and the HTTP API.
  std::unique_ptr<BulkCallRunner> bulk_runner_ = std::make_unique<BulkCallRunner>();
  std::unique_ptr<WriteForwarder> write_forwarder_;
  std::unique_ptr<GrpcApi> grpc_api_;
  mutable absl::Mutex start_watch_mutex_;
  mutable std::shared_ptr<PositionWatch> start_watch_ ABSL_GUARDED_BY(start_watch_mutex_);
  std::atomic<uint64_t> started_http_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::jthread report_thread_;
};

// Serves until `stop_token` is stopped, then finishes the calls in flight.
absl::Status RunRouter(const ServerOptions& server, uint16_t peer_port,
                       const RouterOptions& options, const std::stop_token& stop_token);

}  // namespace lockstep::router
