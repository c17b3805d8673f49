#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "index/catalog_planner.h"
#include "index/types.h"
#include "lockstep/v1/search.pb.h"
#include "router/core/queries/attempt_tree.h"
#include "router/core/queries/hit_selector.h"
#include "router/core/reporting/query_trace.h"
#include "router/core/routes.h"

namespace lockstep::router {

class ItemRead;
struct PinnedCall;

// One request, pinned to one version. The pointers must stay valid while the query runs.
struct QueryTask {
  // Opaque to QueryRunner.
  PinnedCall* call = nullptr;
  int request_index = 0;
  const v1::SearchRequest* request = nullptr;
  v1::SearchResponse* response = nullptr;
  // If not null, the query is a lookup of these items.
  ItemRead* item_read = nullptr;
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
};

// The state of a running query. QueryRunner reuses these objects and their memory.
struct Query {
  QueryTask task;
  bool is_running = false;
  // The sub-queries look up the vector of item_id, or the items of `item_read`.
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
  // Null unless the version has string ids or the request has catalog fields.
  std::unique_ptr<HitSelector> selector;
  // The sub-queries have the plan of `planner`, which is otherwise null or unused.
  bool has_plan = false;
  // The hits have contradicted a plan, so the nodes plan for themselves.
  bool has_failed_plan = false;
  std::unique_ptr<index::CatalogPlanner> planner;
  // The sums over the replies since the query was last planned.
  float rejected_row_count = 0;
  float expected_rejected_row_count = 0;
  // Set by CheckRejectedRows.
  float rejected_share = 0;
  // With allow_partial: the rows of the shards that are expected to answer, over all rows.
  float answering_fraction = 1;
  // A round has lacked more rows than that, and set it.
  bool has_unexpected_missing_shards = false;
  // How often the query was planned again.
  int replan_count = 0;

  // Every sub-query reads the log up to this entry.
  uint64_t log_position = 0;
  uint64_t log_term = 0;
  uint32_t staleness_ms = 0;
  // PositionTracker::GetReportRevision when the query was pinned.
  uint64_t report_revision = 0;
  // A node has refused the position, so a shard without a further replica restarts the query.
  bool was_position_refused = false;
  // The end of all waits and restarts for a position. TimePoint::max() before the first.
  TimePoint pin_deadline;
  // Null unless the router's list has a takedown after `log_position`, which a node may lack.
  cluster::BlocklistPointer blocklist;

  AttemptTree attempts;
  // The shards of the first round: all, unless the query fetches values.
  AttemptIndex first_attempt = AttemptTree::kRoot;
  // The hits of all replies.
  std::vector<index::Hit> hits;
  std::vector<ExcludedReplica> excluded_replicas;
  bool was_shed_by_node = false;
  // With allow_partial: the earliest result of Dispatcher::GetAbandonTime.
  TimePoint partial_time = TimePoint::max();
  // With allow_partial: short enough to find all replicas of a shard silent by `partial_time`.
  Duration max_hedge_delay = Duration::max();
  // Its idle leaves are about to be sent.
  bool is_queued = false;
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
  bool IsSearch() const { return !is_lookup && !IsFetch(); }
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
