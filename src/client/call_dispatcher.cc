#include "client/call_dispatcher.h"

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "common/process.h"
#include "net/grpc.h"

namespace lockstep::client {
namespace {

constexpr size_t kMaxCallsPerTurn = 64;
// Twice the longest backoff of a channel.
constexpr Duration kMaxConnectionWait = std::chrono::seconds(2);
// After packet loss, TCP's retransmission backoff can stall a connection for far longer than the
// loss lasted. A new connection has no backoff.
constexpr KeepaliveOptions kKeepalive = {.interval_ms = 1000, .timeout_ms = 2000};

bool IsConnected(const std::shared_ptr<grpc::Channel>& channel) {
  return channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY;
}

}  // namespace

struct CallDispatcher::Call {
  UnaryCall unary;
  CallInfo info;
  absl::InlinedVector<size_t, 4> used_routers;
  absl::InlinedVector<Attempt*, 4> running_attempts;
  // Routers whose attempt failed for lack of a connection.
  absl::InlinedVector<size_t, 4> disconnected_routers;
  // If no attempt succeeds, the first error that a router sent is reported, else the first other.
  absl::Status router_error;
  absl::Status transport_error;
  bool finished = false;
};

CallDispatcher::CallDispatcher(const std::vector<std::string>& router_addresses,
                               const Security& security, const HedgingOptions& hedging)
    : token_(security.search_token), policy_(router_addresses.size(), hedging) {
  LOCKSTEP_CHECK(!router_addresses.empty());
  for (const std::string& address : router_addresses) {
    channels_.push_back(CreateChannel(address, security, {}, kKeepalive));
    stubs_.emplace_back(channels_.back());
  }
  thread_ = std::thread([this] { RunEventLoop(); });
}

CallDispatcher::~CallDispatcher() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
    WakeEventLoop();
  }
  thread_.join();
}

void CallDispatcher::SubmitCall(UnaryCall call) {
  const std::scoped_lock lock(mutex_);
  submitted_calls_.push_back(std::move(call));
  WakeEventLoop();
}

void CallDispatcher::WaitForConnections(Duration timeout) {
  const auto deadline = std::chrono::system_clock::now() + timeout;
  for (const auto& channel : channels_) channel->GetState(/*try_to_connect=*/true);
  for (const auto& channel : channels_) channel->WaitForConnected(deadline);
}

void CallDispatcher::WakeEventLoop() {
  if (!is_sleeping_ || std::exchange(wake_pending_, true)) return;
  wake_alarm_.Set(&completion_queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), this);
}

// A completion queue reads its sockets only while it is empty. Each turn therefore drains it: else
// a steady flow of new calls would starve the replies, and a pause of this process would look like
// a pause of the routers.
void CallDispatcher::RunEventLoop() {
  SetThreadName("search-client");
  const auto is_finished = [](const Attempt& attempt) { return attempt.call->finished; };
  while (true) {
    for (UnaryCall& unary : TakeSubmittedCalls()) StartCall(std::move(unary));
    while (HandleNextEvent(gpr_inf_past(GPR_CLOCK_MONOTONIC))) {
    }
    StartDueHedges();

    std::unique_lock lock(mutex_);
    if (!submitted_calls_.empty()) continue;
    if (stopping_ && std::ranges::all_of(attempts_, is_finished)) break;
    is_sleeping_ = true;
    lock.unlock();
    HandleNextEvent(GetNextHedgeTime());
  }
  for (Attempt& attempt : attempts_) attempt.context.TryCancel();
  completion_queue_.Shutdown();
  while (HandleNextEvent(gpr_inf_future(GPR_CLOCK_MONOTONIC))) {
  }
}

bool CallDispatcher::HandleNextEvent(gpr_timespec deadline) {
  void* tag = nullptr;
  bool succeeded = false;
  if (completion_queue_.AsyncNext(&tag, &succeeded, deadline) != grpc::CompletionQueue::GOT_EVENT) {
    return false;
  }
  if (tag == this) {
    const std::scoped_lock lock(mutex_);
    wake_pending_ = is_sleeping_ = false;
  } else {
    HandleAttemptResult(*static_cast<Attempt*>(tag));
  }
  return true;
}

std::vector<UnaryCall> CallDispatcher::TakeSubmittedCalls() {
  const std::scoped_lock lock(mutex_);
  is_sleeping_ = false;
  const auto end = submitted_calls_.begin() + std::min(submitted_calls_.size(), kMaxCallsPerTurn);
  std::vector<UnaryCall> calls(std::make_move_iterator(submitted_calls_.begin()),
                               std::make_move_iterator(end));
  submitted_calls_.erase(submitted_calls_.begin(), end);
  return calls;
}

void CallDispatcher::StartCall(UnaryCall unary) {
  const TimePoint now = Clock::now();
  // An overloaded client spends its time on calls that can still succeed.
  if (now - unary.submit_time > (unary.deadline - unary.submit_time) / 2) {
    grpc::ByteBuffer no_response;
    return unary.on_result(
        absl::DeadlineExceededError("the call waited half of its timeout in the client's queue"),
        no_response, {.send_time = now});
  }
  const auto call = std::make_shared<Call>();
  call->unary = std::move(unary);
  call->info.send_time = now;
  const size_t router = policy_.ChooseFirstRouter(now);
  StartAttempt(call, router, AttemptKind::kNormal);
  if (const std::optional<size_t> probed_router = policy_.ChooseProbeRouter(router, now)) {
    StartAttempt(call, *probed_router, AttemptKind::kProbe);
  }
  hedge_candidates_.push_back({now, call});
}

