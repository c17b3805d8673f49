#include "router/core/queries/query_runner.h"

#include <algorithm>
#include <numeric>

#include "router/core/calls/item_read.h"
#include "router/core/calls/request_checks.h"
#include "router/core/calls/search_call.h"
#include "router/core/queries/query_errors.h"
#include "router/core/queries/query_planning.h"
#include "router/core/queries/query_setup.h"

namespace lockstep::router {
namespace {

// Enough for a lookup and two more passes of a selector, besides a failed plan. Further passes are
// bulk work.
constexpr int kMaxOrdinaryReplanCount = 3;
constexpr Duration kMinPartialHedgeDelay = std::chrono::milliseconds(2);
// A deeper search takes at most this multiple of the time of the last reply.
constexpr int kRepeatTimeFactor = 4;
// Larger arrays are freed when their query ends, so that a burst does not keep its memory.
constexpr size_t kMaxRetainedHitCount = 2048;

// See SearchResponse.was_forwarded.
bool WasForwarded(const Query& query, const NodeMonitor& monitor) {
  if (!monitor.IsServer()) return false;
  const VersionRoutes& version = *query.task.version;
  const NodeIndex local_node = monitor.GetLocalNode().value_or(kNoNode);
  if (local_node >= version.nodes.size() || version.nodes[local_node].shards.empty()) return true;
  return version.max_shard_count == version.replicas.size() && !version.IsWholeOn(local_node);
}

// A timeout would lose the answer that the query has. Its round may have waited for a silent node
// until `partial_time`, which a repetition does not.
bool HasTimeToRepeat(const Query& query, TimePoint now) {
  const Duration reply_time = query.stages.node_queue + query.stages.search + query.stages.network;
  return kRepeatTimeFactor * reply_time < query.task.deadline - now;
}

absl::Status StartItemRead(Query& query) {
  const internal::VersionEntry& version = *query.task.version->entry;
  query.is_lookup = true;
  return AddContext(query.task.item_read->StartLookup(version.columns().id_type()),
                    fmt::format("version \"{}\"", version.name()));
}

}  // namespace

QueryRunner::QueryRunner(const EngineOptions& options, NodeMonitor& monitor,
                         PositionTracker& positions, Outbox& outbox, Statistics& statistics)
    : monitor_(monitor),
      statistics_(statistics),
      dispatcher_(options, monitor, outbox, statistics),
      rounds_(dispatcher_, monitor, statistics, std::bind_front(&QueryRunner::CompleteRound, this)),
      pinner_(positions, monitor, std::bind_front(&QueryRunner::StartPinnedQuery, this)) {}

void QueryRunner::StartQuery(const QueryTask& task) {
  if (free_queries_.empty()) free_queries_.push_back(&queries_.emplace_back());
  Query& query = *free_queries_.back();
  free_queries_.pop_back();

  query.task = task;
  query.is_running = true;
  if (!task.is_bulk) ++ordinary_count_;
  query.replan_count = 0;
  query.has_failed_plan = query.has_unexpected_missing_shards = false;
  query.rejected_share = 0;
  query.was_shed_by_node = false;
  query.was_position_refused = false;
  query.pin_deadline = TimePoint::max();
  query.partial_time = task.request->allow_partial()
                           ? task.dispatch_time + (task.deadline - task.dispatch_time) / 2
                           : TimePoint::max();
  query.max_hedge_delay =
      task.request->allow_partial()
          ? std::max(kMinPartialHedgeDelay, (query.partial_time - task.dispatch_time) / 4)
          : Duration::max();
  query.queue_delay = {};
  query.plan_time = TimePoint::max();
  query.stages = {};
  query.last_node = kNoNode;
  query.attempts.ResetTree(0);
  pinner_.PinQuery(query, task.dispatch_time);
}

void QueryRunner::StartPinnedQuery(Query& query, absl::Status status, TimePoint now) {
  if (status.ok()) {
    const bool is_list_newer =
        blocklist_ != nullptr && blocklist_->GetPosition() > query.log_position;
    query.blocklist = is_list_newer ? blocklist_ : nullptr;
    query.excluded_replicas.clear();
    status = query.task.item_read != nullptr ? StartItemRead(query) : ApplyRequest(query);
  }
  if (!status.ok()) {
    if (query.plan_time == TimePoint::max()) query.stages.wait = now - query.task.start_time;
    return FinishQuery(query, std::move(status), now);
  }
  unsent_queries_.push_back(&query);
}

void QueryRunner::RunDueWork(TimePoint now) {
  // An owner without a clock never calls RecordPlanDuration.
  if (!planned_queries_.empty() && planned_queries_.front()->plan_time != now)
    planned_queries_.clear();
  pinner_.RetryWaitingQueries(now);
  for (Query* query : unsent_queries_) ScatterQuery(*query, now);
  unsent_queries_.clear();
  rounds_.RunDueWork(now);
}

void QueryRunner::RecordPlanDuration(Duration duration) {
  for (Query* query : planned_queries_) query->stages.plan = duration;
  planned_queries_.clear();
}

void QueryRunner::ScatterQuery(Query& query, TimePoint now) {
  if (query.plan_time == TimePoint::max()) {
    query.plan_time = now;
    query.stages.wait = now - query.task.start_time;
    planned_queries_.push_back(&query);
  }
  query.has_plan = PlanSearch(query);
  statistics_.plan_count += query.has_plan ? 1 : 0;
  query.rejected_row_count = query.expected_rejected_row_count = 0;
  query.hits.clear();
  query.attempts.ResetTree(query.task.version->replicas.size());
  query.first_attempt = AttemptTree::kRoot;
  rounds_.QueueQuery(query);
}

void QueryRunner::HandleFrame(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now) {
  if (!dispatcher_.RecordReply(node, frame, now)) return;
  for (const uint32_t index : frame.costly_query_indexes()) {
    if (const auto found = dispatcher_.FindAttempt(frame.request_id(), index)) {
      DemoteQuery(*found->query);
    }
  }
  rounds_.HandleReplies(frame, now);
}

void QueryRunner::DemoteQuery(Query& query) {
  if (!std::exchange(query.task.is_bulk, true)) --ordinary_count_;
}

void QueryRunner::ReplanQuery(Query& query, TimePoint now) {
  if (++query.replan_count > kMaxOrdinaryReplanCount + (query.has_failed_plan ? 1 : 0))
    DemoteQuery(query);
  rounds_.CancelAttempts(query, now);
  unsent_queries_.push_back(&query);
}

void QueryRunner::CompleteRound(Query& query, absl::Status status, TimePoint now) {
  if (absl::IsAborted(status)) {
    rounds_.CancelAttempts(query, now);
    query.pin_deadline =
        std::min(query.pin_deadline, now + GetMaxCatchUpDuration(query.task.deadline - now));
    return pinner_.PinQuery(query, now);
  }
  if (!status.ok()) return FinishQuery(query, std::move(status), now);
  if (query.task.item_read != nullptr) return FinishQuery(query, CompleteItemRead(query), now);
  if (query.is_lookup) return CompleteLookup(query, now);
  if (query.IsFetch()) return CompleteFetch(query, now);
  merger_.MergeReplies(query);
  const std::span<const uint32_t> missing_shards = merger_.GetMissingShards();
  if (missing_shards.size() == query.task.version->replicas.size()) {
    return FinishQuery(query, MakeUnreachableError(query, missing_shards), now);
  }

  if (!CheckMissingShards(query, missing_shards) && HasTimeToRepeat(query, now)) {
    ++statistics_.failed_plan_count;
    return ReplanQuery(query, now);
  }
  const bool is_full = merger_.GetHits().size() == query.GetK();
  if (!merger_.GetIncompleteAttempts().empty()) {
    float minimum_score = kNoMinimumScore;
    if (is_full) minimum_score = merger_.GetHits().back().score;
    for (const AttemptIndex index : merger_.GetIncompleteAttempts()) {
      // A bound that has proved too high is not tried again, so that the rounds end.
      query.attempts.ReopenAttempt(
          index, query.attempts[index].round == 0 ? minimum_score : kNoMinimumScore);
    }
    ++statistics_.second_round_count;
    rounds_.QueueQuery(query);
  } else if (!CheckRejectedRows(query) ||
             (query.has_plan && !CheckPlannedHits(query, merger_.GetHits()))) {
    ++statistics_.failed_plan_count;
    ReplanQuery(query, now);
  } else if (query.selector != nullptr &&
             PrepareNextPass(query, merger_.GetHits(), missing_shards)) {
    ++statistics_.replan_count;
    ReplanQuery(query, now);
  } else {
    merger_.WriteResponse(query);
    if (WasForwarded(query, monitor_)) {
      query.task.response->set_was_forwarded(true);
      ++statistics_.forwarded_count;
    }
    FetchNextPart(query, now);
  }
}

void QueryRunner::FetchNextPart(Query& query, TimePoint now) {
  if (!query.IsFetch()) return FinishQuery(query, absl::OkStatus(), now);
  rounds_.CancelAttempts(query, now);
  const uint32_t shard_count = query.task.version->replicas.size();
  std::vector<bool> is_needed(shard_count);
  for (const auto& [hit, shard] : query.selector->GetNextPart()) is_needed[shard] = true;
  query.attempts.ResetTree(shard_count);
  query.first_attempt = AttemptTree::kRoot;
  ReplicaChoice partition;
  partition.shards.resize(shard_count);
  std::iota(partition.shards.begin(), partition.shards.end(), 0);
  const uint32_t skipped_count =
      std::ranges::stable_partition(partition.shards, [&](uint32_t shard) {
        return is_needed[shard];
      }).size();
  if (skipped_count > 0) {
    partition.groups = {{kNoNode, shard_count - skipped_count}, {kNoNode, skipped_count}};
    query.first_attempt = query.attempts.SplitLeaf(AttemptTree::kRoot, partition).offset;
    query.attempts.SkipLeaf(query.first_attempt + 1);
  }
  rounds_.QueueQuery(query);
}

void QueryRunner::CompleteFetch(Query& query, TimePoint now) {
  if (query.selector->AppendValues(*query.task.response)) return FetchNextPart(query, now);
  // A partial answer has lost the shard of a selected hit, so the hits are selected again.
  if (absl::Status status = ApplyRequest(query); !status.ok()) {
    return FinishQuery(query, std::move(status), now);
  }
  ReplanQuery(query, now);
}

void QueryRunner::CompleteLookup(Query& query, TimePoint now) {
  if (!query.item_vector.empty()) {
    if (blocklist_ != nullptr && blocklist_->GetPosition() > query.log_position &&
        (blocklist_->BlocksId(query.item_id) || blocklist_->BlocksStringId(query.item_string_id))) {
      return FinishQuery(query, MakeNotFoundError(query), now);
    }
    query.task.vector = query.item_vector;
    query.is_lookup = false;
    query.exclude_ids.push_back(query.item_id);
    query.SortExcludedIds();
    return ReplanQuery(query, now);
  }
  merger_.MergeReplies(query);
  if (!merger_.GetMissingShards().empty()) {
    query.lookup_error = MakeUnreachableError(query, merger_.GetMissingShards());
  }
  if (PrepareStringLookup(query)) return ReplanQuery(query, now);
  if (!query.lookup_error.ok()) return FinishQuery(query, query.lookup_error, now);
  FinishQuery(query, MakeNotFoundError(query), now);
}

absl::Status QueryRunner::CompleteItemRead(Query& query) {
  ItemRead& item_read = *query.task.item_read;
  LOCKSTEP_RETURN_IF_ERROR(item_read.FinishLookup(blocklist_.get(), query.log_position));
  if (!item_read.HasAllItems()) {
    merger_.MergeReplies(query);
    const std::span<const uint32_t> missing_shards = merger_.GetMissingShards();
    if (!missing_shards.empty()) return MakeUnreachableError(query, missing_shards);
  }
  WriteLabels(query);
  return absl::OkStatus();
}

void QueryRunner::FinishQuery(Query& query, absl::Status status, TimePoint now) {
  // The time since the last reply, or without one, was spent waiting for a node.
  query.stages.network += now - query.task.start_time - query.stages.GetTotal();
  for (AttemptIndex index = 0; !status.ok() && index < query.attempts.GetAttemptCount(); ++index) {
    if (query.attempts[index].state == Attempt::State::kInFlight)
      query.last_node = query.attempts[index].node;
  }
  outcomes_.push_back({query.task.call, query.task.request_index, std::move(status), query.stages,
                       query.last_node, query.queue_delay, query.task.is_bulk});
  ReleaseQuery(query, now);
}

void QueryRunner::ReleaseQuery(Query& query, TimePoint now) {
  rounds_.CancelAttempts(query, now);
  query.is_running = false;
  if (!query.task.is_bulk) --ordinary_count_;
  query.selector.reset();
  query.blocklist.reset();
  if (query.hits.capacity() + query.exclude_ids.capacity() > kMaxRetainedHitCount ||
      query.has_filter) {
    query = Query();
  }
  free_queries_.push_back(&query);
}

void QueryRunner::AbortQueries(const PinnedCall* call, TimePoint now) {
  pinner_.RemoveQueries(call);
  std::erase_if(unsent_queries_, [&](const Query* query) { return query->task.call == call; });
  std::erase_if(outcomes_, [&](const QueryOutcome& outcome) { return outcome.call == call; });
  for (Query& query : queries_) {
    if (query.is_running && query.task.call == call) ReleaseQuery(query, now);
  }
}

bool QueryRunner::HasQueryBefore(const PinnedCall* call, int request_index) const {
  const auto is_before = [&](const auto& task) {
    return task.call == call && task.request_index < request_index;
  };
  return request_index > 0 && (std::ranges::any_of(outcomes_, is_before) ||
                               std::ranges::any_of(queries_, [&](const Query& query) {
                                 return query.is_running && is_before(query.task);
                               }));
}

std::optional<uint64_t> QueryRunner::FindOldestPin(TimePoint time) const {
  std::optional<uint64_t> position;
  for (const Query& query : queries_) {
    if (query.is_running && query.plan_time < time) {
      position = std::min(position.value_or(query.log_position), query.log_position);
    }
  }
  return position;
}

std::optional<QueryOutcome> QueryRunner::TakeOutcome() {
  if (outcomes_.empty()) return std::nullopt;
  QueryOutcome outcome = std::move(outcomes_.front());
  outcomes_.pop_front();
  return outcome;
}

}  // namespace lockstep::router
