// The C++ client of the search API.

#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "client/call_dispatcher.h"
#include "common/status.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::client {

struct SearchClientOptions {
  // host:port of at least one router. With two or more, losing one fails no query.
  std::vector<std::string> router_addresses;
  Security security;
  HedgingOptions hedging;
  // Raises each request's min_epoch to the highest epoch that this client has received, so that it
  // never sees an older epoch after a newer one. GetEpoch then skips the routers that are behind.
  bool automatic_min_epoch = true;
};

template <typename Response>
struct Reply {
  absl::StatusOr<Response> response;
  CallInfo info;
  // The highest min_epoch that the request carried.
  uint64_t min_epoch = 0;
};

// Runs on the client's thread, so it must not block or call a blocking method of the client.
template <typename Response>
using ReplyCallback = std::function<void(Reply<Response>)>;

// Balances calls over the routers, hedges slow calls and fails over. A call ends within the
// request's timeout_ms plus 50 ms. Thread-safe. A client uses one thread; use several clients for
// more than about 20,000 calls per second. The destructor waits for the calls in progress.
class SearchClient {
 public:
  explicit SearchClient(const SearchClientOptions& options);

  absl::StatusOr<v1::SearchResponse> Search(v1::SearchRequest request);
  absl::StatusOr<v1::BatchSearchResponse> BatchSearch(v1::BatchSearchRequest request);
  absl::StatusOr<v1::GetItemsResponse> GetItems(v1::GetItemsRequest request);
  absl::StatusOr<v1::EpochInfo> GetEpoch();

  void StartSearch(v1::SearchRequest request, ReplyCallback<v1::SearchResponse> callback);
  void StartBatchSearch(v1::BatchSearchRequest request,
                        ReplyCallback<v1::BatchSearchResponse> callback);
  void StartGetItems(v1::GetItemsRequest request, ReplyCallback<v1::GetItemsResponse> callback);

  // Optional: keeps the time to connect out of the first calls' latency.
  void WaitForConnections(Duration timeout) { dispatcher_->WaitForConnections(timeout); }
  // Runs `task` on the client's thread at `time`, unless the client is destroyed first. A call that
  // starts there needs no thread handoff. Like a callback, the task must not block.
  void ScheduleTask(TimePoint time, std::function<void()> task) {
    dispatcher_->ScheduleTask(time, std::move(task));
  }

 private:
  template <typename Request, typename Response>
  void StartCall(std::string_view method, const Request& request, Duration timeout,
                 uint64_t min_epoch, ReplyCallback<Response> callback);
  template <typename Request>
  void RaiseMinEpoch(Request& request) const;

  const bool automatic_min_epoch_;
  // Written only by the dispatcher's thread.
  std::atomic<uint64_t> highest_epoch_ = 0;
  std::unique_ptr<CallDispatcher> owned_dispatcher_;
  // Stays valid for callbacks while the destructor of owned_dispatcher_ waits for them.
  CallDispatcher* dispatcher_ = owned_dispatcher_.get();
};

}  // namespace lockstep::client