void CallDispatcher::StartAttempt(const std::shared_ptr<Call>& call, size_t router,
                                  AttemptKind kind) {
  const TimePoint now = Clock::now();
  policy_.RecordAttemptStart(router, now);
  Attempt& attempt = attempts_.emplace_front();
  attempt.position = attempts_.begin();
  attempt.call = call;
  attempt.router = router;
  attempt.kind = kind;
  call->used_routers.push_back(router);
  call->running_attempts.push_back(&attempt);

  Duration timeout = call->unary.deadline - now;
  if (kind == AttemptKind::kWaitForConnection) {
    attempt.context.set_wait_for_ready(true);
    timeout = std::min(timeout, kMaxConnectionWait);
  }
  PrepareCall(attempt.context, timeout, token_);
  attempt.reader = stubs_[router].PrepareUnaryCall(&attempt.context, *call->unary.method,
                                                   call->unary.request, &completion_queue_);
  attempt.reader->StartCall();
  attempt.reader->Finish(&attempt.response, &attempt.status, &attempt);
}

void CallDispatcher::HandleAttemptResult(Attempt& attempt) {
  const TimePoint now = Clock::now();
  const std::shared_ptr<Call> call = attempt.call;
  const size_t router = attempt.router;
  const AttemptKind kind = attempt.kind;
  absl::Status status = FromGrpcStatus(attempt.status);
  grpc::ByteBuffer response;
  response.Swap(&attempt.response);
  call->running_attempts.erase(std::ranges::find(call->running_attempts, &attempt));
  attempts_.erase(attempt.position);

  policy_.RecordAttemptResult(router, status.code(), now);
  if (call->finished) return;
  if (IsTransient(status.code()) || absl::IsDeadlineExceeded(status)) {
    const bool is_connected = IsConnected(channels_[router]);
    (is_connected ? call->router_error : call->transport_error).Update(status);
    if (!is_connected && kind != AttemptKind::kWaitForConnection) {
      call->disconnected_routers.push_back(router);
    }
    if (RetryCall(call, status.code())) return;
    status = call->router_error.ok() ? call->transport_error : call->router_error;
  }

  call->finished = true;
  call->info.router = router;
  if (status.ok()) policy_.RecordCallLatency(now - call->info.send_time);
  std::exchange(call->unary.on_result, nullptr)(std::move(status), response, call->info);
  for (Attempt* redundant_attempt : call->running_attempts) {
    if (redundant_attempt->kind != AttemptKind::kProbe) redundant_attempt->context.TryCancel();
  }
}

bool CallDispatcher::RetryCall(const std::shared_ptr<Call>& call, absl::StatusCode code) {
  const TimePoint now = Clock::now();
  if (now >= call->unary.deadline) return false;
  if (const auto router = policy_.ChooseRetryRouter(call->used_routers, code, now)) {
    ++call->info.retry_count;
    StartAttempt(call, *router, AttemptKind::kNormal);
  }
  const bool has_connection = std::ranges::any_of(channels_, IsConnected);
  if (!has_connection && call->running_attempts.empty()) RetryDisconnectedRouters(call);
  // A router that may be gone for good does not delay the error of a connected one.
  return std::ranges::any_of(call->running_attempts, [&](const Attempt* attempt) {
    return attempt->kind != AttemptKind::kWaitForConnection || !has_connection ||
           IsConnected(channels_[attempt->router]);
  });
}

// A router that has restarted fails attempts at once while its channel is in reconnection backoff.
void CallDispatcher::RetryDisconnectedRouters(const std::shared_ptr<Call>& call) {
  for (const size_t router : std::exchange(call->disconnected_routers, {})) {
    ++call->info.retry_count;
    StartAttempt(call, router, AttemptKind::kWaitForConnection);
  }
}

void CallDispatcher::StartDueHedges() {
  const TimePoint now = Clock::now();
  while (!hedge_candidates_.empty() &&
         hedge_candidates_.front().last_attempt_time + policy_.GetHedgeDelay() <= now) {
    const std::shared_ptr<Call> call = std::move(hedge_candidates_.front().call);
    hedge_candidates_.pop_front();
    // A call that a router has shed is not hedged: the cluster is saturated.
    if (call->finished || absl::IsResourceExhausted(call->router_error)) continue;
    if (call->used_routers.size() >= channels_.size()) {
      RetryDisconnectedRouters(call);
    } else if (const auto router = policy_.ChooseHedgeRouter(call->used_routers, now)) {
      ++call->info.hedge_count;
      StartAttempt(call, *router, AttemptKind::kNormal);
    }
    hedge_candidates_.push_back({now, call});
  }
}

gpr_timespec CallDispatcher::GetNextHedgeTime() {
  while (!hedge_candidates_.empty() && hedge_candidates_.front().call->finished) {
    hedge_candidates_.pop_front();
  }
  if (hedge_candidates_.empty()) return gpr_inf_future(GPR_CLOCK_MONOTONIC);
  const std::chrono::nanoseconds delay =
      hedge_candidates_.front().last_attempt_time + policy_.GetHedgeDelay() - Clock::now();
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(delay.count(), GPR_TIMESPAN));
}

}  // namespace lockstep::client
