#include "controller/server.h"

#include <oneapi/tbb/global_control.h>
#include <spdlog/spdlog.h>

#include "cluster/etcd/etcd_client.h"
#include "common/process.h"
#include "controller/admin/admin_server.h"
#include "controller/telemetry.h"
#include "net/http/http_server.h"
#include "status_page/status_page.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMetricsInterval = 250ms;
constexpr Duration kShutdownGracePeriod = 200ms;

}  // namespace

absl::Status RunController(const ControllerOptions& options, const std::stop_token& stop_token) {
  // Without this reference, oneTBB detaches its workers whenever a validation's thread ends, and
  // pthread_detach can read the unmapped stack of a worker that has just exited.
  static const auto* const worker_pool [[maybe_unused]] =
      new tbb::task_scheduler_handle(tbb::attach());
  const ServerOptions& server = options.server;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store, store::OpenStore(server.store_uri));
  cluster::EtcdClient etcd(
      server.etcd_endpoints, server.security,
      server.reserves_etcd_member ? cluster::EtcdPriority::kHigh : cluster::EtcdPriority::kNone);
  Leader leader(etcd, server.name, options.core);
  ArchiveOptions archive_options = options.archive;
  archive_options.etcd_endpoints = server.etcd_endpoints;
  Archive archive(leader, *store, std::move(archive_options));
  Monitor monitor(server, options.monitor, leader, *store);
  DependencyMonitor& dependencies = monitor.GetDependencies();
  AdminService admin(server, options.core, leader, archive, *store, monitor);

  LOCKSTEP_ASSIGN_OR_RETURN(const auto admin_server,
                            StartAdminServer(server, admin, monitor.GetCommandLog()));
  const auto get_status = [&] { return admin.DescribeStatus(false); };
  const auto get_leader = [&] { return dependencies.GetLeaderPage(); };
  const auto check_readiness = [&] {
    return leader.IsInitialized() ? absl::OkStatus()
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
  archive.GetTables().BeginShutdown();
  return absl::OkStatus();
}

}  // namespace lockstep::controller
