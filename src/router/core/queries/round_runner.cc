#include "router/core/queries/round_runner.h"

#include <algorithm>

#include "router/core/queries/query_errors.h"
#include "router/core/queries/sub_query.h"

namespace lockstep::router {
namespace {

using State = Attempt::State;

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

void RoundRunner::HandleReplies(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now) {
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

void RoundRunner::AcceptReply(Query& query, AttemptIndex index, const internal::SubReply& reply,
                              TimePoint now) {
  if (query.attempts[index].is_hedge) ++statistics_.hedge_win_count;
  RecordReplyTimes(query, query.attempts[index], reply, now);
  if (query.IsFetch()) {
    query.selector->StoreFetch(query.attempts.GetShards(index), reply);
  } else if (!query.is_lookup) {
    if (!query.task.is_bulk) {
      monitor_.RecordProcessingTime(query.attempts[index].node,
                                    query.stages.node_queue + query.stages.search);
    }
    dispatcher_.RecordLatency(query.attempts[index], query.stages.network, now);
    statistics_.blocked_hit_count += StoreHits(query, index, reply);
  } else if (!reply.item_vector().empty()) {
    query.item_vector.assign(reply.item_vector().begin(), reply.item_vector().end());
    query.item_id = reply.item_id();
    return on_round_end_(query, absl::OkStatus(), now);
  }
  SettleAttempt(query, index, State::kAnswered, now);
  if (query.attempts[AttemptTree::kRoot].is_settled) {
    on_round_end_(query, absl::OkStatus(), now);
  } else if (dispatcher_.ScheduleEarlyHedges(query, index, now)) {
    SetTimer(query);
  }
}

void RoundRunner::RejectReply(Query& query, AttemptIndex index, const internal::SubReply& reply,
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
    case internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE:
      ++statistics_.position_unavailable_count;
      query.was_position_refused = true;
      break;
    default:
      ++statistics_.invalid_reply_count;
  }
  // A node that refuses quickly has little outstanding work, and would otherwise attract more.
  if (!query.task.is_bulk && reply.code() != internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE) {
    monitor_.StartProbation(node, now);
  }
  for (const uint32_t shard : failed_shards) query.excluded_replicas.push_back({node, shard});
  ++statistics_.failover_count;
  DispatchLeaves(query, now);
}

void RoundRunner::HandleDisconnect(NodeIndex node, TimePoint now) {
  for (const uint64_t request_id : dispatcher_.ListRequests(node)) {
    if (const std::optional<AttemptReference> taken = dispatcher_.TakeAttempt(node, request_id)) {
      ++statistics_.failover_count;
      DispatchLeaves(*taken->query, now);
    }
  }
}

TimePoint RoundRunner::GetWakeTime() {
  while (!timers_.empty() && timers_.top().query->wake_time != timers_.top().time) timers_.pop();
  return timers_.empty() ? TimePoint::max() : timers_.top().time;
}

void RoundRunner::HandleTimers(TimePoint now) {
  while (GetWakeTime() <= now) {
    Query& query = *timers_.top().query;
    timers_.pop();
    query.wake_time = TimePoint::max();
    HandleTimer(query, now);
  }
}

void RoundRunner::HandleTimer(Query& query, TimePoint now) {
  const AttemptIndex attempt_count = query.attempts.GetAttemptCount();
  for (AttemptIndex index = 0; index < attempt_count && now < query.task.deadline; ++index) {
    Attempt& attempt = query.attempts[index];
    if (attempt.state != State::kInFlight) continue;
    if (now >= dispatcher_.GetAbandonTime(query, attempt.node)) {
      dispatcher_.CancelAttempt(attempt, now);
      // Later rounds do not wait for these replicas again.
      for (const uint32_t shard : query.attempts.GetShards(index)) {
        query.excluded_replicas.push_back({attempt.node, shard});
      }
    } else if (attempt.IsOpenLeaf() && attempt.check_time <= now) {
      dispatcher_.HedgeLeaf(query, index, now);
    }
  }
  DispatchLeaves(query, now);
}

void RoundRunner::DispatchLeaves(Query& query, TimePoint now) {
  if (now >= query.task.deadline) return on_round_end_(query, MakeDeadlineError(query), now);
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    if (!IsIdleLeaf(query.attempts[index]) || dispatcher_.DispatchLeaf(query, index, now)) {
      continue;
    }
    if (absl::Status status = AbandonLeaf(query, index, now); !status.ok()) {
      return on_round_end_(query, std::move(status), now);
    }
  }
  if (query.attempts[AttemptTree::kRoot].is_settled) {
    on_round_end_(query, absl::OkStatus(), now);
  } else {
    SetTimer(query);
  }
}

absl::Status RoundRunner::AbandonLeaf(Query& query, AttemptIndex leaf, TimePoint now) {
  if (query.was_position_refused && !query.was_shed_by_node && now < query.pin_deadline) {
    return absl::AbortedError("");
  }
  const bool will_restart =
      query.task.may_restart && newest_table_number_ > query.task.routes->table->number();
  // A lookup needs only the shard that has the item, so it fails at its end if none had it.
  if (!query.is_lookup &&
      (!query.task.request->allow_partial() || will_restart || query.was_shed_by_node)) {
    return MakeUnreachableError(query, query.attempts.GetShards(leaf));
  }
  SettleAttempt(query, leaf, State::kMissing, now);
  return absl::OkStatus();
}

void RoundRunner::SettleAttempt(Query& query, AttemptIndex index, State state, TimePoint now) {
  redundant_attempts_.clear();
  query.attempts.SettleAttempt(index, state, redundant_attempts_);
  for (const AttemptIndex redundant : redundant_attempts_) {
    dispatcher_.CancelAttempt(query.attempts[redundant], now);
  }
}

void RoundRunner::SetTimer(Query& query) {
  TimePoint time = query.task.deadline;
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    const Attempt& attempt = query.attempts[index];
    if (attempt.IsOpenLeaf()) time = std::min(time, attempt.check_time);
    if (attempt.state == State::kInFlight) {
      time = std::min(time, dispatcher_.GetAbandonTime(query, attempt.node));
    }
  }
  if (time >= query.wake_time) return;
  query.wake_time = time;
  timers_.push({time, &query});
}

void RoundRunner::CancelAttempts(Query& query, TimePoint now) {
  query.wake_time = TimePoint::max();
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    if (query.attempts[index].state == State::kInFlight) {
      dispatcher_.CancelAttempt(query.attempts[index], now);
    }
  }
}

}  // namespace lockstep::router
