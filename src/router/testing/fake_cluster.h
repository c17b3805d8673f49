#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "router/core/engine.h"

namespace lockstep::router {

struct FakeNode {
  enum class State : uint8_t { kRunning, kPaused, kKilled };

  State state = State::kRunning;
  // Batches are served one at a time, in order of arrival. Each sub-query takes this time for each
  // of its shards and for kOverheadShardCount more.
  Duration shard_time = std::chrono::microseconds(10);
  // If set, replaces that queue: returns how long a batch that arrives now is searched.
  std::function<Duration(const internal::RequestFrame&)> scan_batch;
  // Receives the request id of each cancelled batch. Optional.
  std::function<void(uint64_t)> cancel_batch;
  // A batch that would wait longer is refused.
  Duration max_queue_delay = Duration::max();
  double straggler_probability = 0;
  // Changes each reply before it is sent. Optional.
  std::function<void(const internal::SubQuery&, internal::SubReply&)> edit_reply;
  // Changes each frame with replies, after `edit_reply`. Optional.
  std::function<void(const internal::RequestFrame&, internal::ReplyFrame&)> edit_frame;
  uint64_t table_number = 0;
  uint64_t cluster_hash = 0;
  // The node answers at the positions from `oldest_log_position` to `log_position`, if it has one.
  std::optional<uint64_t> log_position = 0;
  uint64_t log_term = 0;
  uint64_t oldest_log_position = 0;
  bool stopping = false;

  TimePoint busy_until;
  std::vector<internal::SubQuery> received_queries;
  std::vector<uint64_t> received_request_ids;
  std::set<uint64_t> cancelled_request_ids;
  std::set<std::string> requested_manifest_digests;
  std::optional<uint64_t> oldest_pinned_log_position;
};

struct CallResult {
  bool is_finished = false;
  absl::Status status;
  v1::BatchSearchResponse batch;
  Duration latency{};
};

// One Engine and its nodes in virtual time. An item has a vector of one dimension.
class FakeCluster final : private NodeTransport {
 public:
  struct Layout {
    uint32_t shard_count = 12;
    uint32_t zone_count = 3;
    uint32_t nodes_per_zone = 4;
    uint32_t rows_per_shard = 20;
    // The engine is that of a server, whose node is `local_node`.
    bool is_server = false;
    NodeIndex local_node = 0;
  };

  static constexpr int kOverheadShardCount = 4;
  static constexpr Duration kRoundTrip = std::chrono::milliseconds(2);
  static constexpr Duration kStragglerDelay = std::chrono::milliseconds(100);

  // A sub-query whose vector is negative is costly, and answered after this time.
  static constexpr Duration kCostlyDelay = std::chrono::milliseconds(200);

  // Starts with version "v1" of space "a" active, and with all nodes up.
  FakeCluster(const Layout& layout, const EngineOptions& options);
  FakeCluster() : FakeCluster({}, {}) {}

  // Gives the version random items, and routable replicas that each zone groups differently.
  internal::VersionEntry AddVersion(const std::string& name, const std::string& space);
  void ActivateVersion(internal::VersionEntry version);
  // Passes `table`, `prepared_versions` and `blocked_ids` to the engine under the next number.
  void PublishTable();
  // Sets the end of the node's log, and sends the frame that announces it.
  void ReportLogPosition(NodeIndex node, std::optional<uint64_t> position);
  void KillNode(NodeIndex node);
  std::vector<NodeIndex> ListReplicas(uint32_t shard) const {
    return routes_->versions.front().replicas[shard];
  }

  // The result stays valid for the life of the cluster.
  const CallResult& StartCall(const std::vector<v1::SearchRequest>& requests,
                              std::shared_ptr<const std::atomic<bool>> is_cancelled = nullptr);
  // Like StartCall, but the call is sent with the others of the current event.
  const CallResult& SubmitCall(const std::vector<v1::SearchRequest>& requests,
                               std::shared_ptr<const std::atomic<bool>> is_cancelled = nullptr);
  // Starts `count` calls as one group.
  std::vector<const CallResult*> StartCalls(const v1::SearchRequest& request, int count);
  const CallResult& WaitForCall(const CallResult& result);
  absl::StatusOr<v1::SearchResponse> RunSearch(const v1::SearchRequest& request);
  // Sends Poisson arrivals, and waits for their results.
  std::vector<const CallResult*> RunLoad(const v1::SearchRequest& request, double qps,
                                         Duration duration);
  TimePoint GetTime() const { return now_; }
  void AdvanceTime(Duration duration);
  // Advances the time without running the events and timers that become due.
  void PauseRouter(Duration duration) { now_ += duration; }
  void ScheduleEvent(Duration delay, std::function<void()> event);

  // Returns the true answer's ids.
  std::vector<uint64_t> SearchByBruteForce(const std::string& version, size_t k,
                                           const std::set<uint32_t>& missing_shards = {},
                                           float query = 1) const;

  Engine engine;
  std::vector<FakeNode> nodes;
  internal::RoutingTable table;
  PreparedVersions prepared_versions;
  std::set<uint64_t> blocked_ids;
  // Of the takedown of `blocked_ids`, which no node applies.
  uint64_t blocklist_position = 1'000'000;
  // By version name and shard. The score is the item's vector.
  std::map<std::string, std::vector<std::vector<index::Hit>>> items;
  std::vector<NodeIndex> table_fetches;
  std::mt19937_64 random;
  // Returns when a frame that is sent to or from `node` at `now` arrives.
  std::function<TimePoint(NodeIndex node, bool is_reply, TimePoint now)> transmit_frame =
      [](NodeIndex, bool, TimePoint now) { return now + kRoundTrip / 2; };

 private:
  void SendFrame(NodeIndex node, const internal::RequestFrame& frame) override;
  void FetchTable(NodeIndex node) override { table_fetches.push_back(node); }

  void ReceiveFrame(NodeIndex node, const internal::RequestFrame& frame);
  void AnswerBatch(NodeIndex node, const internal::RequestFrame& frame);
  void SendReply(NodeIndex node, internal::ReplyFrame frame);
  internal::SubReply SearchShards(const internal::SubQuery& query) const;
  // Runs the next event or timer, unless it is after `limit`.
  bool RunStep(TimePoint limit);

  const Layout layout_;
  TimePoint now_ = TimePoint(std::chrono::hours(1));
  RoutesPointer routes_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::deque<CallResult> results_;
};

// The query vector is {1}, so each score equals its item's vector.
v1::SearchRequest MakeRequest(int k, const std::string& space = "a");

std::vector<uint64_t> ListIds(const v1::SearchResponse& response);

}  // namespace lockstep::router
