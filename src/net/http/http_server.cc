#include "net/http/http_server.h"

#include <list>
#include <nlohmann/json.hpp>

#include "common/metrics.h"
#include "common/process.h"
#include "net/http/http_session.h"
#include "net/listener/client_listener.h"
#include "net/listener/memory_budget.h"

namespace lockstep {
namespace {

unsigned GetHttpStatusCode(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kOutOfRange:
      return 400;
    case absl::StatusCode::kUnauthenticated:
      return 401;
    case absl::StatusCode::kPermissionDenied:
      return 403;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kAborted:
      return 409;
    case absl::StatusCode::kResourceExhausted:
      return 429;
    case absl::StatusCode::kUnavailable:
      return 503;
    case absl::StatusCode::kDeadlineExceeded:
      return 504;
    default:
      return 500;
  }
}

HttpResponse MakeStatusResponse(const absl::Status& status) {
  return status.ok() ? HttpResponse{.content_type = "text/plain", .body = "ok\n"}
                     : MakeErrorResponse(absl::UnavailableError(status.message()));
}

void AddBuiltInRoutes(HttpServerOptions& options) {
  const auto add_route = [&](const char* path, const auto& make_response) {
    options.routes.push_back(
        {"GET", path, "", [make_response](const std::string&, const HttpResponder& respond) {
           respond(make_response());
         }});
  };
  add_route("/healthz", [] { return MakeStatusResponse(absl::OkStatus()); });
  add_route("/readyz", [check = options.check_readiness] {
    return MakeStatusResponse(check ? check() : absl::OkStatus());
  });
  add_route("/metrics", [] {
    GetGauge("lockstep_process_resident_bytes", "Resident set size.").Set(GetResidentSetBytes());
    GetGauge("lockstep_process_cpu_seconds", "CPU time since the process started.")
        .Set(ToSeconds(GetProcessCpuTime()));
    GetGauge("lockstep_client_buffer_bytes", "Memory held by large requests and unread responses.")
        .Set(MemoryBudget::GetProcessBudget().GetUsedBytes());
    return HttpResponse{.content_type = "text/plain; version=0.0.4", .body = SerializeMetrics()};
  });
}

class ThreadedHttpServer final : public HttpServer {
 public:
  ~ThreadedHttpServer() override {
    for (LoopThreads& loop : loops_) loop.StopThreads();
  }

  absl::Status StartListening(HttpServerOptions options) {
    AddBuiltInRoutes(options);
    routes_ = std::move(options.routes);
    ListenerOptions listener = {.address = options.address,
                                .security = options.security,
                                .max_connection_count = options.max_connection_count};
    for (uint32_t index = 0; index < options.thread_count; ++index) {
      const LoopThreads& loop = loops_.emplace_back("http");
      listener.loops.push_back(
          {&loop.GetContext(), [this, post_task = loop.MakePoster()](SessionHost& host) {
             return MakeHttpSession(routes_, host, post_task);
           }});
    }
    LOCKSTEP_ASSIGN_OR_RETURN(listener_, ClientListener::Start(std::move(listener)));
    return absl::OkStatus();
  }

  uint16_t GetPort() const override { return listener_->GetPort(); }
  void DrainCalls(TimePoint deadline) override { listener_->DrainCalls(deadline); }

 private:
  std::vector<HttpRoute> routes_;
  std::list<LoopThreads> loops_;
  std::unique_ptr<ClientListener> listener_;
};

}  // namespace

HttpResponse MakeErrorResponse(const absl::Status& status) {
  const nlohmann::json body = {{"code", absl::StatusCodeToString(status.code())},
                               {"message", std::string(status.message())}};
  return {.status_code = GetHttpStatusCode(status.code()),
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(HttpServerOptions options) {
  auto server = std::make_unique<ThreadedHttpServer>();
  LOCKSTEP_RETURN_IF_ERROR(server->StartListening(std::move(options)));
  return server;
}

}  // namespace lockstep
