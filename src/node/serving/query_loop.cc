#include "node/serving/query_loop.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "cluster/cluster_hash.h"
#include "common/process.h"
#include "query/batch_frames.h"

namespace lockstep::node {
namespace {

namespace asio = boost::asio;

// Among many routers, a packet to each for every entry of the log would outnumber the replies,
// which carry the same news. The maximum is far below the lag at which a router passes over a
// replica.
constexpr Duration kAnnouncementGapPerSession = std::chrono::milliseconds(3);
constexpr Duration kMaxAnnouncementGap = std::chrono::milliseconds(50);
constexpr size_t kMaxFreeTaskCount = 512;
// Larger messages are not kept for reuse, so that one of them does not hold its memory for ever.
constexpr size_t kMaxReusedFrameBytes = 256 << 10;

prometheus::Counter& GetClosedCounter(const std::string& cause) {
  return GetCounter("lockstep_node_connections_closed_total", "Router connections that ended.",
                    {{"cause", cause}});
}

// Two bytes on the wire become a whole task in memory, so fields are counted before parsing.
bool HasTooManyFields(std::string_view payload) {
  if (payload.size() <= 2 * QueryLoop::kMaxFrameQueryCount) return false;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(payload.data()),
                                               static_cast<int>(payload.size()));
  for (size_t field_count = 0; field_count <= QueryLoop::kMaxFrameQueryCount; ++field_count) {
    const uint32_t tag = input.ReadTag();
    if (tag == 0 || !google::protobuf::internal::WireFormatLite::SkipField(&input, tag))
      return false;
  }
  return true;
}

}  // namespace

QueryLoop::QueryLoop(uint32_t loop_index, asio::io_context* shared_context,
                     Dependencies dependencies)
    : loop_index_(loop_index),
      dependencies_(std::move(dependencies)),
      own_context_(shared_context == nullptr ? std::make_unique<asio::io_context>(1) : nullptr),
      context_(shared_context == nullptr ? *own_context_ : *shared_context) {
  if (own_context_ != nullptr) thread_ = std::jthread([this] { RunOwnThread(); });
}

void QueryLoop::RunOwnThread() {
  SetThreadName("query");
  const auto work_guard = asio::make_work_guard(context_);
  context_.run();
}

void QueryLoop::AdoptSocket(asio::ip::tcp::socket socket) {
  ++connection_count_;
  asio::post(context_,
             [this, socket = std::move(socket)]() mutable { OpenSession(std::move(socket)); });
}

void QueryLoop::DeliverTasks(std::vector<TaskPointer> tasks) {
  asio::post(context_, [this, tasks = std::move(tasks)]() mutable {
    UpdateAnnouncement(*dependencies_.snapshot_holder.GetSnapshot());
    AdvanceTasks(std::move(tasks), Clock::now());
  });
}

void QueryLoop::AnnounceStopping() {
  asio::post(context_, [this] {
    stopping_ = true;
    for (const auto& [session_id, session] : sessions_) session->RequestFlush();
  });
}

void QueryLoop::AnnounceLogEnd() {
  if (is_log_announcement_posted_.exchange(true)) return;
  asio::post(context_, [this] {
    is_log_announcement_posted_ = false;
    UpdateAnnouncement(*dependencies_.snapshot_holder.GetSnapshot());
    const Duration gap =
        std::min(kMaxAnnouncementGap, kAnnouncementGapPerSession * std::ssize(sessions_));
    for (const auto& [session_id, session] : sessions_) session->RequestAnnouncement(gap);
  });
}

void QueryLoop::StopThread() {
  if (own_context_ == nullptr) return;
  context_.stop();
  thread_.join();
}

RouterSession& QueryLoop::AddSession(uint64_t session_id) {
  sessions_[session_id] =
      std::make_shared<RouterSession>(context_, [this, session_id](internal::ReplyFrame& frame) {
        frame.set_table_number(table_number_);
        frame.set_cluster_hash(cluster_hash_);
        if (log_end_) *frame.mutable_log_end() = *log_end_;
        frame.set_oldest_log_position(oldest_log_position_);
        frame.set_queue_delay_microseconds(dependencies_.scheduler.GetQueueDelay() /
                                           std::chrono::microseconds(1));
        // The local router stops before this node does, so it gets no stopping flag.
        frame.set_stopping(stopping_ && session_id != kLocalSessionId);
      });
  sessions_[session_id]->position_pin = dependencies_.snapshot_holder.CreatePin();
  UpdateAnnouncement(*dependencies_.snapshot_holder.GetSnapshot());
  return *sessions_[session_id];
}

void QueryLoop::ConnectRouter(ReplyHandler on_reply) {
  RouterSession& session = AddSession(kLocalSessionId);
  session.SetLocalRouter(std::move(on_reply));
  session.RequestFlush();
}

void QueryLoop::OpenSession(asio::ip::tcp::socket socket) {
  const uint64_t session_id = ++last_session_id_;
  RouterSession& session = AddSession(session_id);
  session.SetConnection(
      frames::FrameConnection::Accept(
          std::move(socket), dependencies_.connection_options,
          {.on_frame = [=, this](std::string_view payload) { ReceiveFrame(session_id, payload); },
           .on_flush = [&session] { session.SendStatusFrame(); },
           .on_close =
               [=, this](const absl::Status& status) {
                 GetClosedCounter(absl::IsDeadlineExceeded(status)    ? "silent"
                                  : absl::IsResourceExhausted(status) ? "oversized"
                                                                      : "disconnected")
                     .Increment();
                 CloseSession(session_id);
               }}),
      dependencies_.connection_options.max_output_bytes);
  session.RequestFlush();
}

