// Times sample queries through the call that serves sub-queries. The capacity gate and the
// `capacity` command both measure with it.

#pragma once

#include <memory>
#include <span>
#include <stop_token>
#include <vector>

#include "node/serving/search/search_steps.h"

namespace lockstep::node {

// The sub-queries that one node gets for a sample of queries.
struct SearchSample {
  // All of one version, and searched in batches of `batch_size`.
  std::vector<TaskPointer> tasks;
  size_t batch_size = 1;
  // Includes the queries that need none of the node's shards.
  size_t query_count = 0;
};

// The means per query.
struct SearchCost {
  double cpu_seconds = 0;
  double scanned_row_count = 0;
};

// Gives `query`, whose limit is its k, the plan that a router would make for a split version.
void AddPlan(const LoadedVersion& version, internal::SubQuery& query);

// Adds the sub-query that a router would send for `shards` of `query`, whose limit is the k of the
// whole query.
void AddSubQuery(const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot,
                 const ServedVersion& version, std::span<const uint32_t> shards,
                 internal::SubQuery query, SearchSample& sample);

// Returns the cost of each sample, on the calling thread. The samples alternate
// batch by batch, so that a change of the machine's speed affects all of them alike. The passes
// repeat until the times stop falling, and each batch counts with its shortest time, which omits
// cold caches and interference.
absl::StatusOr<std::vector<SearchCost>> TimeSearches(std::span<const SearchSample> samples,
                                                     const FaultInjector& faults,
                                                     const std::stop_token& stop_token = {});

}  // namespace lockstep::node
