#include "controller/server.h"

#include <oneapi/tbb/global_control.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <optional>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "change_log/follower/log_service.h"
#include "cluster/etcd/etcd_client.h"
#include "cluster/membership/rejoin_service.h"
#include "common/process.h"
#include "controller/admin/admin_server.h"
#include "controller/admin/version_names.h"
#include "controller/admin/write_handler.h"
#include "controller/telemetry.h"
#include "net/grpc.h"
#include "net/http/http_server.h"
#include "status_page/status_page.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMetricsInterval = 250ms;
constexpr Duration kShutdownGracePeriod = 200ms;
// A router's largest request, with a margin for its conversion from JSON.
constexpr int kMaxWriteRequestBytes = 128 << 20;
// Each write and each follower's ReadLog occupies a thread.
constexpr int kMaxLogThreadCount = 2048;
constexpr size_t kMaxLogBufferBytes = size_t{1} << 30;
constexpr Duration kBlocklistInterval = 100ms;
constexpr Duration kVersionNameInterval = 5s;

// The steps fail on a standby and during a store outage, and are then repeated.
void RunMaintenance(const std::stop_token& stop_token, const Leader& leader, TakedownLog& takedowns,
                    store::Store& store, DependencyMonitor& dependencies) {
  SetThreadName("maintenance");
  TimePoint version_name_time;
  LostVersionFinder lost_versions;
  while (SleepFor(kBlocklistInterval, stop_token)) {
    // Keeps the count in the status current.
    takedowns.ReadBlocklist().IgnoreError();
    if (Clock::now() < version_name_time) continue;
    RestoreVersionNames(leader, store).IgnoreError();
    dependencies.SetLostVersions(lost_versions.ListLostVersions(leader, store));
    version_name_time = Clock::now() + kVersionNameInterval;
  }
}

}  // namespace

absl::Status RunController(const ControllerOptions& options, const StoreCheck& check_store,
                           const std::stop_token& stop_token) {
  // Without this reference, oneTBB detaches its workers whenever a validation's thread ends, and
  // pthread_detach can read the unmapped stack of a worker that has just exited.
  static const auto* const worker_pool [[maybe_unused]] =
      new tbb::task_scheduler_handle(tbb::attach());
  const ServerOptions& server = options.server;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store, store::OpenStore(server.store_uri));
  cluster::EtcdClient etcd(
      server.etcd_endpoints, server.security,
      server.reserves_etcd_member ? cluster::EtcdPriority::kHigh : cluster::EtcdPriority::kNone);
  // The leader publishes the port, so the service starts first.
  std::atomic<bool> is_started = false;
  std::optional<Leader> leader;
  std::optional<Monitor> monitor;
  const absl::Status starting = absl::UnavailableError("the controller is starting");
  change_log::LogService log_service(
      [&]() -> absl::StatusOr<std::shared_ptr<change_log::LogSource>> {
        if (!is_started) return starting;
        return leader->GetWriter();
      },
      [&](const v1::WriteRequest& request) -> absl::StatusOr<v1::WriteResponse> {
        if (!is_started) return absl::UnimplementedError(starting.message());
        return AppendWrite(*leader, monitor->GetDiagnosticClient(), request);
      });
  cluster::RejoinService rejoin_service([&](const internal::RestartedNode& node) {
    return is_started ? leader->RecordRestart(node) : starting;
  });
  LOCKSTEP_ASSIGN_OR_RETURN(
      const GrpcServer log_server,
      StartGrpcServer(
          server.GetListenAddress(options.log_port), server.security, Audience::kCluster,
          [&](grpc::ServerBuilder& builder) {
            builder.SetMaxReceiveMessageSize(kMaxWriteRequestBytes);
            builder.SetResourceQuota(
                grpc::ResourceQuota().SetMaxThreads(kMaxLogThreadCount).Resize(kMaxLogBufferBytes));
            builder.RegisterService(&log_service);
            builder.RegisterService(&rejoin_service);
          }));
  const absl::Cleanup stop_log_server = [&] {
    StopGrpcServer(*log_server.server, kShutdownGracePeriod);
  };
  const auto connect = [&](const std::string& address) {
    return change_log::ConnectLogSource(address, server.security);
  };
  const auto check_new_store = [&] { return check_store(*store); };
  leader.emplace(etcd, *store,
                 LeaderOptions{.name = server.name,
                               .log_address = server.GetAdvertisedAddress(log_server.port),
                               .core = options.core,
                               .log = {server.cluster_name, connect, check_new_store},
                               .probe_addresses = ProbeAddresses});
  monitor.emplace(server, options.monitor, *leader, *store);
  is_started = true;
  DependencyMonitor& dependencies = monitor->GetDependencies();
  TakedownLog takedowns(*leader);
  AdminService admin(server, options.core, *leader, takedowns, *store, *monitor);
  const std::jthread maintenance(RunMaintenance, std::cref(*leader), std::ref(takedowns),
                                 std::ref(*store), std::ref(dependencies));

  LOCKSTEP_ASSIGN_OR_RETURN(const auto admin_server,
                            StartAdminServer(server, admin, monitor->GetCommandLog()));
  const auto get_status = [&] { return admin.DescribeStatus(false); };
  const auto get_leader = [&] { return dependencies.GetLeaderPage(); };
  const auto check_readiness = [&] {
    return leader->IsInitialized() ? absl::OkStatus()
                                   : absl::UnavailableError("etcd has not been reached");
  };
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto http, HttpServer::Start({.address = server.GetListenAddress(server.http_port),
                                          .security = server.security,
                                          .routes = status_page::MakeRoutes(
                                              server.security.admin_token, get_status, get_leader),
                                          .check_readiness = check_readiness}));
  spdlog::info("controller {} serves gRPC on port {} and HTTP on port {}", server.name,
               admin_server->GetPort(), http->GetPort());
  dependencies.SetPageUrl(fmt::format("{}://{}/",
                                      server.security.certificate.empty() ? "http" : "https",
                                      server.GetAdvertisedAddress(http->GetPort())));
  do {
    // The problems of etcd must raise alerts while they keep every controller from leading.
    v1::ClusterStatus standby_status;
    dependencies.AddProblems(standby_status);
    ExportStatus(admin.DescribeStatus(true).value_or(standby_status));
  } while (SleepFor(kMetricsInterval, stop_token));
  store->BeginShutdown();
  admin_server->DrainCalls(Clock::now() + kShutdownGracePeriod);
  return absl::OkStatus();
}

}  // namespace lockstep::controller
