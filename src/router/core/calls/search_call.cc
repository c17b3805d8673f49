#include "router/core/calls/search_call.h"

#include <fmt/format.h>

#include <algorithm>

#include "router/core/calls/item_read.h"
#include "router/core/calls/request_checks.h"

namespace lockstep::router {
namespace {

constexpr Duration kDefaultTimeout = std::chrono::seconds(1);
// A pinned query delays the unloading of replicas, so its time is bounded.
constexpr Duration kMaxTimeout = std::chrono::minutes(5);

}  // namespace

TimePoint GetDeadline(const SearchCall& call, int request_index, TimePoint start_time) {
  const Duration timeout =
      std::chrono::milliseconds(call.batch.requests(request_index).timeout_ms());
  return std::min(
      {call.deadline, call.arrival_time + kMaxTimeout,
       timeout == Duration::zero() ? start_time + kDefaultTimeout : call.arrival_time + timeout});
}

absl::Status NameRequest(const SearchCall& call, int request_index, const absl::Status& status) {
  return call.is_batch ? AddContext(status, fmt::format("requests[{}]", request_index)) : status;
}

google::protobuf::Message& AddRequestMessage(SearchCall& call) {
  if (call.item_read != nullptr) return call.item_read->GetRequest();
  if (call.is_batch) return call.batch;
  return *call.batch.add_requests();
}

absl::Status ValidateCall(SearchCall& call) {
  if (call.item_read != nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(*call.batch.add_requests(), call.item_read->MakeSearchRequest());
    return absl::OkStatus();
  }
  auto& requests = *call.batch.mutable_requests();
  for (int index = 0; index < requests.size(); ++index) {
    const absl::Status status = ValidateRequest(requests[index]);
    if (status.ok()) continue;
    call.validation_error = NameRequest(call, index, status);
    if (index == 0) return call.validation_error;
    requests.DeleteSubrange(index, requests.size() - index);
  }
  return ValidateBatchSize(call.batch);
}

TimePoint GetQueryDeadline(const SearchCall& call, int request_index, TimePoint now) {
  return GetDeadline(call, request_index, call.is_batch ? now : call.arrival_time);
}

Duration GetMaxDeferral(const SearchCall& call) {
  return (GetQueryDeadline(call, 0, call.arrival_time) - call.arrival_time) / 2;
}

}  // namespace lockstep::router
