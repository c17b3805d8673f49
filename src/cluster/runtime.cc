#include "cluster/runtime.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "change_log/history.h"
#include "cluster/membership/table_file.h"
#include "common/process.h"
#include "net/acceptor.h"
#include "store/directory_store.h"

namespace lockstep::cluster {
namespace {

constexpr Duration kPeerCallGracePeriod = std::chrono::milliseconds(100);
constexpr Duration kHttpDrainTimeout = std::chrono::seconds(10);

// See Runtime::ChooseQueryPort.
uint16_t ChoosePort(const ServerOptions& server, uint16_t configured_port,
                    const std::string& (internal::NodeEntry::*get_address)() const) {
  if (configured_port != 0) return configured_port;
  const internal::RoutingTable table =
      LoadSavedTable(server.data_directory).value_or(internal::RoutingTable());
  const internal::NodeEntry* node = FindNode(table, server.name);
  if (node == nullptr) return 0;
  const uint16_t port = ParseAddress((node->*get_address)()).value_or(Address()).port;
  boost::asio::io_context context;
  return Acceptor::Open(context, server.GetListenAddress(port)).ok() ? port : 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Runtime>> Runtime::Open(RuntimeOptions options) {
  LOCKSTEP_ASSIGN_OR_RETURN(File lock, LockDirectory(options.server.data_directory));
  LOCKSTEP_ASSIGN_OR_RETURN(auto store, store::OpenStore(options.server.store_uri));
  std::unique_ptr<Runtime> runtime(
      new Runtime(std::move(options), std::move(lock), std::move(store)));
  const ServerOptions& server = runtime->GetServerOptions();
  const uint16_t peer_port =
      ChoosePort(server, runtime->options_.peer_port, &internal::NodeEntry::grpc_address);
  LOCKSTEP_ASSIGN_OR_RETURN(
      runtime->peer_server_,
      StartGrpcServer(server.GetListenAddress(peer_port), server.security, Audience::kCluster,
                      [&](grpc::ServerBuilder& builder) {
                        builder.RegisterService(&runtime->peer_service_);
                        builder.RegisterService(&runtime->diagnostic_service_);
                        builder.RegisterService(&runtime->log_service_);
                        builder.RegisterService(&runtime->rejoin_service_);
                      }));
  return runtime;
}

Runtime::Runtime(RuntimeOptions options, File directory_lock, std::unique_ptr<store::Store> store)
    : options_(std::move(options)),
      directory_lock_(std::move(directory_lock)),
      store_(std::move(store)),
      blob_cache_(options_.server.data_directory / "blobs", *store_, options_.server.security),
      local_store_(store::OpenDirectoryStore(options_.server.data_directory / "log")),
      peer_service_([this] { return has_joined_ ? GetTable() : nullptr; }, blob_cache_,
                    std::bind_front(&Runtime::PaceUpload, this)) {}

Runtime::~Runtime() { StopPeerService(); }

absl::Status Runtime::RunRoles(std::vector<Role*> roles, const std::stop_token& stop_token) {
  roles_ = std::move(roles);
  StartLogFollower();
  absl::Status status = StartRoles();
  if (status.ok()) {
    WaitForStop(stop_token);
    spdlog::info("draining the queries in flight");
    for (Role* role : roles_) role->AnnounceStop();
    if (!WasInterrupted()) SleepFor(options_.drain_delay, {});
    const TimePoint deadline = Clock::now() + kHttpDrainTimeout;
    for (Role* role : roles_) role->DrainQueries();
    http_server_->DrainCalls(deadline);
  }
  store_->BeginShutdown();
  http_server_.reset();
  StopPeerService();
  GetLogFollower().StopFollowing();
  log_dispatcher_->StopDispatching();
  for (Role* role : roles_) role->StopServing();
  rejoin_gate_.Stop();
  {
    const absl::MutexLock lock(&mutex_);
    has_joined_ = false;
  }
  // The lease ends only now that no query can start.
  member_.reset();
  return status;
}

void Runtime::StartLogFollower() {
  const ServerOptions& server = options_.server;
  log_dispatcher_.emplace(std::vector<LogConsumer*>(roles_.begin(), roles_.end()));
  // The follower's first call of a role may ask for the follower.
  const absl::MutexLock lock(&log_mutex_);
  log_follower_ = change_log::LogFollower::Start({.scheduler = GetThreadScheduler(),
                                                  .store = *store_,
                                                  .local_store = *local_store_,
                                                  .cluster_name = server.cluster_name,
                                                  .node_name = HasNode() ? server.name : "",
                                                  .connect =
                                                      [&](const std::string& address) {
                                                        return change_log::ConnectLogSource(
                                                            address, server.security);
                                                      }},
                                                 *log_dispatcher_);
}

change_log::LogFollower& Runtime::GetLogFollower() const {
  const absl::MutexLock lock(&log_mutex_);
  return *log_follower_;
}

absl::StatusOr<std::shared_ptr<change_log::LogSource>> Runtime::GetLogSource() const {
  const absl::MutexLock lock(&log_mutex_);
  if (log_follower_ == nullptr) return absl::UnavailableError("the process is starting");
  return log_follower_;
}

absl::Status Runtime::StartRoles() {
  const ServerOptions& server = options_.server;
  // A peer that returns after a restore may have a higher epoch from the entries that were lost.
  // The first table has the addresses of the log's sources, so the follower checks that one.
  const auto is_of_own_log = [this](const internal::RoutingTable& table) {
    return GetTable()->number() == 0 ||
           change_log::ContainsPoint(GetLogFollower().GetStatus()->history, table.log_point());
  };
  const auto adopt_visible_point = [this](const internal::LogPoint& point) {
    return std::ranges::all_of(roles_, [&](Role* role) { return role->AdoptVisiblePoint(point); });
  };
  LOCKSTEP_ASSIGN_OR_RETURN(member_,
                            Member::Start({.server = server,
                                           .is_router = options_.has_router,
                                           .on_table = std::bind_front(&Runtime::AdoptTable, this),
                                           .adopt_visible_point = adopt_visible_point,
                                           .is_server = options_.is_server,
                                           .accepts_peer_table = is_of_own_log}));
  has_joined_ = true;
  {
    const absl::MutexLock lock(&mutex_);
    // The member passes no table before it has one.
    rejoin_gate_.OfferTable(table_);
  }
  rejoin_gate_.Start(*member_, GetPeerAddress());
  std::vector<HttpRoute> routes;
  for (Role* role : roles_) {
    LOCKSTEP_RETURN_IF_ERROR(role->StartServing());
    std::ranges::move(role->ListHttpRoutes(), std::back_inserter(routes));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      http_server_, HttpServer::Start({.address = server.GetListenAddress(server.http_port),
                                       .security = server.security,
                                       .routes = std::move(routes),
                                       .check_readiness = [this] { return CheckReadiness(); },
                                       .thread_count = options_.http_thread_count}));
  spdlog::info("{:?} serves HTTP on port {}", server.name, http_server_->GetPort());
  return absl::OkStatus();
}

std::string Runtime::GetPeerAddress() const {
  return options_.server.GetAdvertisedAddress(peer_server_.port);
}

uint16_t Runtime::ChooseQueryPort(uint16_t configured_port) const {
  return ChoosePort(options_.server, configured_port, &internal::NodeEntry::query_address);
}

void Runtime::CatchUpFromPeer(const std::string& peer_address) {
  if (has_joined_) member_->CatchUpFromPeer(peer_address);
}

void Runtime::AdoptTable(const TablePointer& table) {
  {
    const absl::MutexLock lock(&mutex_);
    table_ = table;
    rejoin_gate_.OfferTable(table);
  }
  for (Role* role : roles_) role->AdoptTable(table);
}

void Runtime::FollowTable(const TablePointer& table, uint64_t required_position) {
  GetLogFollower().RequirePosition(required_position);
  GetLogFollower().FollowTable(table);
}

absl::StatusOr<uint64_t> Runtime::RecordRestart(const internal::RestartedNode& node) {
  if (!HasNode() || !has_joined_ || !GetLogFollower().GetStatus()->CanAnswer()) {
    return absl::UnavailableError("no takedown waits for this process");
  }
  LOCKSTEP_RETURN_IF_ERROR(rejoin_gate_.RecordRestart(node));
  // In this order, each report that confirms a later takedown names `node`.
  return GetLogFollower().GetStatus()->history.end().position();
}

TablePointer Runtime::GetTable() const {
  const absl::MutexLock lock(&mutex_);
  return table_;
}

void Runtime::PaceUpload(size_t chunk_bytes) {
  if (!has_joined_) return;
  for (Role* role : roles_) role->PaceUpload(chunk_bytes);
}

absl::Status Runtime::CheckReadiness() const {
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterConflict(*GetTable()));
  LOCKSTEP_RETURN_IF_ERROR(rejoin_gate_.CheckOpen());
  for (const Role* role : roles_) LOCKSTEP_RETURN_IF_ERROR(role->CheckReadiness());
  return absl::OkStatus();
}

std::vector<DiagnosticHandler*> Runtime::ListDiagnosticHandlers() const {
  if (!has_joined_) return {};
  return {roles_.begin(), roles_.end()};
}

void Runtime::StopPeerService() {
  if (const auto server = std::move(peer_server_.server)) {
    StopGrpcServer(*server, kPeerCallGracePeriod);
  }
}

}  // namespace lockstep::cluster