void QueryLoop::CloseSession(uint64_t session_id) {
  const std::shared_ptr<RouterSession> session = sessions_.extract(session_id).mapped();
  session->CloseConnection();
  --connection_count_;
}

void QueryLoop::SubmitFrame(const internal::RequestFrame& frame) {
  HandleFrame(kLocalSessionId, frame);
}

void QueryLoop::ReceiveFrame(uint64_t session_id, std::string_view payload) {
  internal::RequestFrame large_frame;
  const bool reusable = payload.size() <= kMaxReusedFrameBytes;
  internal::RequestFrame& frame = reusable ? request_frame_ : large_frame;
  if (HasTooManyFields(payload) ||
      !frame.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    GetClosedCounter("malformed").Increment();
    return CloseSession(session_id);
  }
  HandleFrame(session_id, frame);
}

void QueryLoop::UpdateAnnouncement(const ReplicaSnapshot& replica_snapshot) {
  table_number_ = replica_snapshot.table_number;
  cluster_hash_ = replica_snapshot.cluster_hash;
  log_end_.reset();
  if (replica_snapshot.log.can_answer) log_end_ = replica_snapshot.log.history.end();
  oldest_log_position_ = replica_snapshot.log.oldest_position;
}

void QueryLoop::HandleFrame(uint64_t session_id, const internal::RequestFrame& frame) {
  RouterSession& session = *sessions_.at(session_id);
  if (session.peer_address.empty()) session.peer_address = frame.peer_address();
  const std::shared_ptr<const ReplicaSnapshot> replica_snapshot =
      dependencies_.snapshot_holder.GetSnapshot();
  UpdateAnnouncement(*replica_snapshot);
  const bool is_own_cluster = !cluster::AreDifferentClusters(frame.cluster_hash(), cluster_hash_);
  *session.position_pin = is_own_cluster && frame.has_oldest_pinned_log_position()
                              ? frame.oldest_pinned_log_position()
                              : kNoPinnedPosition;
  if (frame.table_number() > table_number_ && session_id != kLocalSessionId && is_own_cluster) {
    dependencies_.on_newer_table(frame.table_number(), session.peer_address);
  }
  dependencies_.statistics.RecordReceived(frame.queries_size());
  const TimePoint now = Clock::now();
  std::vector<TaskPointer> tasks = PrepareTasks(session_id, frame, replica_snapshot, now);
  session.CancelBatches(MakeSpan(frame.cancelled_request_ids()));
  // The local router must not get a reply inside SubmitFrame.
  AdvanceTasks(std::move(tasks), now, Duration(session_id == kLocalSessionId ? 1 : 0));
  const bool is_ping = frame.queries().empty() && frame.cancelled_request_ids().empty();
  if (!is_ping) return;
  if (const ServedVersion* version =
          replica_snapshot->FindVersion(frame.requested_manifest_digest())) {
    version->loaded->last_use_time = now;
  }
  session.RequestFlush();
}

std::vector<TaskPointer> QueryLoop::PrepareTasks(
    uint64_t session_id, const internal::RequestFrame& frame,
    std::shared_ptr<const ReplicaSnapshot> replica_snapshot, TimePoint now) {
  std::vector<TaskPointer> tasks(frame.queries_size());
  if (tasks.empty()) return tasks;
  RouterSession& session = *sessions_.at(session_id);
  const TargetPointer target =
      ResolveTarget(std::move(replica_snapshot), frame.manifest_digest(), MakeSpan(frame.shards()),
                    frame.log_position(), frame.log_term(), now);
  for (int index = 0; index < frame.queries_size(); ++index) {
    if (free_tasks_.empty()) free_tasks_.push_back(std::make_unique<SearchTask>());
    SearchTask& task = *(tasks[index] = std::move(free_tasks_.back()));
    free_tasks_.pop_back();
    // An empty query is invalid.
    if (!query::DecodeSubQuery(frame, index, task.query)) task.query.Clear();
    task.loop_index = loop_index_;
    task.session_id = session_id;
    task.request_id = frame.request_id();
    task.query_index = index;
    PrepareTask(task, target, now);
    session.AddTask(task);
  }
  return tasks;
}

void QueryLoop::AdvanceTasks(std::vector<TaskPointer> tasks, TimePoint now, Duration min_delay) {
  if (tasks.empty()) return;
  const auto session = sessions_.find(tasks.front()->session_id);
  const uint64_t request_id = tasks.front()->request_id;
  std::vector<uint32_t> costly_indexes;
  for (const TaskPointer& task : tasks) {
    if (task->is_costly && !task->IsFinished()) costly_indexes.push_back(task->query_index);
  }
  dependencies_.scheduler.SubmitTasks(tasks, now);
  if (tasks.empty() && costly_indexes.empty()) return;
  dependencies_.statistics.RecordFinished(tasks, now);
  if (session != sessions_.end()) {
    session->second->SendReplies(request_id, tasks, costly_indexes,
                                 std::max(min_delay, dependencies_.faults.DrawReplyDelay()));
  }
  for (TaskPointer& task : tasks) {
    task->search.reset();
    task->target.reset();
    const bool reusable = !task->query.has_filter() && !task->query.has_item_query() &&
                          task->query.exclude_ids().empty();
    if (reusable && free_tasks_.size() < kMaxFreeTaskCount) free_tasks_.push_back(std::move(task));
  }
}

}  // namespace lockstep::node
