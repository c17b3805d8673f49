#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "common/pacer.h"
#include "router/core/engine.h"
#include "router/node_connections.h"
#include "router/routes_source.h"

namespace lockstep::router {

// What a worker tells the rest of the router. Both are called on the worker's thread.
struct WorkerObserver {
  std::function<void(const EngineStatus&)> on_status;
  std::function<void(const Statistics&, Duration hedge_delay)> on_statistics;
};

// An event-loop thread with its own engine and its own connections to the nodes. Workers share
// nothing that a query writes.
class Worker {
 public:
  // `routes_source` must stay valid until StopLoop has returned.
  Worker(const EngineOptions& engine_options, NodeConnectionOptions connection_options,
         const RoutesSource& routes_source, WorkerObserver observer);
  ~Worker() { StopLoop(); }

  boost::asio::io_context& GetContext() { return context_; }

  // For the worker's own thread only.
  void StartCall(SearchCall call) { gathered_calls_.push_back(std::move(call)); }
  // Replaces the function that is called after the worker has adopted new routes.
  void SetRoutesHandler(std::function<void()> handler) { routes_handler_ = std::move(handler); }

  // Thread-safe.
  void SubmitCall(SearchCall call);
  // The worker's loop then runs the searches of `node`, which stays valid until StopLoop has
  // returned. Must precede the first routes.
  void AttachLocalNode(query::LocalNode& node, std::string query_address);
  // While this worker is saturated, it passes calls to the idle ones among `siblings`, so that one
  // connection can use all cores. They stay valid until StopLoop has returned.
  void SetSiblings(std::vector<Worker*> siblings);
  void NotifyRoutesChange();
  // See Engine::WatchPosition.
  void WatchPosition(std::weak_ptr<PositionWatch> watch);

  // Fails the remaining calls, and those submitted later, with UNAVAILABLE, and joins the thread.
  void StopLoop();

 private:
  void RunLoop();
  void StartSubmittedCalls();
  void RefreshRoutes();
  void StartGatheredCalls(TimePoint now);
  void ShareGatheredCalls();
  TimePoint GetGroupStartTime() const;
  void RunDueWork(TimePoint now);
  void WaitForEvent();

  const RoutesSource& routes_source_;
  const WorkerObserver observer_;
  boost::asio::io_context context_{1};
  boost::asio::steady_timer timer_{context_};
  NodeConnections connections_;
  Engine engine_;
  Pacer pacer_;
  // The calls of the next group.
  std::vector<SearchCall> gathered_calls_;
  query::LocalNode* local_node_ = nullptr;
  std::vector<Worker*> siblings_;
  // When the loop last waited for an event.
  TimePoint idle_time_;
  std::atomic<bool> is_waiting_ = false;
  std::function<void()> routes_handler_;
  uint64_t routes_revision_ = 0;
  uint64_t status_revision_ = 0;
  // The engine has had input, or its wake time has come, since the last RunDueWork.
  bool has_work_ = false;
  bool has_statistics_ = false;
  TimePoint timer_time_ = TimePoint::max();
  TimePoint statistics_time_;

  absl::Mutex inbox_mutex_;
  std::vector<SearchCall> inbox_ ABSL_GUARDED_BY(inbox_mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(inbox_mutex_) = false;

  std::jthread thread_;
};

}  // namespace lockstep::router
