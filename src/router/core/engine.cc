#include "router/core/engine.h"

#include <algorithm>

#include "router/core/call_cost.h"

namespace lockstep::router {
namespace {

constexpr Duration kPeerContactInterval = std::chrono::milliseconds(100);

// Returns false if the batch has become too large.
bool AddResponseBytes(PinnedCall& pinned, int request_index) {
  const v1::SearchResponse& response = pinned.responses.responses(request_index);
  if (pinned.call.is_batch && !(response.string_ids().empty() && response.attributes().empty())) {
    pinned.response_bytes += response.ByteSizeLong();
  }
  return pinned.response_bytes <= kMaxBatchResponseBytes;
}

}  // namespace

Engine::Engine(const EngineOptions& options, NodeTransport& transport)
    : options_(options),
      transport_(transport),
      outbox_(transport, statistics_),
      runner_(options_, monitor_, outbox_, statistics_),
      admission_(options.overload_latency) {}

void Engine::SetRoutes(RoutesPointer routes, TimePoint now) {
  routes_ = std::move(routes);
  ++status_revision_;
  outbox_.SetRoutes(*routes_);
  const std::vector<NodeIndex> moved_nodes = monitor_.SetRoutes(routes_, now);
  runner_.SetNewestTableNumber(GetNewestTableNumber());
  for (const NodeIndex node : moved_nodes) outbox_.DiscardFrame(node);
  for (const NodeIndex node : moved_nodes) runner_.HandleDisconnect(node, now);
  RouteWaitingCalls(now);
}

void Engine::StartCall(SearchCall call, TimePoint now) {
  PinnedCall& pinned = waiting_calls_.emplace_back(std::move(call));
  pinned.position = std::prev(waiting_calls_.end());
  pinned.wait_start = now;
  if (pinned.call.batch.requests().empty()) return FinishCall(pinned, absl::OkStatus(), now);
  if (const absl::Status status = AdmitCall(pinned, now); !status.ok()) {
    return FinishCall(pinned, status, now);
  }
  if (!pinned.call.is_validated) {
    for (auto& request : *pinned.call.batch.mutable_requests()) NormalizeRequest(request);
  }
  RouteOrDeferCall(pinned, now);
}

void Engine::PinCall(PinnedCall& pinned, TimePoint now) {
  pinned.routes = routes_;
  ++pinned_counts_[routes_->table->number()];
  running_calls_.splice(running_calls_.end(), waiting_calls_, pinned.position);
  if (pinned.is_bulk) {
    bulk_calls_.push_back(&pinned);
    bulk_check_time_ = now;
    return;
  }
  while (pinned.started_count < pinned.call.batch.requests_size()) StartNextQuery(pinned, now);
}

void Engine::StartNextQuery(PinnedCall& pinned, TimePoint now) {
  const SearchCall& call = pinned.call;
  const int index = pinned.started_count++;
  runner_.StartQuery({.call = &pinned,
                      .request_index = index,
                      .request = &call.batch.requests(index),
                      .response = pinned.responses.add_responses(),
                      .routes = pinned.routes.get(),
                      .version = pinned.choices[index].version,
                      .vector = pinned.choices[index].vector,
                      .start_time = call.is_batch ? now : call.arrival_time,
                      .deadline = GetQueryDeadline(call, index, now),
                      .may_restart = pinned.restart_count < kMaxRestartCount,
                      .is_bulk = pinned.is_bulk,
                      .relayed = call.relayed.get()});
}

void Engine::HandleFrame(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now) {
  monitor_.RecordFrame(node, frame, now);
  runner_.SetNewestTableNumber(GetNewestTableNumber());
  runner_.HandleReplies(node, frame, now);
  if (node == monitor_.GetLocalNode() && routes_->table->nodes_size() > 1) {
    // The local node shares this router's table, so only a peer can confirm it or announce a newer
    // one. A server that holds every shard would otherwise never hear from a peer.
    if (now - last_frame_time_ > kPeerContactInterval) monitor_.PingSomeNodes(now);
    return;
  }
  last_frame_time_ = now;
  if (awaits_confirmation_) wait_end_ = now;
}

void Engine::HandleDisconnect(NodeIndex node, TimePoint now) {
  monitor_.RecordDisconnect(node, now);
  outbox_.DiscardFrame(node);
  runner_.SetNewestTableNumber(GetNewestTableNumber());
  runner_.HandleDisconnect(node, now);
}

void Engine::RunDueWork(TimePoint now) {
  monitor_.CheckNodes(now);
  if (now >= wait_end_) RouteWaitingCalls(now);
  if (now >= bulk_check_time_) FinishAbandonedBulkCalls(now);
  // An outcome can start further queries, and a query can fail as soon as it starts.
  for (bool has_outcomes = true; has_outcomes;) {
    StartDeferredCalls(now);
    if (!bulk_calls_.empty()) StartBulkQueries(now);
    runner_.RunDueWork(admission_.IsOverloaded(now), now);
    has_outcomes = false;
    while (const std::optional<QueryOutcome> outcome = runner_.TakeOutcome()) {
      HandleOutcome(*outcome, now);
      has_outcomes = true;
    }
  }
  CatchUpWithNodes(now);
  for (const NodeIndex node : monitor_.TakePings()) outbox_.SendPing(node);
  outbox_.SendFrames(now);
}

void Engine::HandleOutcome(const QueryOutcome& outcome, TimePoint now) {
  PinnedCall& pinned = *outcome.call;
  ++pinned.finished_count;
  if (pinned.is_bulk) {
    AddBulkLoad(pinned, -1,
                -EstimateRequestCost(pinned.call.batch.requests(outcome.request_index)));
  } else {
    RecordOutcome(outcome, now);
  }
  if (outcome.status.ok()) {
    if (!AddResponseBytes(pinned, outcome.request_index)) {
      return FinishCall(pinned,
                        absl::InvalidArgumentError(fmt::format(
                            "the responses exceed {} bytes; send fewer requests per batch",
                            kMaxBatchResponseBytes)),
                        now);
    }
    if (pinned.response_bytes > 0 && pinned.call.reserve_response_bytes) {
      const absl::Status status = pinned.call.reserve_response_bytes(pinned.response_bytes);
      if (!status.ok()) return FinishCall(pinned, status, now);
    }
    if (pinned.finished_count < pinned.call.batch.requests_size()) return;
    return FinishCall(pinned, outcome.status, now);
  }
  const uint64_t table_number = pinned.routes->table->number();
  const bool depends_on_table =
      absl::IsUnavailable(outcome.status) || absl::IsNotFound(outcome.status);
  if (!depends_on_table || pinned.restart_count >= kMaxRestartCount ||
      GetNewestTableNumber() <= table_number) {
    return FinishCall(pinned, NameRequest(pinned.call, outcome.request_index, outcome.status), now);
  }
  // The replicas may have moved, or the version may have been retired. No result of the old table
  // is kept, so a batch still has one epoch.
  UnpinCall(pinned, now);
  ++statistics_.restart_count;
  ++pinned.restart_count;
  pinned.responses.Clear();
  pinned.response_bytes = 0;
  pinned.awaited_table_number = table_number + 1;
  pinned.wait_start = now;
  RouteCall(pinned, now);
}

void Engine::UnpinCall(PinnedCall& pinned, TimePoint now) {
  if (pinned.routes == nullptr) return;
  if (pinned.finished_count < pinned.started_count) runner_.AbortQueries(&pinned, now);
  if (pinned.is_bulk) {
    AddBulkLoad(pinned, pinned.finished_count - pinned.started_count, -pinned.running_cost);
    bulk_calls_.remove(&pinned);
  }
  pinned.started_count = pinned.finished_count = 0;
  const auto count = pinned_counts_.find(pinned.routes->table->number());
  if (--count->second == 0) {
    if (count->first != routes_->table->number()) ++status_revision_;
    pinned_counts_.erase(count);
  }
  pinned.routes = nullptr;
  waiting_calls_.splice(waiting_calls_.end(), running_calls_, pinned.position);
}

void Engine::FinishCall(PinnedCall& pinned, const absl::Status& status, TimePoint now) {
  const int request_count = pinned.call.batch.requests_size();
  statistics_.query_counts[static_cast<size_t>(status.code())] += request_count;
  for (int index = 0; status.ok() && index < request_count; ++index) {
    statistics_.latency_seconds.push_back(ToSeconds(now - pinned.call.arrival_time));
    const VersionRoutes& version = *pinned.choices[index].version;
    if (pinned.routes->previous && &version == &*pinned.routes->previous)
      ++statistics_.fallback_count;
    statistics_.observations.RecordAnswer(*version.entry, pinned.call.batch.requests(index),
                                          pinned.responses.responses(index),
                                          statistics_.latency_seconds.back());
    if (!pinned.responses.responses(index).missing_shards().empty()) ++statistics_.partial_count;
  }
  for (int index = 0; !status.ok() && index < request_count; ++index) {
    statistics_.observations.RecordError(
        pinned.routes != nullptr ? pinned.choices[index].version->entry : nullptr, status);
  }
  UnpinCall(pinned, now);
  if (pinned.call.finished_batch != nullptr) pinned.call.finished_batch->Swap(&pinned.call.batch);
  pinned.call.on_finish(status, pinned.responses);
  waiting_calls_.erase(pinned.position);
}

void Engine::FailCalls(const absl::Status& status, TimePoint now) {
  waiting_calls_.splice(waiting_calls_.end(), deferred_calls_);
  while (!running_calls_.empty()) FinishCall(running_calls_.front(), status, now);
  while (!waiting_calls_.empty()) FinishCall(waiting_calls_.front(), status, now);
}

TimePoint Engine::GetWakeTime() {
  return std::min({runner_.GetWakeTime(), monitor_.GetCheckTime(), outbox_.GetFlushTime(),
                   wait_end_, catch_up_time_, bulk_check_time_, deferral_check_time_});
}

EngineStatus Engine::GetStatus() const {
  EngineStatus status;
  if (routes_ == nullptr) return status;
  status.drained_table_number = routes_->table->number();
  if (!pinned_counts_.empty()) {
    status.drained_table_number =
        std::min(status.drained_table_number, pinned_counts_.begin()->first);
  }
  for (const auto* version : {&routes_->active, &routes_->previous, &routes_->next,
                              &routes_->previous_upsert, &routes_->next_upsert}) {
    if (*version && (*version)->prepared != nullptr && monitor_.IsReachable(**version)) {
      status.prepared_manifest_digests.push_back((*version)->entry->manifest().digest());
    }
  }
  return status;
}

}  // namespace lockstep::router
