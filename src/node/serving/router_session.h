#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "cluster/local_node.h"
#include "net/frames/frame_connection.h"
#include "node/serving/search_task.h"

namespace lockstep::node {

// The node's end of one router thread's sub-queries: the unfinished tasks, and the replies that
// have not been sent. Used on one event loop's thread.
class RouterSession : public std::enable_shared_from_this<RouterSession> {
 public:
  // Sets the fields of a frame that describe the node.
  using FrameCompleter = std::function<void(internal::ReplyFrame&)>;

  RouterSession(boost::asio::io_context& context, FrameCompleter complete_frame)
      : context_(context), complete_frame_(std::move(complete_frame)) {}

  // Exactly one of these is called, before any other method. The connection's on_flush must call
  // SendReplyFrame.
  void SetConnection(std::shared_ptr<frames::FrameConnection> connection, size_t max_output_bytes) {
    connection_ = std::move(connection);
    max_output_bytes_ = max_output_bytes;
  }
  void SetLocalRouter(cluster::LocalNode::ReplyHandler on_reply) {
    on_local_reply_ = std::move(on_reply);
  }

  void AddTask(SearchTask& task) { unfinished_tasks_[task.query.request_id()] = &task; }
  // Tells the router that the task continues as bulk work.
  void ReportCostlyTask(const SearchTask& task);
  void CancelTask(uint64_t request_id);
  // Replies after `injected_delay`, unless the task was cancelled. It need not have been added.
  void FinishTask(const SearchTask& task, Duration injected_delay);

  // Schedules SendReplyFrame.
  void RequestFlush();
  void SendReplyFrame();
  // Cancels all tasks.
  void CloseConnection();

  // The router's PeerService, or empty if the router has not named it.
  std::string peer_address;
  // Has the last RequestFrame.oldest_pinned_log_position.
  std::shared_ptr<PositionPin> position_pin;

 private:
  // Takes the last reply of `reply_frame_` into account, or replaces it with a refusal.
  void CommitReply();
  void SendDelayedReply(const SearchTask& task, Duration delay);

  boost::asio::io_context& context_;
  const FrameCompleter complete_frame_;
  // Null for the router of this process.
  std::shared_ptr<frames::FrameConnection> connection_;
  // See frames::ConnectionOptions.
  size_t max_output_bytes_ = 0;
  cluster::LocalNode::ReplyHandler on_local_reply_;
  bool is_local_flush_scheduled_ = false;
  // By request id.
  absl::flat_hash_map<uint64_t, SearchTask*> unfinished_tasks_;
  internal::ReplyFrame reply_frame_;
  size_t reply_value_count_ = 0;
};

}  // namespace lockstep::node
