#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "common/time.h"
#include "lockstep/v1/write.pb.h"
#include "net/listener/memory_budget.h"
#include "net/listener/refusals.h"
#include "net/server_options.h"
#include "router/api/leader_client.h"
#include "router/api/write_pacer.h"

namespace lockstep::router {

// One call of WriteService.Write. The functions run on any thread.
struct WriteJob {
  Protocol protocol = Protocol::kGrpc;
  // Of the encoded request, which `parse_request` holds.
  size_t input_bytes = 0;
  // Fills the message, resizes the reservation to its estimated size, and returns that.
  std::function<absl::StatusOr<size_t>(v1::WriteRequest&, MemoryReservation&)> parse_request;
  TimePoint arrival_time = Clock::now();
  TimePoint deadline = TimePoint::max();
  std::shared_ptr<const std::atomic<bool>> is_cancelled;
  // Called exactly once.
  std::function<void(absl::StatusOr<v1::WriteResponse>)> send_response;
};

// Parses writes and passes them to the leader, on its own threads. Their memory counts towards the
// budget of the listeners. Destruction fails the calls in progress. Thread-safe.
class WriteForwarder {
 public:
  // Blocks, and does what MarkIdHashes does.
  using MarkFunction = std::function<void(
      TimePoint deadline, const std::function<bool()>& is_cancelled, v1::WriteRequest& request)>;

  // `get_leader_address` returns an empty string while there is none.
  WriteForwarder(const ServerOptions& server, std::function<std::string()> get_leader_address,
                 WritePacer::WatchFunction watch_position, MarkFunction mark_id_hashes);
  ~WriteForwarder();

  // The bearer token that a call needs to reach StartJob.
  const std::string& GetToken() const { return token_; }
  // Does not block.
  void StartJob(WriteJob job);

 private:
  struct QueuedJob {
    WriteJob job;
    MemoryReservation memory;
  };

  // Takes `queued` unless it fails.
  absl::Status EnqueueJob(std::unique_ptr<QueuedJob>& queued);
  void RunJobs();
  absl::StatusOr<v1::WriteResponse> RunJob(QueuedJob& queued);
  // Leaves at least half of the job's time to the leader.
  void WaitForNodes(const WriteJob& job);

  const bool accepts_writes_;
  const std::string token_;
  const MarkFunction mark_id_hashes_;
  LeaderClient leader_;
  WritePacer pacer_;
  std::atomic<bool> is_stopping_ = false;
  absl::Mutex mutex_;
  absl::CondVar has_job_;
  std::deque<std::unique_ptr<QueuedJob>> queue_ ABSL_GUARDED_BY(mutex_);
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Started on demand.
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::router
