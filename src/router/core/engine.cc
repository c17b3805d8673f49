#include "router/core/engine.h"

#include <algorithm>

#include "cluster/cluster_hash.h"
#include "router/core/calls/call_cost.h"
#include "router/core/calls/item_read.h"

namespace lockstep::router {
namespace {

// Bounds the memory of one thread.
constexpr size_t kMaxCallCount = 20'000;
// Bounds one turn of the event loop. A router that planned its whole backlog at once would read no
// reply until the queries had timed out, and find as large a backlog afterwards.
constexpr size_t kMaxUnsentQueryCount = 128;
// How often a call may start again on a newer table.
constexpr int kMaxRestartCount = 4;
constexpr Duration kSurveyCheckInterval = std::chrono::milliseconds(5);
// No event announces that a replica has begun to lag.
constexpr Duration kWatchCheckInterval = std::chrono::milliseconds(10);
// Nodes keep superseded state for several times this long without being asked.
constexpr Duration kPinAnnouncementInterval = std::chrono::seconds(1);
// Per Statistics, so that a stall does not flood the log.
constexpr size_t kMaxSlowQueryCount = 4;

// `sign` is 1 to count the response, and -1 to subtract it again.
void CountResponseBytes(PinnedCall& pinned, int request_index, int64_t sign) {
  if (pinned.call.item_read != nullptr)
    pinned.response_bytes = pinned.call.item_read->GetSizeBytes();
  const v1::SearchResponse& response = pinned.responses.responses(request_index);
  const bool has_values = !response.string_ids().empty() || !response.attributes().empty();
  if (!pinned.call.is_batch || !has_values) return;
  const size_t size_bytes = response.ByteSizeLong();
  const size_t hit_bytes =
      response.ids_size() * sizeof(uint64_t) + response.scores_size() * sizeof(float);
  pinned.response_bytes += sign * size_bytes;
  pinned.value_bytes += sign * (size_bytes - hit_bytes);
}

// The requests before the first one that no version can answer. Only these become queries.
size_t CountRoutableRequests(const Routes* routes, const SearchCall& call) {
  if (routes == nullptr) return 0;
  const auto is_routable = [&](const v1::SearchRequest& request) {
    return ChooseVersion(*routes, request).ok();
  };
  const auto& requests = call.batch.requests();
  return std::ranges::find_if_not(requests, is_routable) - requests.begin();
}

// A node that answers at a position has applied the takedowns up to it.
bool HasBlockedHit(const v1::SearchResponse& response, const cluster::Blocklist& blocklist) {
  const auto blocks_id = [&](uint64_t id) { return blocklist.BlocksId(id); };
  const auto blocks_string_id = [&](const std::string& id) { return blocklist.BlocksStringId(id); };
  return response.log_position() < blocklist.GetPosition() &&
         (std::ranges::any_of(response.ids(), blocks_id) ||
          std::ranges::any_of(response.string_ids(), blocks_string_id));
}

}  // namespace

Engine::Engine(const EngineOptions& options, NodeTransport& transport)
    : options_(options),
      positions_(monitor_, *options_.shared_pins),
      outbox_(transport, statistics_),
      runner_(options_, monitor_, positions_, outbox_, statistics_),
      tracker_(monitor_, transport, statistics_),
      admission_(options.overload_latency),
      reply_window_(options.max_reply_bytes) {}

void Engine::SetRoutes(RoutesPointer routes, TimePoint now) {
  routes_ = std::move(routes);
  next_use_record_times_.clear();
  ++status_revision_;
  outbox_.SetRoutes(*routes_);
  positions_.SetRoutes(routes_);
  pin_announcement_time_ = std::min(pin_announcement_time_, now + kPinAnnouncementInterval);
  runner_.SetBlocklist(routes_->blocklist);
  const std::vector<NodeIndex> moved_nodes = monitor_.SetRoutes(routes_, now);
  tracker_.SetTable(routes_->table, now);
  runner_.GetRounds().SetNewestTableNumber(tracker_.GetNewestNumber());
  for (const NodeIndex node : moved_nodes) outbox_.DiscardCancellations(node);
  for (const NodeIndex node : moved_nodes) runner_.GetRounds().HandleDisconnect(node, now);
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
  if (pinned.is_bulk || HasCapacity(pinned.wait_start, now)) return RouteCall(pinned, now);
  admission_.DeferCall(waiting_calls_, now);
}

absl::Status Engine::AdmitCall(PinnedCall& pinned, TimePoint now) {
  SearchCall& call = pinned.call;
  if (!call.is_validated) LOCKSTEP_RETURN_IF_ERROR(ValidateCall(call));
  pinned.is_bulk = IsBulkCall(call.batch);
  if (!pinned.is_bulk) {
    bulk_window_.RecordOrdinaryCall(now);
    admission_.RecordArrival(CountRoutableRequests(routes_.get(), call), now);
    return GetCallCount() > kMaxCallCount ? admission_.MakeOverloadError() : absl::OkStatus();
  }
  if (admission_.IsOverloaded(now)) {
    return absl::ResourceExhaustedError("the cluster is overloaded, and refuses bulk calls first");
  }
  return bulk_window_.CheckCallCount();
}

bool Engine::HasCapacity(TimePoint wait_start, TimePoint now) {
  return runner_.GetUnsentCount() < kMaxUnsentQueryCount &&
         admission_.HasCapacity(wait_start, runner_.GetOrdinaryCount(), runner_.GetUnsentCount(),
                                now);
}

void Engine::ShedCalls(std::list<PinnedCall> calls, const std::function<absl::Status()>& make_error,
                       TimePoint now) {
  while (!calls.empty()) {
    waiting_calls_.splice(waiting_calls_.end(), calls, calls.begin());
    FinishCall(waiting_calls_.back(), make_error(), now);
  }
}

void Engine::StartDeferredCalls(TimePoint now) {
  ShedCalls(
      admission_.TakeExpiredCalls(now), [this] { return admission_.MakeOverloadError(); }, now);
  ShedCalls(
      reply_window_.TakeExpiredCalls(now), [this] { return reply_window_.MakeOverloadError(); },
      now);
  while (admission_.GetDeferredCount() > 0 &&
         HasCapacity(admission_.GetNewestCall().wait_start, now)) {
    PinnedCall& pinned = admission_.ResumeNewestCall(waiting_calls_);
    pinned.wait_start = now;
    RouteCall(pinned, now);
  }
  while (reply_window_.GetWaitingCount() > 0 && HasCapacity(now, now)) {
    PinnedCall* const pinned = reply_window_.ResumeCall(waiting_calls_);
    if (pinned == nullptr) break;
    pinned->wait_start = now;
    RouteCall(*pinned, now);
  }
  if (admission_.GetDeferredCount() + reply_window_.GetWaitingCount() > 0 &&
      runner_.GetUnsentCount() >= kMaxUnsentQueryCount) {
    wait_end_ = now;
  }
}

void Engine::RouteCall(PinnedCall& pinned, TimePoint now) {
  Wait wait = Wait::kForNewerTable;
  absl::Status status;
  pinned.choices.clear();
  pinned.routing_error = absl::OkStatus();
  if (routes_ == nullptr) {
    status = absl::UnavailableError("the router has no routing table yet");
    wait = Wait::kForLoading;
  } else if (routes_->blocklist == nullptr) {
    status = absl::UnavailableError("the router has not caught up with the change log");
    wait = Wait::kForLoading;
  } else if (tracker_.MayBeStale(now) &&
             (tracker_.IsBehind() || pinned.restart_count < kMaxRestartCount)) {
    if (tracker_.IsBehind()) {
      status = absl::UnavailableError("the router is fetching the routing tables that it missed");
    } else {
      // A survey also ends when its time is up, which no event announces.
      wait_end_ = std::min(wait_end_, now + kSurveyCheckInterval);
    }
  } else if (routes_->table->number() >= pinned.awaited_table_number) {
    status = ChooseVersions(pinned, wait);
    if (status.ok()) return PinCall(pinned, now);
    // Clients do not retry FAILED_PRECONDITION, so a router that is cut off must not return it.
    if (absl::IsFailedPrecondition(status) && !tracker_.ConfirmTable(pinned.wait_start, now)) {
      status = absl::UnavailableError(fmt::format(
          "the router cannot confirm that its routing table is current, and in it {}", status));
      wait = Wait::kForNewerTable;
    }
  }

  // Each wait leaves time for the client to try another router.
  const Duration remaining = GetDeadline(pinned.call, 0, pinned.wait_start) - pinned.wait_start;
  pinned.wait_end = pinned.wait_start;
  if (wait == Wait::kForLoading) pinned.wait_end += remaining * 3 / 4;
  if (wait == Wait::kForNewerTable) pinned.wait_end += GetMaxCatchUpDuration(remaining);
  if (now < pinned.wait_end) {
    wait_end_ = std::min(wait_end_, pinned.wait_end);
  } else if (!pinned.choices.empty() && wait != Wait::kForLoading) {
    // The call names its first failed request, which may be an earlier one.
    pinned.routing_error = status;
    PinCall(pinned, now);
  } else if (!status.ok()) {
    FinishCall(pinned, status, now);
  } else {
    // The newer table did not arrive, so the current one decides the result.
    pinned.awaited_table_number = 0;
    pinned.restart_count = kMaxRestartCount;
    RouteCall(pinned, now);
  }
}

absl::Status Engine::ChooseVersions(PinnedCall& pinned, Wait& wait) const {
  for (const v1::SearchRequest& request : pinned.call.batch.requests()) {
    const absl::StatusOr<VersionChoice> choice = ChooseVersion(*routes_, request);
    absl::Status status = choice.status();
    if (choice.ok() && choice->version->prepared == nullptr) {
      status = absl::UnavailableError(fmt::format(R"(the router is still loading version "{}")",
                                                  choice->version->entry->name()));
      wait = Wait::kForLoading;
    } else if (!choice.ok() && !absl::IsUnavailable(status)) {
      wait = Wait::kNone;
    }
    if (!status.ok()) return NameRequest(pinned.call, std::ssize(pinned.choices), status);
    pinned.choices.push_back(*choice);
  }
  return absl::OkStatus();
}

void Engine::RouteWaitingCalls(TimePoint now) {
  wait_end_ = TimePoint::max();
  for (auto next = waiting_calls_.begin(); next != waiting_calls_.end();) RouteCall(*next++, now);
}

void Engine::PinCall(PinnedCall& pinned, TimePoint now) {
  if (!pinned.is_bulk && !reply_window_.ReserveBytes(pinned, waiting_calls_, now)) return;
  pinned.routes = routes_;
  ++pinned_counts_[routes_->table->number()];
  running_calls_.splice(running_calls_.end(), waiting_calls_, pinned.position);
  if (pinned.is_bulk) return bulk_window_.AddCall(pinned, now);
  pinned.preceding_query_count = runner_.GetOrdinaryCount();
  while (pinned.started_count < pinned.GetRoutedCount()) StartNextQuery(pinned, now);
}

void Engine::StartNextQuery(PinnedCall& pinned, TimePoint now) {
  const SearchCall& call = pinned.call;
  const int index = pinned.GetNextRequestIndex();
  const bool is_repeated = pinned.started_count++ >= pinned.GetRoutedCount();
  runner_.StartQuery({.call = &pinned,
                      .request_index = index,
                      .request = &call.batch.requests(index),
                      .response = is_repeated ? pinned.responses.mutable_responses(index)
                                              : pinned.responses.add_responses(),
                      .item_read = call.item_read.get(),
                      .routes = pinned.routes.get(),
                      .version = pinned.choices[index].version,
                      .vector = pinned.choices[index].vector,
                      .start_time = call.is_batch ? now : call.arrival_time,
                      .dispatch_time = now,
                      .deadline = GetQueryDeadline(call, index, now),
                      .may_restart = pinned.restart_count < kMaxRestartCount,
                      .is_bulk = pinned.is_bulk});
}

void Engine::HandleFrame(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now) {
  if (cluster::AreDifferentClusters(frame.cluster_hash(), outbox_.GetClusterHash())) {
    return HandleDisconnect(node, now);
  }
  // The router never adopts a table from entries that its log lacks, and must not wait for one.
  const bool is_table_valid =
      frame.has_log_end() && (frame.table_number() <= routes_->table->number() ||
                              !positions_.IsOnOtherLog(frame.log_end()));
  monitor_.RecordFrame(node, frame, is_table_valid, now);
  if (const NodeLogState& log = monitor_.GetState(node).log; log.can_answer) {
    positions_.RecordNodePosition(log.position, now);
  }
  runner_.GetRounds().SetNewestTableNumber(tracker_.GetNewestNumber());
  if (!frame.replies().empty()) {
    const std::chrono::microseconds queue_delay(
        std::max(frame.queue_delay_microseconds(), frame.queue_microseconds()));
    admission_.RecordNodeQueue(node, queue_delay,
                               std::chrono::microseconds(frame.search_microseconds()), now);
  }
  runner_.HandleFrame(node, frame, now);
  if (tracker_.RecordFrame(node, now)) wait_end_ = now;
}

void Engine::HandleDisconnect(NodeIndex node, TimePoint now) {
  monitor_.RecordDisconnect(node, now);
  outbox_.DiscardCancellations(node);
  runner_.GetRounds().SetNewestTableNumber(tracker_.GetNewestNumber());
  runner_.GetRounds().HandleDisconnect(node, now);
}

void Engine::RunDueWork(TimePoint now) {
  monitor_.CheckNodes(now);
  CheckPositionWatches(now);
  AnnounceOldestPin(now);
  if (now >= wait_end_) RouteWaitingCalls(now);
  for (const auto& [pinned, status] : bulk_window_.ListAbandonedCalls(now)) {
    FinishCall(*pinned, status, now);
  }
  // An outcome can start further queries, and a query can fail as soon as it starts.
  for (bool has_work = true; has_work;) {
    StartDeferredCalls(now);
    while (PinnedCall* pinned = bulk_window_.ReserveQuery(now)) StartNextQuery(*pinned, now);
    runner_.RunDueWork(now);
    // A timer can end a pass, and the next one is not sent yet.
    has_work = runner_.GetUnsentCount() > 0;
    while (const std::optional<QueryOutcome> outcome = runner_.TakeOutcome()) {
      HandleOutcome(*outcome, now);
      has_work = true;
    }
  }
  tracker_.CatchUpWithNodes(!waiting_calls_.empty(), now);
  for (const NodeIndex node : monitor_.TakePings()) outbox_.SendPing(node);
  outbox_.FlushCancellations();
}

void Engine::HandleOutcome(const QueryOutcome& outcome, TimePoint now) {
  PinnedCall& pinned = *outcome.call;
  ++pinned.finished_count;
  if (pinned.is_bulk) {
    bulk_window_.ReleaseQuery(pinned, outcome.request_index);
  } else {
    RecordOutcome(outcome, now);
  }
  if (!pinned.error.ok() && (outcome.status.ok() || outcome.request_index > pinned.failed_index)) {
    return FailCallIfDecided(pinned, now);
  }
  if (outcome.status.ok()) {
    CountResponseBytes(pinned, outcome.request_index, 1);
    if (pinned.value_bytes > kMaxBatchValueBytes) {
      return FinishCall(
          pinned,
          absl::InvalidArgumentError(fmt::format("the responses exceed {} bytes of strings and "
                                                 "attributes; send fewer requests per batch",
                                                 kMaxBatchValueBytes)),
          now);
    }
    if (pinned.response_bytes > 0 && pinned.call.reserve_response_bytes) {
      const absl::Status status = pinned.call.reserve_response_bytes(pinned.response_bytes);
      if (!status.ok()) return FinishCall(pinned, status, now);
    }
    if (pinned.finished_count < pinned.GetQueryCount()) return;
    return CompleteCall(pinned, now);
  }
  const uint64_t table_number = pinned.routes->table->number();
  const bool depends_on_table =
      absl::IsUnavailable(outcome.status) || absl::IsNotFound(outcome.status);
  if (!depends_on_table || pinned.restart_count >= kMaxRestartCount ||
      tracker_.GetNewestNumber() <= table_number) {
    pinned.error = outcome.status;
    pinned.failed_index = outcome.request_index;
    return FailCallIfDecided(pinned, now);
  }
  // The replicas may have moved, or the version may have been retired. No result of the old table
  // is kept, so a batch still has one epoch.
  UnpinCall(pinned, now);
  ++statistics_.restart_count;
  ++pinned.restart_count;
  pinned.responses.Clear();
  pinned.response_bytes = pinned.value_bytes = 0;
  pinned.awaited_table_number = table_number + 1;
  pinned.wait_start = now;
  RouteCall(pinned, now);
}

void Engine::CompleteCall(PinnedCall& pinned, TimePoint now) {
  if (!pinned.routing_error.ok()) return FinishCall(pinned, pinned.routing_error, now);
  if (!pinned.call.validation_error.ok())
    return FinishCall(pinned, pinned.call.validation_error, now);
  if (routes_->blocklist == nullptr) {
    return FinishCall(pinned, absl::UnavailableError("the router's change log has diverged"), now);
  }
  for (int index = 0; index < pinned.responses.responses_size(); ++index) {
    if (!HasBlockedHit(pinned.responses.responses(index), *routes_->blocklist)) continue;
    CountResponseBytes(pinned, index, -1);
    pinned.repeated_indexes.push_back(index);
  }
  if (pinned.finished_count == pinned.GetQueryCount())
    return FinishCall(pinned, absl::OkStatus(), now);
  while (!pinned.is_bulk && pinned.started_count < pinned.GetQueryCount()) {
    StartNextQuery(pinned, now);
  }
}

void Engine::CheckPositionWatches(TimePoint now) {
  std::erase_if(position_watches_, [&](const std::weak_ptr<PositionWatch>& reference) {
    const std::shared_ptr<PositionWatch> watch = reference.lock();
    if (watch == nullptr) return true;
    if (routes_ == nullptr || !positions_.HasReachedPosition(*routes_, watch->position, now)) {
      return false;
    }
    if (watch->is_lower_bound) positions_.RaiseVisiblePosition(watch->position, now);
    watch->visibility_time = now;
    watch->visibility.Notify();
    return true;
  });
  watch_check_time_ = position_watches_.empty() ? TimePoint::max() : now + kWatchCheckInterval;
}

void Engine::AnnounceOldestPin(TimePoint now) {
  if (now < pin_announcement_time_) return;
  pin_announcement_time_ = now + kPinAnnouncementInterval;
  std::optional<uint64_t> position = runner_.FindOldestPin(now - kPinAnnouncementInterval);
  if (const std::optional<uint64_t> lagging_pin = positions_.FindLaggingPin(*routes_, now)) {
    position = std::min(position.value_or(*lagging_pin), *lagging_pin);
  }
  if (position == outbox_.GetOldestPin()) return;
  outbox_.SetOldestPin(position);
  for (NodeIndex node = 0; node < routes_->nodes.size(); ++node) {
    if (monitor_.GetState(node).reachability == Reachability::kUp) outbox_.SendPing(node);
  }
}

void Engine::FailCallIfDecided(PinnedCall& pinned, TimePoint now) {
  if (runner_.HasQueryBefore(&pinned, pinned.failed_index)) return;
  FinishCall(pinned, NameRequest(pinned.call, pinned.failed_index, pinned.error), now);
}

void Engine::RecordOutcome(const QueryOutcome& outcome, TimePoint now) {
  const StageTimes& stages = outcome.stages;
  const Duration latency = stages.GetTotal();
  if (!outcome.is_bulk) {
    // A query waits for one turn of the event loop as a request, and for one as a reply.
    admission_.RecordCompletion({.latency = latency - stages.wait,
                                 .queue_delay = outcome.queue_delay + 2 * work_duration_,
                                 .search_time = stages.search,
                                 .max_deferral = GetMaxDeferral(outcome.call->call),
                                 .preceding_query_count = outcome.call->preceding_query_count,
                                 .slowest_node = outcome.slowest_node},
                                runner_.GetOrdinaryCount(), now);
  }
  if (outcome.status.ok() && !outcome.is_bulk) {
    statistics_.all_stages.AddQuery(stages);
    if (tail_detector_.RecordLatency(latency)) statistics_.tail_stages.AddQuery(stages);
  }
  if (latency < options_.slow_query_threshold ||
      statistics_.slow_queries.size() >= kMaxSlowQueryCount) {
    return;
  }
  const PinnedCall& pinned = *outcome.call;
  statistics_.slow_queries.push_back(
      {.traceparent = pinned.call.traceparent,
       .version = pinned.choices[outcome.request_index].version->entry->name(),
       .k = static_cast<uint32_t>(pinned.call.batch.requests(outcome.request_index).k()),
       .code = outcome.status.code(),
       .stages = stages,
       .slowest_node =
           outcome.slowest_node == kNoNode ? "" : routes_->nodes[outcome.slowest_node].name});
}

void Engine::UnpinCall(PinnedCall& pinned, TimePoint now) {
  if (pinned.routes == nullptr) return;
  if (pinned.finished_count < pinned.started_count) runner_.AbortQueries(&pinned, now);
  if (pinned.is_bulk) bulk_window_.RemoveCall(pinned);
  reply_window_.ReleaseBytes(pinned);
  pinned.started_count = pinned.finished_count = 0;
  pinned.error = absl::OkStatus();
  const auto count = pinned_counts_.find(pinned.routes->table->number());
  if (--count->second == 0) {
    if (count->first != routes_->table->number()) ++status_revision_;
    pinned_counts_.erase(count);
  }
  pinned.routes = nullptr;
  pinned.repeated_indexes.clear();
  waiting_calls_.splice(waiting_calls_.end(), running_calls_, pinned.position);
}

void Engine::FinishCall(PinnedCall& pinned, const absl::Status& status, TimePoint now) {
  const int request_count = pinned.call.batch.requests_size();
  statistics_.query_counts[static_cast<size_t>(status.code())] += request_count;
  if (pinned.call.is_retry) statistics_.retry_counts[status.raw_code()] += request_count;
  for (int index = 0; status.ok() && index < request_count; ++index) {
    statistics_.latency_seconds.push_back(ToSeconds(now - pinned.call.arrival_time));
    const VersionRoutes& version = *pinned.choices[index].version;
    if (version.role == VersionRole::kPrevious) ++statistics_.fallback_count;
    if (pinned.call.item_read != nullptr) continue;
    statistics_.observations.RecordAnswer(*version.entry, pinned.call.batch.requests(index),
                                          pinned.responses.responses(index),
                                          statistics_.latency_seconds.back());
    if (!pinned.responses.responses(index).missing_shards().empty()) ++statistics_.partial_count;
  }
  for (int index = 0; !status.ok() && index < request_count; ++index) {
    statistics_.observations.RecordError(pinned.routes != nullptr && index < pinned.GetRoutedCount()
                                             ? pinned.choices[index].version->entry
                                             : nullptr,
                                         status);
  }
  if (routes_ != nullptr && !absl::IsInvalidArgument(status)) {
    for (const VersionRoutes& version : routes_->versions) {
      if (version.role == VersionRole::kPrevious)
        RecordPreviousVersionUse(pinned.call, version, now);
    }
  }
  UnpinCall(pinned, now);
  if (pinned.call.finished_batch != nullptr) pinned.call.finished_batch->Swap(&pinned.call.batch);
  pinned.call.on_finish(status, pinned.responses);
  waiting_calls_.erase(pinned.position);
}

void Engine::RecordPreviousVersionUse(const SearchCall& call, const VersionRoutes& previous,
                                      TimePoint now) {
  constexpr Duration kUseRecordInterval = std::chrono::milliseconds(500);
  constexpr size_t kNotifiedNodeCount = 3;
  const uint64_t epoch = previous.entry->activation_epoch();
  TimePoint& next_record_time = next_use_record_times_[epoch];
  if (now < next_record_time) return;
  const auto asks_for_previous = [&](const v1::SearchRequest& request) {
    const absl::StatusOr<VersionChoice> choice = ChooseVersion(*routes_, request);
    return choice.ok() && choice->version == &previous;
  };
  if (std::ranges::none_of(call.batch.requests(), asks_for_previous)) return;
  next_record_time = now + kUseRecordInterval;
  statistics_.requested_previous_epochs.push_back(epoch);
  size_t notified_count = 0;
  for (NodeIndex node = 0; node < previous.nodes.size() && notified_count < kNotifiedNodeCount;
       ++node) {
    if (previous.nodes[node].shards.empty() || routes_->nodes[node].suspect ||
        node == monitor_.GetLocalNode() ||
        monitor_.GetState(node).reachability != Reachability::kUp) {
      continue;
    }
    outbox_.SendPing(node, previous.entry->manifest().digest());
    ++notified_count;
  }
}

void Engine::FailCalls(const absl::Status& status, TimePoint now) {
  while (admission_.GetDeferredCount() > 0) admission_.ResumeNewestCall(waiting_calls_);
  waiting_calls_.splice(waiting_calls_.end(), reply_window_.TakeExpiredCalls(TimePoint::max()));
  while (!running_calls_.empty()) FinishCall(running_calls_.front(), status, now);
  while (!waiting_calls_.empty()) FinishCall(waiting_calls_.front(), status, now);
}

TimePoint Engine::GetWakeTime() {
  return std::min({runner_.GetWakeTime(), monitor_.GetCheckTime(), wait_end_,
                   tracker_.GetWakeTime(), bulk_window_.GetWakeTime(), admission_.GetWakeTime(),
                   reply_window_.GetWakeTime(), watch_check_time_, pin_announcement_time_});
}

EngineStatus Engine::GetStatus() const {
  EngineStatus status;
  if (routes_ == nullptr) return status;
  status.drained_table_number = routes_->table->number();
  if (!pinned_counts_.empty()) {
    status.drained_table_number =
        std::min(status.drained_table_number, pinned_counts_.begin()->first);
  }
  for (NodeIndex node = 0; node < routes_->nodes.size(); ++node) {
    status.has_reachable_node |= monitor_.GetState(node).reachability == Reachability::kUp;
  }
  for (const VersionRoutes& version : routes_->versions) {
    if (version.prepared != nullptr && monitor_.IsReachable(version)) {
      status.prepared_manifest_digests.push_back(version.entry->manifest().digest());
    }
  }
  return status;
}

}  // namespace lockstep::router
