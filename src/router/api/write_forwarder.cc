#include "router/api/write_forwarder.h"

#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::router {
namespace {

// Each write in flight also takes one of the leader's threads.
constexpr size_t kMaxThreadCount = 64;
constexpr size_t kMaxQueuedJobCount = 1024;
constexpr Duration kPacingPollInterval = std::chrono::milliseconds(2);

prometheus::Counter& GetWriteCounter(absl::StatusCode code) {
  return GetCounter("lockstep_router_writes_total", "Finished write requests, by status code.",
                    {{"code", absl::StatusCodeToString(code)}});
}

void SendResponse(const WriteJob& job, absl::StatusOr<v1::WriteResponse> response) {
  static prometheus::Histogram& latency =
      GetLatencyHistogram("lockstep_router_write_seconds", "Latency of successful write requests.");
  static prometheus::Counter& rejected_count =
      GetCounter("lockstep_router_rejected_changes_total",
                 "Changes that failed in a successful write request.");
  GetWriteCounter(response.status().code()).Increment();
  if (response.ok()) {
    latency.Observe(ToSeconds(Clock::now() - job.arrival_time));
    rejected_count.Increment(response->errors_size());
  }
  job.send_response(std::move(response));
}

}  // namespace

// A router that refuses writes has a search token, so anonymous clients cannot make it buffer one.
WriteForwarder::WriteForwarder(const ServerOptions& server,
                               std::function<std::string()> get_leader_address,
                               WritePacer::WatchFunction watch_position,
                               MarkFunction mark_id_hashes)
    : accepts_writes_(!server.security.write_token.empty() || server.security.insecure ||
                      IsLoopbackHost(server.listen_host)),
      token_(accepts_writes_ ? server.security.write_token : server.security.search_token),
      mark_id_hashes_(std::move(mark_id_hashes)),
      leader_(server.security, std::move(get_leader_address)),
      pacer_(std::move(watch_position)) {
  // A rate omits the first increment of a series that did not exist beforehand.
  for (int code = 0; code <= static_cast<int>(absl::StatusCode::kUnauthenticated); ++code) {
    GetWriteCounter(static_cast<absl::StatusCode>(code));
  }
}

WriteForwarder::~WriteForwarder() {
  // Joined after the lock is released.
  std::vector<std::jthread> threads;
  const absl::MutexLock lock(&mutex_);
  is_stopping_ = true;
  threads.swap(threads_);
  has_job_.SignalAll();
}

void WriteForwarder::StartJob(WriteJob job) {
  auto queued = std::make_unique<QueuedJob>();
  queued->job = std::move(job);
  if (absl::Status status = EnqueueJob(queued); !status.ok()) {
    SendResponse(queued->job, std::move(status));
  }
}

absl::Status WriteForwarder::EnqueueJob(std::unique_ptr<QueuedJob>& queued) {
  if (!accepts_writes_) {
    return absl::PermissionDeniedError(
        "the router refuses writes, because it listens beyond loopback without --write-token-file");
  }
  LOCKSTEP_RETURN_IF_ERROR(CountRefusal(queued->job.protocol, RefusalReason::kMemoryLimit,
                                        queued->memory.Resize(queued->job.input_bytes)));
  const absl::MutexLock lock(&mutex_);
  if (queue_.size() >= kMaxQueuedJobCount) {
    return absl::ResourceExhaustedError(fmt::format(
        "the router's queue of {} writes is full; send more changes per request", queue_.size()));
  }
  queue_.push_back(std::move(queued));
  if (queue_.size() > idle_thread_count_ && threads_.size() < kMaxThreadCount) {
    threads_.emplace_back([this] { RunJobs(); });
  }
  has_job_.Signal();
  return absl::OkStatus();
}

void WriteForwarder::RunJobs() {
  SetThreadName("write");
  while (true) {
    std::unique_ptr<QueuedJob> queued;
    {
      const absl::MutexLock lock(&mutex_);
      ++idle_thread_count_;
      while (queue_.empty() && !is_stopping_) has_job_.Wait(&mutex_);
      --idle_thread_count_;
      if (queue_.empty()) return;
      queued = std::move(queue_.front());
      queue_.pop_front();
    }
    absl::StatusOr<v1::WriteResponse> response = RunJob(*queued);
    queued->memory.Shrink(0);
    SendResponse(queued->job, std::move(response));
  }
}

absl::StatusOr<v1::WriteResponse> WriteForwarder::RunJob(QueuedJob& queued) {
  WriteJob& job = queued.job;
  v1::WriteRequest request;
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t parsed_bytes,
                            std::exchange(job.parse_request, nullptr)(request, queued.memory));
  // The channel holds a serialized copy.
  LOCKSTEP_RETURN_IF_ERROR(
      CountRefusal(job.protocol, RefusalReason::kMemoryLimit,
                   queued.memory.Resize(parsed_bytes + request.ByteSizeLong())));
  const bool appends_entry =
      request.has_part() ? request.part().is_last() : !request.changes().empty();
  if (appends_entry) WaitForNodes(job);
  const auto is_cancelled = [&] { return is_stopping_ || *job.is_cancelled; };
  mark_id_hashes_(job.deadline, is_cancelled, request);
  LOCKSTEP_ASSIGN_OR_RETURN(v1::WriteResponse response,
                            leader_.AppendWrite(request, job.deadline, is_cancelled));
  if (appends_entry) pacer_.RecordAcknowledgement(response.log_position(), Clock::now());
  return response;
}

void WriteForwarder::WaitForNodes(const WriteJob& job) {
  static prometheus::Counter& delay_seconds =
      GetCounter("lockstep_router_write_delay_seconds_total",
                 "Time for which writes waited until the nodes had applied earlier ones.");
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = job.arrival_time + (job.deadline - job.arrival_time) / 2;
  TimePoint now = start_time;
  for (;
       now < deadline && !is_stopping_ && !*job.is_cancelled && pacer_.DelaysWrite(start_time, now);
       now = Clock::now()) {
    std::this_thread::sleep_for(kPacingPollInterval);
  }
  delay_seconds.Increment(ToSeconds(now - start_time));
}

}  // namespace lockstep::router
