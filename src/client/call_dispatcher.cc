#include "client/call_dispatcher.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <thread>

#include "absl/container/btree_set.h"
#include "absl/container/inlined_vector.h"
#include "absl/synchronization/mutex.h"
#include "client/router_channel.h"
#include "common/backoff.h"
#include "common/pacer.h"
#include "common/process.h"

namespace lockstep::client {
namespace {

namespace asio = boost::asio;

// A busy client sends its calls in groups, each to one router in one packet. See Pacer.
constexpr double kGatherLatencyFraction = 0.2;
constexpr Duration kMaxGatherInterval = std::chrono::milliseconds(4);
// Over twice the longest backoff of a channel.
constexpr Duration kMaxConnectionWait = std::chrono::seconds(2);
// A router needs a moment to reconnect to its nodes when a partition has healed.
constexpr Duration kFirstRoundDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRoundDelay = std::chrono::milliseconds(400);
constexpr Duration kRoundPeriod = std::chrono::milliseconds(2500);

enum class AttemptKind { kNormal, kProbe, kWaitForConnection };

struct Call {
  UnaryCall unary;
  CallInfo info;
  absl::InlinedVector<size_t, 4> used_routers;
  absl::InlinedVector<uint64_t, 4> running_attempt_ids;
  // Routers whose attempt failed for lack of a connection.
  absl::InlinedVector<size_t, 4> disconnected_routers;
  // If no attempt succeeds, an error that a router sent is reported, else another.
  absl::Status router_error;
  absl::Status transport_error;
  Backoff round_backoff{kFirstRoundDelay, kMaxRoundDelay};
  bool has_unavailable_router = false;
  bool is_between_rounds = false;
  bool finished = false;
};

struct Attempt {
  std::shared_ptr<Call> call;
  size_t router = 0;
  AttemptKind kind = AttemptKind::kNormal;
  TimePoint start_time;
  TimePoint deadline;
};

struct HedgeCandidate {
  TimePoint last_attempt_time;
  std::shared_ptr<Call> call;
};

class AsioCallDispatcher final : public CallDispatcher {
 public:
  AsioCallDispatcher(const std::vector<std::string>& router_addresses, const Security& security,
                     const HedgingOptions& hedging)
      : policy_(router_addresses.size(), hedging), has_connected_(router_addresses.size()) {
    LOCKSTEP_CHECK(!router_addresses.empty());
    for (size_t router = 0; router < router_addresses.size(); ++router) {
      ChannelHandlers handlers{
          .on_result = [this](const UnaryResult& result) { HandleResult(result); },
          .on_connect =
              [this, router] {
                const absl::MutexLock lock(&mutex_);
                has_connected_[router] = true;
              }};
      channels_.emplace_back(context_, router_addresses[router], security, std::move(handlers))
          .Connect();
    }
    thread_ = std::thread([this, work = asio::make_work_guard(context_)] {
      SetThreadName("search-client");
      context_.run();
    });
  }

  ~AsioCallDispatcher() override {
    asio::post(context_, [this] {
      is_stopping_ = true;
      StopIfIdle();
    });
    thread_.join();
  }

  void SubmitCall(UnaryCall call) override {
    const absl::MutexLock lock(&mutex_);
    submitted_calls_.push_back(std::move(call));
    if (submitted_calls_.size() == 1) asio::post(context_, [this] { StartNextGroup(); });
  }

  void ScheduleTask(TimePoint time, std::function<void()> task) override {
    const auto timer = std::make_shared<asio::steady_timer>(context_, time);
    timer->async_wait([timer, task = std::move(task)](const auto&) { task(); });
  }

  void WaitForConnections(Duration timeout) override {
    const auto have_all_connected = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return std::ranges::count(has_connected_, false) == 0;
    };
    const absl::MutexLock lock(&mutex_);
    mutex_.AwaitWithTimeout(absl::Condition(&have_all_connected), absl::FromChrono(timeout));
  }

