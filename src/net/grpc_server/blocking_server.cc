#include "net/grpc_server/blocking_server.h"

#include <list>
#include <thread>

#include "common/process.h"
#include "net/grpc_server/health_service.h"
#include "net/grpc_server/reflection.h"
#include "net/grpc_server/session.h"
#include "net/listener/client_listener.h"
#include "net/loop_threads.h"

namespace lockstep::rpc {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::Message;
using google::protobuf::MethodDescriptor;

constexpr size_t kMaxRequestBytes = 64 << 20;
// Of one method, so that a backlog of its calls leaves the other methods available.
constexpr size_t kMaxRunningCallCount = 256;

std::unique_ptr<Message> CreateMessage(const Descriptor* type) {
  return std::unique_ptr<Message>(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
}

absl::StatusOr<std::string> RunHandler(const MethodDescriptor& method,
                                       const BlockingHandler& handler, const BlockingCall& call,
                                       DetachedMessage& message) {
  MemoryReservation memory;
  const std::unique_ptr<Message> request = CreateMessage(method.input_type());
  const std::unique_ptr<Message> response = CreateMessage(method.output_type());
  LOCKSTEP_RETURN_IF_ERROR(message.ParseMessage(*request, memory).status());
  LOCKSTEP_RETURN_IF_ERROR(handler(call, *request, *response));
  std::string output;
  AppendMessage(*response, output);
  return output;
}

class ThreadPerCallServer final : public BlockingServer {
 public:
  explicit ThreadPerCallServer(BlockingServerOptions options)
      : options_(std::move(options)), health_(options_.service->full_name(), [] { return true; }) {}

  ~ThreadPerCallServer() override {
    loop_.StopThreads();
    for (auto& [method, threads] : call_threads_) {
      for (std::jthread& thread : threads) thread.request_stop();
    }
  }

  absl::Status StartServing() {
    MethodTable methods;
    for (int index = 0; index < options_.service->method_count(); ++index) {
      const MethodDescriptor* method = options_.service->method(index);
      LOCKSTEP_CHECK(options_.handlers.contains(method->name()));
      methods[fmt::format("/{}/{}", options_.service->full_name(), method->name())] = {
          .token = options_.token,
          .handler = std::bind_front(&ThreadPerCallServer::StartCall, this, method),
          .max_request_bytes = kMaxRequestBytes};
    }
    health_.AddMethods(methods);
    AddReflectionMethods({options_.service, HealthService::GetDescriptor()}, methods);
    const auto make_session =
        [table = std::make_shared<const MethodTable>(std::move(methods))](SessionHost& host) {
          return std::make_shared<Session>(table, host);
        };
    LOCKSTEP_ASSIGN_OR_RETURN(
        listener_, ClientListener::Start({.address = options_.address,
                                          .security = options_.security,
                                          .is_http2 = true,
                                          .loops = {{&loop_.GetContext(), make_session}}}));
    return absl::OkStatus();
  }

  uint16_t GetPort() const override { return listener_->GetPort(); }

  void DrainCalls(TimePoint deadline) override {
    post_to_loop_([this] { health_.EndWatches(); });
    listener_->DrainCalls(deadline);
  }

 private:
  absl::Status StartCall(const MethodDescriptor* method, const Request& request) {
    std::list<std::jthread>& threads = call_threads_[method];
    if (threads.size() >= kMaxRunningCallCount) {
      return absl::ResourceExhaustedError(fmt::format(
          "{} calls of {} are running, which is the limit", kMaxRunningCallCount, method->name()));
    }
    const auto thread = threads.emplace(threads.end());
    *thread = std::jthread(
        [this, method, thread, rpc_call = request.call, message = DetachedMessage(request),
         deadline = request.deadline, peer_address = request.call.GetPeerAddress(),
         is_closed = request.call.WatchCancellation()](const std::stop_token& stop_token) mutable {
          SetThreadName("grpc-call");
          absl::StatusOr<std::string> response =
              RunHandler(*method, options_.handlers.at(method->name()),
                         {peer_address, is_closed, deadline, stop_token}, message);
          post_to_loop_([this, method, thread, rpc_call, response = std::move(response)]() mutable {
            // A load balancer may assign the client's next connection to a server that can answer.
            if (absl::IsUnavailable(response.status())) rpc_call.DrainConnection();
            rpc_call.SendEncodedResponse(std::move(response));
            call_threads_[method].erase(thread);
          });
        });
    return absl::OkStatus();
  }

  const BlockingServerOptions options_;
  HealthService health_;
  LoopThreads loop_{"grpc"};
  const TaskPoster post_to_loop_ = loop_.MakePoster();
  std::unique_ptr<ClientListener> listener_;
  // Used by the loop's thread.
  std::map<const MethodDescriptor*, std::list<std::jthread>> call_threads_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<BlockingServer>> BlockingServer::Start(
    BlockingServerOptions options) {
  auto server = std::make_unique<ThreadPerCallServer>(std::move(options));
  LOCKSTEP_RETURN_IF_ERROR(server->StartServing());
  return server;
}

}  // namespace lockstep::rpc
