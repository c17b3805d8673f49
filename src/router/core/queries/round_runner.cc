#include "router/core/queries/round_runner.h"

#include <algorithm>

#include "router/core/calls/item_read.h"
#include "router/core/queries/query_errors.h"
#include "router/core/queries/sub_query.h"

namespace lockstep::router {
namespace {

using State = Attempt::State;

bool IsIdleLeaf(const Attempt& attempt) {
  return attempt.IsOpenLeaf() && attempt.state == State::kIdle;
}

AttemptKind GetAttemptKind(const Query& query, const Attempt& attempt) {
  if (attempt.round > 0) return AttemptKind::kSecondRound;
  if (attempt.is_hedge) return AttemptKind::kHedge;
  return attempt.parent == query.first_attempt ? AttemptKind::kFirst : AttemptKind::kFailover;
}

void RecordReplyTimes(Query& query, const Attempt& attempt, const internal::ReplyFrame& frame,
                      TimePoint now) {
  StageTimes& stages = query.stages;
  const TimePoint send_time = std::clamp(query.plan_time + stages.plan, attempt.send_time, now);
  stages.retry = std::max(Duration(), send_time - query.plan_time - stages.plan);
  stages.node_queue = std::chrono::microseconds(frame.queue_microseconds());
  stages.search = std::chrono::microseconds(frame.search_microseconds());
  stages.network = std::max(Duration(), now - send_time - stages.node_queue - stages.search);
  stages.last_attempt = GetAttemptKind(query, attempt);
  query.queue_delay = std::max(query.queue_delay, stages.node_queue);
  query.last_node = attempt.node;
}

}  // namespace

void RoundRunner::HandleReplies(const internal::ReplyFrame& frame, TimePoint now) {
  const Duration queue_delay = std::chrono::microseconds(frame.queue_delay_microseconds());
  for (const internal::SubReply& reply : frame.replies()) {
    const auto found = dispatcher_.FindAttempt(frame.request_id(), reply.query_index());
    if (!found) continue;
    dispatcher_.FinishAttempt(found->GetAttempt(), now);
    Query& query = *found->query;
    query.queue_delay = std::max(query.queue_delay, queue_delay);
    if (reply.code() == internal::SUB_REPLY_CODE_OK &&
        IsValidReply(query, found->index, frame, reply)) {
      AcceptReply(*found, frame, reply, now);
    } else {
      RejectReply(*found, frame, reply.code(), now);
    }
  }
}

void RoundRunner::AcceptReply(const AttemptReference& answered, const internal::ReplyFrame& frame,
                              const internal::SubReply& reply, TimePoint now) {
  Query& query = *answered.query;
  const AttemptIndex index = answered.index;
  // An active version lacks a write only after --drop-unfit-changes.
  if (frame.unfit_log_position() > 0 && !query.task.request->version().empty() &&
      query.task.version->role != VersionRole::kActive) {
    return on_round_end_(query, MakeUnfitWriteError(query, frame.unfit_log_position()), now);
  }
  if (query.attempts[index].is_hedge) ++statistics_.hedge_win_count;
  RecordReplyTimes(query, query.attempts[index], frame, now);
  if (query.IsFetch()) {
    query.selector->StoreFetch(query.attempts.GetShards(index), reply);
  } else if (!query.is_lookup) {
    statistics_.blocked_hit_count += StoreHits(query, index, reply);
    query.rejected_row_count += static_cast<float>(reply.rejected_row_count());
    query.expected_rejected_row_count += reply.expected_rejected_row_count();
  } else if (query.task.item_read != nullptr) {
    query.task.item_read->StoreReply(reply);
    if (query.task.item_read->HasAllItems()) return on_round_end_(query, absl::OkStatus(), now);
  } else if (!reply.item_vector().empty()) {
    query.item_vector.assign(reply.item_vector().begin(), reply.item_vector().end());
    query.item_id = reply.item_id();
    return on_round_end_(query, absl::OkStatus(), now);
  }
  SettleAttempt(query, index, State::kAnswered, now);
  if (query.attempts[AttemptTree::kRoot].is_settled) on_round_end_(query, absl::OkStatus(), now);
}

void RoundRunner::RejectReply(const AttemptReference& failed, const internal::ReplyFrame& frame,
                              internal::SubReplyCode code, TimePoint now) {
  Query& query = *failed.query;
  const NodeIndex node = failed.GetAttempt().node;
  std::span<const uint32_t> failed_shards = failed.GetShards();
  switch (code) {
    case internal::SUB_REPLY_CODE_NOT_RESIDENT:
      ++statistics_.not_resident_count;
      // Only a list that rules out a requested shard makes the next attempt differ from this one.
      if (std::ranges::find_first_of(failed_shards, frame.absent_shards()) != failed_shards.end()) {
        failed_shards = {frame.absent_shards().data(),
                         static_cast<size_t>(frame.absent_shards_size())};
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
  if (!query.task.is_bulk && code != internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE) {
    monitor_.StartProbation(node, now);
  }
  for (const uint32_t shard : failed_shards) query.excluded_replicas.push_back({node, shard});
  ++statistics_.failover_count;
  QueueQuery(query);
}

void RoundRunner::HandleDisconnect(NodeIndex node, TimePoint now) {
  for (const AttemptReference& lost : dispatcher_.ListAttempts(node)) {
    dispatcher_.FinishAttempt(lost.GetAttempt(), now);
    ++statistics_.failover_count;
    QueueQuery(*lost.query);
  }
}

void RoundRunner::QueueQuery(Query& query) {
  if (!std::exchange(query.is_queued, true)) queued_queries_.push_back(&query);
}

TimePoint RoundRunner::GetQueryWakeTime() {
  while (!timers_.empty() && timers_.top().query->wake_time != timers_.top().time) timers_.pop();
  return timers_.empty() ? TimePoint::max() : timers_.top().time;
}

TimePoint RoundRunner::GetWakeTime() {
  if (!queued_queries_.empty()) return TimePoint();
  return std::min(GetQueryWakeTime(), dispatcher_.GetWakeTime());
}

void RoundRunner::RunDueWork(TimePoint now) {
  while (GetQueryWakeTime() <= now) {
    Query& query = *timers_.top().query;
    query.wake_time = TimePoint::max();
    if (now < query.task.deadline) AbandonSilentNodes(query, now);
    QueueQuery(query);
  }
  sent_queries_.clear();
  dispatcher_.HedgeLateFrames(now, sent_queries_);
  for (Query* query : sent_queries_) QueueQuery(*query);
  while (!queued_queries_.empty()) SendQueuedQueries(now);
}

void RoundRunner::AbandonSilentNodes(Query& query, TimePoint now) {
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    Attempt& attempt = query.attempts[index];
    if (attempt.state != State::kInFlight ||
        now < dispatcher_.GetAbandonTime(query, attempt.node)) {
      continue;
    }
    dispatcher_.CancelAttempt(attempt, now);
    // Later rounds do not wait for these replicas again.
    for (const uint32_t shard : query.attempts.GetShards(index)) {
      query.excluded_replicas.push_back({attempt.node, shard});
    }
  }
}

void RoundRunner::SendQueuedQueries(TimePoint now) {
  sent_queries_.clear();
  leaves_.clear();
  for (Query* query : queued_queries_) {
    if (!std::exchange(query->is_queued, false)) continue;
    sent_queries_.push_back(query);
    for (AttemptIndex index = 0; index < query->attempts.GetAttemptCount(); ++index) {
      if (now < query->task.deadline && IsIdleLeaf(query->attempts[index])) {
        leaves_.push_back({query, index});
      }
    }
  }
  queued_queries_.clear();
  dispatcher_.SendLeaves(leaves_, now);
  for (Query* query : sent_queries_) CompleteDispatch(*query, now);
}

void RoundRunner::CompleteDispatch(Query& query, TimePoint now) {
  if (now >= query.task.deadline) return on_round_end_(query, MakeDeadlineError(query), now);
  // No event announces that a replica has become usable, or that a node has been pinged.
  const TimePoint poll_time =
      now + std::max(dispatcher_.GetSilenceThreshold(query), (now - query.task.start_time) / 4);
  TimePoint time =
      std::min(query.task.deadline, now < query.partial_time ? query.partial_time : poll_time);
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    const Attempt& attempt = query.attempts[index];
    if (attempt.state == State::kInFlight) {
      time = std::min(time, dispatcher_.GetAbandonTime(query, attempt.node));
    }
    if (!IsIdleLeaf(attempt)) continue;
    pending_nodes_.clear();
    query.attempts.CollectPendingNodes(index, pending_nodes_);
    if (!pending_nodes_.empty()) {
      time = std::min(time, poll_time);
    } else if (absl::Status status = AbandonLeaf(query, index, now); !status.ok()) {
      return on_round_end_(query, std::move(status), now);
    }
  }
  if (query.attempts[AttemptTree::kRoot].is_settled)
    return on_round_end_(query, absl::OkStatus(), now);
  if (time >= query.wake_time) return;
  query.wake_time = time;
  timers_.push({time, &query});
}

absl::Status RoundRunner::AbandonLeaf(Query& query, AttemptIndex leaf, TimePoint now) {
  if (query.was_position_refused && !query.was_shed_by_node && now < query.pin_deadline) {
    return absl::AbortedError("");
  }
  const bool will_restart =
      query.task.may_restart && newest_table_number_ > query.task.routes->table->number();
  // The missing shard of a staged version may still be loading.
  const bool allows_partial =
      query.task.request->allow_partial() && query.task.version->role != VersionRole::kStaged;
  // A lookup needs only the shard that has the item, so it fails at its end if none had it.
  if (!query.is_lookup && (!allows_partial || will_restart || query.was_shed_by_node)) {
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

void RoundRunner::CancelAttempts(Query& query, TimePoint now) {
  query.wake_time = TimePoint::max();
  query.is_queued = false;
  for (AttemptIndex index = 0; index < query.attempts.GetAttemptCount(); ++index) {
    if (query.attempts[index].state == State::kInFlight) {
      dispatcher_.CancelAttempt(query.attempts[index], now);
    }
  }
}

}  // namespace lockstep::router