 private:
  // Returns nothing, and sets `group_timer_`, if the group should gather more calls. The sockets
  // are read between groups, so that a backlog of new calls cannot starve the replies.
  std::vector<UnaryCall> TakeGroup(TimePoint now) {
    const absl::MutexLock lock(&mutex_);
    if (const TimePoint time = pacer_.GetStartTime(submitted_calls_.size()); now < time) {
      group_timer_.expires_at(time);
      group_timer_.async_wait([this](const auto&) { StartNextGroup(); });
      return {};
    }
    const auto end =
        submitted_calls_.begin() + std::min(submitted_calls_.size(), Pacer::kMaxGroupSize);
    std::vector<UnaryCall> calls(std::make_move_iterator(submitted_calls_.begin()),
                                 std::make_move_iterator(end));
    submitted_calls_.erase(submitted_calls_.begin(), end);
    if (!submitted_calls_.empty()) asio::post(context_, [this] { StartNextGroup(); });
    return calls;
  }

  void StartNextGroup() {
    const TimePoint now = Clock::now();
    std::vector<UnaryCall> calls = TakeGroup(now);
    if (calls.empty()) return;
    pacer_.RecordGroup(calls.size(), mean_latency_, now);
    const size_t router = policy_.ChooseFirstRouter(now, calls.size());
    for (UnaryCall& unary : calls) StartCall(std::move(unary), router, now);
    UpdateTimer();
    StopIfIdle();
  }

  void StopIfIdle() {
    if (!is_stopping_ || unfinished_call_count_ > 0) return;
    const absl::MutexLock lock(&mutex_);
    if (submitted_calls_.empty()) context_.stop();
  }

  void StartCall(UnaryCall unary, size_t router, TimePoint now) {
    // An overloaded client spends its time on calls that can still succeed.
    if (now - unary.submit_time > (unary.deadline - unary.submit_time) / 2) {
      return unary.on_result(
          absl::DeadlineExceededError("the call waited half of its timeout in the client's queue"),
          {.send_time = now});
    }
    const auto call = std::make_shared<Call>();
    call->unary = std::move(unary);
    call->info.send_time = now;
    ++unfinished_call_count_;
    StartAttempt(call, router, AttemptKind::kNormal, now);
    if (const std::optional<size_t> probed_router = policy_.ChooseProbeRouter(router, now)) {
      StartAttempt(call, *probed_router, AttemptKind::kProbe, now);
    }
    hedge_candidates_.push_back({now, call});
  }

  void StartAttempt(const std::shared_ptr<Call>& call, size_t router, AttemptKind kind,
                    TimePoint now) {
    const bool waits = kind == AttemptKind::kWaitForConnection;
    const TimePoint deadline =
        std::min(call->unary.deadline, waits ? now + kMaxConnectionWait : TimePoint::max());
    const uint64_t id = next_attempt_id_++;
    policy_.RecordAttemptStart(router, now);
    attempts_[id] = {call, router, kind, now, deadline};
    deadlines_.emplace(deadline, id);
    call->used_routers.push_back(router);
    call->running_attempt_ids.push_back(id);
    channels_[router].StartRequest(
        {id, call->unary.method, {call, &call->unary.body}, deadline, !call->router_error.ok()},
        waits);
  }

  Attempt RemoveAttempt(uint64_t id, absl::StatusCode code, TimePoint now) {
    Attempt attempt = std::move(attempts_.extract(id).mapped());
    deadlines_.erase({attempt.deadline, id});
    auto& running_ids = attempt.call->running_attempt_ids;
    running_ids.erase(std::ranges::find(running_ids, id));
    policy_.RecordAttemptResult(attempt.router, code, now - attempt.start_time, now);
    return attempt;
  }

