#include "router/worker.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "common/process.h"

namespace lockstep::router {
namespace {

constexpr Duration kStatisticsInterval = std::chrono::milliseconds(50);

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
                          ScheduleWork();
                        },
                    .on_disconnect =
                        [this](NodeIndex node) {
                          engine_.HandleDisconnect(node, Clock::now());
                          ScheduleWork();
                        }}),
      engine_(engine_options, connections_),
      thread_([this] { RunLoop(); }) {}

void Worker::RunLoop() {
  SetThreadName("router");
  const auto work_guard = boost::asio::make_work_guard(context_);
  context_.run();
  StartSubmittedCalls();
  engine_.FailCalls(MakeStoppedError(), Clock::now());
}

void Worker::StopLoop() {
  {
    const std::scoped_lock lock(inbox_mutex_);
    is_stopped_ = true;
  }
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

void Worker::StartCall(SearchCall call) {
  // Because of this check, no call that arrives after a table's publication uses an older one.
  RefreshRoutes();
  engine_.StartCall(std::move(call), Clock::now());
  ScheduleWork();
}

void Worker::SubmitCall(SearchCall call) {
  std::unique_lock lock(inbox_mutex_);
  if (is_stopped_) {
    lock.unlock();
    v1::BatchSearchResponse no_responses;
    return call.on_finish(MakeStoppedError(), no_responses);
  }
  inbox_.push_back(std::move(call));
  if (inbox_.size() > 1) return;
  lock.unlock();
  boost::asio::post(context_, [this] { StartSubmittedCalls(); });
}

void Worker::StartSubmittedCalls() {
  std::vector<SearchCall> calls;
  {
    const std::scoped_lock lock(inbox_mutex_);
    calls.swap(inbox_);
  }
  for (SearchCall& call : calls) StartCall(std::move(call));
}

void Worker::NotifyRoutesChange() {
  boost::asio::post(context_, [this] { RefreshRoutes(); });
}

void Worker::RefreshRoutes() {
  const uint64_t revision = routes_source_.GetRevision();
  if (std::exchange(routes_revision_, revision) == revision) return;
  const RoutesPointer routes = routes_source_.GetSnapshot().routes;
  connections_.SetRoutes(routes);
  engine_.SetRoutes(routes, Clock::now());
  if (routes_handler_) routes_handler_();
  ScheduleWork();
}

// The posted handler runs after those of the sockets that are already readable, so their calls and
// replies form one group.
void Worker::ScheduleWork() {
  if (std::exchange(is_work_scheduled_, true)) return;
  boost::asio::post(context_, [this] { RunDueWork(); });
}

void Worker::RunDueWork() {
  is_work_scheduled_ = false;
  const TimePoint now = Clock::now();
  engine_.RunDueWork(now);
  engine_.RecordWorkDuration(Clock::now() - now);
  if (status_revision_ != engine_.GetStatusRevision()) {
    status_revision_ = engine_.GetStatusRevision();
    observer_.on_status(engine_.GetStatus());
  }
  TimePoint wake_time = engine_.GetWakeTime();
  if (now >= statistics_time_) {
    observer_.on_statistics(engine_.TakeStatistics(), engine_.GetHedgeDelay());
    statistics_time_ = now + kStatisticsInterval;
  } else {
    wake_time = std::min(wake_time, statistics_time_);
  }
  SetTimer(wake_time);
}

// A timer that is set too early is left alone: moving it costs a system call per group.
void Worker::SetTimer(TimePoint time) {
  if (time >= timer_time_) return;
  timer_time_ = time;
  timer_.expires_at(time);
  timer_.async_wait([this](const boost::system::error_code& error) {
    if (error) return;
    timer_time_ = TimePoint::max();
    // Replies that are already readable are handled first, and need no hedge.
    ScheduleWork();
  });
}

}  // namespace lockstep::router
