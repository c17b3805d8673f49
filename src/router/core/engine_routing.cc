// The part of Engine that chooses the table and the versions of a call, and waits for a newer
// table.

#include <algorithm>

#include "router/core/engine.h"

namespace lockstep::router {
namespace {

// A call waits for a table that the client or a node may have seen for a quarter of its timeout,
// and at most this long.
constexpr Duration kMaxCatchUpDuration = std::chrono::seconds(1);
// etcd normally delivers a table within this time, so a node is asked only after it.
constexpr Duration kCatchUpInterval = std::chrono::milliseconds(25);

}  // namespace

void Engine::RouteCall(PinnedCall& pinned, TimePoint now) {
  Wait wait = Wait::kForNewerTable;
  absl::Status status;
  if (routes_ == nullptr) {
    status = absl::UnavailableError("the router has no routing table yet");
    wait = Wait::kForLoading;
  } else if (routes_->table->number() >= pinned.awaited_table_number) {
    status = ChooseVersions(pinned, wait);
    if (status.ok()) return PinCall(pinned, now);
    if (absl::IsFailedPrecondition(status) && !IsTableConfirmed(pinned.wait_start)) {
      status = absl::UnavailableError(fmt::format(
          "the router cannot confirm that its routing table is current, and in it {}", status));
      wait = Wait::kForNewerTable;
      if (last_frame_time_ <= pinned.wait_start && !awaits_confirmation_) {
        awaits_confirmation_ = true;
        monitor_.PingSomeNodes(now);
      }
    }
  }

  // Each wait leaves time for the client to try another router.
  const Duration remaining = GetDeadline(pinned.call, 0, pinned.wait_start) - pinned.wait_start;
  pinned.wait_end = pinned.wait_start;
  if (wait == Wait::kForLoading) pinned.wait_end += remaining * 3 / 4;
  if (wait == Wait::kForNewerTable) pinned.wait_end += std::min(kMaxCatchUpDuration, remaining / 4);
  if (now < pinned.wait_end) {
    wait_end_ = std::min(wait_end_, pinned.wait_end);
  } else if (!status.ok()) {
    FinishCall(pinned, status, now);
  } else {
    // The newer table did not arrive, so the current one decides the result.
    pinned.awaited_table_number = 0;
    pinned.restart_count = kMaxRestartCount;
    RouteCall(pinned, now);
  }
}

// Clients do not retry FAILED_PRECONDITION, so a router that is cut off must not return it.
bool Engine::IsTableConfirmed(TimePoint since) const {
  return routes_->table->nodes().empty() ||
         (last_frame_time_ > since && GetNewestTableNumber() == routes_->table->number());
}

absl::Status Engine::ChooseVersions(PinnedCall& pinned, Wait& wait) const {
  pinned.choices.clear();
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
  awaits_confirmation_ = false;
  for (auto next = waiting_calls_.begin(); next != waiting_calls_.end();) RouteCall(*next++, now);
}

uint64_t Engine::GetNewestTableNumber() const {
  const std::optional<NodeIndex> node = monitor_.FindNewestNode();
  return std::max(routes_->table->number(), node ? monitor_.GetState(*node).table_number : 0);
}

void Engine::CatchUpWithNodes(TimePoint now) {
  const bool is_behind = routes_ != nullptr && GetNewestTableNumber() > routes_->table->number();
  if (!is_behind && waiting_calls_.empty()) {
    catch_up_time_ = TimePoint::max();
    return;
  }
  if (now >= catch_up_time_) {
    if (is_behind) {
      transport_.FetchTable(*monitor_.FindNewestNode());
      ++statistics_.catch_up_count;
    } else {
      // On an idle connection, the announced table number may be out of date.
      monitor_.PingSomeNodes(now);
    }
    catch_up_time_ = TimePoint::max();
  }
  catch_up_time_ = std::min(catch_up_time_, now + kCatchUpInterval);
}

}  // namespace lockstep::router
