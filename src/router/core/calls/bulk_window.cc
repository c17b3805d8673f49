#include "router/core/calls/bulk_window.h"

#include "router/core/calls/call_cost.h"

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

absl::Status BulkWindow::CheckCallCount() const {
  if (calls_.size() < kMaxBulkCallCount) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "{} bulk calls are in flight on this router thread, which is the limit", kMaxBulkCallCount));
}

void BulkWindow::AddCall(PinnedCall& pinned, TimePoint now) {
  calls_.push_back(&pinned);
  check_time_ = now;
}

void BulkWindow::RemoveCall(PinnedCall& pinned) {
  AddLoad(pinned, -pinned.running_cost);
  calls_.remove(&pinned);
}

PinnedCall* BulkWindow::ReserveQuery(TimePoint now) {
  const int64_t window_cost =
      now < ordinary_call_time_ + kSharingHoldTime ? kSharedBulkWindowCost : kBulkWindowCost;
  for (size_t step = 0; step < calls_.size() && cost_ < window_cost; ++step) {
    PinnedCall& pinned = *calls_.front();
    calls_.splice(calls_.end(), calls_, calls_.begin());
    if (pinned.started_count == pinned.GetQueryCount() || !pinned.error.ok()) continue;
    AddLoad(pinned, EstimateRequestCost(pinned.call.batch.requests(pinned.GetNextRequestIndex())));
    return &pinned;
  }
  return nullptr;
}

void BulkWindow::ReleaseQuery(PinnedCall& pinned, int request_index) {
  AddLoad(pinned, -EstimateRequestCost(pinned.call.batch.requests(request_index)));
}

void BulkWindow::AddLoad(PinnedCall& pinned, int64_t cost) {
  pinned.running_cost += cost;
  cost_ += cost;
}

std::vector<std::pair<PinnedCall*, absl::Status>> BulkWindow::ListAbandonedCalls(TimePoint now) {
  if (now < check_time_) return {};
  check_time_ = calls_.empty() ? TimePoint::max() : now + kBulkCheckInterval;
  std::vector<std::pair<PinnedCall*, absl::Status>> abandoned_calls;
  for (PinnedCall* pinned : calls_) {
    const SearchCall& call = pinned->call;
    if (call.is_cancelled != nullptr && *call.is_cancelled) {
      abandoned_calls.emplace_back(pinned, absl::CancelledError("the client cancelled the call"));
    } else if (pinned->started_count == pinned->finished_count &&
               now >= GetQueryDeadline(call, pinned->GetNextRequestIndex(), now)) {
      abandoned_calls.emplace_back(
          pinned,
          absl::DeadlineExceededError(fmt::format(
              "the deadline passed after {} of {} requests, while {} bulk calls were running",
              pinned->finished_count, call.batch.requests_size(), calls_.size())));
    }
  }
  return abandoned_calls;
}

}  // namespace lockstep::router
