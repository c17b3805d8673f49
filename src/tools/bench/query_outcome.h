#pragma once

#include <optional>

#include "client/call_dispatcher.h"
#include "lockstep/v1/search.pb.h"
#include "tools/bench/workload.h"

namespace lockstep::bench {

// One query of the load generator, and how it ended.
struct QueryOutcome {
  QueryKey query;
  uint64_t min_epoch = 0;
  TimePoint scheduled_time;
  TimePoint end_time;
  client::CallInfo call;
  absl::Status status;
  // Null unless `status` is OK. Valid only while the outcome is being recorded.
  const v1::SearchResponse* response = nullptr;
  // Set for an answer beside a stream of changes.
  std::optional<Duration> staleness;
};

}  // namespace lockstep::bench
