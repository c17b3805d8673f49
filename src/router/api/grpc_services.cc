#include "router/api/grpc_services.h"

#include "grpc/health/v1/health.pb.h"
#include "net/grpc_server/reflection.h"

namespace lockstep::router {
namespace {

using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;

const google::protobuf::ServiceDescriptor* GetSearchService() {
  return v1::SearchRequest::descriptor()->file()->service(0);
}

HealthCheckResponse DescribeHealth(bool is_serving) {
  HealthCheckResponse response;
  response.set_status(is_serving ? HealthCheckResponse::SERVING : HealthCheckResponse::NOT_SERVING);
  return response;
}

absl::Status MakeDrainingError() { return absl::UnavailableError("the router is stopping"); }

}  // namespace

GrpcServices::GrpcServices(Worker& worker, const RoutesSource& routes_source,
                           const std::string& token)
    : worker_(worker), routes_source_(routes_source) {
  const auto bind_method = [this](auto method, auto... arguments) {
    return std::bind_front(method, this, arguments...);
  };
  const auto watch_epoch = [this](const rpc::Request& request) {
    return AddWatcher({request.call});
  };
  const std::string search = "/lockstep.v1.SearchService/";
  const std::string health = "/grpc.health.v1.Health/";
  rpc::MethodTable methods = {
      {search + "Search", {token, false, bind_method(&GrpcServices::StartSearch, false)}},
      {search + "BatchSearch", {token, false, bind_method(&GrpcServices::StartSearch, true)}},
      {search + "GetEpoch", {token, false, bind_method(&GrpcServices::AnswerGetEpoch)}},
      {search + "WatchEpoch", {token, false, watch_epoch}},
      {health + "Check", {.handler = bind_method(&GrpcServices::AnswerHealth, false)}},
      {health + "Watch", {.handler = bind_method(&GrpcServices::AnswerHealth, true)}}};
  rpc::AddReflectionMethods(
      {GetSearchService(), HealthCheckRequest::descriptor()->file()->service(0)}, methods);
  methods_ = std::make_shared<const rpc::MethodTable>(std::move(methods));
}

absl::Status GrpcServices::StartSearch(bool is_batch, const rpc::Request& request) {
  SearchCall call = {
      .is_batch = is_batch, .arrival_time = request.arrival_time, .deadline = request.deadline};
  LOCKSTEP_RETURN_IF_ERROR(is_batch ? ParseRequest(request, call.batch)
                                    : ParseRequest(request, *call.batch.add_requests()));
  call.on_finish = [is_batch, rpc_call = request.call](const absl::Status& status,
                                                       const v1::BatchSearchResponse& batch) {
    if (!status.ok()) return rpc_call.FinishCall(status);
    if (is_batch) return rpc_call.SendResponse(batch);
    rpc_call.SendResponse(batch.responses(0));
  };
  worker_.StartCall(std::move(call));
  return absl::OkStatus();
}

absl::Status GrpcServices::AnswerGetEpoch(const rpc::Request& request) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::EpochInfo info, routes_source_.GetEpochInfo());
  request.call.SendResponse(info);
  return absl::OkStatus();
}

absl::Status GrpcServices::AnswerHealth(bool is_watch, const rpc::Request& request) {
  HealthCheckRequest question;
  LOCKSTEP_RETURN_IF_ERROR(ParseRequest(request, question));
  const bool is_known =
      question.service().empty() || question.service() == GetSearchService()->full_name();
  if (is_known && is_watch) return AddWatcher({request.call, true});
  if (is_known) {
    request.call.SendResponse(DescribeHealth(IsServing()));
  } else if (is_watch) {
    HealthCheckResponse response;
    response.set_status(HealthCheckResponse::SERVICE_UNKNOWN);
    request.call.SendResponse(response);
  } else {
    return absl::NotFoundError("the router has no such service");
  }
  return absl::OkStatus();
}

absl::Status GrpcServices::AddWatcher(Watcher watcher) {
  if (is_draining_) return MakeDrainingError();
  // Removing the closed calls only when the vector is full keeps the time per call constant.
  if (watchers_.size() == watchers_.capacity()) {
    std::erase_if(watchers_, [](const Watcher& other) { return !other.call.IsOpen(); });
  }
  NotifyWatcher(watchers_.emplace_back(std::move(watcher)));
  return absl::OkStatus();
}

void GrpcServices::NotifyWatcher(Watcher& watcher) const {
  const auto send_if_changed = [&](const google::protobuf::MessageLite& message) {
    std::string bytes = message.SerializeAsString();
    if (watcher.sent != bytes) watcher.call.SendMessage(message);
    watcher.sent = std::move(bytes);
  };
  if (watcher.watches_health) return send_if_changed(DescribeHealth(IsServing()));
  if (const absl::StatusOr<v1::EpochInfo> info = routes_source_.GetEpochInfo(); info.ok()) {
    send_if_changed(*info);
  }
}

void GrpcServices::NotifyWatchers() {
  for (Watcher& watcher : watchers_) NotifyWatcher(watcher);
}

void GrpcServices::StartDraining() {
  is_draining_ = true;
  NotifyWatchers();
  for (const Watcher& watcher : watchers_) watcher.call.FinishCall(MakeDrainingError());
  watchers_.clear();
}

}  // namespace lockstep::router
