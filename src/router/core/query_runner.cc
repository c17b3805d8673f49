#include "router/core/query_runner.h"

#include <algorithm>

#include "common/text.h"
#include "router/core/query_errors.h"
#include "router/core/query_setup.h"
#include "router/core/sub_query.h"

namespace lockstep::router {
namespace {

using State = Attempt::State;

// Applied each time a plan that is not exhaustive finds fewer than k hits.
constexpr float kEffortGrowth = 4;
// Larger arrays are freed when their query ends, so that a burst does not keep its memory.
constexpr size_t kMaxRetainedHitCount = 2048;

std::string FormatItemId(const v1::SearchRequest& request) {
  return request.has_string_item_id() ? QuoteText(request.string_item_id())
                                      : fmt::to_string(request.item_id());
}

bool IsIdleLeaf(const Attempt& attempt) {
  return attempt.IsOpenLeaf() && attempt.state == State::kIdle;
}

void RecordReplyTimes(Query& query, const Attempt& attempt, const internal::SubReply& reply,
                      TimePoint now) {
  StageTimes& stages = query.stages;
  const TimePoint send_time = std::clamp(query.plan_time + stages.plan, attempt.send_time, now);
  stages.retry = std::max(Duration(), send_time - query.plan_time - stages.plan);
  stages.node_queue = std::chrono::microseconds(reply.queue_microseconds());
  stages.search = std::chrono::microseconds(reply.search_microseconds());
  stages.network = std::max(Duration(), now - send_time - stages.node_queue - stages.search);
  query.queue_delay = std::max(query.queue_delay, stages.node_queue);
  query.last_node = attempt.node;
}

}  // namespace

QueryRunner::QueryRunner(const EngineOptions& options, NodeMonitor& monitor, Outbox& outbox,
                         Statistics& statistics)
    : monitor_(monitor),
      statistics_(statistics),
      dispatcher_(options, monitor, outbox, statistics) {}

void QueryRunner::StartQuery(const QueryTask& task) {
  if (free_queries_.empty()) free_queries_.push_back(&queries_.emplace_back());
  Query& query = *free_queries_.back();
  free_queries_.pop_back();

  const v1::SearchRequest& request = *task.request;
  query.task = task;
  query.is_running = true;
  query.effort_multiplier =
      task.version->prepared->hit_predictor != nullptr ? 1 / (1 - kSkippedMissShare) : 1;
  query.plan = {};
  query.excluded_replicas.clear();
  query.was_shed_by_node = false;
  query.partial_time = request.allow_partial()
                           ? task.start_time + (task.deadline - task.start_time) / 2
                           : TimePoint::max();
  query.queue_delay = {};
  query.plan_time = TimePoint::max();
  query.stages = {};
  query.last_node = kNoNode;
  if (absl::Status status = ApplyRequest(query); !status.ok()) {
    query.attempts.ResetTree(task.version->replicas.size());
    return FinishQuery(query, std::move(status), task.start_time);
  }
  unsent_queries_.push_back(&query);
}

void QueryRunner::RunDueWork(bool is_overloaded, TimePoint now) {
  dispatcher_.SetOverloaded(is_overloaded);
  // An owner without a clock never calls RecordPlanDuration.
  if (!planned_queries_.empty() && planned_queries_.front()->plan_time != now)
    planned_queries_.clear();
  PlanQueries(now);
  while (GetWakeTime() <= now) {
    Query& query = *timers_.top().query;
    timers_.pop();
    query.wake_time = TimePoint::max();
    HandleTimer(query, now);
  }
}

// Consecutive queries of one version are planned together, which shares the reads of its quantizer.
void QueryRunner::PlanQueries(TimePoint now) {
  const auto get_planner = [](const Query* query) {
    return query->is_lookup ? nullptr : query->task.version->prepared->planner.get();
  };
  for (size_t first = 0; first < unsent_queries_.size(); first += plan_requests_.size()) {
    const index::QueryPlanner* planner = get_planner(unsent_queries_[first]);
    plan_requests_.clear();
    for (const Query* query : std::span(unsent_queries_).subspan(first)) {
      if (get_planner(query) != planner) break;
      plan_requests_.push_back(
          {query->task.vector, query->GetK(), query->has_filter ? &query->filter : nullptr,
           query->effort_multiplier,
           query->task.request->has_item_id() || query->task.request->has_string_item_id()});
    }
    if (planner == nullptr) continue;
    std::vector<index::QueryPlan> plans = planner->PlanQueries(plan_requests_);
    for (size_t offset = 0; offset < plans.size(); ++offset) {
      unsent_queries_[first + offset]->plan = std::move(plans[offset]);
    }
  }
  // A query that has just been scattered has no reply, so it cannot join this list again.
  for (Query* query : unsent_queries_) ScatterQuery(*query, now);
  unsent_queries_.clear();
  dispatcher_.EndSharedChoice();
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
  query.hits.clear();
  query.attempts.ResetTree(query.task.version->replicas.size());
  skipper_.SkipShards(query);
  RepairQuery(query, now);
}

void QueryRunner::HandleReplies(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now) {
  const Duration queue_delay = std::chrono::microseconds(frame.queue_delay_microseconds());
  for (const internal::SubReply& reply : frame.replies()) {
    const std::optional<AttemptReference> taken = dispatcher_.TakeAttempt(node, reply.request_id());
    if (!taken) continue;
    Query& query = *taken->query;
    query.queue_delay = std::max(query.queue_delay, queue_delay);
    if (reply.code() == internal::SUB_REPLY_CODE_OK && IsValidReply(query, taken->index, reply)) {
      AcceptReply(query, taken->index, reply, now);
    } else {
      RejectReply(query, taken->index, reply, now);
    }
  }
}

void QueryRunner::AcceptReply(Query& query, AttemptIndex index, const internal::SubReply& reply,
                              TimePoint now) {
  if (query.attempts[index].is_hedge) ++statistics_.hedge_win_count;
  RecordReplyTimes(query, query.attempts[index], reply, now);
  if (!query.is_lookup) {
    // A node of release 0.1.0 reports no times.
    const bool has_times = reply.search_microseconds() > 0;
    dispatcher_.RecordLatency(query.attempts[index], has_times ? query.stages.network : Duration(),
                              now);
    statistics_.blocked_hit_count += StoreHits(query, index, reply);
  } else if (!reply.item_vector().empty()) {
    query.item_vector.assign(reply.item_vector().begin(), reply.item_vector().end());
    query.task.vector = query.item_vector;
    query.is_lookup = false;
    if (!query.item_string_id.empty()) {
      query.exclude_ids.push_back(reply.item_id());
      query.SortExcludedIds();
    }
    CancelAttempts(query, now);
    unsent_queries_.push_back(&query);
    return;
  }
  SettleAttempt(query, index, State::kAnswered, now);
  if (query.attempts[AttemptTree::kRoot].is_settled) ConcludeRound(query, now);
}

void QueryRunner::RejectReply(Query& query, AttemptIndex index, const internal::SubReply& reply,
                              TimePoint now) {
  const NodeIndex node = query.attempts[index].node;
  std::span<const uint32_t> failed_shards = query.attempts.GetShards(index);
  switch (reply.code()) {
    case internal::SUB_REPLY_CODE_NOT_RESIDENT:
      ++statistics_.not_resident_count;
      // Only a list that rules out a requested shard makes the next attempt differ from this one.
      if (std::ranges::find_first_of(failed_shards, reply.absent_shards()) != failed_shards.end()) {
        failed_shards = {reply.absent_shards().data(),
                         static_cast<size_t>(reply.absent_shards_size())};
      }
      break;
    case internal::SUB_REPLY_CODE_OVERLOADED:
    case internal::SUB_REPLY_CODE_DEADLINE_EXCEEDED:
      ++statistics_.node_overloaded_count;
      query.was_shed_by_node = true;
      break;
    default:
      ++statistics_.invalid_reply_count;
  }
  // A node that refuses quickly has little outstanding work, and would otherwise attract more.
  monitor_.StartProbation(node, now);
  for (const uint32_t shard : failed_shards) query.excluded_replicas.push_back({node, shard});
  ++statistics_.failover_count;
  RepairQuery(query, now);
}

void QueryRunner::HandleDisconnect(NodeIndex node, TimePoint now) {
  for (const uint64_t request_id : dispatcher_.ListRequests(node)) {
    if (const std::optional<AttemptReference> taken = dispatcher_.TakeAttempt(node, request_id)) {
      ++statistics_.failover_count;
      RepairQuery(*taken->query, now);
    }
  }
}

void QueryRunner::HandleTimer(Query& query, TimePoint now) {
  const AttemptIndex attempt_count = query.attempts.GetAttemptCount();
  for (AttemptIndex index = 0; index < attempt_count && now < query.task.deadline; ++index) {
    Attempt& attempt = query.attempts[index];
    if (attempt.state != State::kInFlight) continue;
    if (now >= query.partial_time && dispatcher_.IsSilent(attempt.node, now)) {
      dispatcher_.CancelAttempt(attempt, now);
    } else if (attempt.IsOpenLeaf() && attempt.check_time <= now) {
      dispatcher_.HedgeLeaf(query, index, now);
    }
  }
  RepairQuery(query, now);
}

void QueryRunner::RepairQuery(Query& query, TimePoint now) {
  if (now >= query.task.deadline) return FinishQuery(query, MakeDeadlineError(query), now);
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    if (!IsIdleLeaf(query.attempts[index]) || dispatcher_.DispatchLeaf(query, index, now)) {
      continue;
    }
    if (absl::Status status = AbandonLeaf(query, index, now); !status.ok()) {
      return FinishQuery(query, std::move(status), now);
    }
  }
  if (query.attempts[AttemptTree::kRoot].is_settled) {
    ConcludeRound(query, now);
  } else {
    SetTimer(query);
  }
}

