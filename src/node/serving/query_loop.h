#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "node/replica_snapshot.h"
#include "node/serving/query_statistics.h"
#include "node/serving/router_session.h"
#include "node/serving/scheduling/search_scheduler.h"
#include "query/local_node.h"

namespace lockstep::node {

// Called, on a loop's thread, for each frame from a router whose table is newer than the node's.
// `peer_address` is the router's PeerService, or empty if the router has not named it.
using NewerTableCallback =
    std::function<void(uint64_t table_number, const std::string& peer_address)>;

// The sub-queries of one event loop. It passes them to the search threads, and sends the replies.
//
// The public methods are thread-safe, except those of LocalNode.
class QueryLoop final : public query::LocalNode {
 public:
  static constexpr size_t kMaxFrameQueryCount = 65'536;

  // The referenced objects outlive the loop's thread.
  struct Dependencies {
    ReplicaSnapshotHolder& snapshot_holder;
    const FaultInjector& faults;
    QueryStatistics& statistics;
    SearchScheduler& scheduler;
    frames::ConnectionOptions connection_options;
    NewerTableCallback on_newer_table;
  };

  // Starts a thread of its own if `shared_context` is null. Otherwise the owner of that context
  // stops its thread before this object is destroyed.
  QueryLoop(uint32_t loop_index, boost::asio::io_context* shared_context,
            Dependencies dependencies);

  boost::asio::io_context& GetContext() { return context_; }
  size_t GetConnectionCount() const { return connection_count_; }

  // `socket` belongs to GetContext().
  void AdoptSocket(boost::asio::ip::tcp::socket socket);
  // Sends the replies of tasks that the scheduler has finished, and resubmits the costly ones.
  void DeliverTasks(std::vector<TaskPointer> tasks);
  // Sends every router a frame with the stopping flag, which all later frames carry too.
  void AnnounceStopping();
  // Sends every router a frame with the current end of the log.
  void AnnounceLogEnd();
  // Joins the loop's own thread, if it has one. Tasks that are delivered afterwards are discarded.
  void StopThread();

  void ConnectRouter(ReplyHandler on_reply) override;
  void SubmitFrame(const internal::RequestFrame& frame) override;

 private:
  static constexpr uint64_t kLocalSessionId = 0;

  void RunOwnThread();
  RouterSession& AddSession(uint64_t session_id);
  void OpenSession(boost::asio::ip::tcp::socket socket);
  void CloseSession(uint64_t session_id);
  void ReceiveFrame(uint64_t session_id, std::string_view payload);
  void UpdateAnnouncement(const ReplicaSnapshot& replica_snapshot);
  void HandleFrame(uint64_t session_id, const internal::RequestFrame& frame);
  std::vector<TaskPointer> PrepareTasks(uint64_t session_id, const internal::RequestFrame& frame,
                                        std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                                        TimePoint now);
  // Submits the unfinished `tasks`, which are of one batch, and replies for the others after at
  // least `min_delay`.
  void AdvanceTasks(std::vector<TaskPointer> tasks, TimePoint now, Duration min_delay = {});

  const uint32_t loop_index_;
  const Dependencies dependencies_;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<bool> is_log_announcement_posted_ = false;
  const std::unique_ptr<boost::asio::io_context> own_context_;
  boost::asio::io_context& context_;

  // Used by the loop's thread only.
  absl::flat_hash_map<uint64_t, std::shared_ptr<RouterSession>> sessions_;
  uint64_t last_session_id_ = kLocalSessionId;
  internal::RequestFrame request_frame_;
  // Finished tasks whose buffers the next sub-queries reuse.
  std::vector<TaskPointer> free_tasks_;
  // What reply frames announce.
  uint64_t table_number_ = 0;
  uint64_t cluster_hash_ = 0;
  std::optional<internal::LogPoint> log_end_;
  uint64_t oldest_log_position_ = 0;
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace lockstep::node
