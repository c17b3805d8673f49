#include "node/serving/query_loop.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/process.h"

namespace lockstep::node {
namespace {

namespace asio = boost::asio;

// The time slice is checked between batches.
constexpr size_t kMaxInlineBatchSize = 4;
constexpr size_t kMaxFreeTaskCount = 256;
// Larger messages are not kept for reuse, so that one of them does not hold its memory for ever.
constexpr size_t kMaxReusedFrameBytes = 256 << 10;
constexpr size_t kMaxReplyFrameValueCount = 32'768;

prometheus::Counter& GetClosedCounter(const std::string& cause) {
  return GetCounter("lockstep_node_connections_closed_total", "Router connections that ended.",
                    {{"cause", cause}});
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

QueryLoop::QueryLoop(uint32_t loop_index, Dependencies dependencies)
    : loop_index_(loop_index),
      dependencies_(std::move(dependencies)),
      work_guard_(context_.get_executor()),
      searcher_(dependencies_.faults),
      thread_([this] {
        SetThreadName("query");
        context_.run();
      }) {}

void QueryLoop::AdoptSocket(asio::ip::tcp::socket socket) {
  ++connection_count_;
  asio::post(context_,
             [this, socket = std::move(socket)]() mutable { OpenSession(std::move(socket)); });
}

void QueryLoop::DeliverTasks(std::vector<TaskPointer> tasks) {
  asio::post(context_, [this, tasks = std::move(tasks)]() mutable {
    const TimePoint now = Clock::now();
    for (TaskPointer& task : tasks) FinishTask(std::move(task), now);
  });
}

void QueryLoop::AnnounceStopping() {
  asio::post(context_, [this] {
    stopping_ = true;
    for (const auto& [session_id, session] : sessions_) session->connection->RequestFlush();
  });
}

void QueryLoop::StopThread() {
  context_.stop();
  thread_.join();
}

void QueryLoop::OpenSession(asio::ip::tcp::socket socket) {
  const uint64_t session_id = next_session_id_++;
  Session& session = *(sessions_[session_id] = std::make_unique<Session>());
  session.connection = frames::FrameConnection::Accept(
      std::move(socket), dependencies_.connection_options,
      {.on_frame = [=, this, &session](
                       std::string_view payload) { HandleFrame(session_id, session, payload); },
       .on_flush = [this, &session] { SendReplyFrame(session); },
       .on_close =
           [=, this](const absl::Status& status) {
             GetClosedCounter(absl::IsDeadlineExceeded(status)    ? "silent"
                              : absl::IsResourceExhausted(status) ? "oversized"
                                                                  : "disconnected")
                 .Increment();
             CloseSession(session_id);
           }});
}

void QueryLoop::CloseSession(uint64_t session_id) {
  const std::unique_ptr<Session> session = std::move(sessions_.extract(session_id).mapped());
  session->connection->Close();
  for (const auto& [request_id, task] : session->tasks) task->cancelled = true;
  --connection_count_;
}

void QueryLoop::HandleFrame(uint64_t session_id, Session& session, std::string_view payload) {
  internal::RequestFrame large_frame;
  const bool reusable = payload.size() <= kMaxReusedFrameBytes;
  internal::RequestFrame& frame = reusable ? request_frame_ : large_frame;
  if (HasTooManyFields(payload) ||
      !frame.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    GetClosedCounter("malformed").Increment();
    return CloseSession(session_id);
  }
  const std::shared_ptr<const Catalog> catalog = dependencies_.catalog.GetCatalog();
  table_number_ = catalog->table_number;
  if (!frame.peer_address().empty()) session.peer_address = frame.peer_address();
  if (frame.table_number() > table_number_) {
    dependencies_.on_newer_table(frame.table_number(), session.peer_address);
  }
  ++session.frame_count;
  dependencies_.statistics.RecordReceived(frame.queries_size());
  const TimePoint now = Clock::now();
  for (internal::SubQuery& query : *frame.mutable_queries()) {
    StartTask(session_id, session, query, catalog, now);
  }
  for (const uint64_t request_id : frame.cancelled_request_ids()) {
    const auto found = session.tasks.find(request_id);
    if (found != session.tasks.end()) found->second->cancelled = true;
  }
  if (frame.queries().empty()) {
    if (frame.cancelled_request_ids().empty()) session.connection->RequestFlush();
  } else if (!std::exchange(run_scheduled_, true)) {
    // Posted, so that the frames of all ready connections are read first and share batches.
    asio::post(context_, [this] { RunPendingTasks(); });
  }
}

void QueryLoop::StartTask(uint64_t session_id, Session& session, internal::SubQuery& query,
                          const std::shared_ptr<const Catalog>& catalog, TimePoint now) {
  if (free_tasks_.empty()) free_tasks_.push_back(std::make_unique<SearchTask>());
  TaskPointer task = std::move(free_tasks_.back());
  free_tasks_.pop_back();
  task->query.Swap(&query);
  task->loop_index = loop_index_;
  task->session_id = session_id;
  task->reply_group = 0;
  PrepareTask(*task, catalog, now);
  if (task->IsFinished()) return FinishTask(std::move(task), now);
  session.tasks[task->query.request_id()] = task.get();
  if (!IsShortSearch(*task)) return pool_tasks_.push_back(std::move(task));
  task->reply_group = session.frame_count;
  ++session.unfinished_counts_by_group[task->reply_group];
  short_tasks_.push_back(std::move(task));
}

void QueryLoop::RunPendingTasks() {
  run_scheduled_ = false;
  TimePoint now = Clock::now();
  const TimePoint slice_end = now + dependencies_.inline_time_slice;
  for (TaskPointer& task : short_tasks_) {
    if (FinishIfAbandoned(*task, now)) FinishTask(std::move(task), now);
  }
  std::erase(short_tasks_, nullptr);
  // What cannot finish within the slice goes to the pool at once, where idle cores can start on it.
  const size_t inline_count =
      std::min<size_t>(short_tasks_.size(), 1 + dependencies_.inline_time_slice /
                                                    std::max(inline_search_time_, Duration(1)));
  std::move(short_tasks_.begin() + inline_count, short_tasks_.end(),
            std::back_inserter(pool_tasks_));
  SubmitToPool(now);

  std::span<TaskPointer> remaining(short_tasks_.data(), inline_count);
  while (!remaining.empty() && now < slice_end) {
    size_t batch_size = 1;
    while (batch_size < std::min(remaining.size(), kMaxInlineBatchSize) &&
           remaining[batch_size]->version == remaining.front()->version) {
      ++batch_size;
    }
    SearchInline(remaining.first(batch_size));
    remaining = remaining.subspan(batch_size);
    now = Clock::now();
  }
  std::ranges::move(remaining, std::back_inserter(pool_tasks_));
  SubmitToPool(now);
  short_tasks_.clear();
}

void QueryLoop::SearchInline(std::span<TaskPointer> tasks) {
  const TimePoint start_time = Clock::now();
  auto results = searcher_.SearchTasks(tasks);
  const TimePoint now = Clock::now();
  // Capped, so that one preemption does not send the following tasks to the pool.
  const Duration task_time =
      std::min(dependencies_.inline_time_slice, (now - start_time) / std::ssize(tasks));
  inline_search_time_ += (task_time - inline_search_time_) / 16;
  for (size_t i = 0; i < tasks.size(); ++i) {
    MergeResult(std::move(results[i]), *tasks[i]);
    FinishTask(std::move(tasks[i]), now);
  }
}

void QueryLoop::SubmitToPool(TimePoint now) {
  if (pool_tasks_.empty()) return;
  dependencies_.pool.SubmitTasks(pool_tasks_, now);
  for (TaskPointer& refused_task : pool_tasks_) FinishTask(std::move(refused_task), now);
  pool_tasks_.clear();
}

void QueryLoop::FinishTask(TaskPointer task, TimePoint now) {
  dependencies_.statistics.RecordFinished(*task, now);
  if (const auto found = sessions_.find(task->session_id); found != sessions_.end()) {
    Session& session = *found->second;
    session.tasks.erase(task->query.request_id());
    if (!task->cancelled) AddReply(*task, session);
    const auto group = session.unfinished_counts_by_group.find(task->reply_group);
    const bool group_finished = task->reply_group == 0 || --group->second == 0;
    if (group_finished && task->reply_group != 0) session.unfinished_counts_by_group.erase(group);
    if (group_finished && !session.reply_frame.replies().empty())
      session.connection->RequestFlush();
  }
  task->catalog.reset();
  const bool reusable = !task->query.has_filter() && task->query.exclude_ids().empty();
  if (reusable && free_tasks_.size() < kMaxFreeTaskCount) free_tasks_.push_back(std::move(task));
}

void QueryLoop::AddReply(const SearchTask& task, Session& session) {
  if (const Duration delay = dependencies_.faults.DrawReplyDelay(); delay > Duration()) {
    return SendDelayedReply(task, delay);
  }
  internal::SubReply& reply = *session.reply_frame.add_replies();
  FillReply(task, reply);
  session.reply_value_count += 1 + reply.ids_size() + reply.item_vector_size();
  if (session.reply_value_count > kMaxReplyFrameValueCount) SendReplyFrame(session);
}

void QueryLoop::SendDelayedReply(const SearchTask& task, Duration delay) {
  internal::SubReply reply;
  FillReply(task, reply);
  auto timer = std::make_shared<asio::steady_timer>(context_, delay);
  timer->async_wait([this, timer, session_id = task.session_id,
                     reply = std::move(reply)](const boost::system::error_code&) mutable {
    const auto found = sessions_.find(session_id);
    if (found == sessions_.end()) return;
    *found->second->reply_frame.add_replies() = std::move(reply);
    found->second->connection->RequestFlush();
  });
}

void QueryLoop::SendReplyFrame(Session& session) {
  internal::ReplyFrame& frame = session.reply_frame;
  frame.set_table_number(table_number_);
  frame.set_queue_delay_microseconds(dependencies_.pool.GetQueueDelay() /
                                     std::chrono::microseconds(1));
  frame.set_stopping(stopping_);
  session.connection->SendFrame(frame);
  frame.Clear();
  if (std::exchange(session.reply_value_count, 0) > kMaxReplyFrameValueCount) frame = {};
}

}  // namespace lockstep::node
