#include "node/node.h"

#include <spdlog/spdlog.h>

#include "absl/random/random.h"
#include "cluster/blobs/blob_receiver.h"
#include "common/process.h"
#include "common/units.h"
#include "net/json/json.h"
#include "node/node_reporter.h"
#include "node/replicas/replica_manager.h"
#include "node/serving/search/exact_search.h"
#include "node/serving/search/missing_vectors.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 250ms;
constexpr int kPausePerStepCpuTime = 3;
constexpr Duration kDrainTimeout = 5s;

// Wires the parts of a node together. Members are declared in the order of their dependencies.
class NodeRole final : public Node {
 public:
  NodeRole(const NodeOptions& options, cluster::Runtime& runtime)
      : options_(options),
        runtime_(runtime),
        server_(runtime.GetServerOptions()),
        pacer_(options.staging_bytes_per_second, options.staging_cpu_share, options.thread_count),
        manager_({.node_name = server_.name,
                  .index_memory_limit_bytes = options.index_memory_limit_bytes,
                  .release_bytes_per_second = options.release_bytes_per_second,
                  .warm_up = options.warm_up,
                  .thread_count = options.thread_count,
                  .replay_changes =
                      [&runtime](uint64_t position, const auto& visitor) {
                        return runtime.GetLogFollower().ReplayChanges(position, visitor);
                      }},
                 runtime.GetBlobCache(), pacer_, faults_, snapshot_holder_) {}

  absl::StatusOr<QueryServer*> StartQueryServer(
      std::vector<boost::asio::io_context*> shared_contexts) override {
    loop_count_ = shared_contexts.empty() ? options_.thread_count : shared_contexts.size();
    LOCKSTEP_ASSIGN_OR_RETURN(
        query_server_,
        QueryServer::Start(
            {.address = server_.GetListenAddress(runtime_.ChooseQueryPort(options_.query_port)),
             .security = server_.security,
             .thread_count = options_.thread_count,
             .on_newer_table = std::bind_front(&NodeRole::RecordNewerTable, this),
             .shared_contexts = std::move(shared_contexts)},
            snapshot_holder_, faults_, statistics_));
    return query_server_.get();
  }

  absl::Status StartServing() override {
    report_thread_ = std::jthread(std::bind_front(&NodeRole::ReconcileAndReport, this));
    spdlog::info("node {:?} serves sub-queries on port {} with {} threads and {} for indexes",
                 server_.name, query_server_->GetPort(), options_.thread_count,
                 FormatSize(options_.index_memory_limit_bytes));
    return absl::OkStatus();
  }

  void AnnounceStop() override {
    stopping_ = true;
    report_thread_.request_stop();
    query_server_->AnnounceStopping();
  }

  void DrainQueries() override { query_server_->DrainQueries(kDrainTimeout); }

  void StopServing() override {
    report_thread_ = {};
    query_server_.reset();
    if (last_report_) cluster::ReportExit(runtime_.GetMember(), *last_report_);
    manager_.GetLiveManager().Stop();
  }

  void AdoptTable(const cluster::TablePointer& table) override { manager_.SetTable(table); }
  void AdoptBlocklist(const cluster::BlocklistPointer& blocklist) override {
    manager_.GetLiveManager().SetBlocklist(blocklist);
  }
  void ResetLog(const internal::LogHistory& history) override {
    manager_.GetLiveManager().ResetLog(history);
  }
  void ApplyEntry(const change_log::EntryPointer& entry) override {
    manager_.GetLiveManager().ApplyEntry(entry);
  }
  void UpdateLogStatus(const change_log::FollowerStatusPointer& status) override {
    pacer_.SetAppendDelayEnd(status->GetAppendDelayEnd());
    manager_.GetLiveManager().UpdateLogStatus(status);
  }

