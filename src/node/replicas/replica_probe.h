#pragma once

#include <random>
#include <vector>

#include "node/catalog.h"
#include "node/core/warm_gate.h"
#include "node/fault_injector.h"
#include "node/replicas/searcher_pool.h"

namespace lockstep::node {

// Runs sample queries on a replica that is not serving yet, on the calling thread. Injected faults
// slow this work as they slow client queries. Not thread-safe.
class ReplicaProbe {
 public:
  // The arguments outlive the probe.
  ReplicaProbe(const LoadedVersion& version, const Replica& replica, const FaultInjector& faults);

  // The canary. Fails with DATA_LOSS unless the replica reproduces `expected`.
  absl::Status CheckExpectedAnswers(const internal::SegmentAnswers& expected);

  // Replays the next batch of sample queries, beside a comparable replica of `catalog` if it has
  // one.
  WarmRound MeasureRound(const Catalog& catalog);

  // Replays a large batch without measuring it, for a replica that only work can warm.
  void ReplaySamples();

  // Sets cpu_seconds_per_shard_query of the replica's version. The capacity gate compares versions,
  // so the others in `catalog` are measured again, interleaved and on as many segments.
  void MeasureQueryCosts(const Catalog& catalog);

 private:
  struct BatchCost {
    double cpu_seconds = 0;
    uint64_t scanned_row_count = 0;
  };

  // Returns the CPU time that `segments` add to a mean query.
  double MeasureQuerySeconds(const LoadedVersion& version,
                             std::span<const index::Segment* const> segments);
  BatchCost RunQueries(const LoadedVersion& version, std::span<const index::SearchQuery> queries,
                       double slowdown);
  BatchCost SearchSamples(const LoadedVersion& version,
                          std::span<const index::Segment* const> segments, size_t query_count,
                          double slowdown);
  double MeasureSearchCost(const LoadedVersion& version, const Replica& replica);
  double MeasureScanCost(std::span<const std::byte> bytes, double slowdown);

  const LoadedVersion& version_;
  const Replica& replica_;
  const FaultInjector& faults_;
  const std::shared_ptr<SearcherPool> searchers_ = SearcherPool::GetShared();
  std::vector<std::byte> warm_bytes_;
  // Reused, because an allocation could fault.
  std::vector<std::span<const std::byte>> scan_windows_;
  std::minstd_rand random_{std::random_device()()};
  size_t next_sample_index_ = 0;
};

}  // namespace lockstep::node
