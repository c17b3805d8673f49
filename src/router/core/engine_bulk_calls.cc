// The part of Engine that schedules bulk calls. All bulk calls of a thread share one window of
// queries in flight, so their number and size do not affect ordinary calls.

#include "router/core/call_cost.h"
#include "router/core/engine.h"

namespace lockstep::router {
namespace {

// The cost in flight: enough for the nodes to share memory reads.
constexpr int64_t kBulkWindowCost = 128;
// The window while ordinary calls arrive. It bounds one turn of the event loop to about 1 ms.
constexpr int64_t kSharedBulkWindowCost = 32;
constexpr Duration kSharingHoldTime = std::chrono::seconds(1);
// More concurrent bulk calls would each get too small a share of the window.
constexpr size_t kMaxBulkCallCount = 256;
constexpr Duration kBulkCheckInterval = std::chrono::milliseconds(10);

}  // namespace

absl::Status Engine::AdmitBulkCall(TimePoint now) const {
  if (admission_.IsOverloaded(now)) {
    return absl::ResourceExhaustedError("the cluster is overloaded, and refuses bulk calls first");
  }
  if (bulk_calls_.size() >= kMaxBulkCallCount) {
    return absl::ResourceExhaustedError(
        fmt::format("{} bulk calls are in flight on this router thread, which is the limit",
                    kMaxBulkCallCount));
  }
  return absl::OkStatus();
}

void Engine::StartBulkQueries(TimePoint now) {
  const int64_t window_cost =
      now < ordinary_call_time_ + kSharingHoldTime ? kSharedBulkWindowCost : kBulkWindowCost;
  for (size_t skipped_count = 0; skipped_count < bulk_calls_.size() && bulk_cost_ < window_cost;) {
    PinnedCall& pinned = *bulk_calls_.front();
    bulk_calls_.splice(bulk_calls_.end(), bulk_calls_, bulk_calls_.begin());
    if (pinned.started_count == pinned.call.batch.requests_size()) {
      ++skipped_count;
      continue;
    }
    skipped_count = 0;
    AddBulkLoad(pinned, 1, EstimateRequestCost(pinned.call.batch.requests(pinned.started_count)));
    StartNextQuery(pinned, now);
  }
}

void Engine::AddBulkLoad(PinnedCall& pinned, int query_count, int64_t cost) {
  pinned.running_cost += cost;
  bulk_cost_ += cost;
  bulk_query_count_ += query_count;
}

void Engine::FinishAbandonedBulkCalls(TimePoint now) {
  for (auto next = bulk_calls_.begin(); next != bulk_calls_.end();) {
    PinnedCall& pinned = **next++;
    const SearchCall& call = pinned.call;
    if (call.is_cancelled != nullptr && *call.is_cancelled) {
      FinishCall(pinned, absl::CancelledError("the client cancelled the call"), now);
    } else if (pinned.started_count == pinned.finished_count &&
               now >= GetQueryDeadline(call, pinned.started_count, now)) {
      FinishCall(
          pinned,
          absl::DeadlineExceededError(fmt::format(
              "the deadline passed after {} of {} requests, while {} bulk calls were running",
              pinned.finished_count, call.batch.requests_size(), bulk_calls_.size())),
          now);
    }
  }
  bulk_check_time_ = bulk_calls_.empty() ? TimePoint::max() : now + kBulkCheckInterval;
}

}  // namespace lockstep::router
