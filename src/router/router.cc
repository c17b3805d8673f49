#include "router/router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "common/process.h"
#include "net/listener/memory_budget.h"
#include "net/socket.h"
#include "router/api/http_api.h"
#include "router/api/id_hash_lookup.h"

namespace lockstep::router {
namespace {

constexpr Duration kDrainTimeout = std::chrono::seconds(10);
// Of one attempt to register. It outlasts kMaxReplicaLag, and delays the process's other reports.
constexpr absl::Duration kVisiblePointTimeout = absl::Milliseconds(200);
constexpr absl::Duration kCancellationPollInterval = absl::Milliseconds(20);

absl::Status CheckLogStatus(const change_log::FollowerStatus& status) {
  if (status.CanAnswer()) return absl::OkStatus();
  return absl::UnavailableError(
      status.is_diverged
          ? "the router holds entries that the change log has lost; run `lockstep restore`"
          : "the router has not caught up with the change log of the leader, the store or a node");
}

}  // namespace

Router::Router(const RouterOptions& options, cluster::Runtime& runtime, bool trims_blob_cache)
    : options_(options),
      runtime_(runtime),
      routes_source_(runtime.GetBlobCache(), trims_blob_cache, [this] { NotifyRoutesChange(); }),
      write_forwarder_(std::make_unique<WriteForwarder>(
          runtime.GetServerOptions(),
          [this] {
            const RoutesPointer routes = routes_source_.GetSnapshot().routes;
            return routes != nullptr ? routes->table->leader_address() : "";
          },
          [this](std::weak_ptr<PositionWatch> watch) {
            workers_.front()->WatchPosition(std::move(watch));
          },
          [this](TimePoint deadline, const std::function<bool()>& is_cancelled,
                 v1::WriteRequest& request) {
            const RoutesPointer routes = routes_source_.GetSnapshot().routes;
            if (routes == nullptr) return;
            MarkIdHashes(*routes->table, std::bind_front(&Router::SubmitHttpCall, this), deadline,
                         is_cancelled, request);
          })) {}

absl::Status Router::StartWorkers() {
  NodeConnectionOptions connections = {
      .own_peer_address = runtime_.GetPeerAddress(),
      .fetch_table = std::bind_front(&cluster::Runtime::CatchUpFromPeer, &runtime_)};
  LOCKSTEP_ASSIGN_OR_RETURN(connections.connection.tls_context,
                            MakeClientTlsContext(runtime_.GetServerOptions().security));
  EngineOptions engine = options_.engine;
  engine.max_reply_bytes =
      std::min(engine.max_reply_bytes,
               MemoryBudget::GetProcessBudget().GetLimitBytes() / 2 / options_.thread_count);
  for (size_t index = 0; index < options_.thread_count; ++index) {
    engine.seed = std::random_device()();
    workers_.push_back(std::make_unique<Worker>(engine, connections, routes_source_,
                                                reporter_.MakeObserver(index)));
  }
  for (size_t index = 0; index < workers_.size(); ++index) {
    std::vector<Worker*> siblings;
    for (size_t offset = 1; offset < workers_.size(); ++offset) {
      siblings.push_back(workers_[(index + offset) % workers_.size()].get());
    }
    workers_[index]->SetSiblings(std::move(siblings));
  }
  return absl::OkStatus();
}

absl::Status Router::StartServing() {
  const ServerOptions& server = runtime_.GetServerOptions();
  if (runtime_.GetMember().IsInitialized()) routes_source_.FollowEmptyTable();
  LOCKSTEP_ASSIGN_OR_RETURN(
      grpc_api_, GrpcApi::Start(server.GetListenAddress(server.grpc_port), server.security,
                                routes_source_, *bulk_runner_, *write_forwarder_, workers_));
  StartReports();
  spdlog::info("router {:?} serves gRPC on port {} with {} threads", server.name,
               grpc_api_->GetPort(), workers_.size());
  return absl::OkStatus();
}

std::vector<HttpRoute> Router::ListHttpRoutes() {
  return MakeApiRoutes({.submit_call = [this](SearchCall call) { SubmitHttpCall(std::move(call)); },
                        .get_epoch = [this] { return routes_source_.GetEpochInfo(); },
                        .bulk_runner = *bulk_runner_,
                        .write_forwarder = *write_forwarder_},
                       runtime_.GetServerOptions().security.search_token);
}

void Router::AnnounceStop() {
  is_stopping_ = true;
  reporter_.AnnounceStop();
  grpc_api_->ReportNotServing();
}

void Router::DrainQueries() { grpc_api_->DrainCalls(kDrainTimeout); }

void Router::StopServing() {
  report_thread_ = {};
  for (const std::unique_ptr<Worker>& worker : workers_) worker->StopLoop();
  grpc_api_.reset();
  bulk_runner_.reset();
  write_forwarder_.reset();
}

void Router::AdoptTable(const cluster::TablePointer& table) {
  routes_source_.FollowTable(table);
  options_.engine.shared_pins->RetainVersions(*table);
}

bool Router::AdoptVisiblePoint(const internal::LogPoint& point) {
  SharedPins& pins = *options_.engine.shared_pins;
  // While its replicas are behind, the router answers without a lease instead of failing queries.
  if (pins.OfferVisiblePoint(point, Clock::now())) {
    const auto watch = std::make_shared<PositionWatch>(point.position(), /*is_lower_bound=*/false);
    workers_.front()->WatchPosition(watch);
    if (!watch->visibility.WaitForNotificationWithTimeout(kVisiblePointTimeout)) return false;
  }
  pins.AdoptOfferedPoint();
  return true;
}

void Router::AdoptBlocklist(const cluster::BlocklistPointer& blocklist) {
  routes_source_.SetBlocklist(blocklist);
}

void Router::UpdateLogStatus(const change_log::FollowerStatusPointer& status) {
  options_.engine.shared_pins->SetLogStatus(status);
  routes_source_.SetLogHealth(CheckLogStatus(*status));
}

absl::Status Router::WaitUntilVisible(const internal::WaitUntilVisibleRequest& request,
                                      const std::function<bool()>& is_cancelled) {
  const auto watch = std::make_shared<PositionWatch>();
  watch->position = request.log_position();
  workers_.front()->WatchPosition(watch);
  while (!watch->visibility.WaitForNotificationWithTimeout(kCancellationPollInterval)) {
    if (is_cancelled()) {
      return absl::DeadlineExceededError(
          fmt::format("the replicas that router {:?} uses have not applied log position {}",
                      runtime_.GetServerOptions().name, request.log_position()));
    }
  }
  return absl::OkStatus();
}

absl::Status Router::CheckReadiness() const {
  if (is_stopping_) return absl::UnavailableError("the router is stopping");
  LOCKSTEP_RETURN_IF_ERROR(routes_source_.CheckReadiness());
  // With one node, it can answer requests that have allow_partial. If all nodes are down, no other
  // router can do better, and routers may start before the nodes.
  const cluster::TablePointer table = routes_source_.GetSnapshot().routes->table;
  if (!table->active_versions().empty() && !reporter_.HasReachableNode() &&
      !std::ranges::all_of(table->nodes(), &internal::NodeEntry::suspect)) {
    return absl::UnavailableError("the router has no connection to any node");
  }
  return reporter_.HasReachableNode() ? CheckStartPosition() : absl::OkStatus();
}

absl::Status Router::CheckStartPosition() const {
  const absl::MutexLock lock(&start_watch_mutex_);
  if (start_watch_ == nullptr) {
    const SharedPins& pins = *options_.engine.shared_pins;
    const uint64_t position = pins.GetVisiblePosition();
    // If a restore has lost the entry, the visible position falls, and the nodes never reach it.
    if (position > pins.GetLogStatus()->history.end().position()) {
      return absl::UnavailableError(
          fmt::format("the router has not read log position {}, which is visible", position));
    }
    start_watch_ = std::make_shared<PositionWatch>(position);
    workers_.front()->WatchPosition(start_watch_);
    // Spares a router that is not behind a second probe.
    start_watch_->visibility.WaitForNotificationWithTimeout(kCancellationPollInterval);
  }
  if (start_watch_->visibility.HasBeenNotified()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("the nodes have not applied log position {}, at which the router started",
                  start_watch_->position));
}

void Router::StartReports() {
  const ServerOptions& server = runtime_.GetServerOptions();
  internal::RouterReport identity;
  identity.set_name(server.name);
  identity.set_grpc_address(server.GetAdvertisedAddress(grpc_api_->GetPort()));
  identity.set_peer_address(runtime_.GetPeerAddress());
  report_thread_ = std::jthread([this, identity](const std::stop_token& stop_token) {
    SetThreadName("report");
    reporter_.PublishReports(identity, routes_source_, runtime_.GetMember(), stop_token);
  });
}

void Router::SubmitHttpCall(SearchCall call) {
  workers_[started_http_count_++ % workers_.size()]->SubmitCall(std::move(call));
}

void Router::NotifyRoutesChange() {
  for (const std::unique_ptr<Worker>& worker : workers_) worker->NotifyRoutesChange();
  reporter_.NotifyChange();
}

absl::Status RunRouter(const ServerOptions& server, uint16_t peer_port,
                       const RouterOptions& options, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto runtime,
                            cluster::Runtime::Open({.server = server,
                                                    .peer_port = peer_port,
                                                    .has_router = true,
                                                    .http_thread_count = options.thread_count,
                                                    .drain_delay = options.drain_delay}));
  Router router(options, *runtime, /*trims_blob_cache=*/true);
  LOCKSTEP_RETURN_IF_ERROR(router.StartWorkers());
  return runtime->RunRoles({&router}, stop_token);
}

}  // namespace lockstep::router
