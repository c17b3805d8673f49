// Tests the etcd client and the membership against a real etcd server.

#include "cluster/membership/member.h"

#include <csignal>

#include "cluster/etcd/etcd_client.h"
#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"
#include "cluster/peer_service.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"
#include "net/grpc.h"
#include "store/store.h"
#include "tools/launcher/child_process.h"
#include "tools/launcher/port_reservation.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

internal::RoutingTable MakeTable(uint64_t epoch) {
  internal::RoutingTable table;
  table.set_cluster_id("cluster");
  table.set_cluster_name("default");
  table.set_epoch(epoch);
  table.set_number(epoch);
  return table;
}

std::unique_ptr<launcher::ChildProcess> StartEtcdProcess(
    const std::filesystem::path& data_directory, uint16_t port) {
  const std::string client_url = fmt::format("http://127.0.0.1:{}", port);
  const std::string peer_url = fmt::format("http://127.0.0.1:{}", port + 1);
  return *launcher::ChildProcess::Start(
      {ETCD_BINARY, "--data-dir", data_directory, "--listen-client-urls", client_url,
       "--advertise-client-urls", client_url, "--listen-peer-urls", peer_url,
       "--initial-advertise-peer-urls", peer_url, "--initial-cluster", "default=" + peer_url},
      data_directory.string() + ".log");
}

class MemberTest : public testing::Test {
 protected:
  void SetUp() override { StartEtcd("etcd"); }

  void StartEtcd(const char* data_directory_name) {
    etcd_process_.reset();
    etcd_process_ = StartEtcdProcess(directory_.GetPath() / data_directory_name, port_);
    ASSERT_TRUE(WaitUntil([&] { return etcd_.ListPrefix(kKeyPrefix).ok(); }));
  }

  std::unique_ptr<Member> StartRouter(bool is_server = false) {
    return *Member::Start(
        {.server = {.name = "a",
                    .data_directory = directory_.GetPath() / "router",
                    .etcd_endpoints = {address_}},
         .is_router = true,
         .on_table = [this](const TablePointer& table) { delivered_epoch_ = table->epoch(); },
         .is_server = is_server});
  }

  void WriteTable(uint64_t epoch) {
    const EtcdEntry entry{kTableKey, MakeTable(epoch).SerializeAsString()};
    ASSERT_TRUE(WaitUntil([&] { return etcd_.PutIf({}, entry).ok(); }));
  }

  // Returns the lease of the router's key once that holds `report`, or 0 after a timeout.
  int64_t WaitForReport(const std::string& report) {
    int64_t lease_id = 0;
    WaitUntil([&] {
      for (const auto& entry : etcd_.ListPrefix(kRouterKeyPrefix).value_or(EtcdListing()).entries) {
        if (entry.value == report) lease_id = entry.lease_id;
      }
      return lease_id != 0;
    });
    return lease_id;
  }

  bool WaitForEpoch(uint64_t epoch) const {
    return WaitUntil([&] { return delivered_epoch_ == epoch; });
  }

  TemporaryDirectory directory_;
  launcher::PortReservation ports_;
  uint16_t port_ = *ports_.ReserveAnyBlock();
  std::string address_ = FormatAddress({.port = port_});
  std::unique_ptr<launcher::ChildProcess> etcd_process_;
  EtcdClient etcd_{{address_}, {}};
  std::atomic<uint64_t> delivered_epoch_ = 0;
};

TEST_F(MemberTest, ConditionalWritesAndLeasesFollowTheContract) {
  const absl::StatusOr<int64_t> revision = etcd_.PutIf({{"key", 0}}, {"key", "first"});
  ASSERT_OK(revision);
  EXPECT_TRUE(absl::IsFailedPrecondition(etcd_.PutIf({{"key", 0}}, {"key", "other"}).status()));

  const int64_t lease_id = *etcd_.GrantLease(60s);
  const EtcdEntry entry{.key = "key", .value = "second", .lease_id = lease_id};
  EXPECT_OK(etcd_.PutIf({{"key", *revision}}, entry));
  EXPECT_OK(etcd_.RenewLease(lease_id));
  EXPECT_OK(etcd_.RevokeLease(lease_id));
  EXPECT_THAT(etcd_.ListPrefix("key")->entries, testing::IsEmpty());
  EXPECT_TRUE(absl::IsNotFound(etcd_.RenewLease(lease_id)));
  EXPECT_TRUE(absl::IsNotFound(etcd_.PutIf({}, entry).status()));
  EXPECT_OK(etcd_.RevokeLease(lease_id));
}

