#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <string>

#include "absl/container/flat_hash_set.h"
#include "net/frames/frame_connection.h"
#include "node/serving/search/search_task.h"
#include "query/local_node.h"

namespace lockstep::node {

// The node's end of one router thread's batches. Used on one event loop's thread.
class RouterSession : public std::enable_shared_from_this<RouterSession> {
 public:
  // Sets the fields of a frame that describe the node.
  using FrameCompleter = std::function<void(internal::ReplyFrame&)>;

  RouterSession(boost::asio::io_context& context, FrameCompleter complete_frame)
      : context_(context), complete_frame_(std::move(complete_frame)) {}

  // Exactly one of these is called, before any other method. The connection's on_flush must call
  // SendStatusFrame.
  void SetConnection(std::shared_ptr<frames::FrameConnection> connection, size_t max_output_bytes) {
    connection_ = std::move(connection);
    max_output_bytes_ = max_output_bytes;
  }
  void SetLocalRouter(query::LocalNode::ReplyHandler on_reply) {
    on_local_reply_ = std::move(on_reply);
  }

  void AddTask(SearchTask& task) { unfinished_tasks_.insert(&task); }
  void CancelBatches(std::span<const uint64_t> request_ids);
  // Answers the finished `tasks`, unless they were cancelled, and tells the router that those at
  // `costly_indexes` continue as bulk work. All are of the batch `request_id`. Without a `delay`,
  // it calls the local router before it returns.
  void SendReplies(uint64_t request_id, std::span<const TaskPointer> tasks,
                   std::span<const uint32_t> costly_indexes, Duration delay);

  // Schedules SendStatusFrame.
  void RequestFlush();
  // Like RequestFlush, unless another frame leaves first, and at least `min_gap` after the last
  // one.
  void RequestAnnouncement(Duration min_gap);
  // Sends a frame without replies.
  void SendStatusFrame();
  // Cancels all tasks.
  void CloseConnection();

  // The router's PeerService, or empty if the router has not named it.
  std::string peer_address;
  // Has the last RequestFrame.oldest_pinned_log_position.
  std::shared_ptr<PositionPin> position_pin;

 private:
  // Both clear `frame`.
  void SendFrameAfter(internal::ReplyFrame& frame, Duration delay);
  void SendFrame(internal::ReplyFrame& frame);

  boost::asio::io_context& context_;
  const FrameCompleter complete_frame_;
  // Null for the router of this process.
  std::shared_ptr<frames::FrameConnection> connection_;
  // See frames::ConnectionOptions.
  size_t max_output_bytes_ = 0;
  query::LocalNode::ReplyHandler on_local_reply_;
  bool is_local_flush_scheduled_ = false;
  TimePoint last_frame_time_;
  bool is_announcement_due_ = false;
  boost::asio::steady_timer announcement_timer_{context_};
  absl::flat_hash_set<SearchTask*> unfinished_tasks_;
  // Reused, so that a reply allocates nothing.
  internal::ReplyFrame reply_frame_;
};

}  // namespace lockstep::node
