#include "router/api/grpc_services.h"

#include <boost/asio/post.hpp>

#include "net/grpc_server/encoding.h"
#include "net/grpc_server/reflection.h"
#include "router/core/calls/call_cost.h"
#include "router/core/calls/item_read.h"

namespace lockstep::router {
namespace {

constexpr size_t kMaxRequestBytes = 64 << 20;

const google::protobuf::ServiceDescriptor* GetSearchService() {
  return v1::SearchRequest::descriptor()->file()->service(0);
}

SearchCall MakeCall(bool is_batch, const rpc::Request& request) {
  return {.is_batch = is_batch,
          .arrival_time = request.arrival_time,
          .deadline = request.deadline,
          .traceparent = std::string(request.traceparent),
          .is_retry = request.is_retry};
}

}  // namespace

GrpcServices::GrpcServices(Worker& worker, const RoutesSource& routes_source,
                           const BulkCallRunner& bulk_runner, WriteForwarder& write_forwarder,
                           const std::string& token, std::function<void()> on_unready_search)
    : worker_(worker),
      routes_source_(routes_source),
      bulk_runner_(bulk_runner),
      write_forwarder_(write_forwarder),
      on_unready_search_(std::move(on_unready_search)),
      health_(GetSearchService()->full_name(),
              [this] { return !is_stopping_ && routes_source_.CheckReadiness().ok(); }) {
  using enum rpc::MethodKind;
  const auto bind_method = [this](auto method, auto... arguments) {
    return std::bind_front(method, this, arguments...);
  };
  const std::string search = "/lockstep.v1.SearchService/";
  rpc::MethodTable methods = {
      {search + "Search",
       {token, kQuery, bind_method(&GrpcServices::StartSearch, false), kMaxRequestBytes}},
      {search + "BatchSearch",
       {token, kQuery, bind_method(&GrpcServices::StartSearch, true), kMaxRequestBytes}},
      {search + "GetItems",
       {token, kQuery, bind_method(&GrpcServices::StartGetItems), kMaxRequestBytes}},
      {search + "GetEpoch", {token, kUnary, bind_method(&GrpcServices::AnswerGetEpoch)}},
      {search + "WatchEpoch", {token, kServerStreaming, bind_method(&GrpcServices::WatchEpoch)}},
      {"/lockstep.v1.WriteService/Write",
       {.token = write_forwarder.GetToken(),
        .handler = bind_method(&GrpcServices::StartWrite),
        .max_request_bytes = kMaxRequestBytes,
        .is_write = true}}};
  health_.AddMethods(methods);
  rpc::AddReflectionMethods({GetSearchService(), v1::WriteRequest::descriptor()->file()->service(0),
                             rpc::HealthService::GetDescriptor()},
                            methods);
  methods_ = std::make_shared<const rpc::MethodTable>(std::move(methods));
}

absl::Status GrpcServices::CheckReadiness() const {
  if (is_ready_) return absl::OkStatus();
  absl::Status readiness = routes_source_.GetEpochInfo().status();
  if (!readiness.ok()) on_unready_search_();
  return readiness;
}

absl::Status GrpcServices::StartGetItems(const rpc::Request& request) const {
  LOCKSTEP_RETURN_IF_ERROR(CheckReadiness());
  SearchCall call = MakeCall(/*is_batch=*/false, request);
  call.item_read = std::make_shared<ItemRead>();
  if (!request.IsLarge()) LOCKSTEP_RETURN_IF_ERROR(ParseRequest(request, AddRequestMessage(call)));
  StartBulkSearch(std::move(call), request);
  return absl::OkStatus();
}

absl::Status GrpcServices::StartSearch(bool is_batch, const rpc::Request& request) {
  LOCKSTEP_RETURN_IF_ERROR(CheckReadiness());
  SearchCall call = MakeCall(is_batch, request);
  if (!request.IsLarge()) LOCKSTEP_RETURN_IF_ERROR(ParseRequest(request, AddRequestMessage(call)));
  if (request.IsLarge() || IsBulkCall(call.batch)) {
    StartBulkSearch(std::move(call), request);
    return absl::OkStatus();
  }
  call.on_finish = [is_batch, rpc_call = request.call](const absl::Status& status,
                                                       const v1::BatchSearchResponse& batch) {
    if (!status.ok()) return rpc_call.FinishCall(status);
    if (is_batch) return rpc_call.SendResponse(batch);
    rpc_call.SendResponse(batch.responses(0));
  };
  worker_.StartCall(std::move(call));
  return absl::OkStatus();
}

void GrpcServices::StartBulkSearch(SearchCall call, const rpc::Request& request) const {
  const bool is_batch = call.is_batch;
  call.is_cancelled = request.call.WatchCancellation();
  BulkJob job = {.protocol = Protocol::kGrpc,
                 .call = std::move(call),
                 .input_bytes = request.is_compressed ? SIZE_MAX : request.message.size(),
                 .submit_call = std::bind_front(&Worker::SubmitCall, &worker_),
                 .encoded_hit_bytes = sizeof(uint64_t) + sizeof(float)};
  if (request.IsLarge()) {
    job.parse_request = std::bind_front(&rpc::DetachedMessage::ParseMessage,
                                        std::make_shared<rpc::DetachedMessage>(request));
  }
  job.encode_response = [is_batch,
                         item_read = job.call.item_read](const v1::BatchSearchResponse& batch) {
    std::string output;
    if (item_read != nullptr) {
      rpc::AppendMessage(item_read->MakeResponse(batch.responses(0)), output);
    } else {
      is_batch ? rpc::AppendMessage(batch, output) : rpc::AppendMessage(batch.responses(0), output);
    }
    return output;
  };
  job.send_response = [&context = worker_.GetContext(),
                       rpc_call = request.call](absl::StatusOr<std::string> response) {
    boost::asio::post(context, [rpc_call, response = std::move(response)]() mutable {
      rpc_call.SendEncodedResponse(std::move(response));
    });
  };
  bulk_runner_.StartJob(std::move(job));
}

absl::Status GrpcServices::StartWrite(const rpc::Request& request) const {
  WriteJob job = {.protocol = Protocol::kGrpc,
                  .input_bytes = request.message.size(),
                  .parse_request = std::bind_front(&rpc::DetachedMessage::ParseMessage,
                                                   std::make_shared<rpc::DetachedMessage>(request)),
                  .deadline = request.deadline,
                  .is_cancelled = request.call.WatchCancellation()};
  job.send_response = [&context = worker_.GetContext(),
                       rpc_call = request.call](const absl::StatusOr<v1::WriteResponse>& response) {
    absl::StatusOr<std::string> output = std::string();
    if (response.ok()) {
      rpc::AppendMessage(*response, *output);
    } else {
      output = response.status();
    }
    boost::asio::post(context, [rpc_call, output = std::move(output)]() mutable {
      rpc_call.SendEncodedResponse(std::move(output));
    });
  };
  write_forwarder_.StartJob(std::move(job));
  return absl::OkStatus();
}

absl::Status GrpcServices::AnswerGetEpoch(const rpc::Request& request) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::EpochInfo info, routes_source_.GetEpochInfo());
  request.call.SendResponse(info);
  return absl::OkStatus();
}

absl::Status GrpcServices::WatchEpoch(const rpc::Request& request) {
  NotifyWatchers();
  return epoch_watchers_.AddWatcher(request.call);
}

void GrpcServices::NotifyWatchers() {
  health_.NotifyWatchers();
  const absl::StatusOr<v1::EpochInfo> info = routes_source_.GetEpochInfo();
  is_ready_ = info.ok();
  if (is_ready_) epoch_watchers_.SetValue(*info);
}

void GrpcServices::ReportNotServing() {
  is_stopping_ = true;
  NotifyWatchers();
}

void GrpcServices::StartDraining() {
  ReportNotServing();
  health_.EndWatches();
  epoch_watchers_.EndWatches();
}

}  // namespace lockstep::router
