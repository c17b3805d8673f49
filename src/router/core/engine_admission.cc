// The part of Engine that admits, defers and sheds calls, and records where their time went.

#include "router/core/call_cost.h"
#include "router/core/engine.h"

namespace lockstep::router {
namespace {

// Bounds the memory of one thread.
constexpr size_t kMaxCallCount = 20'000;
constexpr Duration kDeferralCheckInterval = std::chrono::milliseconds(5);
// Bounds one turn of the event loop. A router that planned its whole backlog at once would read no
// reply until the queries had timed out, and find as large a backlog afterwards.
constexpr size_t kMaxUnsentQueryCount = 128;
constexpr size_t kMaxSlowQueryCount = 4;

}  // namespace

absl::Status Engine::AdmitCall(PinnedCall& pinned, TimePoint now) {
  const SearchCall& call = pinned.call;
  if (!call.is_validated) LOCKSTEP_RETURN_IF_ERROR(ValidateCall(call));
  pinned.is_bulk = IsBulkCall(call.batch);
  if (pinned.is_bulk) return AdmitBulkCall(now);
  ordinary_call_time_ = now;
  return GetCallCount() > kMaxCallCount ? admission_.ShedCall(Duration::max(), now)
                                        : absl::OkStatus();
}

bool Engine::HasCapacity(TimePoint now) {
  if (runner_.GetUnsentCount() >= kMaxUnsentQueryCount) return false;
  // A bulk query whose outcome is not yet handled is in `bulk_query_count_` and no longer runs.
  const int64_t running_count = static_cast<int64_t>(runner_.GetRunningCount()) - bulk_query_count_;
  return admission_.HasCapacity(std::max<int64_t>(0, running_count), now);
}

void Engine::RouteOrDeferCall(PinnedCall& pinned, TimePoint now) {
  if (pinned.is_bulk || HasCapacity(now)) return RouteCall(pinned, now);
  deferred_calls_.splice(deferred_calls_.end(), waiting_calls_, pinned.position);
  deferral_check_time_ = std::min(deferral_check_time_, now + kDeferralCheckInterval);
}

PinnedCall& Engine::ResumeCall(PinnedCall& pinned, TimePoint now) {
  waiting_calls_.splice(waiting_calls_.end(), deferred_calls_, pinned.position);
  pinned.wait_start = now;
  return pinned;
}

void Engine::StartDeferredCalls(TimePoint now) {
  if (now >= deferral_check_time_) {
    for (auto next = deferred_calls_.begin(); next != deferred_calls_.end();) {
      PinnedCall& pinned = *next++;
      const TimePoint arrival_time = pinned.call.arrival_time;
      const Duration timeout = GetQueryDeadline(pinned.call, 0, arrival_time) - arrival_time;
      if (now - arrival_time >= admission_.GetMaxDeferral(timeout, now)) {
        FinishCall(ResumeCall(pinned, now), admission_.ShedCall(timeout, now), now);
      }
    }
    deferral_check_time_ =
        deferred_calls_.empty() ? TimePoint::max() : now + kDeferralCheckInterval;
  }
  while (!deferred_calls_.empty() && HasCapacity(now)) {
    RouteCall(ResumeCall(deferred_calls_.back(), now), now);
  }
  if (!deferred_calls_.empty() && runner_.GetUnsentCount() >= kMaxUnsentQueryCount) {
    deferral_check_time_ = now;
  }
}

void Engine::RecordOutcome(const QueryOutcome& outcome, TimePoint now) {
  const StageTimes& stages = outcome.stages;
  const Duration latency = stages.GetTotal();
  // A query waits for one turn of the event loop as a request, and for one as a reply.
  admission_.RecordCompletion({.code = outcome.status.code(),
                               .latency = latency - stages.wait,
                               .queue_delay = outcome.queue_delay + 2 * work_duration_,
                               .search_time = stages.search},
                              now);
  if (outcome.status.ok()) {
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

}  // namespace lockstep::router
