#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "common/time.h"
#include "router/core/positions/shared_pins.h"

namespace lockstep::router {

enum class HedgingMode : uint8_t {
  // Sends a second copy of a sub-query that is later than most, under a budget.
  kAdaptive,
  // Saves the few percent of work that hedges cost, and exposes every straggler and paused node to
  // the client; use it only to measure hedging. See journal/hedging.md.
  kOff,
};

struct EngineOptions {
  HedgingMode hedging = HedgingMode::kAdaptive;
  // The shards searched by hedges, as a fraction of the shards searched by first attempts.
  double hedge_budget = 0.12;
  // A node is asked for its expected share of k plus this many standard deviations, or more among
  // many nodes.
  double truncation_margin = 3;
  // The upper bound of the time for which calls are deferred before shedding begins.
  Duration overload_latency = Duration::max();
  // See ReplyWindow. The default is half of the output at which a node closes its connection.
  size_t max_reply_bytes = 32 << 20;
  // Slower queries are listed in Statistics::slow_queries.
  Duration slow_query_threshold = Duration::max();
  // Seeds the choice among equally good replicas.
  uint64_t seed = 1;
  // Copies of the options share it, and so their engines do.
  std::shared_ptr<SharedPins> shared_pins = std::make_shared<SharedPins>();
};

}  // namespace lockstep::router
