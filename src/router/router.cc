#include "router/router.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <random>

#include "cluster/keys.h"
#include "cluster/member.h"
#include "cluster/peer_service.h"
#include "common/file.h"
#include "common/process.h"
#include "net/grpc.h"
#include "net/socket.h"
#include "router/api/grpc_api.h"
#include "router/api/http_api.h"
#include "router/reporter.h"
#include "store/store.h"

namespace lockstep::router {
namespace {

constexpr Duration kDrainTimeout = std::chrono::seconds(10);
// Longer than the HTTP server needs to write a response that is ready.
constexpr Duration kHttpQuietPeriod = std::chrono::milliseconds(100);

// Owns the parts of a router process, and starts and stops them in order.
class Router {
 public:
  Router(const RouterOptions& options, store::Store& store)
      : options_(options),
        cache_(options.server.data_directory / "blobs", store, options.server.security),
        routes_source_(std::in_place, cache_, [this] { NotifyRoutesChange(); }),
        peer_service_([this] { return GetTable(); }, cache_) {}

  ~Router() {
    report_thread_ = {};
    http_server_.reset();
    if (peer_server_.server != nullptr) StopGrpcServer(*peer_server_.server, Duration::zero());
    for (const std::unique_ptr<Worker>& worker : workers_) worker->StopLoop();
    grpc_api_.reset();
    // The lease ends only now that no query can start.
    member_.reset();
    routes_source_.reset();
  }

  absl::Status StartServing() {
    const ServerOptions& server = options_.server;
    LOCKSTEP_ASSIGN_OR_RETURN(
        peer_server_, StartGrpcServer(server.GetListenAddress(options_.peer_port), server.security,
                                      Audience::kCluster, [this](grpc::ServerBuilder& builder) {
                                        builder.RegisterService(&peer_service_);
                                      }));
    LOCKSTEP_RETURN_IF_ERROR(StartWorkers());
    LOCKSTEP_ASSIGN_OR_RETURN(
        member_, cluster::Member::Start({server, true, [this](auto table) {
                                           routes_source_->FollowTable(std::move(table));
                                         }}));
    has_member_ = true;
    if (member_->IsInitialized()) routes_source_->FollowEmptyTable();
    LOCKSTEP_ASSIGN_OR_RETURN(
        grpc_api_, GrpcApi::Start(server.GetListenAddress(server.grpc_port), server.security,
                                  *routes_source_, workers_));
    LOCKSTEP_RETURN_IF_ERROR(StartHttpServer());
    StartReports();
    spdlog::info("router {:?} serves gRPC on port {} and HTTP on port {} with {} threads",
                 server.name, grpc_api_->GetPort(), http_server_->GetPort(), workers_.size());
    return absl::OkStatus();
  }

  // HTTP requests are answered throughout, while /readyz tells load balancers to leave.
  void DrainCalls() {
    is_stopping_ = true;
    const TimePoint deadline = Clock::now() + kDrainTimeout;
    grpc_api_->DrainCalls(kDrainTimeout);
    uint64_t finished_count = 0;
    do {
      finished_count = finished_http_count_;
      std::this_thread::sleep_for(kHttpQuietPeriod);
    } while (started_http_count_ != finished_count && Clock::now() < deadline);
  }

 private:
  absl::Status StartWorkers() {
    NodeConnectionOptions connections = {
        .own_peer_address = options_.server.GetAdvertisedAddress(peer_server_.port),
        .fetch_table = [this](const std::string& address) {
          if (has_member_) member_->CatchUpFromPeer(address);
        }};
    LOCKSTEP_ASSIGN_OR_RETURN(connections.connection.tls_context,
                              MakeClientTlsContext(options_.server.security));
    EngineOptions engine = options_.engine;
    for (size_t index = 0; index < options_.thread_count; ++index) {
      engine.seed = std::random_device()();
      workers_.push_back(std::make_unique<Worker>(engine, connections, *routes_source_,
                                                  reporter_.MakeObserver(index)));
    }
    return absl::OkStatus();
  }

  absl::Status StartHttpServer() {
    const HttpApiBackend backend = {
        .submit_call = [this](SearchCall call) { SubmitHttpCall(std::move(call)); },
        .get_epoch = [this] { return routes_source_->GetEpochInfo(); }};
    const ServerOptions& server = options_.server;
    LOCKSTEP_ASSIGN_OR_RETURN(
        http_server_,
        HttpServer::Start({.address = server.GetListenAddress(server.http_port),
                           .security = server.security,
                           .routes = MakeApiRoutes(backend, server.security.search_token),
                           .check_readiness = [this] { return CheckReadiness(); },
                           .thread_count = options_.thread_count}));
    return absl::OkStatus();
  }

  void StartReports() {
    internal::RouterReport identity;
    identity.set_name(options_.server.name);
    identity.set_grpc_address(options_.server.GetAdvertisedAddress(grpc_api_->GetPort()));
    identity.set_peer_address(options_.server.GetAdvertisedAddress(peer_server_.port));
    report_thread_ = std::jthread([this, identity](const std::stop_token& stop_token) {
      SetThreadName("report");
      reporter_.PublishReports(identity, *routes_source_, *member_, stop_token);
    });
  }

  void SubmitHttpCall(SearchCall call) {
    call.on_finish = [this, on_finish = std::move(call.on_finish)](
                         const absl::Status& status, v1::BatchSearchResponse& responses) {
      on_finish(status, responses);
      ++finished_http_count_;
    };
    workers_[started_http_count_++ % workers_.size()]->SubmitCall(std::move(call));
  }

  void NotifyRoutesChange() {
    for (const std::unique_ptr<Worker>& worker : workers_) worker->NotifyRoutesChange();
    reporter_.NotifyChange();
  }

  cluster::TablePointer GetTable() const {
    const RoutesPointer routes = routes_source_->GetSnapshot().routes;
    return routes != nullptr ? routes->table : std::make_shared<const internal::RoutingTable>();
  }

  absl::Status CheckReadiness() const {
    if (is_stopping_) return absl::UnavailableError("the router is stopping");
    return routes_source_->GetEpochInfo().status();
  }

  const RouterOptions options_;
  cluster::BlobCache cache_;
  Reporter reporter_{options_.thread_count};
  std::vector<std::unique_ptr<Worker>> workers_;
  // Optional, so that its threads can be stopped before the workers are destroyed.
  std::optional<RoutesSource> routes_source_;
  cluster::PeerService peer_service_;
  GrpcServer peer_server_;
  std::unique_ptr<cluster::Member> member_;
  std::atomic<bool> has_member_ = false;
  std::unique_ptr<GrpcApi> grpc_api_;
  std::unique_ptr<HttpServer> http_server_;
  std::atomic<uint64_t> started_http_count_ = 0;
  std::atomic<uint64_t> finished_http_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::jthread report_thread_;
};

}  // namespace

absl::Status RunRouter(const RouterOptions& options, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(const File lock, LockDirectory(options.server.data_directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::unique_ptr<store::Store> store,
                            store::OpenStore(options.server.store_uri));
  Router router(options, *store);
  LOCKSTEP_RETURN_IF_ERROR(router.StartServing());
  WaitForStop(stop_token);
  spdlog::info("draining the calls in flight");
  router.DrainCalls();
  return absl::OkStatus();
}

}  // namespace lockstep::router
