#pragma once

#include <functional>

#include "common/status.h"
#include "common/time.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::router {

// One Search or BatchSearch call. A Search call is a batch of one request.
struct SearchCall {
  v1::BatchSearchRequest batch;
  // Error messages name the index of the failed request.
  bool is_batch = false;
  TimePoint arrival_time;
  // The gRPC deadline.
  TimePoint deadline = TimePoint::max();
  // Called exactly once, on the engine's thread, and must not call the engine. With an OK status,
  // the second argument has one response per request and may be moved from.
  std::function<void(const absl::Status&, v1::BatchSearchResponse&)> on_finish;
};

}  // namespace lockstep::router
