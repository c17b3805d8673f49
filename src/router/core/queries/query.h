#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/query_filter.h"
#include "index/ivf/sharding/hit_predictor.h"
#include "index/query_planner.h"
#include "index/types.h"
#include "lockstep/v1/search.pb.h"
#include "router/core/queries/attempt_tree.h"
#include "router/core/queries/hit_selector.h"
#include "router/core/reporting/query_trace.h"
#include "router/core/routes.h"

namespace lockstep::router {

struct PinnedCall;

// One request, pinned to one version. The pointers must stay valid while the query runs.
struct QueryTask {
  // Opaque to QueryRunner.
  PinnedCall* call = nullptr;
  int request_index = 0;
  const v1::SearchRequest* request = nullptr;
  v1::SearchResponse* response = nullptr;
  const Routes* routes = nullptr;
  const VersionRoutes* version = nullptr;
  // Empty for a search by item_id.
  std::span<const float> vector;
  TimePoint start_time;
  // Later than `start_time` if the call has waited or restarted.
  TimePoint dispatch_time;
  TimePoint deadline;
  // If a newer table exists, a shard without a replica fails the query even with allow_partial,
  // so that the caller can restart it.
  bool may_restart = false;
  // Nodes search it at a lower priority, so its latency says nothing about them. Set for a bulk
  // call, and for a query that has proved costly.
  bool is_bulk = false;
  // If not null, newer routes whose blocklist replaces that of `routes`.
  const Routes* blocklist_routes = nullptr;
  // See SearchCall::tag_replacements.
  const cluster::TagReplacements* tag_replacements = nullptr;

  const Routes& GetBlocklistRoutes() const {
    return blocklist_routes ? *blocklist_routes : *routes;
  }
};

// The state of a running query. QueryRunner reuses these objects and their memory.
struct Query {
  QueryTask task;
  bool is_running = false;
  // The sub-queries look up the vector of item_id.
  bool is_lookup = false;
  // Set once a lookup has missed a shard, so that the item's absence is unproven.
  absl::Status lookup_error;
  uint64_t item_id = 0;
  // If not empty, `item_id` is its hash.
  std::string item_string_id;
  std::vector<float> item_vector;
  // Ascending.
  std::vector<uint64_t> exclude_ids;
  bool has_filter = false;
  index::TagFilter filter;
  // Null unless the version has string ids or the request has catalog fields.
  std::unique_ptr<HitSelector> selector;
  // How often the query was planned again.
  int replan_count = 0;
  float search_depth_factor = 1;
  index::QueryPlan plan;

  // These two are set for a version with a HitPredictor. By shard: an upper estimate of its share
  // of the hits.
  std::vector<float> hit_shares;
  index::QueryScores cell_scores;

  AttemptTree attempts;
  // The shards of the first round, and those that are left out.
  AttemptIndex first_attempt = AttemptTree::kRoot;
  std::optional<AttemptIndex> skipped_attempt;
  // The hits of all replies.
  std::vector<index::Hit> hits;
  std::vector<ExcludedReplica> excluded_replicas;
  bool was_shed_by_node = false;
  // False once a node has refused a fetch. The replies to searches then carry all values.
  bool may_fetch = true;
  // With allow_partial: the earliest result of Dispatcher::GetAbandonTime.
  TimePoint partial_time = TimePoint::max();
  Duration queue_delay{};
  // TimePoint::max() until the query is first planned.
  TimePoint plan_time;
  StageTimes stages;
  // The node of the last reply.
  NodeIndex last_node = kNoNode;
  // The time of the query's one valid timer.
  TimePoint wake_time = TimePoint::max();

  uint32_t GetK() const { return selector != nullptr ? selector->GetPassK() : task.request->k(); }
  // The hits are selected, and the sub-queries fetch their values.
  bool IsFetch() const { return selector != nullptr && !selector->GetNextPart().empty(); }
  index::RankOrder GetRankOrder() const {
    return {.has_signed_ids = task.version->entry->columns().id_type() == v1::ID_TYPE_SIGNED};
  }
  void SortExcludedIds() {
    if (!std::ranges::is_sorted(exclude_ids)) std::ranges::sort(exclude_ids);
    exclude_ids.erase(std::ranges::unique(exclude_ids).begin(), exclude_ids.end());
  }
  std::span<const index::Hit> GetHits(const Attempt& attempt) const {
    return std::span(hits).subspan(attempt.hits.offset, attempt.hits.count);
  }
};

}  // namespace lockstep::router