  void HandleResult(const UnaryResult& result) {
    if (!attempts_.contains(result.id)) return;
    const TimePoint now = Clock::now();
    absl::Status status = result.payload.status();
    if (const auto& check_response = attempts_.at(result.id).call->unary.check_response;
        status.ok() && check_response) {
      status = check_response(*result.payload);
    }
    const auto [call, router, kind, start_time, deadline] =
        RemoveAttempt(result.id, status.code(), now);
    if (call->finished) return;
    call->info.router = router;
    if (status.ok()) return FinishCall(*call, result.payload, now);
    if (!IsTransient(status.code()) && !absl::IsDeadlineExceeded(status)) {
      return FinishCall(*call, status, now);
    }
    const bool is_connected = channels_[router].IsConnected();
    absl::Status& error = is_connected ? call->router_error : call->transport_error;
    if (GetErrorRank(status.code()) > GetErrorRank(error.code())) error = status;
    if (!is_connected && kind != AttemptKind::kWaitForConnection) {
      call->disconnected_routers.push_back(router);
    }
    call->has_unavailable_router |= absl::IsUnavailable(status);
    if (RetryCall(call, status.code(), now)) return UpdateTimer();
    if (!absl::IsDeadlineExceeded(status) && ScheduleRound(call, now)) return;
    FinishCall(*call, call->router_error.ok() ? call->transport_error : call->router_error, now);
  }

  void FinishCall(Call& call, const absl::StatusOr<std::string>& payload, TimePoint now) {
    call.finished = true;
    --unfinished_call_count_;
    if (payload.ok()) {
      policy_.RecordCallLatency(now - call.info.send_time);
      mean_latency_ += (now - call.info.send_time - mean_latency_) / 64;
    }
    std::exchange(call.unary.on_result, nullptr)(payload, call.info);
    CancelAttempts(call, now);
    StopIfIdle();
  }

  void CancelAttempts(Call& call, TimePoint now) {
    for (const auto running_ids = call.running_attempt_ids; const uint64_t id : running_ids) {
      if (attempts_.at(id).kind == AttemptKind::kProbe) continue;
      channels_[RemoveAttempt(id, absl::StatusCode::kCancelled, now).router].CancelRequest(id);
    }
  }

  // Returns whether the call has an attempt left after a transient failure.
  bool RetryCall(const std::shared_ptr<Call>& call, absl::StatusCode code, TimePoint now) {
    if (now >= call->unary.deadline) return false;
    if (const auto router = policy_.ChooseRetryRouter(call->used_routers, code, now)) {
      ++call->info.retry_count;
      StartAttempt(call, *router, AttemptKind::kNormal, now);
    }
    const bool has_connection = std::ranges::any_of(channels_, &RouterChannel::IsConnected);
    if (!has_connection && call->running_attempt_ids.empty()) RetryDisconnectedRouters(call, now);
    // A router that may never return does not delay the error of a connected one.
    return std::ranges::any_of(call->running_attempt_ids, [&](uint64_t id) {
      const Attempt& attempt = attempts_.at(id);
      return attempt.kind != AttemptKind::kWaitForConnection || !has_connection ||
             channels_[attempt.router].IsConnected();
    });
  }

  // Returns whether all routers get another attempt after a delay. They do if one was unavailable
  // and none has shed or refused the call.
  bool ScheduleRound(const std::shared_ptr<Call>& call, TimePoint now) {
    const TimePoint time = now + call->round_backoff.TakeDelay();
    if (!std::exchange(call->has_unavailable_router, false) ||
        GetErrorRank(call->router_error.code()) > GetErrorRank(absl::StatusCode::kUnavailable) ||
        time >= std::min(call->unary.deadline, call->info.send_time + kRoundPeriod)) {
      return false;
    }
    CancelAttempts(*call, now);
    call->is_between_rounds = true;
    ScheduleTask(time, [this, call] {
      if (call->finished) return;
      const TimePoint start_time = Clock::now();
      call->is_between_rounds = false;
      call->used_routers.clear();
      call->disconnected_routers.clear();
      ++call->info.retry_count;
      ++call->info.round_count;
      StartAttempt(call, policy_.ChooseFirstRouter(start_time, /*call_count=*/0),
                   AttemptKind::kNormal, start_time);
      UpdateTimer();
    });
    return true;
  }