absl::Status QueryRunner::AbandonLeaf(Query& query, AttemptIndex leaf, TimePoint now) {
  const bool will_restart =
      query.task.may_restart && newest_table_number_ > query.task.routes->table->number();
  if (!query.task.request->allow_partial() || will_restart || query.was_shed_by_node) {
    return MakeUnreachableError(query, query.attempts.GetShards(leaf));
  }
  SettleAttempt(query, leaf, State::kMissing, now);
  return absl::OkStatus();
}

void QueryRunner::SettleAttempt(Query& query, AttemptIndex index, State state, TimePoint now) {
  redundant_attempts_.clear();
  query.attempts.SettleAttempt(index, state, redundant_attempts_);
  for (const AttemptIndex redundant : redundant_attempts_) {
    dispatcher_.CancelAttempt(query.attempts[redundant], now);
  }
}

void QueryRunner::ConcludeRound(Query& query, TimePoint now) {
  merger_.MergeReplies(query);
  const std::span<const uint32_t> missing_shards = merger_.GetMissingShards();
  if (query.is_lookup) return ConcludeLookup(query, now);
  if (missing_shards.size() == query.task.version->replicas.size()) {
    return FinishQuery(query, MakeUnreachableError(query, missing_shards), now);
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
    RepairQuery(query, now);
  } else if (skipper_.ReopenShards(query, merger_.GetHits(), !missing_shards.empty())) {
    ++statistics_.reopened_round_count;
    RepairQuery(query, now);
  } else if (!is_full && !query.plan.exhaustive && query.task.relayed == nullptr) {
    query.effort_multiplier *= kEffortGrowth;
    ++statistics_.replan_count;
    CancelAttempts(query, now);
    unsent_queries_.push_back(&query);
  } else if (query.selector != nullptr &&
             PrepareNextPass(query, merger_.GetHits(), missing_shards)) {
    ++statistics_.replan_count;
    CancelAttempts(query, now);
    unsent_queries_.push_back(&query);
  } else {
    merger_.WriteResponse(query);
    FinishQuery(query, absl::OkStatus(), now);
  }
}

