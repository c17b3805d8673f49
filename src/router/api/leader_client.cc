#include "router/api/leader_client.h"

#include <algorithm>
#include <thread>

#include "lockstep/internal/change_log.grpc.pb.h"
#include "net/call_outcome.h"
#include "net/grpc.h"

namespace lockstep::router {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// For a call without a deadline: how long it waits for a leader, which covers an election, and
// how long it may take in all.
constexpr Duration kDefaultLeaderTimeout = std::chrono::seconds(15);
constexpr Duration kDefaultTimeout = std::chrono::minutes(1);
// A paused leader is detected in about the time in which it loses its lease.
constexpr KeepaliveOptions kKeepalive = {.interval_ms = 1000, .timeout_ms = 4000};

gpr_timespec GetPollDeadline() {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(kPollInterval.count(), GPR_TIMESPAN));
}

// Fails with CANCELLED once `is_abandoned` has returned true.
absl::StatusOr<v1::WriteResponse> CallLeader(const std::shared_ptr<grpc::Channel>& channel,
                                             const v1::WriteRequest& request, TimePoint deadline,
                                             const std::function<bool()>& is_abandoned) {
  grpc::CompletionQueue queue;
  grpc::ClientContext context;
  PrepareCall(context, deadline - Clock::now());
  v1::WriteResponse response;
  grpc::Status status;
  internal::LogService::Stub stub(channel);
  const auto call = stub.AsyncAppendWrite(&context, request, &queue);
  call->Finish(&response, &status, /*tag=*/&response);
  void* tag = nullptr;
  bool is_ok = false;
  while (queue.AsyncNext(&tag, &is_ok, GetPollDeadline()) == grpc::CompletionQueue::TIMEOUT) {
    if (is_abandoned()) context.TryCancel();
  }
  queue.Shutdown();
  LOCKSTEP_CHECK(!queue.Next(&tag, &is_ok));
  LOCKSTEP_RETURN_IF_ERROR(FromGrpcStatus(status));
  return response;
}

// `may_be_applied` is about the earlier attempts. RESOURCE_EXHAUSTED would advise a new write.
absl::StatusOr<v1::WriteResponse> DescribeOutcome(absl::StatusOr<v1::WriteResponse> response,
                                                  bool may_be_applied) {
  const absl::Status& status = response.status();
  if (status.ok() || !(may_be_applied || absl::IsDeadlineExceeded(status))) return response;
  return absl::Status(
      absl::IsResourceExhausted(status) ? absl::StatusCode::kUnavailable : status.code(),
      fmt::format("the write may have been applied; last attempt: {}",
                  std::string(status.message())));
}

}  // namespace

absl::StatusOr<v1::WriteResponse> LeaderClient::AppendWrite(
    const v1::WriteRequest& request, TimePoint deadline,
    const std::function<bool()>& is_cancelled) {
  const TimePoint start_time = Clock::now();
  // The margin lets the client get the cause instead of its own timeout.
  TimePoint retry_end = deadline - 3 * kPollInterval;
  if (deadline == TimePoint::max()) {
    retry_end = start_time + kDefaultLeaderTimeout;
    deadline = start_time + kDefaultTimeout;
  }
  const bool is_idempotent = !request.producer_id().empty();
  bool may_be_applied = false;
  std::string cause = "the call was cancelled";
  const Duration leader_timeout = std::chrono::milliseconds(request.leader_timeout_ms());
  TimePoint connected_time = start_time;
  while (!is_cancelled()) {
    const std::string address = get_address_();
    const TimePoint attempt_time = Clock::now();
    if (const std::shared_ptr<grpc::Channel> channel = ConnectChannel(address)) {
      absl::StatusOr<v1::WriteResponse> response = CallLeader(channel, request, deadline, [&] {
        return is_cancelled() || (is_idempotent && get_address_() != address);
      });
      // A controller that is not the leader has not read the request.
      const bool is_refused = absl::IsUnimplemented(response.status());
      if (absl::IsDeadlineExceeded(response.status()) ||
          (!is_refused && !IsUnanswered(response.status()))) {
        return DescribeOutcome(std::move(response), may_be_applied);
      }
      cause = fmt::format("the call to the leader at {} failed: {}", address, response.status());
      if (!is_refused) connected_time = Clock::now();
      may_be_applied |= !is_refused;
      if (may_be_applied && !is_idempotent) break;
    } else {
      cause = address.empty()
                  ? "the cluster has no leader that has read the change log; see `lockstep status`"
                  : fmt::format("the router cannot reach the leader at {}", address);
    }
    if (Clock::now() >= retry_end) break;
    if (request.leader_timeout_ms() > 0 && Clock::now() - connected_time >= leader_timeout) break;
    std::this_thread::sleep_until(attempt_time + kPollInterval);
  }
  return absl::UnavailableError(fmt::format(
      "the write {}: {}", may_be_applied ? "may have been applied" : "was not applied", cause));
}

std::shared_ptr<grpc::Channel> LeaderClient::ConnectChannel(const std::string& address) {
  if (address.empty()) return nullptr;
  std::shared_ptr<grpc::Channel> channel;
  {
    const absl::MutexLock lock(&mutex_);
    if (std::exchange(address_, address) != address) {
      channel_ = CreateChannel(address, security_, {}, kKeepalive);
    }
    channel = channel_;
  }
  return channel->WaitForConnected(GetPollDeadline()) ? channel : nullptr;
}

}  // namespace lockstep::router
