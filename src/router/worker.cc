#include "router/worker.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "common/process.h"
#include "net/event_loop.h"

namespace lockstep::router {
namespace {

constexpr Duration kStatisticsInterval = std::chrono::milliseconds(50);

// Of the latency of a sub-query. The mean wait is half of it.
constexpr double kGatherLatencyFraction = 0.5;
constexpr Duration kMaxGatherInterval = std::chrono::milliseconds(3);
// A loop that has not been idle for this long shares its calls, in parts of at least this size.
constexpr Duration kMaxBusyDuration = std::chrono::milliseconds(2);
constexpr size_t kMinSharedCallCount = 4;
// A shorter wait only ran a handler that was ready.
constexpr Duration kMinIdleDuration = std::chrono::microseconds(50);

absl::Status MakeStoppedError() { return absl::UnavailableError("the router is stopping"); }

}  // namespace

Worker::Worker(const EngineOptions& engine_options, NodeConnectionOptions connection_options,
               const RoutesSource& routes_source, WorkerObserver observer)
    : routes_source_(routes_source),
      observer_(std::move(observer)),
      connections_(context_, std::move(connection_options),
                   {.on_frame =
                        [this](NodeIndex node, const internal::ReplyFrame& frame) {
                          engine_.HandleFrame(node, frame, Clock::now());
                          has_work_ = true;
                        },
                    .on_disconnect =
                        [this](NodeIndex node) {
                          engine_.HandleDisconnect(node, Clock::now());
                          has_work_ = true;
                        }}),
      engine_(engine_options, connections_),
      pacer_(kGatherLatencyFraction, kMaxGatherInterval),
      thread_([this] { RunLoop(); }) {}

void Worker::RunLoop() {
  SetThreadName("router");
  const auto work_guard = boost::asio::make_work_guard(context_);
  while (!context_.stopped()) {
    // Everything that is readable joins one group, and a reply that has arrived needs no hedge.
    RunReadyHandlers(context_);
    const TimePoint now = Clock::now();
    if (now >= GetGroupStartTime()) StartGatheredCalls(now);
    if (has_work_) RunDueWork(now);
    WaitForEvent();
  }
  StartSubmittedCalls();
  StartGatheredCalls(Clock::now());
  engine_.FailCalls(MakeStoppedError(), Clock::now());
}

void Worker::StopLoop() {
  {
    const absl::MutexLock lock(&inbox_mutex_);
    is_stopped_ = true;
  }
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

void Worker::AttachLocalNode(query::LocalNode& node, std::string query_address) {
  boost::asio::post(context_, [this, &node, address = std::move(query_address)] {
    local_node_ = &node;
    connections_.AttachLocalNode(node, address);
    engine_.SetLocalAddress(address);
  });
}

TimePoint Worker::GetGroupStartTime() const {
  const size_t call_count = gathered_calls_.size();
  if (call_count == 0) return TimePoint::max();
  // Calls that came in one packet have already waited for one another in the client. A router
  // without a node gathers them further, because each group costs a packet to every node.
  const bool is_grouped = call_count > 1 && gathered_calls_[call_count - 2].arrival_time ==
                                                gathered_calls_.back().arrival_time;
  return is_grouped && local_node_ != nullptr ? TimePoint() : pacer_.GetStartTime(call_count);
}

void Worker::StartGatheredCalls(TimePoint now) {
  // Because of this check, no call that arrives after a table's publication uses an older one.
  RefreshRoutes();
  if (now - idle_time_ > kMaxBusyDuration) ShareGatheredCalls();
  pacer_.RecordGroup(gathered_calls_.size(), engine_.GetSubQueryLatency(), now);
  // A call that finishes at once may cause another, which joins the next group.
  for (SearchCall& call : std::exchange(gathered_calls_, {})) {
    engine_.StartCall(std::move(call), now);
  }
  has_work_ = true;
}

void Worker::SetSiblings(std::vector<Worker*> siblings) {
  boost::asio::post(context_, [this, siblings = std::move(siblings)] { siblings_ = siblings; });
}

void Worker::ShareGatheredCalls() {
  std::vector<Worker*> idle_workers;
  for (Worker* sibling : siblings_) {
    if ((idle_workers.size() + 2) * kMinSharedCallCount > gathered_calls_.size()) break;
    if (sibling->is_waiting_.load(std::memory_order_relaxed)) idle_workers.push_back(sibling);
  }
  const size_t part_size = gathered_calls_.size() / (idle_workers.size() + 1);
  for (Worker* worker : idle_workers) {
    for (size_t count = 0; count < part_size; ++count) {
      SearchCall call = std::move(gathered_calls_.back());
      gathered_calls_.pop_back();
      // The connection's handler must run, and be destroyed, on this thread.
      call.on_finish = [this, on_finish = std::move(call.on_finish)](
                           const absl::Status& status, v1::BatchSearchResponse& responses) mutable {
        boost::asio::post(context_, [on_finish = std::move(on_finish), status,
                                     responses = std::move(responses)]() mutable {
          on_finish(status, responses);
        });
      };
      worker->SubmitCall(std::move(call));
    }
  }
}

void Worker::SubmitCall(SearchCall call) {
  absl::ReleasableMutexLock lock(&inbox_mutex_);
  if (is_stopped_) {
    lock.Release();
    v1::BatchSearchResponse no_responses;
    return call.on_finish(MakeStoppedError(), no_responses);
  }
  inbox_.push_back(std::move(call));
  if (inbox_.size() > 1) return;
  lock.Release();
  boost::asio::post(context_, [this] { StartSubmittedCalls(); });
}

void Worker::StartSubmittedCalls() {
  std::vector<SearchCall> calls;
  {
    const absl::MutexLock lock(&inbox_mutex_);
    calls.swap(inbox_);
  }
  for (SearchCall& call : calls) StartCall(std::move(call));
}

void Worker::NotifyRoutesChange() {
  boost::asio::post(context_, [this] { RefreshRoutes(); });
}

void Worker::WatchPosition(std::weak_ptr<PositionWatch> watch) {
  boost::asio::post(context_, [this, watch = std::move(watch)] {
    engine_.WatchPosition(watch);
    has_work_ = true;
  });
}

void Worker::RefreshRoutes() {
  const uint64_t revision = routes_source_.GetRevision();
  if (std::exchange(routes_revision_, revision) == revision) return;
  const RoutesPointer routes = routes_source_.GetSnapshot().routes;
  connections_.SetRoutes(routes);
  engine_.SetRoutes(routes, Clock::now());
  if (routes_handler_) routes_handler_();
  has_work_ = true;
}

void Worker::RunDueWork(TimePoint now) {
  has_work_ = false;
  engine_.RunDueWork(now);
  engine_.RecordWorkDuration(Clock::now() - now);
  if (status_revision_ != engine_.GetStatusRevision()) {
    status_revision_ = engine_.GetStatusRevision();
    observer_.on_status(engine_.GetStatus());
  }
  has_statistics_ = now < statistics_time_;
  if (!has_statistics_) {
    observer_.on_statistics(engine_.TakeStatistics(), engine_.GetHedgeDelay());
    statistics_time_ = now + kStatisticsInterval;
  }
}

void Worker::WaitForEvent() {
  const TimePoint wake_time = std::min({engine_.GetWakeTime(), GetGroupStartTime(),
                                        has_statistics_ ? statistics_time_ : TimePoint::max()});
  // A timer that is set too early is left alone: moving it costs a system call per group.
  if (wake_time < timer_time_) {
    timer_time_ = wake_time;
    timer_.expires_at(wake_time);
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (error) return;
      timer_time_ = TimePoint::max();
      has_work_ = true;
    });
  }
  const TimePoint start_time = Clock::now();
  is_waiting_.store(true, std::memory_order_relaxed);
  context_.run_one();
  is_waiting_.store(false, std::memory_order_relaxed);
  if (const TimePoint now = Clock::now(); now - start_time > kMinIdleDuration) idle_time_ = now;
}

}  // namespace lockstep::router
