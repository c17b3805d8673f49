#include "node/node.h"

#include <spdlog/spdlog.h>

#include "absl/random/random.h"
#include "cluster/blocklist_follower.h"
#include "cluster/keys.h"
#include "cluster/member.h"
#include "cluster/peer_service.h"
#include "common/units.h"
#include "net/grpc.h"
#include "net/http/http_server.h"
#include "net/json.h"
#include "node/node_reporter.h"
#include "node/replicas/replica_manager.h"
#include "node/serving/query_server.h"
#include "store/store.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 250ms;
constexpr Duration kDrainTimeout = 5s;
constexpr Duration kPeerCallGracePeriod = 100ms;

// Wires the parts of a node together. Members are declared in the order of their dependencies.
class Node {
 public:
  Node(const NodeOptions& options, store::Store& store)
      : options_(options),
        blob_cache_(options.server.data_directory / "blobs", store, options.server.security),
        pacer_(options.staging_bytes_per_second, options.staging_cpu_share, options.thread_count),
        manager_({.node_name = options.server.name,
                  .index_memory_limit_bytes = options.index_memory_limit_bytes,
                  .release_bytes_per_second = options.release_bytes_per_second,
                  .warm_up = options.warm_up},
                 blob_cache_, pacer_, faults_, catalog_),
        blocklist_follower_(blob_cache_, options.server.name,
                            std::bind_front(&ReplicaManager::SetBlocklist, &manager_)),
        peer_service_([this] { return manager_.GetTable(); }, blob_cache_,
                      std::bind_front(&Node::PaceUpload, this)) {}

  ~Node() {
    if (grpc_server_.server) StopGrpcServer(*grpc_server_.server, kPeerCallGracePeriod);
  }

  absl::Status StartServers() {
    const ServerOptions& server = options_.server;
    LOCKSTEP_ASSIGN_OR_RETURN(
        member_, cluster::Member::Start(
                     {.server = server, .on_table = std::bind_front(&Node::AdoptTable, this)}));
    LOCKSTEP_ASSIGN_OR_RETURN(
        query_server_,
        QueryServer::Start({.address = server.GetListenAddress(options_.query_port),
                            .security = server.security,
                            .thread_count = options_.thread_count,
                            .inline_time_slice = options_.inline_time_slice,
                            .on_newer_table = std::bind_front(&Node::RecordNewerTable, this)},
                           catalog_, faults_, statistics_));
    LOCKSTEP_ASSIGN_OR_RETURN(
        grpc_server_, StartGrpcServer(server.GetListenAddress(server.grpc_port), server.security,
                                      Audience::kCluster, [this](grpc::ServerBuilder& builder) {
                                        builder.RegisterService(&peer_service_);
                                      }));
    LOCKSTEP_ASSIGN_OR_RETURN(
        http_server_, HttpServer::Start({.address = server.GetListenAddress(server.http_port),
                                         .security = server.security,
                                         .routes = ListRoutes(),
                                         .check_readiness = [this] { return CheckReadiness(); }}));
    spdlog::info("node {:?} serves sub-queries on port {} with {} threads and {} for indexes",
                 server.name, query_server_->GetPort(), options_.thread_count,
                 FormatSize(options_.index_memory_limit_bytes));
    return absl::OkStatus();
  }

  void ServeUntilStopped(const std::stop_token& stop_token) {
    NodeReporter reporter(MakeIdentity(), *member_);
    TimePoint tick_time = Clock::now();
    while (!stopping_) {
      internal::NodeReport report = manager_.RunStep(tick_time, stop_token);
      stopping_ = stop_token.stop_requested();
      report.set_stopping(stopping_);
      reporter.PublishReport(std::move(report));
      if (const TimePoint now = Clock::now(); now >= tick_time) {
        tick_time = now + kTickInterval;
        pacer_.ObserveQueries(statistics_.GetTotals(), now);
        staging_rate_gauge_.Set(pacer_.GetBytesPerSecond());
        CatchUpIfBehind();
      }
    }
    spdlog::info("draining");
    query_server_->DrainQueries(kDrainTimeout);
  }

 private:
  void AdoptTable(const cluster::TablePointer& table) {
    blocklist_follower_.FollowTable(table);
    manager_.SetTable(table);
  }

