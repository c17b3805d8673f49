// Servers and a router with all their threads, in one process. There is no etcd: each starts from a
// saved table, and fetches newer ones from its peers.

#include "server/server.h"

#include <latch>

#include "client/search_client.h"
#include "cluster/membership/table_file.h"
#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"
#include "node/testing/test_version.h"
#include "tools/launcher/port_reservation.h"

namespace lockstep::server {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kThreadCount = 2;
constexpr uint32_t kServerCount = 3;
// Offsets from a process's first port.
constexpr uint16_t kPeerPortOffset = 1;
constexpr uint16_t kQueryPortOffset = 2;

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    // The last two are the router's and the absent etcd's.
    for (size_t index = 0; index < kServerCount + 2; ++index) {
      first_ports_.push_back(ports_.ReserveAnyBlock().value());
    }
    const auto store = store::OpenStore(GetStoreUri()).value();
    EXPECT_OK(store->CreateIfAbsent());
    EditActive(table_) = version_.PublishTo(*store);
    EditActive(table_).set_space("a");
    EditActive(table_).set_dimension(version_.manifest.dimension());
    table_.set_cluster_name(ServerOptions().cluster_name);
    table_.set_number(1);
    table_.set_epoch(1);
  }

  std::string GetStoreUri() const { return directory_.GetPath() / "store"; }
  std::string GetAddress(size_t index, uint16_t port_offset = 0) const {
    return FormatAddress({.port = static_cast<uint16_t>(first_ports_[index] + port_offset)});
  }

  // Server s holds `shard_count` consecutive shards from shard s on.
  void AssignShards(uint32_t shard_count) {
    for (uint32_t index = 0; index < kServerCount; ++index) {
      internal::NodeEntry& node = *table_.add_nodes();
      node.set_name(std::to_string(index));
      node.set_query_address(GetAddress(index, kQueryPortOffset));
      node.set_grpc_address(GetAddress(index, kPeerPortOffset));
      for (uint32_t offset = 0; offset < shard_count; ++offset) {
        internal::Assignment& assignment = *node.add_assignments();
        assignment.set_segment_digest(GetActive(table_).segments((index + offset) % 3).digest());
        assignment.set_routable(true);
      }
    }
  }

  // The process after the servers is a router.
  void StartProcess(size_t index) {
    const ServerOptions options = {.name = std::to_string(index),
                                   .data_directory = directory_.GetPath() / std::to_string(index),
                                   .store_uri = GetStoreUri(),
                                   .etcd_endpoints = {GetAddress(kServerCount + 1)},
                                   .advertise_host = "127.0.0.1",
                                   .grpc_port = first_ports_[index]};
    ASSERT_OK(CreateDirectories(options.data_directory));
    ASSERT_OK(cluster::SaveTable(options.data_directory, table_));
    processes_[index] = std::jthread([=](const std::stop_token& stop_token) {
      const uint16_t peer_port = options.grpc_port + kPeerPortOffset;
      const router::RouterOptions router = {.thread_count = kThreadCount, .drain_delay = {}};
      const node::NodeOptions node = {
          .query_port = static_cast<uint16_t>(options.grpc_port + kQueryPortOffset),
          .index_memory_limit_bytes = 1 << 30,
          .thread_count = kThreadCount};
      EXPECT_OK(index < kServerCount ? RunServer(options, peer_port, router, node, stop_token)
                                     : RunRouter(options, peer_port, router, stop_token));
    });
  }

  v1::SearchRequest MakeRequest(const internal::SubQuery& query) const {
    v1::SearchRequest request;
    request.set_k(query.limit());
    request.set_timeout_ms(60'000);
    auto& vector = *request.add_vectors();
    vector.set_space("a");
    *vector.mutable_values() = query.vector();
    return request;
  }

  void WaitForEpoch(size_t index, uint64_t epoch) const {
    client::SearchClient client({.router_addresses = {GetAddress(index)}});
    for (const TimePoint deadline = Clock::now() + 60s; Clock::now() < deadline;) {
      const auto response = client.Search(MakeRequest(version_.MakeQuery(1, {})));
      if (response.ok() && response->epoch() == epoch) return;
      std::this_thread::sleep_for(10ms);
    }
    FAIL() << "process " << index << " gave no answer at epoch " << epoch;
  }

  // Sends all queries at once, runs `during_load`, and compares each answer with a brute force.
  void CheckConcurrentAnswers(
      const std::vector<std::string>& addresses,
      const std::function<void()>& during_load = [] {}) const {
    constexpr size_t kQueryCount = 500;
    std::vector<absl::StatusOr<v1::SearchResponse>> responses(kQueryCount);
    std::latch remaining_count(kQueryCount);
    client::SearchClient client({.router_addresses = addresses});
    for (size_t index = 0; index < kQueryCount; ++index) {
      client.StartSearch(MakeRequest(version_.MakeQuery(index, {})), [&, index](auto reply) {
        responses[index] = std::move(reply.response);
        remaining_count.count_down();
      });
    }
    during_load();
    remaining_count.wait();
    for (size_t index = 0; index < kQueryCount; ++index) {
      ASSERT_OK(responses[index]);
      const internal::SubQuery query = version_.MakeQuery(index, {0, 1, 2});
      internal::SubReply reply;
      reply.set_code(internal::SUB_REPLY_CODE_OK);
      reply.set_truncated(true);
      *reply.mutable_ids() = responses[index]->ids();
      *reply.mutable_scores() = responses[index]->scores();
      version_.ExpectCorrectReply(query, reply);
    }
  }

  const TemporaryDirectory directory_;
  node::TestVersion version_{"a", {200, 300, 100}};
  internal::RoutingTable table_;
  launcher::PortReservation ports_;
  std::vector<uint16_t> first_ports_;
  std::array<std::jthread, kServerCount + 1> processes_;
};

