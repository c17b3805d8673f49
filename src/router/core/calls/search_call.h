#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "common/status.h"
#include "common/time.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::router {

class ItemRead;

// One Search, BatchSearch or GetItems call. A Search call is a batch of one request.
struct SearchCall {
  v1::BatchSearchRequest batch;
  // Null unless the call is GetItems, whose `batch` ValidateCall fills.
  std::shared_ptr<ItemRead> item_read;
  // Error messages name the index of the failed request.
  bool is_batch = false;
  TimePoint arrival_time;
  // The gRPC deadline.
  TimePoint deadline = TimePoint::max();
  // Another thread has passed the call to ValidateCall.
  bool is_validated = false;
  // The error of the invalid request that followed those in `batch`. The call fails with it, unless
  // one of those fails.
  absl::Status validation_error;
  // Set by any thread when the client has left. Only bulk calls check it; it may be null.
  std::shared_ptr<const std::atomic<bool>> is_cancelled;
  // If set, receives `batch` before on_finish, so that another thread can free a large one.
  v1::BatchSearchRequest* finished_batch = nullptr;
  // If set, called with the encoded size of a batch's responses as string ids or attributes add to
  // it. An error fails the call.
  std::function<absl::Status(size_t)> reserve_response_bytes;
  // The W3C trace context header; empty if the client sent none.
  std::string traceparent;
  // An earlier attempt has failed, here or on another router.
  bool is_retry = false;
  // Called exactly once, on the engine's thread, and must not call the engine. With an OK status,
  // the second argument has one response per request and may be moved from.
  std::function<void(const absl::Status&, v1::BatchSearchResponse&)> on_finish;
};

// Returns the message into which the call's request is parsed.
google::protobuf::Message& AddRequestMessage(SearchCall& call);

// Checks each request and the size of the batch. Fails with INVALID_ARGUMENT. If valid requests
// precede the first invalid one, it keeps only those, and sets `validation_error` instead.
absl::Status ValidateCall(SearchCall& call);

// Adds the index of the request to the error of a batch.
absl::Status NameRequest(const SearchCall& call, int request_index, const absl::Status& status);

// An explicit timeout counts from the call's arrival. The default counts from `start_time`, so that
// it does not limit the size of a batch. No call runs for more than 5 minutes.
TimePoint GetDeadline(const SearchCall& call, int request_index, TimePoint start_time);

// The deadline of a request that starts at `now`.
TimePoint GetQueryDeadline(const SearchCall& call, int request_index, TimePoint now);

// How long a call waits for a table or a log position that the client or a node may have seen. The
// rest of `remaining_time` lets the client try another router.
inline Duration GetMaxCatchUpDuration(Duration remaining_time) {
  return std::min<Duration>(std::chrono::seconds(1), remaining_time / 4);
}

// How long a call may wait for admission: half its timeout.
Duration GetMaxDeferral(const SearchCall& call);

}  // namespace lockstep::router
