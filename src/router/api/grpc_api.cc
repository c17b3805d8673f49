#include "router/api/grpc_api.h"

#include <boost/asio/post.hpp>
#include <list>

#include "net/grpc_server/session.h"
#include "net/listener/client_listener.h"
#include "router/api/grpc_services.h"

namespace lockstep::router {
namespace {

class EventLoopApi final : public GrpcApi {
 public:
  absl::Status StartServing(const Address& address, const Security& security,
                            const RoutesSource& routes_source, const BulkCallRunner& bulk_runner,
                            std::span<const std::unique_ptr<Worker>> workers) {
    ListenerOptions options = {.address = address, .security = security, .is_http2 = true};
    for (const std::unique_ptr<Worker>& worker : workers) {
      const GrpcServices& services =
          services_.emplace_back(*worker, routes_source, bulk_runner, security.search_token);
      options.loops.push_back(
          {&worker->GetContext(), [methods = services.GetMethods()](SessionHost& host) {
             return std::make_shared<rpc::Session>(methods, host);
           }});
    }
    LOCKSTEP_ASSIGN_OR_RETURN(listener_, ClientListener::Start(std::move(options)));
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
  void PostToServices(void (*function)(GrpcServices&)) {
    for (GrpcServices& services : services_) {
      boost::asio::post(services.GetWorker().GetContext(),
                        [function, &services] { function(services); });
    }
  }

  std::list<GrpcServices> services_;
  std::unique_ptr<ClientListener> listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<GrpcApi>> GrpcApi::Start(
    const Address& address, const Security& security, const RoutesSource& routes_source,
    const BulkCallRunner& bulk_runner, std::span<const std::unique_ptr<Worker>> workers) {
  auto api = std::make_unique<EventLoopApi>();
  LOCKSTEP_RETURN_IF_ERROR(
      api->StartServing(address, security, routes_source, bulk_runner, workers));
  return api;
}

}  // namespace lockstep::router
