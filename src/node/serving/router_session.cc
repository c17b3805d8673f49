#include "node/serving/router_session.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace lockstep::node {
namespace {

namespace asio = boost::asio;

// Further replies go into another frame, and the memory of a larger one is not kept for reuse.
constexpr size_t kMaxReplyFrameValueCount = 32'768;

// Sets the fields that describe the batch of `task`.
void DescribeBatch(const SearchTask& task, internal::ReplyFrame& frame) {
  const SearchTarget& target = *task.target;
  if (target.code == internal::SUB_REPLY_CODE_NOT_RESIDENT) {
    for (const uint32_t shard : target.shards) {
      if (!target.IsResident(shard)) frame.add_absent_shards(shard);
    }
  }
  if (target.code != internal::SUB_REPLY_CODE_OK) return;
  frame.set_manifest_digest(target.version->loaded->digest);
  frame.mutable_shards()->Add(target.shards.begin(), target.shards.end());
  frame.set_log_position(target.log_position);
  frame.set_log_term(target.log_term);
  frame.set_unfit_log_position(target.unfit_log_position);
  if (task.start_time == TimePoint()) return;
  constexpr std::chrono::microseconds kUnit(1);
  frame.set_queue_microseconds((task.start_time - task.receive_time) / kUnit);
  frame.set_search_microseconds((task.end_time - task.start_time) / kUnit);
}

}  // namespace

void RouterSession::CancelBatches(std::span<const uint64_t> request_ids) {
  if (request_ids.empty()) return;
  std::vector<uint64_t> sorted_ids(request_ids.begin(), request_ids.end());
  std::ranges::sort(sorted_ids);
  for (SearchTask* task : unfinished_tasks_) {
    if (std::ranges::binary_search(sorted_ids, task->request_id)) task->cancelled = true;
  }
}

void RouterSession::SendReplies(uint64_t request_id, std::span<const TaskPointer> tasks,
                                std::span<const uint32_t> costly_indexes, Duration delay) {
  const auto send_frame = [&] {
    reply_frame_.set_request_id(request_id);
    SendFrameAfter(reply_frame_, delay);
  };
  reply_frame_.mutable_costly_query_indexes()->Add(costly_indexes.begin(), costly_indexes.end());
  size_t value_count = 0;
  for (const TaskPointer& task : tasks) {
    unfinished_tasks_.erase(task.get());
    if (task->cancelled) continue;
    if (reply_frame_.replies().empty()) DescribeBatch(*task, reply_frame_);
    internal::SubReply& reply = *reply_frame_.add_replies();
    FillReply(*task, reply);
    value_count += 1 + reply.ids_size() + reply.item_vector_size() +
                   reply.hit_values().size() / sizeof(uint64_t);
    for (const std::string& item : reply.items()) value_count += item.size() / sizeof(uint64_t);
    if (value_count <= kMaxReplyFrameValueCount) continue;
    send_frame();
    reply_frame_ = {};
    value_count = 0;
  }
  if (value_count > 0 || !reply_frame_.costly_query_indexes().empty()) send_frame();
}

void RouterSession::SendFrameAfter(internal::ReplyFrame& frame, Duration delay) {
  if (delay == Duration()) return SendFrame(frame);
  auto timer = std::make_shared<asio::steady_timer>(context_, delay);
  timer->async_wait([timer, weak_session = weak_from_this(),
                     delayed = std::exchange(frame, {})](const boost::system::error_code&) mutable {
    if (const auto session = weak_session.lock()) session->SendFrame(delayed);
  });
}

void RouterSession::RequestFlush() {
  if (connection_ != nullptr) return connection_->RequestFlush();
  if (std::exchange(is_local_flush_scheduled_, true)) return;
  asio::post(context_, [session = shared_from_this()] {
    session->is_local_flush_scheduled_ = false;
    session->SendStatusFrame();
  });
}

void RouterSession::RequestAnnouncement(Duration min_gap) {
  if (connection_ == nullptr || Clock::now() >= last_frame_time_ + min_gap) return RequestFlush();
  if (std::exchange(is_announcement_due_, true)) return;
  announcement_timer_.expires_at(last_frame_time_ + min_gap);
  announcement_timer_.async_wait(
      [weak_session = weak_from_this()](const boost::system::error_code& error) {
        const auto session = weak_session.lock();
        if (!error && session != nullptr && session->is_announcement_due_) session->RequestFlush();
      });
}

void RouterSession::SendStatusFrame() { SendFrame(reply_frame_); }

void RouterSession::SendFrame(internal::ReplyFrame& frame) {
  const size_t buffered_bytes = connection_ != nullptr ? connection_->GetBufferedBytes() : 0;
  // Closing the connection at its limit would fail all sub-queries, which the router would repeat.
  if (buffered_bytes > 0 && buffered_bytes + frame.ByteSizeLong() > max_output_bytes_ / 8 * 7) {
    for (internal::SubReply& reply : *frame.mutable_replies()) {
      internal::SubReply refusal;
      refusal.set_query_index(reply.query_index());
      refusal.set_code(internal::SUB_REPLY_CODE_OVERLOADED);
      reply = std::move(refusal);
    }
  }
  complete_frame_(frame);
  last_frame_time_ = Clock::now();
  is_announcement_due_ = false;
  if (connection_ != nullptr) {
    connection_->SendFrame(frame);
  } else {
    on_local_reply_(frame);
  }
  frame.Clear();
}

void RouterSession::CloseConnection() {
  connection_->Close();
  for (SearchTask* task : unfinished_tasks_) task->cancelled = true;
}

}  // namespace lockstep::node
