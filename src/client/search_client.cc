#include "client/search_client.h"

#include <future>

#include "net/catalog_fields.h"
#include "net/grpc_server/encoding.h"

namespace lockstep::client {
namespace {

constexpr Duration kDefaultTimeout = std::chrono::seconds(1);
// Lets the router's own DEADLINE_EXCEEDED, which names the cause, arrive first.
constexpr Duration kReplyMargin = std::chrono::milliseconds(50);

Duration GetTimeout(const v1::SearchRequest& request) {
  return request.timeout_ms() == 0 ? kDefaultTimeout
                                   : std::chrono::milliseconds(request.timeout_ms());
}

template <typename Response>
uint64_t GetResponseEpoch(const Response& response) {
  return response.epoch();
}

uint64_t GetResponseEpoch(const v1::BatchSearchResponse& response) {
  return response.responses().empty() ? 0 : response.responses(0).epoch();
}

int CountCatalogRequests(const v1::GetEpochRequest& /*request*/) { return 0; }
int CountCatalogRequests(const v1::SearchRequest& request) {
  return HasCatalogFields(request) ? 1 : 0;
}
int CountCatalogRequests(const v1::BatchSearchRequest& batch) {
  return std::ranges::count_if(batch.requests(), HasCatalogFields);
}

int CountCatalogResponses(const v1::EpochInfo& /*response*/) { return 0; }
int CountCatalogResponses(const v1::SearchResponse& response) {
  return response.applied_catalog_fields() ? 1 : 0;
}
int CountCatalogResponses(const v1::BatchSearchResponse& batch) {
  return std::ranges::count_if(batch.responses(), &v1::SearchResponse::applied_catalog_fields);
}

template <typename Response>
absl::StatusOr<Response> ParseResponse(const absl::StatusOr<std::string>& payload) {
  LOCKSTEP_RETURN_IF_ERROR(payload.status());
  Response response;
  if (response.ParseFromString(*payload)) return response;
  return absl::InternalError(fmt::format("the response is not a valid {}", response.GetTypeName()));
}

// Empty unless a request names a version.
std::vector<std::string> ListNamedVersions(const v1::SearchRequest& request) {
  return request.version().empty() ? std::vector<std::string>() : std::vector{request.version()};
}

std::vector<std::string> ListNamedVersions(const v1::BatchSearchRequest& batch) {
  std::vector<std::string> names;
  for (int index = 0; index < batch.requests_size(); ++index) {
    if (batch.requests(index).version().empty()) continue;
    names.resize(batch.requests_size());
    names[index] = batch.requests(index).version();
  }
  return names;
}

std::vector<std::string> ListNamedVersions(const v1::GetEpochRequest& /*request*/) { return {}; }

template <typename Response>
absl::Status CheckNamedVersions(const std::vector<std::string>& names, const Response& response) {
  for (size_t index = 0; index < names.size(); ++index) {
    std::string_view answered;
    if constexpr (std::is_same_v<Response, v1::SearchResponse>) answered = response.version();
    if constexpr (std::is_same_v<Response, v1::BatchSearchResponse>) {
      if (std::cmp_less(index, response.responses_size()))
        answered = response.responses(index).version();
    }
    if (names[index].empty() || names[index] == answered) continue;
    return absl::UnimplementedError(
        fmt::format("the request names version {:?}, but {:?} answered; upgrade the routers",
                    names[index], answered));
  }
  return absl::OkStatus();
}

template <typename Response, typename Starter>
absl::StatusOr<Response> WaitForResponse(Starter start_call) {
  const auto promise = std::make_shared<std::promise<absl::StatusOr<Response>>>();
  auto future = promise->get_future();
  start_call(ReplyCallback<Response>(
      [promise](Reply<Response> reply) { promise->set_value(std::move(reply.response)); }));
  return future.get();
}

}  // namespace

SearchClient::SearchClient(const SearchClientOptions& options)
    : automatic_min_epoch_(options.automatic_min_epoch),
      owned_dispatcher_(
          CallDispatcher::Create(options.router_addresses, options.security, options.hedging)) {}

template <typename Request, typename Response>
void SearchClient::StartCall(std::string_view method, const Request& request, Duration timeout,
                             uint64_t min_epoch, ReplyCallback<Response> callback) {
  const TimePoint now = Clock::now();
  UnaryCall call{.method = method, .submit_time = now, .deadline = now + timeout + kReplyMargin};
  rpc::AppendMessage(request, call.body);
  call.on_result = [this, min_epoch, catalog_request_count = CountCatalogRequests(request),
                    names = ListNamedVersions(request), callback = std::move(callback)](
                       const absl::StatusOr<std::string>& payload, const CallInfo& info) {
    Reply<Response> reply{ParseResponse<Response>(payload), info, min_epoch};
    if (reply.response.ok() && CountCatalogResponses(*reply.response) < catalog_request_count) {
      reply.response = absl::UnimplementedError("the router is too old for a field of the request");
    }
    if (reply.response.ok() && GetResponseEpoch(*reply.response) > highest_epoch_) {
      highest_epoch_ = GetResponseEpoch(*reply.response);
    }
    if (reply.response.ok()) {
      if (absl::Status status = CheckNamedVersions(names, *reply.response); !status.ok()) {
        reply.response = std::move(status);
      }
    }
    callback(std::move(reply));
  };
  dispatcher_->SubmitCall(std::move(call));
}

void SearchClient::RaiseMinEpoch(v1::SearchRequest& request) const {
  if (automatic_min_epoch_) {
    request.set_min_epoch(std::max<uint64_t>(request.min_epoch(), highest_epoch_));
  }
}

void SearchClient::StartSearch(v1::SearchRequest request,
                               ReplyCallback<v1::SearchResponse> callback) {
  constexpr std::string_view kMethod = "/lockstep.v1.SearchService/Search";
  RaiseMinEpoch(request);
  StartCall(kMethod, request, GetTimeout(request), request.min_epoch(), std::move(callback));
}

void SearchClient::StartBatchSearch(v1::BatchSearchRequest request,
                                    ReplyCallback<v1::BatchSearchResponse> callback) {
  constexpr std::string_view kMethod = "/lockstep.v1.SearchService/BatchSearch";
  Duration timeout = request.requests().empty() ? kDefaultTimeout : Duration::zero();
  uint64_t min_epoch = 0;
  for (v1::SearchRequest& member : *request.mutable_requests()) {
    RaiseMinEpoch(member);
    timeout = std::max(timeout, GetTimeout(member));
    min_epoch = std::max(min_epoch, member.min_epoch());
  }
  StartCall(kMethod, request, timeout, min_epoch, std::move(callback));
}

absl::StatusOr<v1::SearchResponse> SearchClient::Search(v1::SearchRequest request) {
  return WaitForResponse<v1::SearchResponse>(
      [&](auto callback) { StartSearch(std::move(request), std::move(callback)); });
}

absl::StatusOr<v1::BatchSearchResponse> SearchClient::BatchSearch(v1::BatchSearchRequest request) {
  return WaitForResponse<v1::BatchSearchResponse>(
      [&](auto callback) { StartBatchSearch(std::move(request), std::move(callback)); });
}

absl::StatusOr<v1::EpochInfo> SearchClient::GetEpoch() {
  constexpr std::string_view kMethod = "/lockstep.v1.SearchService/GetEpoch";
  return WaitForResponse<v1::EpochInfo>([&](auto callback) {
    StartCall(kMethod, v1::GetEpochRequest(), kDefaultTimeout, 0, std::move(callback));
  });
}

}  // namespace lockstep::client
