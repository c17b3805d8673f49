#include "client/search_client.h"

#include <future>

#include "net/grpc_server/encoding.h"

namespace lockstep::client {
namespace {

constexpr Duration kDefaultTimeout = std::chrono::seconds(1);
// Lets the router's own DEADLINE_EXCEEDED, which names the cause, arrive first.
constexpr Duration kReplyMargin = std::chrono::milliseconds(50);

template <typename Request>
Duration GetTimeout(const Request& request) {
  return request.timeout_ms() == 0 ? kDefaultTimeout
                                   : std::chrono::milliseconds(request.timeout_ms());
}

// The responses of a batch have one epoch, so the first stands for all. Null if there is none.
const v1::SearchResponse* FindFirstResponse(const v1::BatchSearchResponse& batch) {
  return batch.responses().empty() ? nullptr : &batch.responses(0);
}

template <typename Response>
const Response* FindFirstResponse(const Response& response) {
  return &response;
}

template <typename Response>
absl::StatusOr<Response> ParseResponse(const absl::StatusOr<std::string>& payload) {
  LOCKSTEP_RETURN_IF_ERROR(payload.status());
  Response response;
  if (response.ParseFromString(*payload)) return response;
  return absl::InternalError(fmt::format("the response is not a valid {}", response.GetTypeName()));
}

absl::Status CheckEpochInfo(uint64_t min_epoch, const std::string& payload) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::EpochInfo info, ParseResponse<v1::EpochInfo>(payload));
  if (info.epoch() >= min_epoch) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("the router is at epoch {}, behind min_epoch {}", info.epoch(), min_epoch));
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
  // The routers check the min_epoch of a search, but a GetEpochRequest has none.
  if constexpr (std::is_same_v<Response, v1::EpochInfo>) {
    call.check_response = std::bind_front(CheckEpochInfo, min_epoch);
  }
  call.on_result = [this, min_epoch, callback = std::move(callback)](
                       const absl::StatusOr<std::string>& payload, const CallInfo& info) {
    Reply<Response> reply{ParseResponse<Response>(payload), info, min_epoch};
    if (const auto* first = reply.response.ok() ? FindFirstResponse(*reply.response) : nullptr) {
      if (first->epoch() > highest_epoch_) highest_epoch_ = first->epoch();
    }
    callback(std::move(reply));
  };
  dispatcher_->SubmitCall(std::move(call));
}

template <typename Request>
void SearchClient::RaiseMinEpoch(Request& request) const {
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

void SearchClient::StartGetItems(v1::GetItemsRequest request,
                                 ReplyCallback<v1::GetItemsResponse> callback) {
  constexpr std::string_view kMethod = "/lockstep.v1.SearchService/GetItems";
  RaiseMinEpoch(request);
  StartCall(kMethod, request, GetTimeout(request), request.min_epoch(), std::move(callback));
}

absl::StatusOr<v1::SearchResponse> SearchClient::Search(v1::SearchRequest request) {
  return WaitForResponse<v1::SearchResponse>(
      [&](auto callback) { StartSearch(std::move(request), std::move(callback)); });
}

absl::StatusOr<v1::BatchSearchResponse> SearchClient::BatchSearch(v1::BatchSearchRequest request) {
  return WaitForResponse<v1::BatchSearchResponse>(
      [&](auto callback) { StartBatchSearch(std::move(request), std::move(callback)); });
}

absl::StatusOr<v1::GetItemsResponse> SearchClient::GetItems(v1::GetItemsRequest request) {
  return WaitForResponse<v1::GetItemsResponse>(
      [&](auto callback) { StartGetItems(std::move(request), std::move(callback)); });
}

absl::StatusOr<v1::EpochInfo> SearchClient::GetEpoch() {
  constexpr std::string_view kMethod = "/lockstep.v1.SearchService/GetEpoch";
  return WaitForResponse<v1::EpochInfo>([&](auto callback) {
    StartCall(kMethod, v1::GetEpochRequest(), kDefaultTimeout,
              automatic_min_epoch_ ? highest_epoch_.load() : 0, std::move(callback));
  });
}

}  // namespace lockstep::client