TEST_F(MemberTest, RepairsOfTheSavedTableAreRoutableOnlyWithoutEtcd) {
  internal::RoutingTable table = MakeTable(1);
  internal::NodeEntry& node = *table.add_nodes();
  node.add_assignments()->set_repair(true);
  node.add_assignments();
  ASSERT_OK(etcd_.PutIf({}, {kTableKey, table.SerializeAsString()}));
  EXPECT_FALSE(StartRouter()->GetTable()->nodes(0).assignments(0).routable());
  etcd_process_.reset();
  const TablePointer saved_table = StartRouter()->GetTable();
  EXPECT_TRUE(saved_table->nodes(0).assignments(0).routable());
  EXPECT_FALSE(saved_table->nodes(0).assignments(1).routable());
}

// Two unrelated etcd servers stand for two members, so that a value shows which one was read.
class EtcdPriorityTest : public MemberTest {
 protected:
  void SetUp() override {
    MemberTest::SetUp();
    const uint16_t other_port = *ports_.ReserveAnyBlock();
    addresses_ = {address_, FormatAddress({.port = other_port})};
    other_process_ = StartEtcdProcess(directory_.GetPath() / "other", other_port);
    for (const std::string& address : addresses_) {
      EtcdClient etcd({address}, {});
      ASSERT_TRUE(WaitUntil([&] { return etcd.PutIf({}, {"address", address}).ok(); }));
    }
  }

  std::vector<std::string> addresses_;
  std::unique_ptr<launcher::ChildProcess> other_process_;
};

TEST_F(EtcdPriorityTest, PrioritiesUseDifferentMembersInAnyOrderOfEndpoints) {
  const auto read_address = [&](EtcdPriority priority) {
    return EtcdClient(addresses_, {}, priority).ListPrefix("address")->entries.at(0).value;
  };
  for (int round = 0; round < 10; ++round) {
    std::ranges::reverse(addresses_);
    EXPECT_EQ(read_address(EtcdPriority::kHigh), std::ranges::min(addresses_));
    EXPECT_EQ(read_address(EtcdPriority::kLow), std::ranges::max(addresses_));
  }
}

TEST_F(EtcdPriorityTest, WatchFailsOverAndReturnsToThePreferredMember) {
  EtcdClient etcd(addresses_, {},
                  address_ < addresses_[1] ? EtcdPriority::kHigh : EtcdPriority::kLow);
  std::atomic<int> listed_index = -1;
  etcd_process_->SendSignal(SIGSTOP);
  const std::jthread watcher([&](const std::stop_token& stop_token) {
    const auto on_listing = [&](const EtcdListing& listing) {
      listed_index = listing.entries.at(0).value == address_ ? 0 : 1;
    };
    etcd.WatchPrefix("address", stop_token, on_listing, [](const EtcdEntry&) {});
  });
  ASSERT_TRUE(WaitUntil([&] { return listed_index == 1; }));
  etcd_process_->SendSignal(SIGCONT);
  EXPECT_TRUE(WaitUntil([&] { return listed_index == 0; }));
}

TEST_F(MemberTest, RestartsFromTheSavedTableWithoutEtcd) {
  std::unique_ptr<Member> member = StartRouter();
  WriteTable(3);
  ASSERT_TRUE(WaitForEpoch(3));
  member.reset();
  etcd_process_.reset();
  EXPECT_EQ(StartRouter()->GetTable()->epoch(), 3U);
}

TEST_F(MemberTest, PrefersEtcdToAnOldSavedTable) {
  WriteTable(1);
  StartRouter();
  WriteTable(2);
  EXPECT_EQ(StartRouter()->GetTable()->epoch(), 2U);
}

TEST_F(MemberTest, RegistersAgainAfterARevocationAndLeavesOnDestruction) {
  std::unique_ptr<Member> member = StartRouter();
  member->PublishReport(kRouterKeyPrefix, "report");
  const int64_t lease_id = WaitForReport("report");
  const auto has_lease = [&] { return member->HasHeldLeaseSince(Clock::now()); };
  EXPECT_TRUE(WaitUntil(has_lease));
  const TimePoint revocation_time = Clock::now();
  ASSERT_OK(etcd_.RevokeLease(lease_id));
  EXPECT_THAT(WaitForReport("report"), testing::Not(testing::AnyOf(0, lease_id)));
  EXPECT_TRUE(WaitUntil(has_lease));
  EXPECT_FALSE(member->HasHeldLeaseSince(revocation_time));
  member.reset();
  EXPECT_THAT(etcd_.ListPrefix(kRouterKeyPrefix)->entries, testing::IsEmpty());
}

