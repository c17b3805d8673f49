#include "node/serving/router_session.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace lockstep::node {
namespace {

namespace asio = boost::asio;

// A larger frame is sent at once, and its memory is not kept for reuse.
constexpr size_t kMaxReplyFrameValueCount = 32'768;

void FillTimedReply(const SearchTask& task, internal::SubReply& reply) {
  FillReply(task, reply);
  if (task.start_time == TimePoint()) return;
  constexpr std::chrono::microseconds kUnit(1);
  reply.set_queue_microseconds((task.start_time - task.receive_time) / kUnit);
  reply.set_search_microseconds((task.end_time - task.start_time) / kUnit);
}

}  // namespace

void RouterSession::ReportCostlyTask(const SearchTask& task) {
  reply_frame_.add_demoted_request_ids(task.query.request_id());
  RequestFlush();
}

void RouterSession::CancelTask(uint64_t request_id) {
  const auto found = unfinished_tasks_.find(request_id);
  if (found != unfinished_tasks_.end()) found->second->cancelled = true;
}

void RouterSession::FinishTask(const SearchTask& task, Duration injected_delay) {
  unfinished_tasks_.erase(task.query.request_id());
  if (!task.cancelled && injected_delay > Duration()) {
    SendDelayedReply(task, injected_delay);
  } else if (!task.cancelled) {
    FillTimedReply(task, *reply_frame_.add_replies());
    CommitReply();
    RequestFlush();
  }
}

void RouterSession::CommitReply() {
  internal::SubReply& reply = *reply_frame_.mutable_replies()->rbegin();
  const size_t buffered_bytes = connection_ != nullptr ? connection_->GetBufferedBytes() : 0;
  // Closing the connection at its limit would fail all sub-queries, which the router would repeat.
  if (buffered_bytes > 0 && buffered_bytes + reply.ByteSizeLong() > max_output_bytes_ / 8 * 7) {
    internal::SubReply refusal;
    refusal.set_request_id(reply.request_id());
    refusal.set_code(internal::SUB_REPLY_CODE_OVERLOADED);
    reply = std::move(refusal);
  }
  reply_value_count_ += 1 + reply.ids_size() + reply.item_vector_size() +
                        reply.hit_values().size() / sizeof(uint64_t);
  if (connection_ != nullptr && reply_value_count_ > kMaxReplyFrameValueCount) SendReplyFrame();
}

void RouterSession::SendDelayedReply(const SearchTask& task, Duration delay) {
  internal::SubReply reply;
  FillTimedReply(task, reply);
  auto timer = std::make_shared<asio::steady_timer>(context_, delay);
  timer->async_wait([timer, weak_session = weak_from_this(),
                     reply = std::move(reply)](const boost::system::error_code&) mutable {
    const std::shared_ptr<RouterSession> session = weak_session.lock();
    if (session == nullptr) return;
    *session->reply_frame_.add_replies() = std::move(reply);
    session->CommitReply();
    session->RequestFlush();
  });
}

void RouterSession::RequestFlush() {
  if (connection_ != nullptr) return connection_->RequestFlush();
  if (std::exchange(is_local_flush_scheduled_, true)) return;
  asio::post(context_, [session = shared_from_this()] {
    session->is_local_flush_scheduled_ = false;
    session->SendReplyFrame();
  });
}

void RouterSession::SendReplyFrame() {
  complete_frame_(reply_frame_);
  if (connection_ != nullptr) {
    connection_->SendFrame(reply_frame_);
  } else {
    on_local_reply_(reply_frame_);
  }
  reply_frame_.Clear();
  if (std::exchange(reply_value_count_, 0) > kMaxReplyFrameValueCount) reply_frame_ = {};
}

void RouterSession::CloseConnection() {
  connection_->Close();
  for (const auto& [request_id, task] : unfinished_tasks_) task->cancelled = true;
}

}  // namespace lockstep::node
