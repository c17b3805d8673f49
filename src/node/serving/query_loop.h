#pragma once

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "net/frames/frame_connection.h"
#include "node/catalog.h"
#include "node/serving/query_statistics.h"
#include "node/serving/search_pool.h"

namespace lockstep::node {

// Called, on a loop's thread, for each frame from a router whose table is newer than the node's.
// `peer_address` is the router's PeerService, or empty if the router has not named it.
using NewerTableCallback =
    std::function<void(uint64_t table_number, const std::string& peer_address)>;

// The longest that a loop searches before it reads and writes its connections again.
inline constexpr Duration kDefaultInlineTimeSlice = std::chrono::milliseconds(2);

// One thread that owns some router connections. It runs short searches itself, so that a sub-query
// costs at most one thread wake-up, and passes the rest to the search pool.
//
// The public methods are thread-safe.
class QueryLoop {
 public:
  static constexpr size_t kMaxFrameQueryCount = 65'536;

  // The referenced objects outlive the loop's thread.
  struct Dependencies {
    const CatalogHolder& catalog;
    const FaultInjector& faults;
    QueryStatistics& statistics;
    SearchPool& pool;
    frames::ConnectionOptions connection_options;
    NewerTableCallback on_newer_table;
    Duration inline_time_slice;
  };

  QueryLoop(uint32_t loop_index, Dependencies dependencies);

  boost::asio::io_context& GetContext() { return context_; }
  size_t GetConnectionCount() const { return connection_count_; }

  // `socket` belongs to GetContext().
  void AdoptSocket(boost::asio::ip::tcp::socket socket);
  // Sends the replies of tasks that the pool has finished.
  void DeliverTasks(std::vector<TaskPointer> tasks);
  // Sends every router a frame with the stopping flag, which all later frames carry too.
  void AnnounceStopping();
  // Returns when the thread has ended. Tasks that are delivered afterwards are discarded.
  void StopThread();

 private:
  struct Session {
    std::shared_ptr<frames::FrameConnection> connection;
    std::string peer_address;
    // The unfinished tasks by request id, for cancellation.
    absl::flat_hash_map<uint64_t, SearchTask*> tasks;
    // The short searches of a request frame form a reply group, even if some of them run in the
    // pool: a packet costs more than the wait for the last of them.
    uint64_t frame_count = 0;
    absl::flat_hash_map<uint64_t, uint32_t> unfinished_counts_by_group;
    internal::ReplyFrame reply_frame;
    size_t reply_value_count = 0;
  };

  void OpenSession(boost::asio::ip::tcp::socket socket);
  void CloseSession(uint64_t session_id);
  void HandleFrame(uint64_t session_id, Session& session, std::string_view payload);
  void StartTask(uint64_t session_id, Session& session, internal::SubQuery& query,
                 const std::shared_ptr<const Catalog>& catalog, TimePoint now);
  void RunPendingTasks();
  void SearchInline(std::span<TaskPointer> tasks);
  void SubmitToPool(TimePoint now);
  void FinishTask(TaskPointer task, TimePoint now);
  void AddReply(const SearchTask& task, Session& session);
  void SendDelayedReply(const SearchTask& task, Duration delay);
  void SendReplyFrame(Session& session);

  const uint32_t loop_index_;
  const Dependencies dependencies_;
  std::atomic<size_t> connection_count_ = 0;
  boost::asio::io_context context_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_;

  // Used by the loop's thread only.
  TaskSearcher searcher_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Session>> sessions_;
  uint64_t next_session_id_ = 0;
  internal::RequestFrame request_frame_;
  std::vector<TaskPointer> short_tasks_;
  std::vector<TaskPointer> pool_tasks_;
  // Finished tasks whose buffers the next sub-queries reuse.
  std::vector<TaskPointer> free_tasks_;
  // The mean duration of a recent inline search.
  Duration inline_search_time_{};
  uint64_t table_number_ = 0;
  bool run_scheduled_ = false;
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace lockstep::node