  // A peer without replicas has no load and fetches at its highest rate, so this node limits it.
  void PaceUpload(size_t chunk_bytes) override {
    std::this_thread::sleep_for(
        pacer_.ChargeWork(StagingPacer::kUploadBytes, chunk_bytes, Clock::now()));
  }

  std::vector<HttpRoute> ListHttpRoutes() override {
    if (!options_.enable_fault_injection) return {};
    return {{.method = "POST",
             .path = "/v1/faults",
             .token = server_.security.admin_token,
             .handler = [this](const std::string& body, const HttpResponder& respond) {
               internal::FaultSettings settings;
               absl::Status status = ParseJson(body, settings);
               if (status.ok()) status = faults_.ApplySettings(settings, Clock::now());
               respond(status.ok() ? HttpResponse{.body = FormatJson(settings)}
                                   : MakeErrorResponse(status));
             }}};
  }

  absl::Status SearchExactly(const internal::ExactSearchRequest& request,
                             const std::function<bool()>& is_cancelled,
                             internal::ExactSearchResponse& response) override {
    return node::SearchExactly(request, snapshot_holder_, is_cancelled, response);
  }

  absl::Status ListShardMissingVectors(const internal::ShardMissingVectorsRequest& request,
                                       internal::ShardMissingVectorsResponse& response) override {
    return ListMissingVectors(*snapshot_holder_.GetSnapshot(), request, response);
  }

  absl::Status CheckReadiness() const override {
    if (stopping_) return absl::UnavailableError("the node is stopping");
    if (!runtime_.GetMember().IsInitialized())
      return absl::UnavailableError("the node has not reached etcd");
    const cluster::TablePointer table = manager_.GetTable();
    if (!table->active_versions().empty() && !snapshot_holder_.GetSnapshot()->log.can_answer) {
      return absl::UnavailableError(
          runtime_.GetLogFollower().GetStatus()->is_diverged
              ? "the node holds entries that the store's change log lacks: run `lockstep restore`"
              : "the node has not caught up with the change log");
    }
    if (!table->active_versions().empty() && !manager_.HasCaughtUp()) {
      return absl::UnavailableError(
          manager_.HasLostReplica()
              ? "the node has lost replicas because their changes exceed its index memory limit; "
                "raise --index-memory-limit, or roll out a newer export"
              : "the node is loading its replicas of the versions in use");
    }
    const internal::NodeEntry* entry = cluster::FindNode(*table, server_.name);
    if (!table->active_versions().empty() && (entry == nullptr || entry->is_joining())) {
      return absl::UnavailableError(
          "the node is new, and waits for a controller to finish moving and repairing replicas");
    }
    if (entry != nullptr &&
        entry->query_address() != server_.GetAdvertisedAddress(query_server_->GetPort())) {
      return absl::UnavailableError(
          fmt::format("routers send this node's sub-queries to {} until a controller publishes "
                      "its new address",
                      entry->query_address()));
    }
    return absl::OkStatus();
  }

 private:
  // The last report has the stopping flag.
  void ReconcileAndReport(const std::stop_token& stop_token) {
    SetThreadName("reconcile");
    const internal::NodeReport identity = MakeIdentity();
    NodeReporter reporter(identity, loop_count_, runtime_.GetMember());
    TimePoint tick_time = Clock::now();
    bool is_disk_full = false;
    for (bool is_last = false; !is_last;) {
      const Duration start_cpu_time = GetThreadCpuTime();
      internal::NodeReport report = manager_.RunStep(tick_time, stop_token);
      is_last = stop_token.stop_requested();
      cluster::RejoinGate& gate = runtime_.GetRejoinGate();
      if (is_last && !gate.PrepareDeregistration(runtime_.GetMember(), identity.incarnation()))
        break;
      gate.CompleteReport(report);
      report.set_stopping(is_last);
      report.set_is_disk_full(is_disk_full);
      if (is_last) last_report_.emplace(report).MergeFrom(identity);
      reporter.PublishReport(std::move(report));
      if (const TimePoint now = Clock::now(); now >= tick_time) {
        tick_time = now + kTickInterval;
        const QueryTotals totals = statistics_.GetTotals();
        reporter.ObserveLoad(
            totals, [this] { return query_server_->GetScanTotals(); }, manager_.GetBatchCosts());
        pacer_.ObserveQueries(totals, now);
        staging_rate_gauge_.Set(pacer_.GetBytesPerSecond());
        is_disk_full = !cluster::CheckDiskReserve(server_.data_directory, 0).ok();
        CatchUpIfBehind();
      }
      // A step takes time in proportion to the replicas, and each of their states would start one.
      SleepFor(kPausePerStepCpuTime * (GetThreadCpuTime() - start_cpu_time), stop_token);
    }
  }