void QueryRunner::ConcludeLookup(Query& query, TimePoint now) {
  if (merger_.GetMissingShards().empty() && PrepareStringLookup(query)) {
    CancelAttempts(query, now);
    unsent_queries_.push_back(&query);
    return;
  }
  FinishQuery(query,
              merger_.GetMissingShards().empty()
                  ? absl::NotFoundError(fmt::format(R"(item_id {} is not in version "{}")",
                                                    FormatItemId(*query.task.request),
                                                    query.task.version->entry->name()))
                  : MakeUnreachableError(query, merger_.GetMissingShards()),
              now);
}

void QueryRunner::SetTimer(Query& query) {
  TimePoint time = query.task.deadline;
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    if (query.attempts[index].IsOpenLeaf()) time = std::min(time, query.attempts[index].check_time);
  }
  if (time >= query.wake_time) return;
  query.wake_time = time;
  timers_.push({time, &query});
}

TimePoint QueryRunner::GetWakeTime() {
  while (!timers_.empty() && timers_.top().query->wake_time != timers_.top().time) timers_.pop();
  return timers_.empty() ? TimePoint::max() : timers_.top().time;
}

// Also cancels the query's timer.
void QueryRunner::CancelAttempts(Query& query, TimePoint now) {
  query.wake_time = TimePoint::max();
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    if (query.attempts[index].state == State::kInFlight) {
      dispatcher_.CancelAttempt(query.attempts[index], now);
    }
  }
}

void QueryRunner::FinishQuery(Query& query, absl::Status status, TimePoint now) {
  // The time since the last reply, or without one, was spent waiting for a node.
  query.stages.network += now - query.task.start_time - query.stages.GetTotal();
  for (AttemptIndex index = 0; !status.ok() && index < query.attempts.GetAttemptCount(); ++index) {
    if (query.attempts[index].state == State::kInFlight)
      query.last_node = query.attempts[index].node;
  }
  outcomes_.push_back({query.task.call, query.task.request_index, std::move(status), query.stages,
                       query.last_node, query.queue_delay});
  ReleaseQuery(query, now);
}

void QueryRunner::ReleaseQuery(Query& query, TimePoint now) {
  CancelAttempts(query, now);
  query.is_running = false;
  query.selector.reset();
  if (query.hits.capacity() + query.exclude_ids.capacity() > kMaxRetainedHitCount ||
      query.has_filter) {
    query = Query();
  }
  free_queries_.push_back(&query);
}

void QueryRunner::AbortQueries(const PinnedCall* call, TimePoint now) {
  std::erase_if(unsent_queries_, [&](const Query* query) { return query->task.call == call; });
  std::erase_if(outcomes_, [&](const QueryOutcome& outcome) { return outcome.call == call; });
  for (Query& query : queries_) {
    if (query.is_running && query.task.call == call) ReleaseQuery(query, now);
  }
}

std::optional<QueryOutcome> QueryRunner::TakeOutcome() {
  if (outcomes_.empty()) return std::nullopt;
  QueryOutcome outcome = std::move(outcomes_.front());
  outcomes_.pop_front();
  return outcome;
}

}  // namespace lockstep::router
