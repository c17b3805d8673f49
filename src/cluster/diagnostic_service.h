#pragma once

#include <functional>

#include "common/status.h"
#include "lockstep/internal/diagnostics.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep::cluster {

// A role's part of diagnostics.proto. UNIMPLEMENTED passes a call to the process's next role. The
// methods may block, and are called from any thread.
class DiagnosticHandler {
 public:
  virtual ~DiagnosticHandler() = default;

  virtual absl::Status ListQuerySamples(const internal::ListQuerySamplesRequest& /*request*/,
                                        internal::ListQuerySamplesResponse& /*response*/) {
    return absl::UnimplementedError("the process has no router");
  }

  virtual absl::Status SearchExactly(const internal::ExactSearchRequest& /*request*/,
                                     const std::function<bool()>& /*is_cancelled*/,
                                     internal::ExactSearchResponse& /*response*/) {
    return absl::UnimplementedError("the process has no node");
  }

  virtual absl::Status ListShardMissingVectors(
      const internal::ShardMissingVectorsRequest& /*request*/,
      internal::ShardMissingVectorsResponse& /*response*/) {
    return absl::UnimplementedError("the process has no node");
  }

  // `is_cancelled` also returns true after the call's deadline.
  virtual absl::Status WaitUntilVisible(const internal::WaitUntilVisibleRequest& /*request*/,
                                        const std::function<bool()>& /*is_cancelled*/) {
    return absl::UnimplementedError("the process has no router");
  }
};

// Implements diagnostics.proto on the handlers of a process. Thread-safe.
class DiagnosticService final : public internal::DiagnosticService::Service {
 public:
  // `list_handlers` returns none until the process has started.
  explicit DiagnosticService(std::function<std::vector<DiagnosticHandler*>()> list_handlers)
      : list_handlers_(std::move(list_handlers)) {}

  grpc::Status ListQuerySamples(grpc::ServerContext* /*context*/,
                                const internal::ListQuerySamplesRequest* request,
                                internal::ListQuerySamplesResponse* response) override {
    return CallHandlers(
        [&](DiagnosticHandler& handler) { return handler.ListQuerySamples(*request, *response); });
  }

  grpc::Status SearchExactly(grpc::ServerContext* context,
                             const internal::ExactSearchRequest* request,
                             internal::ExactSearchResponse* response) override {
    return CallHandlers([&](DiagnosticHandler& handler) {
      return handler.SearchExactly(*request, [&] { return context->IsCancelled(); }, *response);
    });
  }

  grpc::Status ListShardMissingVectors(grpc::ServerContext* /*context*/,
                                       const internal::ShardMissingVectorsRequest* request,
                                       internal::ShardMissingVectorsResponse* response) override {
    return CallHandlers([&](DiagnosticHandler& handler) {
      return handler.ListShardMissingVectors(*request, *response);
    });
  }

  grpc::Status WaitUntilVisible(grpc::ServerContext* context,
                                const internal::WaitUntilVisibleRequest* request,
                                internal::WaitUntilVisibleResponse* /*response*/) override {
    return CallHandlers([&](DiagnosticHandler& handler) {
      return handler.WaitUntilVisible(*request, [&] { return context->IsCancelled(); });
    });
  }

 private:
  grpc::Status CallHandlers(const std::function<absl::Status(DiagnosticHandler&)>& call) const {
    absl::Status status = absl::UnavailableError("the process is starting");
    for (DiagnosticHandler* handler : list_handlers_()) {
      status = call(*handler);
      if (!absl::IsUnimplemented(status)) break;
    }
    return ToGrpcStatus(status);
  }

  const std::function<std::vector<DiagnosticHandler*>()> list_handlers_;
};

}  // namespace lockstep::cluster
