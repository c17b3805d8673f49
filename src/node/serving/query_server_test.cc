#include "node/serving/query_server.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <cmath>
#include <deque>
#include <map>

#include "common/testing/assertions.h"
#include "net/frames/frame_codec.h"
#include "node/testing/test_log.h"
#include "node/testing/test_version.h"

namespace lockstep::node {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr size_t kMaxFrameBytes = 64 << 20;

// Returns a batch of `queries`, which differ in neither manifest, shards nor log position.
internal::RequestFrame MakeBatch(uint64_t request_id,
                                 const std::vector<internal::SubQuery>& queries) {
  internal::RequestFrame frame;
  frame.set_request_id(request_id);
  frame.set_manifest_digest(queries[0].manifest_digest());
  *frame.mutable_shards() = queries[0].shards();
  frame.set_log_position(queries[0].log_position());
  frame.set_log_term(queries[0].log_term());
  for (const internal::SubQuery& query : queries) {
    frame.add_queries(query.SerializeAsString());
    frame.add_limits(query.limit());
  }
  return frame;
}

// A blocking client of the frame protocol.
class TestClient {
 public:
  explicit TestClient(uint16_t port) {
    socket_.connect({asio::ip::address_v4::loopback(), port});
    // The node announces the end of its log to each new connection.
    EXPECT_TRUE(ReceiveFrame()->has_log_end());
  }

  void SendBytes(std::string_view bytes) { asio::write(socket_, asio::buffer(bytes)); }

  void SendFrame(const internal::RequestFrame& frame) {
    std::string bytes;
    ASSERT_OK(frames::AppendFrame(frame, kMaxFrameBytes, bytes));
    SendBytes(bytes);
    if (!frame.queries().empty()) sent_frames_[frame.request_id()] = frame;
  }

  // Returns nothing once the server has closed the connection.
  std::optional<internal::ReplyFrame> ReceiveFrame() {
    while (true) {
      if (const auto payload = decoder_.TakeFrame().value()) {
        internal::ReplyFrame frame;
        EXPECT_TRUE(frame.ParseFromString(std::string(*payload)));
        return frame;
      }
      const std::span<char> space = decoder_.PrepareRead();
      boost::system::error_code error;
      decoder_.CommitRead(socket_.read_some(asio::buffer(space.data(), space.size()), error));
      if (error) return std::nullopt;
    }
  }

  // The key is the request id plus the query index.
  std::map<uint64_t, internal::SubReply> ReceiveReplies(size_t reply_count) {
    std::map<uint64_t, internal::SubReply> replies;
    while (replies.size() < reply_count) {
      last_frame = ReceiveFrame().value();
      for (const internal::SubReply& reply : last_frame.replies()) {
        replies[last_frame.request_id() + reply.query_index()] = reply;
        if (reply.code() != internal::SUB_REPLY_CODE_OK) continue;
        const internal::RequestFrame& request = sent_frames_.at(last_frame.request_id());
        EXPECT_EQ(last_frame.manifest_digest(), request.manifest_digest());
        EXPECT_TRUE(std::ranges::equal(last_frame.shards(), request.shards()));
        EXPECT_EQ(last_frame.log_position(), request.log_position());
        EXPECT_EQ(last_frame.log_term(), request.log_term());
      }
    }
    return replies;
  }

  internal::SubReply SendQuery(const internal::SubQuery& query) {
    SendFrame(MakeBatch(++last_request_id_, {query}));
    return ReceiveReplies(1).at(last_request_id_);
  }

  internal::ReplyFrame last_frame;

 private:
  std::map<uint64_t, internal::RequestFrame> sent_frames_;
  uint64_t last_request_id_ = 1000;
  asio::io_context context_;
  asio::ip::tcp::socket socket_{context_};
  frames::FrameDecoder decoder_{kMaxFrameBytes};
};

class QueryServerTest : public testing::Test {
 protected:
  std::unique_ptr<QueryServer> StartServer() {
    snapshot_holder_.PublishSnapshot(version_.MakeSnapshot({0, 1, 2}));
    const auto on_newer_table = [this](uint64_t number, const std::string& address) {
      EXPECT_EQ(address, "router:1");
      newer_table_number_ = number;
    };
    return QueryServer::Start({.thread_count = 3, .on_newer_table = on_newer_table},
                              snapshot_holder_, faults_, statistics_)
        .value();
  }

  std::vector<internal::SubQuery> MakeQueries(int count, uint32_t limit) const {
    std::vector<internal::SubQuery> queries(count);
    for (int i = 0; i < count; ++i) queries[i] = version_.MakeQuery(i, {0, 1}, limit);
    return queries;
  }