TEST_F(ServerTest, AnswersFromLocalAndRemoteShardsWhileAServerStops) {
  AssignShards(2);
  for (size_t index = 0; index <= kServerCount; ++index) StartProcess(index);
  for (size_t index = 0; index <= kServerCount; ++index) WaitForEpoch(index, 1);
  CheckConcurrentAnswers({GetAddress(0)});
  CheckConcurrentAnswers({GetAddress(kServerCount)});
  CheckConcurrentAnswers({GetAddress(0), GetAddress(1)}, [&] { processes_[1] = {}; });
}

TEST_F(ServerTest, ServerWithEveryShardNeedsNoPeerButLearnsTheirTable) {
  AssignShards(3);
  StartProcess(0);
  WaitForEpoch(0, 1);
  CheckConcurrentAnswers({GetAddress(0)});
  table_.set_number(2);
  table_.set_epoch(2);
  StartProcess(1);
  WaitForEpoch(0, 2);
}

TEST_F(ServerTest, ServerWithAnOldDiskGivesNoAnswerBeforeItHasItsPeersTable) {
  AssignShards(3);
  table_.set_number(2);
  table_.set_epoch(2);
  StartProcess(1);
  WaitForEpoch(1, 2);
  table_.set_number(1);
  table_.set_epoch(1);
  StartProcess(0);
  client::SearchClient client({.router_addresses = {GetAddress(0)}});
  absl::StatusOr<v1::SearchResponse> response;
  for (const TimePoint deadline = Clock::now() + 60s; !response.ok() && Clock::now() < deadline;) {
    response = client.Search(MakeRequest(version_.MakeQuery(1, {})));
  }
  ASSERT_OK(response);
  EXPECT_EQ(response->epoch(), 2);
}

// A client would not retry FAILED_PRECONDITION on a server that has the space.
TEST_F(ServerTest, ServerWithoutPeersDoesNotDenyASpace) {
  AssignShards(3);
  StartProcess(0);
  WaitForEpoch(0, 1);
  v1::SearchRequest request = MakeRequest(version_.MakeQuery(1, {}));
  request.mutable_vectors(0)->set_space("b");
  request.set_timeout_ms(1000);
  EXPECT_THAT(client::SearchClient({.router_addresses = {GetAddress(0)}})
                  .Search(request)
                  .status()
                  .message(),
              testing::HasSubstr("cannot confirm"));
}

}  // namespace
}  // namespace lockstep::server
