#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/listener/memory_budget.h"
#include "net/listener/refusals.h"
#include "net/loop_threads.h"
#include "router/core/calls/search_call.h"

namespace lockstep::router {

// A call whose request or response may be too large to convert on an event loop. The functions run
// on any thread.
struct BulkJob {
  Protocol protocol = Protocol::kGrpc;
  // Without on_finish.
  SearchCall call;
  // Of the encoded request; SIZE_MAX if it is compressed.
  size_t input_bytes = 0;
  // Fills the message, resizes the reservation to its estimated size, and returns that. Null if
  // `call` has its requests.
  std::function<absl::StatusOr<size_t>(google::protobuf::Message&, MemoryReservation&)>
      parse_request;
  std::function<void(SearchCall)> submit_call;
  // The size of one id and score in the output of `encode_response`.
  size_t encoded_hit_bytes = 0;
  std::function<std::string(const v1::BatchSearchResponse&)> encode_response;
  std::function<void(absl::StatusOr<std::string>)> send_response;
};

// Parses, validates, encodes and frees large calls on its own threads. A call reserves the memory
// of its response before it starts. Destruction drops the calls in progress. Thread-safe.
class BulkCallRunner {
 public:
  void StartJob(BulkJob job) const;

 private:
  // Two queues, so that a 1 MB call does not wait for a 60 MB call.
  LoopThreads small_threads_{"bulk-small", 2};
  LoopThreads large_threads_{"bulk-large", 2};
};

}  // namespace lockstep::router
