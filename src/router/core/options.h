// The policies of the query path. The alternatives to the defaults exist for comparison.

#pragma once

#include <cstdint>

#include "common/time.h"

namespace lockstep::router {

enum class HedgingMode : uint8_t {
  // Sends a second copy of a sub-query that is later than most, under a budget.
  kAdaptive,
  // Sends two copies at once and cancels the slower. It removes the hedge delay from the tail, and
  // is off because it nearly doubles the work; use it only on a mostly idle cluster.
  // See journal/hedging.md.
  kTied,
  // Saves the few percent of work that hedges cost, and exposes every straggler and paused node to
  // the client; use it only to measure hedging. See journal/hedging.md.
  kOff,
};

// The alternatives need less state, and are off because they keep a slow node busy; use them only
// for comparison. See journal/replica-choice.md.
enum class ReplicaPolicy : uint8_t {
  // Prefers the node with the lowest product of latency and outstanding sub-queries.
  kLatencyAndLoad,
  kLeastOutstanding,
  kRandom,
};

enum class FanOut : uint8_t {
  kFewestNodes,
  // Chooses each shard's replica independently. One query then runs on more cores, which lowers the
  // latency of an expensive query on an idle cluster. It is off because each additional node costs
  // CPU time and is another chance of a straggler. See journal/fan-out.md.
  kWidestSpread,
  // Sends a query that needs n nodes to about sqrt(n) servers, which relay it to the others. A
  // router then handles far fewer frames. It is off because it adds a round trip; use it only on
  // servers, when the frames of few routers are the limit. See journal/wide-clusters.md.
  kTwoLevels,
};

struct EngineOptions {
  HedgingMode hedging = HedgingMode::kAdaptive;
  // The shards searched by hedges, as a fraction of the shards searched by first attempts.
  double hedge_budget = 0.08;
  // Above 0, the hedge delay is this quantile of the sub-query latency, without the margins that
  // prevent a hedge storm and without early hedges. It hedges sooner, and is off because that needs
  // a larger budget and idle cores; use it only for comparison. See journal/hedging.md.
  double hedge_quantile = 0;
  ReplicaPolicy replica_policy = ReplicaPolicy::kLatencyAndLoad;
  FanOut fan_out = FanOut::kFewestNodes;
  // A node is asked for its expected share of k plus this many standard deviations.
  double truncation_margin = 3;
  // Shedding begins when a call has been deferred for the lesser of this value and half its
  // timeout.
  Duration overload_latency = Duration::max();
  // Slower queries are listed in Statistics::slow_queries.
  Duration slow_query_threshold = Duration::max();
  // The upper bound of the time for which a busy thread gathers calls into one group. See Pacer.
  Duration batch_interval = std::chrono::milliseconds(3);
  // Up to this many queries of one group go to the same nodes, and so share frames.
  uint32_t shared_choice_count = 32;
  // Seeds the choice among equally good replicas.
  uint64_t seed = 1;
};

}  // namespace lockstep::router