  // A router that has restarted fails attempts at once while its channel is in backoff.
  void RetryDisconnectedRouters(const std::shared_ptr<Call>& call, TimePoint now) {
    for (const size_t router : std::exchange(call->disconnected_routers, {})) {
      ++call->info.retry_count;
      StartAttempt(call, router, AttemptKind::kWaitForConnection, now);
    }
  }

  void ExpireAttempts(TimePoint now) {
    while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
      const uint64_t id = deadlines_.begin()->second;
      channels_[attempts_.at(id).router].CancelRequest(id);
      HandleResult({id, absl::DeadlineExceededError("no router replied before the deadline")});
    }
  }

  TimePoint GetNextHedgeTime() {
    while (!hedge_candidates_.empty() && hedge_candidates_.front().call->finished) {
      hedge_candidates_.pop_front();
    }
    if (hedge_candidates_.empty()) return TimePoint::max();
    return hedge_candidates_.front().last_attempt_time + policy_.GetHedgeDelay();
  }

  void StartDueHedges(TimePoint now) {
    while (GetNextHedgeTime() <= now) {
      const std::shared_ptr<Call> call = std::move(hedge_candidates_.front().call);
      hedge_candidates_.pop_front();
      // A call that a router has shed is not hedged: the cluster is saturated.
      if (absl::IsResourceExhausted(call->router_error)) continue;
      if (call->used_routers.size() >= channels_.size()) {
        if (!call->is_between_rounds) RetryDisconnectedRouters(call, now);
      } else if (const auto router = policy_.ChooseHedgeRouter(call->used_routers, now)) {
        ++call->info.hedge_count;
        StartAttempt(call, *router, AttemptKind::kNormal, now);
      }
      hedge_candidates_.push_back({now, call});
    }
  }

  // Setting the timer costs a system call, so it is only moved forward, and may fire early.
  void UpdateTimer() {
    const TimePoint time = std::min(
        GetNextHedgeTime(), deadlines_.empty() ? TimePoint::max() : deadlines_.begin()->first);
    if (time >= timer_expiry_) return;
    timer_expiry_ = time;
    timer_.expires_at(time);
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (error) return;
      timer_expiry_ = TimePoint::max();
      const TimePoint now = Clock::now();
      ExpireAttempts(now);
      StartDueHedges(now);
      UpdateTimer();
    });
  }

  asio::io_context context_{1};
  std::deque<RouterChannel> channels_;
  AttemptPolicy policy_;
  Pacer pacer_{kGatherLatencyFraction, kMaxGatherInterval};
  asio::steady_timer group_timer_{context_};
  Duration mean_latency_{};
  absl::flat_hash_map<uint64_t, Attempt> attempts_;
  // The deadline and the id of each attempt.
  absl::btree_set<std::pair<TimePoint, uint64_t>> deadlines_;
  std::deque<HedgeCandidate> hedge_candidates_;
  asio::steady_timer timer_{context_};
  TimePoint timer_expiry_ = TimePoint::max();
  uint64_t next_attempt_id_ = 0;
  size_t unfinished_call_count_ = 0;
  bool is_stopping_ = false;

  absl::Mutex mutex_;
  // StartNextGroup is scheduled while this is not empty.
  std::deque<UnaryCall> submitted_calls_ ABSL_GUARDED_BY(mutex_);
  std::vector<bool> has_connected_ ABSL_GUARDED_BY(mutex_);

  std::thread thread_;
};

}  // namespace

std::unique_ptr<CallDispatcher> CallDispatcher::Create(
    const std::vector<std::string>& router_addresses, const Security& security,
    const HedgingOptions& hedging) {
  return std::make_unique<AsioCallDispatcher>(router_addresses, security, hedging);
}

}  // namespace lockstep::client