  // An empty peer is idle and so fetches at its highest rate, from this node under load. The peer's
  // purpose is unknown, so it gets the rate of a repair.
  void PaceUpload(size_t chunk_bytes) {
    std::this_thread::sleep_for(pacer_.ChargeBytes(chunk_bytes, /*repair=*/true, Clock::now()));
  }

  internal::NodeReport MakeIdentity() const {
    internal::NodeReport report;
    report.set_name(options_.server.name);
    report.set_zone(options_.zone);
    report.set_incarnation(absl::Uniform<uint64_t>(absl::BitGen()));
    report.set_query_address(options_.server.GetAdvertisedAddress(query_server_->GetPort()));
    report.set_grpc_address(options_.server.GetAdvertisedAddress(grpc_server_.port));
    report.set_search_thread_count(options_.thread_count);
    return report;
  }

  std::vector<HttpRoute> ListRoutes() {
    if (!options_.enable_fault_injection) return {};
    return {{.method = "POST",
             .path = "/v1/faults",
             .token = options_.server.security.admin_token,
             .handler = [this](const std::string& body, const HttpResponder& respond) {
               internal::FaultSettings settings;
               absl::Status status = ParseJson(body, settings);
               if (status.ok()) status = faults_.ApplySettings(settings, Clock::now());
               respond(status.ok() ? HttpResponse{.body = FormatJson(settings)}
                                   : MakeErrorResponse(status));
             }}};
  }

  absl::Status CheckReadiness() const {
    if (stopping_) return absl::UnavailableError("the node is stopping");
    if (!member_->IsInitialized()) return absl::UnavailableError("the node has not reached etcd");
    if (manager_.GetTable()->has_active() && !manager_.HasCaughtUp()) {
      return absl::UnavailableError("the node is loading its replicas of the versions in use");
    }
    return absl::OkStatus();
  }

  void RecordNewerTable(uint64_t table_number, const std::string& peer_address) {
    const std::lock_guard lock(newer_table_mutex_);
    newer_table_ = {table_number, peer_address};
  }

  // Acts on what a router announced before the last tick, so that etcd has had time to deliver it.
  void CatchUpIfBehind() {
    std::unique_lock lock(newer_table_mutex_);
    const NewerTable overdue = std::exchange(awaited_table_, std::exchange(newer_table_, {}));
    lock.unlock();
    const cluster::TablePointer table = manager_.GetTable();
    if (overdue.number <= table->number()) return;
    std::vector<std::string> peers = {overdue.peer_address};
    if (overdue.peer_address.empty()) peers = cluster::ChoosePeers(*table, options_.server.name);
    if (peers.empty()) return;
    GetCounter("lockstep_node_table_catch_ups_total", "Requests for a peer's newer routing table.")
        .Increment();
    member_->CatchUpFromPeer(peers.front());
  }

  struct NewerTable {
    uint64_t number = 0;
    std::string peer_address;
  };

  const NodeOptions& options_;
  std::atomic<bool> stopping_ = false;
  std::mutex newer_table_mutex_;
  NewerTable newer_table_;
  NewerTable awaited_table_;
  prometheus::Gauge& staging_rate_gauge_ =
      GetGauge("lockstep_node_staging_bytes_per_second", "The current limit of the staging rate.");
  FaultInjector faults_;
  CatalogHolder catalog_;
  QueryStatistics statistics_;
  cluster::BlobCache blob_cache_;
  StagingPacer pacer_;
  ReplicaManager manager_;
  cluster::BlocklistFollower blocklist_follower_;
  cluster::PeerService peer_service_;
  std::unique_ptr<cluster::Member> member_;
  std::unique_ptr<QueryServer> query_server_;
  GrpcServer grpc_server_;
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace

absl::Status RunNode(const NodeOptions& options, const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(const File directory_lock,
                            LockDirectory(options.server.data_directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store, store::OpenStore(options.server.store_uri));
  Node node(options, *store);
  LOCKSTEP_RETURN_IF_ERROR(node.StartServers());
  node.ServeUntilStopped(stop_token);
  return absl::OkStatus();
}

}  // namespace lockstep::node
