#pragma once

#include <list>
#include <vector>

#include "router/core/calls/request_checks.h"
#include "router/core/calls/search_call.h"

namespace lockstep::router {

// A call and its progress. All its requests are routed by one table.
struct PinnedCall {
  SearchCall call;
  v1::BatchSearchResponse responses;
  // Null while the call waits for a table.
  RoutesPointer routes;
  // One per request that runs: those before the first one that no version can answer.
  std::vector<VersionChoice> choices;
  // The error of that request. The call fails with it, unless an earlier request fails.
  absl::Status routing_error;
  // The requests that run again after all others, because a takedown has hit their responses.
  std::vector<int> repeated_indexes;
  // Of queries: the requests, and then those of `repeated_indexes`.
  int started_count = 0;
  int finished_count = 0;
  int restart_count = 0;
  // Of the finished responses that have string ids or attributes.
  size_t response_bytes = 0;
  // The same without the hits' integer ids and scores.
  size_t value_bytes = 0;
  // While the call waits: the table number that it needs, and when it stops waiting.
  uint64_t awaited_table_number = 0;
  TimePoint wait_start;
  TimePoint wait_end;
  std::list<PinnedCall>::iterator position;
  // Set once a request has failed, while earlier ones still run.
  absl::Status error;
  int failed_index = 0;
  // See reply_window.h.
  // The ordinary queries that were in flight when the call started.
  size_t preceding_query_count = 0;
  size_t reserved_reply_bytes = 0;
  // See call_cost.h.
  bool is_bulk = false;
  // For a bulk call: the cost of its queries in flight.
  int64_t running_cost = 0;

  int GetRoutedCount() const { return static_cast<int>(choices.size()); }
  int GetQueryCount() const { return GetRoutedCount() + static_cast<int>(repeated_indexes.size()); }
  // Requires started_count < GetQueryCount().
  int GetNextRequestIndex() const {
    const int request_count = GetRoutedCount();
    return started_count < request_count ? started_count
                                         : repeated_indexes[started_count - request_count];
  }
};

}  // namespace lockstep::router
