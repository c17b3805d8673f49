#include "router/api/grpc_api.h"

#include <boost/asio/post.hpp>
#include <list>

#include "net/grpc_server/session.h"
#include "net/listener/client_listener.h"
#include "router/api/grpc_services.h"

namespace lockstep::router {
namespace {

// Longer than the retries of one call take, and short enough for health checks to connect again.
constexpr Duration kRefusalPeriod = std::chrono::seconds(1);

class EventLoopApi final : public GrpcApi {
 public:
  absl::Status StartServing(const Address& address, const Security& security,
                            const RoutesSource& routes_source, const BulkCallRunner& bulk_runner,
                            WriteForwarder& write_forwarder,
                            std::span<const std::unique_ptr<Worker>> workers) {
    ListenerOptions options = {.address = address, .security = security, .is_http2 = true};
    options.accepts_connections = [this, &routes_source] {
      return Clock::now() >= refusal_end_time_.load() || routes_source.GetEpochInfo().ok();
    };
    for (const std::unique_ptr<Worker>& worker : workers) {
      const GrpcServices& services =
          services_.emplace_back(*worker, routes_source, bulk_runner, write_forwarder,
                                 security.search_token, [this] { RedirectClients(); });
      options.loops.push_back(
          {&worker->GetContext(), [methods = services.GetMethods()](SessionHost& host) {
             return std::make_shared<rpc::Session>(methods, host);
           }});
    }
    LOCKSTEP_ASSIGN_OR_RETURN(listener_, ClientListener::Start(std::move(options)));
    has_listener_ = true;
    PostToServices([](GrpcServices& services) {
      services.GetWorker().SetRoutesHandler([&services] { services.NotifyWatchers(); });
      services.NotifyWatchers();
    });
    return absl::OkStatus();
  }

  uint16_t GetPort() const override { return listener_->GetPort(); }

  void ReportNotServing() override {
    PostToServices([](GrpcServices& services) { services.ReportNotServing(); });
  }

  void DrainCalls(Duration timeout) override {
    PostToServices([](GrpcServices& services) { services.StartDraining(); });
    listener_->DrainCalls(Clock::now() + timeout);
  }

 private:
  // A stock gRPC client retries on the same connection, and reconnects to its first address, so it
  // tries the next address only once that fails.
  void RedirectClients() {
    const TimePoint now = Clock::now();
    if (has_listener_ && refusal_end_time_.exchange(now + kRefusalPeriod) <= now) {
      listener_->DrainConnections();
    }
  }

  void PostToServices(void (*function)(GrpcServices&)) {
    for (GrpcServices& services : services_) {
      boost::asio::post(services.GetWorker().GetContext(),
                        [function, &services] { function(services); });
    }
  }

  std::list<GrpcServices> services_;
  std::unique_ptr<ClientListener> listener_;
  // Publishes `listener_` to the workers, which may serve a call before it is assigned.
  std::atomic<bool> has_listener_ = false;
  std::atomic<TimePoint> refusal_end_time_{};
};

}  // namespace

absl::StatusOr<std::unique_ptr<GrpcApi>> GrpcApi::Start(
    const Address& address, const Security& security, const RoutesSource& routes_source,
    const BulkCallRunner& bulk_runner, WriteForwarder& write_forwarder,
    std::span<const std::unique_ptr<Worker>> workers) {
  auto api = std::make_unique<EventLoopApi>();
  LOCKSTEP_RETURN_IF_ERROR(
      api->StartServing(address, security, routes_source, bulk_runner, write_forwarder, workers));
  return api;
}

}  // namespace lockstep::router