  internal::NodeReport MakeIdentity() const {
    internal::NodeReport report;
    report.set_name(server_.name);
    report.set_zone(options_.zone);
    report.set_incarnation(absl::Uniform<uint64_t>(absl::BitGen()));
    report.set_query_address(server_.GetAdvertisedAddress(query_server_->GetPort()));
    report.set_grpc_address(runtime_.GetPeerAddress());
    report.set_search_thread_count(options_.thread_count);
    return report;
  }

  void RecordNewerTable(uint64_t table_number, const std::string& peer_address) {
    const absl::MutexLock lock(&newer_table_mutex_);
    newer_table_ = {table_number, peer_address};
  }

  // Acts on what a router announced before the last tick, so that etcd has had time to deliver it.
  void CatchUpIfBehind() {
    absl::ReleasableMutexLock lock(&newer_table_mutex_);
    const NewerTable overdue = std::exchange(awaited_table_, std::exchange(newer_table_, {}));
    lock.Release();
    const cluster::TablePointer table = manager_.GetTable();
    if (overdue.number <= table->number()) return;
    std::vector<std::string> peers = {overdue.peer_address};
    if (overdue.peer_address.empty()) peers = cluster::ChoosePeers(*table, server_.name);
    if (peers.empty()) return;
    GetCounter("lockstep_node_table_catch_ups_total", "Requests for a peer's newer routing table.")
        .Increment();
    runtime_.CatchUpFromPeer(peers.front());
  }

  struct NewerTable {
    uint64_t number = 0;
    std::string peer_address;
  };

  const NodeOptions options_;
  cluster::Runtime& runtime_;
  const ServerOptions& server_;
  std::atomic<bool> stopping_ = false;
  absl::Mutex newer_table_mutex_;
  NewerTable newer_table_ ABSL_GUARDED_BY(newer_table_mutex_);
  NewerTable awaited_table_;
  prometheus::Gauge& staging_rate_gauge_ =
      GetGauge("lockstep_node_staging_bytes_per_second", "The current limit of the staging rate.");
  FaultInjector faults_;
  ReplicaSnapshotHolder snapshot_holder_;
  QueryStatistics statistics_;
  StagingPacer pacer_;
  ReplicaManager manager_;
  uint32_t loop_count_ = 1;
  std::unique_ptr<QueryServer> query_server_;
  // Set by `report_thread_` if the node has reported that it stops.
  std::optional<internal::NodeReport> last_report_;
  std::jthread report_thread_;
};

}  // namespace

std::unique_ptr<Node> Node::Create(const NodeOptions& options, cluster::Runtime& runtime) {
  return std::make_unique<NodeRole>(options, runtime);
}

absl::Status RunNode(const ServerOptions& server, const NodeOptions& options,
                     const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto runtime,
      cluster::Runtime::Open({.server = server, .peer_port = server.grpc_port}));
  const std::unique_ptr<Node> node = Node::Create(options, *runtime);
  LOCKSTEP_RETURN_IF_ERROR(node->StartQueryServer({}).status());
  return runtime->RunRoles({node.get()}, stop_token);
}

}  // namespace lockstep::node