TEST_F(MemberTest, RouterRegistersOnlyWithTheCurrentVisiblePoint) {
  const auto write_point = [&](uint64_t position) {
    internal::LogPoint point;
    point.set_position(position);
    const EtcdEntry entry{kVisiblePointKey, point.SerializeAsString()};
    ASSERT_TRUE(WaitUntil([&] { return etcd_.PutIf({}, entry).ok(); }));
  };
  write_point(5);
  std::atomic<uint64_t> adopted_position = 0;
  std::atomic<int> call_count = 0;
  const auto adopt_point = [&](const internal::LogPoint& point) {
    if (call_count++ == 0) return false;
    adopted_position = point.position();
    // The key changes between each of the router's reads and its registration.
    write_point(point.position() + 1);
    return true;
  };
  const std::unique_ptr<Member> member =
      *Member::Start({.server = {.name = "a",
                                 .data_directory = directory_.GetPath() / "router",
                                 .etcd_endpoints = {address_}},
                      .is_router = true,
                      .on_table = [](const TablePointer& /*table*/) {},
                      .adopt_visible_point = adopt_point});
  member->PublishReport(kRouterKeyPrefix, "report");
  ASSERT_NE(WaitForReport("report"), 0);
  EXPECT_GE(adopted_position, 6U);
  EXPECT_THAT(etcd_.ListPrefix(kJoiningRouterKeyPrefix)->entries, testing::SizeIs(1));
}

TEST_F(MemberTest, KeepsItsEpochWhenEtcdReturnsEmpty) {
  WriteTable(5);
  const std::unique_ptr<Member> member = StartRouter();
  member->PublishReport(kRouterKeyPrefix, "report");
  ASSERT_NE(WaitForReport("report"), 0);
  StartEtcd("empty");
  WriteTable(2);
  ASSERT_NE(WaitForReport("report"), 0);
  EXPECT_EQ(delivered_epoch_, 5U);
  WriteTable(6);
  EXPECT_TRUE(WaitForEpoch(6));
}

TEST_F(MemberTest, FollowsTheCopyUnlessItIsEmpty) {
  const auto write_copy = [&](uint64_t epoch) {
    ASSERT_OK(etcd_.PutIf({}, {kTableCopyKey, EncodeTable(MakeTable(epoch)).copy}));
  };
  write_copy(1);
  const std::unique_ptr<Member> member = StartRouter(/*is_server=*/true);
  ASSERT_TRUE(WaitForEpoch(1));
  // The higher epoch of the table key would supersede the copy's.
  WriteTable(4);
  write_copy(2);
  ASSERT_TRUE(WaitForEpoch(2));
  write_copy(3);
  ASSERT_TRUE(WaitForEpoch(3));

  ASSERT_OK(etcd_.PutIf({}, {kTableCopyKey, ""}));
  WriteTable(7);
  EXPECT_TRUE(WaitForEpoch(7));
}

TEST_F(MemberTest, CatchesUpFromAPeerWhileEtcdIsPaused) {
  const std::unique_ptr<Member> member = StartRouter();
  etcd_process_->SendSignal(SIGSTOP);
  const std::unique_ptr<store::Store> store = *store::OpenStore(directory_.GetPath() / "store");
  const BlobCache cache(directory_.GetPath() / "cache", *store, {});
  PeerService service([] { return std::make_shared<internal::RoutingTable>(MakeTable(7)); }, cache);
  const GrpcServer peer = *StartGrpcServer(
      {}, {}, Audience::kCluster, [&](auto& builder) { builder.RegisterService(&service); });
  member->CatchUpFromPeer(FormatAddress({.port = peer.port}));
  EXPECT_TRUE(WaitForEpoch(7));

  etcd_process_->SendSignal(SIGCONT);
  WriteTable(8);
  EXPECT_TRUE(WaitForEpoch(8));
}

}  // namespace
}  // namespace lockstep::cluster
