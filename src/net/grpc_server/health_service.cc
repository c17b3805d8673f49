#include "net/grpc_server/health_service.h"

#include "grpc/health/v1/health.pb.h"

namespace lockstep::rpc {
namespace {

using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;

HealthCheckResponse DescribeHealth(bool is_serving) {
  HealthCheckResponse response;
  response.set_status(is_serving ? HealthCheckResponse::SERVING : HealthCheckResponse::NOT_SERVING);
  return response;
}

}  // namespace

const google::protobuf::ServiceDescriptor* HealthService::GetDescriptor() {
  return HealthCheckRequest::descriptor()->file()->service(0);
}

void HealthService::AddMethods(MethodTable& methods) {
  methods["/grpc.health.v1.Health/Check"] = {
      .handler = std::bind_front(&HealthService::AnswerRequest, this, false), .is_public = true};
  methods["/grpc.health.v1.Health/Watch"] = {
      .kind = MethodKind::kServerStreaming,
      .handler = std::bind_front(&HealthService::AnswerRequest, this, true),
      .is_public = true};
  HealthCheckResponse unknown;
  unknown.set_status(HealthCheckResponse::SERVICE_UNKNOWN);
  unknown_service_watchers_.SetValue(unknown);
}

void HealthService::NotifyWatchers() { watchers_.SetValue(DescribeHealth(is_serving_())); }

void HealthService::EndWatches() {
  watchers_.EndWatches();
  unknown_service_watchers_.EndWatches();
}

absl::Status HealthService::AnswerRequest(bool is_watch, const Request& request) {
  HealthCheckRequest question;
  LOCKSTEP_RETURN_IF_ERROR(ParseRequest(request, question));
  const bool is_known = question.service().empty() || question.service() == service_name_;
  if (is_watch) {
    NotifyWatchers();
    return (is_known ? watchers_ : unknown_service_watchers_).AddWatcher(request.call);
  }
  if (!is_known) return absl::NotFoundError("the server has no such service");
  request.call.SendResponse(DescribeHealth(is_serving_()));
  return absl::OkStatus();
}

}  // namespace lockstep::rpc
