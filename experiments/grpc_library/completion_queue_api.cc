// The router's gRPC frontend on the gRPC library: one completion queue and one thread per worker.
// It lost to the nghttp2 frontend in CPU time; see journal/grpc-frontend.md.
//
//   cmake --build --preset release --target lockstep lockstep_grpc_library
//   scripts/benchmarks/tail_latency.py frontends --directory /tmp/tail-latency

#include <thread>

#include "common/process.h"
#include "lockstep/v1/search.grpc.pb.h"
#include "net/grpc.h"
#include "net/testing/call_token.h"
#include "router/api/grpc_api.h"

namespace lockstep::router {
namespace {

using Generated = v1::SearchService;

class Service final : public Generated::WithAsyncMethod_Search<
                          Generated::WithAsyncMethod_BatchSearch<Generated::Service>> {
 public:
  Service(const RoutesSource& routes_source, std::string token)
      : routes_source_(routes_source), token_(std::move(token)) {}

  absl::Status CheckToken(const grpc::ServerContext& context) const {
    return CheckCallToken(context, token_);
  }

  grpc::Status GetEpoch(grpc::ServerContext* context, const v1::GetEpochRequest*,
                        v1::EpochInfo* response) override {
    if (const absl::Status status = CheckToken(*context); !status.ok()) return ToGrpcStatus(status);
    const RoutesPointer routes = routes_source_.GetSnapshot().routes;
    if (routes == nullptr) return {grpc::UNAVAILABLE, "the router has no routing table yet"};
    *response = DescribeEpoch(*routes->table);
    return grpc::Status::OK;
  }

  grpc::Status WatchEpoch(grpc::ServerContext* context, const v1::WatchEpochRequest*,
                          grpc::ServerWriter<v1::EpochInfo>* writer) override {
    std::optional<std::string> sent;
    do {
      v1::EpochInfo info;
      if (grpc::Status status = GetEpoch(context, nullptr, &info); !status.ok()) return status;
      if (sent != info.SerializeAsString()) writer->Write(info);
      sent = info.SerializeAsString();
    } while (!context->IsCancelled() &&
             SleepFor(std::chrono::milliseconds(20), GetShutdownToken()));
    return {grpc::UNAVAILABLE, "the router is stopping"};
  }

 private:
  const RoutesSource& routes_source_;
  const std::string token_;
};

// A completion queue's tag. It owns itself from its construction to its second event.
class UnaryCall {
 public:
  UnaryCall(Service& service, grpc::ServerCompletionQueue& queue, Worker& worker, bool is_batch)
      : service_(service), queue_(queue), worker_(worker), call_{.is_batch = is_batch} {
    if (is_batch) {
      service.RequestBatchSearch(&context_, &call_.batch, &batch_writer_, &queue, &queue, this);
    } else {
      service.RequestSearch(&context_, call_.batch.add_requests(), &writer_, &queue, &queue, this);
    }
  }

  void HandleEvent(bool succeeded) {
    if (!succeeded || std::exchange(has_started_, true)) {
      delete this;
      return;
    }
    new UnaryCall(service_, queue_, worker_, call_.is_batch);
    if (const absl::Status status = service_.CheckToken(context_); !status.ok()) {
      return FinishCall(status, {});
    }
    call_.arrival_time = Clock::now();
    if (context_.deadline() != std::chrono::system_clock::time_point::max()) {
      call_.deadline =
          call_.arrival_time + (context_.deadline() - std::chrono::system_clock::now());
    }
    call_.on_finish = [this](const absl::Status& status, const v1::BatchSearchResponse& batch) {
      FinishCall(status, batch);
    };
    worker_.SubmitCall(std::move(call_));
  }

 private:
  void FinishCall(const absl::Status& status, const v1::BatchSearchResponse& batch) {
    if (call_.is_batch) return batch_writer_.Finish(batch, ToGrpcStatus(status), this);
    if (!status.ok()) return writer_.FinishWithError(ToGrpcStatus(status), this);
    writer_.Finish(batch.responses(0), grpc::Status::OK, this);
  }

  Service& service_;
  grpc::ServerCompletionQueue& queue_;
  Worker& worker_;
  SearchCall call_;
  grpc::ServerContext context_;
  grpc::ServerAsyncResponseWriter<v1::SearchResponse> writer_{&context_};
  grpc::ServerAsyncResponseWriter<v1::BatchSearchResponse> batch_writer_{&context_};
  bool has_started_ = false;
};

class CompletionQueueApi final : public GrpcApi {
 public:
  CompletionQueueApi(const RoutesSource& routes_source, const Security& security)
      : service_(routes_source, security.search_token) {}

  ~CompletionQueueApi() override {
    if (server_.server != nullptr) DrainCalls(Duration::zero());
    for (const auto& queue : queues_) queue->Shutdown();
  }

  absl::Status StartServing(const Address& address, const Security& security,
                            std::span<const std::unique_ptr<Worker>> workers) {
    const auto configure = [&](grpc::ServerBuilder& builder) {
      builder.RegisterService(&service_);
      while (queues_.size() < workers.size()) queues_.push_back(builder.AddCompletionQueue());
    };
    LOCKSTEP_ASSIGN_OR_RETURN(server_,
                              StartGrpcServer(address, security, Audience::kClients, configure));
    for (size_t index = 0; index < workers.size(); ++index) {
      threads_.emplace_back([this, &queue = *queues_[index], &worker = *workers[index]] {
        SetThreadName("grpc");
        for (int slot = 0; slot < 128; ++slot) new UnaryCall(service_, queue, worker, slot < 8);
        void* tag = nullptr;
        bool succeeded = false;
        while (queue.Next(&tag, &succeeded)) static_cast<UnaryCall*>(tag)->HandleEvent(succeeded);
      });
    }
    return absl::OkStatus();
  }

  uint16_t GetPort() const override { return server_.port; }
  void ReportNotServing() override {
    server_.server->GetHealthCheckService()->SetServingStatus(false);
  }
  void DrainCalls(Duration timeout) override { StopGrpcServer(*server_.server, timeout); }

 private:
  Service service_;
  std::vector<std::unique_ptr<grpc::ServerCompletionQueue>> queues_;
  GrpcServer server_;
  std::vector<std::jthread> threads_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<GrpcApi>> GrpcApi::Start(
    const Address& address, const Security& security, const RoutesSource& routes_source,
    const BulkCallRunner& /*bulk_runner*/, WriteForwarder& /*write_forwarder*/,
    std::span<const std::unique_ptr<Worker>> workers) {
  auto api = std::make_unique<CompletionQueueApi>(routes_source, security);
  LOCKSTEP_RETURN_IF_ERROR(api->StartServing(address, security, workers));
  return api;
}

}  // namespace lockstep::router
