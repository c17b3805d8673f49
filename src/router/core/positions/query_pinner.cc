#include "router/core/positions/query_pinner.h"

#include <algorithm>
#include <numeric>

#include "router/core/calls/search_call.h"
#include "router/core/queries/query_errors.h"

namespace lockstep::router {
namespace {

// No event announces a confirmation, a pin of another thread or the end of a wait.
constexpr Duration kPollInterval = std::chrono::milliseconds(4);

absl::Status MakeUnpinnedError(const Query& query, const std::optional<LogPin>& pin,
                               uint64_t min_position, TimePoint now) {
  if (!pin) {
    std::vector<uint32_t> shards(query.task.version->replicas.size());
    std::iota(shards.begin(), shards.end(), 0);
    return MakeUnreachableError(query, shards);
  }
  const v1::SearchRequest& request = *query.task.request;
  const std::string state = fmt::format(R"(version "{}" is at log position {})",
                                        query.task.version->entry->name(), pin->position);
  if (pin->position >= min_position) {
    return absl::UnavailableError(fmt::format("{} with staleness_ms {}, above max_staleness_ms {}",
                                              state, pin->GetStalenessMs(now),
                                              request.max_staleness_ms()));
  }
  return absl::UnavailableError(fmt::format(
      "{}, behind {} {}", state,
      min_position == request.min_log_position() ? "min_log_position" : "the visible position",
      min_position));
}

}  // namespace

void QueryPinner::PinQuery(Query& query, TimePoint now) {
  const QueryTask& task = query.task;
  // In this order, because the pins are raised before the visible position.
  uint64_t min_position = std::max(task.request->min_log_position(), tracker_.GetVisiblePosition());
  const std::optional<LogPin> pin = tracker_.GetPin(*task.version, now);
  if (const PreparedVersion* prepared = task.version->prepared.get();
      pin && prepared != nullptr && pin->position < prepared->export_position &&
      tracker_.IsInLog(prepared->export_position)) {
    min_position = std::max(min_position, prepared->export_position);
  }
  const uint32_t staleness_ms = pin ? pin->GetStalenessMs(now) : 0;
  const uint32_t max_staleness_ms = task.request->max_staleness_ms();
  const bool meets_bounds = pin && pin->position >= min_position &&
                            (max_staleness_ms == 0 || staleness_ms <= max_staleness_ms);
  const bool has_timed_out = now >= query.pin_deadline;
  if (meets_bounds &&
      (!query.was_position_refused || has_timed_out || pin->position != query.log_position ||
       tracker_.GetReportRevision() != query.report_revision)) {
    tracker_.RecordQueryPin(*pin, now);
    query.log_position = pin->position;
    query.log_term = pin->term;
    query.staleness_ms = staleness_ms;
    query.report_revision = tracker_.GetReportRevision();
    query.was_position_refused = false;
    return on_pin_(query, absl::OkStatus(), now);
  }
  if (has_timed_out || (!pin && !MayReachReplica(*task.version))) {
    return on_pin_(query, MakeUnpinnedError(query, pin, min_position, now), now);
  }
  query.pin_deadline =
      std::min(query.pin_deadline, now + GetMaxCatchUpDuration(task.deadline - now));
  if (waiting_queries_.empty()) poll_time_ = now + kPollInterval;
  waiting_queries_.push_back(&query);
  if (!task.is_bulk) ++ordinary_count_;
}

void QueryPinner::RetryWaitingQueries(TimePoint now) {
  if (waiting_queries_.empty()) return;
  const uint64_t revision = tracker_.GetReportRevision();
  if (std::exchange(report_revision_, revision) == revision && now < poll_time_) return;
  ordinary_count_ = 0;
  for (Query* query : std::exchange(waiting_queries_, {})) PinQuery(*query, now);
}

void QueryPinner::RemoveQueries(const PinnedCall* call) {
  std::erase_if(waiting_queries_, [&](const Query* query) {
    if (query->task.call != call) return false;
    if (!query->task.is_bulk) --ordinary_count_;
    return true;
  });
}

bool QueryPinner::MayReachReplica(const VersionRoutes& version) const {
  for (NodeIndex node = 0; node < version.nodes.size(); ++node) {
    if (!version.nodes[node].shards.empty() &&
        monitor_.GetState(node).reachability != Reachability::kDown) {
      return true;
    }
  }
  return false;
}

}  // namespace lockstep::router