  const TestVersion version_{"a", {200, 300, 0, 10}};
  ReplicaSnapshotHolder snapshot_holder_;
  FaultInjector faults_;
  QueryStatistics statistics_;
  std::atomic<uint64_t> newer_table_number_ = 0;
  const std::unique_ptr<QueryServer> server_ = StartServer();
  TestClient client_{server_->GetPort()};
};

TEST_F(QueryServerTest, ConcurrentClientsGetCorrectRepliesWhileSnapshotsChange) {
  const std::jthread publisher([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      snapshot_holder_.PublishSnapshot(version_.MakeSnapshot({0, 1, 2}));
      std::this_thread::sleep_for(1ms);
    }
  });
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([this] {
      TestClient client(server_->GetPort());
      for (const int query_count : {1, 120, 7}) {
        std::vector<internal::SubQuery> queries(query_count);
        for (int i = 0; i < query_count; ++i) {
          queries[i] = version_.MakeQuery(i, {0, 1, 2}, i % 3 == 0 ? 10 : 2000);
        }
        client.SendFrame(MakeBatch(0, queries));
        for (const auto& [index, reply] : client.ReceiveReplies(query_count)) {
          version_.ExpectCorrectReply(queries[index], reply);
        }
      }
    });
  }
}

TEST_F(QueryServerTest, AppliesFilterExclusionsBlocklistAndMinimumScore) {
  internal::SubQuery query = version_.MakeQuery(1, {1, 0}, 200);
  query.mutable_filter()->add_all_of("even");
  query.set_minimum_score(0.5);
  const internal::SubReply first = client_.SendQuery(query);
  version_.ExpectCorrectReply(query, first);
  const std::vector<uint64_t> blocked_ids = {first.ids(0)};
  snapshot_holder_.PublishSnapshot(version_.MakeSnapshot({0, 1}, blocked_ids));
  query.add_exclude_ids(first.ids(1));
  version_.ExpectCorrectReply(query, client_.SendQuery(query), blocked_ids);
}

TEST_F(QueryServerTest, RefusesSubQueriesInsteadOfClosingAConnectionWithUnreadReplies) {
  // The replies take 84 MB.
  constexpr int kQueryCount = 14'000;
  constexpr int kFrameQueryCount = 200;
  for (int end = kFrameQueryCount; end <= kQueryCount; end += kFrameQueryCount) {
    client_.SendFrame(MakeBatch(end, MakeQueries(kFrameQueryCount, 500)));
    ASSERT_TRUE(
        WaitUntil([&] { return std::cmp_equal(statistics_.GetTotals().finished_count, end); }));
  }
  std::map<internal::SubReplyCode, int> counts;
  for (const auto& [request_id, reply] : client_.ReceiveReplies(kQueryCount))
    ++counts[reply.code()];
  EXPECT_THAT(counts, ElementsAre(testing::Key(internal::SUB_REPLY_CODE_OK),
                                  testing::Key(internal::SUB_REPLY_CODE_OVERLOADED)));
}

TEST_F(QueryServerTest, SearchesOfOneFrameGetOneReplyFrame) {
  client_.SendFrame(MakeBatch(1, MakeQueries(1000, 10)));
  EXPECT_EQ(client_.ReceiveFrame()->replies_size(), 1000);
}

TEST_F(QueryServerTest, NamesTheAbsentShards) {
  internal::SubQuery query = version_.MakeQuery(1, {0, 3});
  const internal::SubReply reply = client_.SendQuery(query);
  EXPECT_EQ(reply.code(), internal::SUB_REPLY_CODE_NOT_RESIDENT);
  EXPECT_THAT(client_.last_frame.absent_shards(), ElementsAre(3));
  query.set_manifest_digest("other");
  client_.SendQuery(query);
  EXPECT_THAT(client_.last_frame.absent_shards(), ElementsAre(0, 3));
}

TEST_F(QueryServerTest, AnnouncesEachLogEndAndAnswersOnlyWithinItsWindow) {
  ReplicaSnapshot replica_snapshot = *snapshot_holder_.GetSnapshot();
  TestLog log;
  for (int count = 0; count < 3; ++count) log.AppendEntry({});
  replica_snapshot.log = {.can_answer = true, .history = log.GetHistory(), .oldest_position = 2};
  snapshot_holder_.PublishSnapshot(std::make_shared<ReplicaSnapshot>(replica_snapshot));
  const internal::ReplyFrame frame = client_.ReceiveFrame().value();
  EXPECT_EQ(frame.log_end().position(), 3);
  EXPECT_EQ(frame.oldest_log_position(), 2);
  const auto send_query = [&](uint64_t position, uint64_t term = TestLog::kTerm) {
    internal::SubQuery query = version_.MakeQuery(1, {0});
    query.set_log_position(position);
    query.set_log_term(term);
    return client_.SendQuery(query);
  };
  for (const uint64_t position : {2, 3})
    EXPECT_EQ(send_query(position).code(), internal::SUB_REPLY_CODE_OK);
  for (const internal::SubReply& reply : {send_query(1), send_query(4), send_query(3, 1)}) {
    EXPECT_EQ(reply.code(), internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE);
  }

  replica_snapshot.log.can_answer = false;
  snapshot_holder_.PublishSnapshot(std::make_shared<ReplicaSnapshot>(replica_snapshot));
  EXPECT_FALSE(client_.ReceiveFrame()->has_log_end());
  EXPECT_EQ(send_query(3).code(), internal::SUB_REPLY_CODE_POSITION_UNAVAILABLE);
}

