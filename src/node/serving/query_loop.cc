#include "node/serving/query_loop.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "cluster/cluster_hash.h"
#include "common/process.h"
#include "net/event_loop.h"

namespace lockstep::node {
namespace {

namespace asio = boost::asio;

// The most search time that a loop keeps for itself.
constexpr Duration kInlineTimeSlice = std::chrono::milliseconds(2);
constexpr Duration kMinSearchTime = std::chrono::microseconds(20);
constexpr size_t kMaxFreeTaskCount = 256;
// Larger messages are not kept for reuse, so that one of them does not hold its memory for ever.
constexpr size_t kMaxReusedFrameBytes = 256 << 10;

prometheus::Counter& GetDemotedCounter() {
  static prometheus::Counter& counter = GetCounter(
      "lockstep_node_demoted_sub_queries_total", "Costly sub-queries that continued as bulk work.");
  return counter;
}

prometheus::Counter& GetClosedCounter(const std::string& cause) {
  return GetCounter("lockstep_node_connections_closed_total", "Router connections that ended.",
                    {{"cause", cause}});
}

bool HasScanBudget(const SearchTask& task) {
  return task.version != nullptr && !task.query.is_bulk() && !task.query.has_lookup_id() &&
         !task.version->loaded->GetSearchTraits().scans_all_rows;
}

// Two bytes on the wire become a whole SubQuery in memory, so fields are counted before parsing.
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
      context_(shared_context == nullptr ? *own_context_ : *shared_context),
      searcher_(dependencies_.faults) {
  GetDemotedCounter();  // Exports the counter before its first increment.
  if (own_context_ != nullptr) thread_ = std::jthread([this] { RunOwnThread(); });
}

void QueryLoop::RunOwnThread() {
  SetThreadName("query");
  const auto work_guard = asio::make_work_guard(context_);
  while (HasPendingSearches() ? !context_.stopped() : context_.run_one() > 0) {
    RunReadyHandlers(context_);
    if (HasPendingSearches()) RunPendingSearches();
  }
}

void QueryLoop::AdoptSocket(asio::ip::tcp::socket socket) {
  ++connection_count_;
  asio::post(context_,
             [this, socket = std::move(socket)]() mutable { OpenSession(std::move(socket)); });
}

void QueryLoop::DeliverTasks(std::vector<TaskPointer> tasks) {
  asio::post(context_, [this, tasks = std::move(tasks)]() mutable {
    const TimePoint now = Clock::now();
    UpdateAnnouncement(*dependencies_.catalog.GetCatalog());
    for (TaskPointer& task : tasks) ConcludeSearch(std::move(task), now);
    SubmitToPool(now);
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
    UpdateAnnouncement(*dependencies_.catalog.GetCatalog());
    for (const auto& [session_id, session] : sessions_) session->RequestFlush();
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
        frame.set_queue_delay_microseconds(dependencies_.pool.GetQueueDelay() /
                                           std::chrono::microseconds(1));
        // The local router stops before this node does, so it gets no stopping flag.
        frame.set_stopping(stopping_ && session_id != kLocalSessionId);
      });
  sessions_[session_id]->position_pin = dependencies_.catalog.CreatePin();
  UpdateAnnouncement(*dependencies_.catalog.GetCatalog());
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
           .on_flush = [&session] { session.SendReplyFrame(); },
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
  request_frame_ = frame;
  HandleFrame(kLocalSessionId, request_frame_);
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

void QueryLoop::UpdateAnnouncement(const Catalog& catalog) {
  table_number_ = catalog.table_number;
  cluster_hash_ = catalog.cluster_hash;
  log_end_.reset();
  if (catalog.log.can_answer) log_end_ = catalog.log.history.end();
  oldest_log_position_ = catalog.log.oldest_position;
}

void QueryLoop::HandleFrame(uint64_t session_id, internal::RequestFrame& frame) {
  RouterSession& session = *sessions_.at(session_id);
  if (session.peer_address.empty()) session.peer_address = frame.peer_address();
  const std::shared_ptr<const Catalog> catalog = dependencies_.catalog.GetCatalog();
  UpdateAnnouncement(*catalog);
  const bool is_own_cluster = !cluster::AreDifferentClusters(frame.cluster_hash(), cluster_hash_);
  *session.position_pin = is_own_cluster && frame.has_oldest_pinned_log_position()
                              ? frame.oldest_pinned_log_position()
                              : kNoPinnedPosition;
  if (frame.table_number() > table_number_ && session_id != kLocalSessionId && is_own_cluster) {
    dependencies_.on_newer_table(frame.table_number(), session.peer_address);
  }
  session.StartFrame();
  dependencies_.statistics.RecordReceived(frame.queries_size());
  const TimePoint now = Clock::now();
  for (internal::SubQuery& query : *frame.mutable_queries()) {
    StartTask(session_id, session, query, catalog, now);
  }
  for (const uint64_t request_id : frame.cancelled_request_ids()) session.CancelTask(request_id);
  const bool is_ping = frame.queries().empty() && frame.cancelled_request_ids().empty();
  if (!is_ping) return;
  if (const ServedVersion* version = catalog->FindVersion(frame.requested_manifest_digest())) {
    version->loaded->last_use_time = now;
  }
  session.RequestFlush();
}

void QueryLoop::StartTask(uint64_t session_id, RouterSession& session, internal::SubQuery& query,
                          const std::shared_ptr<const Catalog>& catalog, TimePoint now) {
  if (free_tasks_.empty()) free_tasks_.push_back(std::make_unique<SearchTask>());
  TaskPointer task = std::move(free_tasks_.back());
  free_tasks_.pop_back();
  task->query.Swap(&query);
  task->loop_index = loop_index_;
  task->session_id = session_id;
  task->reply_group = 0;
  task->queue_time = task->search_time = task->search_time_share = {};
  PrepareTask(*task, catalog, now);
  task->max_scanned_row_count =
      HasScanBudget(*task) ? dependencies_.scan_budget.GetRowCount(task->query.shards_size())
                           : UINT64_MAX;
  task->is_short = !task->IsFinished() && IsShortSearch(*task);
  if (task->IsFinished()) return FinishTask(std::move(task), now);
  session.AddTask(*task);
  if (!task->is_short) return pool_tasks_.push_back(std::move(task));
  // A peer's query has a round trip to pay on top, so its search precedes the local ones.
  auto position = short_tasks_.end();
  if (session_id != kLocalSessionId) {
    position = std::ranges::partition_point(short_tasks_, [](const TaskPointer& other) {
      return other->session_id != kLocalSessionId;
    });
  }
  short_tasks_.insert(position, std::move(task));
}

size_t QueryLoop::ChooseInlineCount() const {
  const size_t fitting_count =
      kInlineTimeSlice / std::max<Duration>(short_search_time_, kMinSearchTime);
  if (short_tasks_.size() <= fitting_count) return short_tasks_.size();
  // With a backlog in the pool, no core is idle, and its batches are the larger ones.
  return dependencies_.pool.HasBacklog() ? 0 : fitting_count;
}

void QueryLoop::RunPendingSearches() {
  const TimePoint now = Clock::now();
  for (TaskPointer& task : short_tasks_) {
    if (FinishIfAbandoned(*task, now)) FinishTask(std::move(task), now);
  }
  std::erase(short_tasks_, nullptr);
  // What cannot finish within the slice goes to the pool first, where idle cores can start on it.
  const auto inline_end = short_tasks_.begin() + ChooseInlineCount();
  std::move(inline_end, short_tasks_.end(), std::back_inserter(pool_tasks_));
  short_tasks_.erase(inline_end, short_tasks_.end());
  SubmitToPool(now);
  if (short_tasks_.empty()) return;
  // One router's replies leave before the next router's searches start.
  const SearchTask& first = *short_tasks_.front();
  const auto batch_end = std::ranges::find_if(short_tasks_, [&](const TaskPointer& task) {
    return task->session_id != first.session_id || task->version->loaded != first.version->loaded;
  });
  SearchInline({short_tasks_.begin(), batch_end});
  short_tasks_.erase(short_tasks_.begin(), batch_end);
}

void QueryLoop::SearchInline(std::span<TaskPointer> tasks) {
  const TimePoint start_time = Clock::now();
  auto results = searcher_.SearchTasks(tasks);
  const TimePoint now = Clock::now();
  RecordSearchTimes(tasks, start_time, now);
  for (size_t i = 0; i < tasks.size(); ++i) {
    MergeResult(std::move(results[i]), *tasks[i]);
    ConcludeSearch(std::move(tasks[i]), now);
  }
  SubmitToPool(now);
}

void QueryLoop::SubmitToPool(TimePoint now) {
  if (pool_tasks_.empty()) return;
  dependencies_.pool.SubmitTasks(pool_tasks_, now);
  for (TaskPointer& refused_task : pool_tasks_) FinishTask(std::move(refused_task), now);
  pool_tasks_.clear();
}

void QueryLoop::ConcludeSearch(TaskPointer task, TimePoint now) {
  if (task->code == internal::SUB_REPLY_CODE_OK && HasScanBudget(*task)) {
    dependencies_.scan_budget.RecordSearch(task->result.GetCost(), task->query.shards_size());
  }
  if (task->IsFinished()) return FinishTask(std::move(task), now);
  GetDemotedCounter().Increment();
  dependencies_.scan_budget.RecordExcess();
  task->query.set_is_bulk(true);
  task->is_short = false;
  task->max_scanned_row_count = UINT64_MAX;
  if (const auto found = sessions_.find(task->session_id); found != sessions_.end()) {
    found->second->DemoteTask(*task);
  }
  pool_tasks_.push_back(std::move(task));
}

void QueryLoop::FinishTask(TaskPointer task, TimePoint now) {
  dependencies_.statistics.RecordFinished(*task, now);
  if (task->is_short && task->code == internal::SUB_REPLY_CODE_OK) {
    // Capped, so that one preemption does not send the following tasks to the pool.
    const Duration sample =
        std::min(task->search_time_share, 4 * std::max(short_search_time_, kMinSearchTime));
    short_search_time_ += (sample - short_search_time_) / 16;
  }
  if (const auto found = sessions_.find(task->session_id); found != sessions_.end()) {
    found->second->FinishTask(*task, dependencies_.faults.DrawReplyDelay());
  }
  task->paused_search.reset();
  task->snapshot.reset();
  task->catalog.reset();
  const bool reusable = !task->query.has_filter() && task->query.exclude_ids().empty();
  if (reusable && free_tasks_.size() < kMaxFreeTaskCount) free_tasks_.push_back(std::move(task));
}

}  // namespace lockstep::node
