#include "change_log/follower/log_service.h"

#include "net/grpc.h"

namespace lockstep::change_log {
namespace {

using namespace std::chrono_literals;

// Beyond the requested wait. A follower then tries another source, within a second in all.
constexpr Duration kResponseTimeout = 500ms;
// For an entry of 1 GiB. Keepalive pings detect a silent source earlier.
constexpr Duration kObjectTimeout = 2min;
constexpr KeepaliveOptions kKeepalive = {.interval_ms = 1000, .timeout_ms = 3000};

class RemoteLogSource final : public LogSource {
 public:
  RemoteLogSource(const std::string& address, const Security& security)
      : address_(address),
        stub_(internal::LogService::NewStub(CreateChannel(address, security, {}, kKeepalive))) {}

  absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                    const std::stop_token& stop_token) override {
    grpc::ClientContext context;
    PrepareCall(context, request.object_key().empty() ? request.wait_ms() * 1ms + kResponseTimeout
                                                      : kObjectTimeout);
    const std::stop_callback cancel_call(stop_token, [&] { context.TryCancel(); });
    internal::ReadLogResponse response;
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(FromGrpcStatus(stub_->ReadLog(&context, request, &response)), address_));
    return response;
  }

 private:
  const std::string address_;
  const std::unique_ptr<internal::LogService::Stub> stub_;
};

template <typename Response>
grpc::Status FinishCall(absl::StatusOr<Response> result, Response& response) {
  if (!result.ok()) return ToGrpcStatus(result.status());
  response = *std::move(result);
  return grpc::Status::OK;
}

}  // namespace

grpc::Status LogService::ReadLog(grpc::ServerContext* /*context*/,
                                 const internal::ReadLogRequest* request,
                                 internal::ReadLogResponse* response) {
  const absl::StatusOr<std::shared_ptr<LogSource>> source = get_source_();
  if (!source.ok()) return ToGrpcStatus(source.status());
  return FinishCall((*source)->ReadLog(*request, {}), *response);
}

grpc::Status LogService::AppendWrite(grpc::ServerContext* /*context*/,
                                     const v1::WriteRequest* request, v1::WriteResponse* response) {
  if (!append_write_) return {grpc::UNAVAILABLE, "this process is not a controller"};
  return FinishCall(append_write_(*request), *response);
}

std::shared_ptr<LogSource> ConnectLogSource(const std::string& address, const Security& security) {
  return std::make_shared<RemoteLogSource>(address, security);
}

}  // namespace lockstep::change_log