TEST_F(QueryServerTest, EveryRouterLearnsTheLastOfManyLogEnds) {
  std::deque<TestClient> clients;
  while (clients.size() < 30) clients.emplace_back(server_->GetPort());
  ReplicaSnapshot replica_snapshot = *snapshot_holder_.GetSnapshot();
  TestLog log;
  for (int count = 0; count < 20; ++count) {
    log.AppendEntry({});
    replica_snapshot.log.history = log.GetHistory();
    snapshot_holder_.PublishSnapshot(std::make_shared<ReplicaSnapshot>(replica_snapshot));
    std::this_thread::sleep_for(1ms);
  }
  for (TestClient& client : clients) {
    uint64_t position = 0;
    while (position < 20) position = client.ReceiveFrame().value().log_end().position();
    EXPECT_EQ(position, 20);
  }
}

TEST_F(QueryServerTest, RouterPinsAPositionUntilItsNextFrameOrItsDisconnection) {
  const auto pin_position = [](TestClient& client, std::optional<uint64_t> position) {
    internal::RequestFrame frame;
    if (position) frame.set_oldest_pinned_log_position(*position);
    client.SendFrame(frame);
    ASSERT_TRUE(client.ReceiveFrame());
  };
  pin_position(client_, 4);
  {
    TestClient other_client(server_->GetPort());
    pin_position(other_client, 6);
    EXPECT_EQ(snapshot_holder_.FindOldestPinnedPosition(), 4);
    pin_position(client_, std::nullopt);
    EXPECT_EQ(snapshot_holder_.FindOldestPinnedPosition(), 6);
  }
  EXPECT_TRUE(
      WaitUntil([&] { return snapshot_holder_.FindOldestPinnedPosition() == kNoPinnedPosition; }));
}

TEST_F(QueryServerTest, RefusesInvalidQueries) {
  using Query = internal::SubQuery;
  const std::vector<std::function<void(Query&)>> mutations = {
      [](Query& query) { query.clear_shards(); },
      [](Query& query) { query.add_shards(1); },
      [](Query& query) { query.add_shards(4'000'000'000); },
      [](Query& query) { query.add_vector(1); },
      [](Query& query) { query.set_vector(0, INFINITY); },
      [](Query& query) { query.set_limit(0); },
      [](Query& query) { query.set_limit(index::kMaxK + 1); },
      [](Query& query) { query.set_minimum_score(NAN); },
      [](Query& query) {
        for (const uint64_t id : {2, 1}) query.add_exclude_ids(id);
      }};
  for (size_t i = 0; i < mutations.size(); ++i) {
    Query query = version_.MakeQuery(i, {1, 0});
    mutations[i](query);
    EXPECT_EQ(client_.SendQuery(query).code(), internal::SUB_REPLY_CODE_INVALID) << i;
  }
}

TEST_F(QueryServerTest, MalformedQueryFailsNoOtherOfItsBatch) {
  const std::vector<internal::SubQuery> queries = MakeQueries(3, 10);
  internal::RequestFrame frame = MakeBatch(0, queries);
  frame.set_queries(0, "\xff");
  frame.mutable_limits()->RemoveLast();
  client_.SendFrame(frame);
  const auto replies = client_.ReceiveReplies(3);
  version_.ExpectCorrectReply(queries[1], replies.at(1));
  for (const int index : {0, 2})
    EXPECT_EQ(replies.at(index).code(), internal::SUB_REPLY_CODE_INVALID);
}

TEST_F(QueryServerTest, LooksUpItems) {
  internal::SubQuery query = version_.MakeQuery(1, {0, 1}, 0);
  query.clear_vector();
  query.set_lookup_id(version_.GetItem(1, 5).id);
  EXPECT_THAT(client_.SendQuery(query).item_vector(),
              testing::ElementsAreArray(version_.GetItem(1, 5).vector));
  const uint64_t blocked_id = version_.GetItem(1, 5).id;
  snapshot_holder_.PublishSnapshot(version_.MakeSnapshot({0, 1}, {blocked_id}));
  for (const uint64_t id : {version_.GetItem(3, 0).id, blocked_id}) {
    query.set_lookup_id(id);
    const internal::SubReply reply = client_.SendQuery(query);
    EXPECT_EQ(reply.code(), internal::SUB_REPLY_CODE_OK);
    EXPECT_TRUE(reply.item_vector().empty());
  }
}

TEST_F(QueryServerTest, CancelledQueryGetsNoReply) {
  internal::RequestFrame frame = MakeBatch(1, {version_.MakeQuery(1, {0})});
  frame.add_cancelled_request_ids(1);
  client_.SendFrame(frame);
  ASSERT_TRUE(WaitUntil([&] { return statistics_.GetTotals().finished_count == 1; }));
  client_.SendFrame(MakeBatch(2, {version_.MakeQuery(2, {0})}));
  EXPECT_THAT(client_.ReceiveReplies(1), ElementsAre(testing::Key(2)));
  EXPECT_EQ(statistics_.GetTotals().answered_count, 1);
}

TEST_F(QueryServerTest, PingsExchangeTableNumbers) {
  internal::RequestFrame frame;
  frame.set_table_number(9);
  frame.set_peer_address("router:1");
  client_.SendFrame(frame);
  EXPECT_EQ(client_.ReceiveFrame()->table_number(), 7);
  EXPECT_EQ(newer_table_number_, 9);
}

TEST_F(QueryServerTest, PingThatNamesAManifestCountsAsItsUse) {
  const std::shared_ptr<const LoadedVersion> version =
      snapshot_holder_.GetSnapshot()->versions[0].loaded;
  version->last_use_time = TimePoint();
  for (const std::string& digest : {std::string(), version->digest}) {
    internal::RequestFrame frame;
    frame.set_requested_manifest_digest(digest);
    client_.SendFrame(frame);
    ASSERT_TRUE(client_.ReceiveFrame());
    EXPECT_EQ(version->last_use_time.load() == TimePoint(), digest.empty());
  }
}

TEST_F(QueryServerTest, MalformedFramesCloseOnlyTheirConnection) {
  internal::RequestFrame crowded_frame;
  for (size_t i = 0; i <= QueryLoop::kMaxFrameQueryCount; ++i) crowded_frame.add_queries();
  std::string crowded_bytes;
  ASSERT_OK(frames::AppendFrame(crowded_frame, kMaxFrameBytes, crowded_bytes));
  TestClient stalled_client(server_->GetPort());
  stalled_client.SendBytes("\x10");
  for (const std::string& bytes :
       {std::string("\2\0\0\0\xff\xff", 6), std::string("\xff\xff\xff\xff"), crowded_bytes}) {
    TestClient client(server_->GetPort());
    client.SendBytes(bytes);
    EXPECT_FALSE(client.ReceiveFrame());
  }
  EXPECT_EQ(client_.SendQuery(version_.MakeQuery(1, {0})).code(), internal::SUB_REPLY_CODE_OK);
}

TEST_F(QueryServerTest, ClosedConnectionReleasesItsPins) {
  const std::weak_ptr<const ReplicaSnapshot> pinned_snapshot = snapshot_holder_.GetSnapshot();
  TestClient(server_->GetPort()).SendFrame(MakeBatch(1, MakeQueries(500, 2000)));
  ASSERT_TRUE(WaitUntil([&] { return statistics_.GetTotals().received_count == 500; }));
  snapshot_holder_.PublishSnapshot(std::make_shared<ReplicaSnapshot>());
  EXPECT_TRUE(WaitUntil([&] { return pinned_snapshot.expired(); }));
}

TEST_F(QueryServerTest, DelayedReplyBlocksNoOther) {
  internal::FaultSettings settings;
  settings.set_delay_probability(1);
  settings.set_delay_ms(3'600'000);
  ASSERT_OK(faults_.ApplySettings(settings, Clock::now()));
  client_.SendFrame(MakeBatch(1, {version_.MakeQuery(1, {3})}));
  client_.SendFrame({});
  EXPECT_TRUE(client_.ReceiveFrame()->replies().empty());
  settings.set_delay_ms(1);
  ASSERT_OK(faults_.ApplySettings(settings, Clock::now()));
  const internal::SubQuery query = version_.MakeQuery(2, {0});
  version_.ExpectCorrectReply(query, client_.SendQuery(query));
}

TEST_F(QueryServerTest, DrainAnnouncesItselfAndKeepsAnswering) {
  client_.SendFrame({});
  EXPECT_FALSE(client_.ReceiveFrame()->stopping());
  server_->AnnounceStopping();
  server_->DrainQueries(30s);
  EXPECT_TRUE(client_.ReceiveFrame()->stopping());
  EXPECT_EQ(client_.SendQuery(version_.MakeQuery(1, {0})).code(), internal::SUB_REPLY_CODE_OK);
}

}  // namespace
}  // namespace lockstep::node
