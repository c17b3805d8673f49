#include "controller/leader/table_recovery.h"

#include "cluster/lost_commands.h"
#include "common/testing/assertions.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

using internal::RoutingTable;
using testing::HasSubstr;

constexpr TimePoint kStartTime;
constexpr TimePoint kOverdueTime = kStartTime + TableRecovery::kPeerTimeout;

// Its nodes are a, b and c, and their addresses are their names.
RoutingTable MakeTable(uint64_t epoch, uint64_t command_count, uint64_t write_count,
                       const std::string& cluster_id = "cluster") {
  RoutingTable table;
  table.set_cluster_id(cluster_id);
  table.set_epoch(epoch);
  table.set_number((epoch * kTableNumbersPerEpoch) + write_count);
  table.mutable_controller()->set_command_count(command_count);
  for (const char* name : {"a", "b", "c"}) {
    internal::NodeEntry& node = *table.add_nodes();
    node.set_name(name);
    node.set_grpc_address(name);
  }
  return table;
}

TableRecovery StartRecovery(const RoutingTable& etcd_table) {
  return {std::make_shared<const RoutingTable>(etcd_table), kStartTime};
}

StoredTable MakeStoredTable(const RoutingTable& table) {
  return {table.cluster_id(), absl::OkStatus(), table, table.number()};
}

RoutingTable GetRecoveredTable(const TableRecovery& recovery) {
  return recovery.MakeRecoveredTable().value_or(RoutingTable());
}

TEST(TableRecoveryTest, AnOrdinaryElectionWaitsOnlyForTheStoreAndOneNode) {
  TableRecovery recovery = StartRecovery(MakeTable(2, 5, 20));
  EXPECT_THAT(recovery.DescribeWait({}, kStartTime), HasSubstr("store"));
  recovery.RecordStoredTable(MakeStoredTable(MakeTable(2, 5, 10)));
  recovery.RecordPeerTable("router", MakeTable(2, 5, 20));
  EXPECT_THAT(recovery.DescribeWait({}, kOverdueTime), HasSubstr("nodes a, b, c"));
  recovery.RecordPeerTable("b", MakeTable(2, 5, 20));
  EXPECT_EQ(recovery.DescribeWait({}, kStartTime), "");
  EXPECT_FALSE(recovery.MakeRecoveredTable());
}

TEST(TableRecoveryTest, TheFirstNodeAfterAnOutageOfAllDoesNotDecideAlone) {
  TableRecovery recovery = StartRecovery(MakeTable(2, 5, 20));
  recovery.RecordStoredTable(MakeStoredTable(MakeTable(2, 5, 10)));
  recovery.ChoosePeers({}, kStartTime, 0);
  recovery.ChoosePeers({}, kOverdueTime, 0);
  recovery.RecordPeerTable("a", MakeTable(2, 5, 20));
  EXPECT_THAT(recovery.DescribeWait({}, kOverdueTime), HasSubstr("nodes b, c"));
  EXPECT_EQ(recovery.DescribeWait({}, kOverdueTime + TableRecovery::kPeerTimeout), "");
}

TEST(TableRecoveryTest, WaitsForANodeIfTheTableListsAllAsMissing) {
  RoutingTable table = MakeTable(2, 5, 20);
  for (internal::NodeEntry& node : *table.mutable_nodes()) node.set_suspect(true);
  TableRecovery recovery = StartRecovery(table);
  recovery.RecordStoredTable(MakeStoredTable(MakeTable(2, 5, 10)));
  EXPECT_THAT(recovery.DescribeWait({}, kOverdueTime), HasSubstr("nodes a, b, c"));
  recovery.RecordPeerTable("b", table);
  EXPECT_EQ(recovery.DescribeWait({}, kOverdueTime), "");
}

TEST(TableRecoveryTest, CommandsOutrankAHigherNumber) {
  RoutingTable stale = MakeTable(2, 5, 50'000);
  stale.mutable_controller()->set_blocklist_sequence(3);
  const StoredTable stored = MakeStoredTable(MakeTable(2, 6, 10));
  EXPECT_TRUE(IsStoreAhead(stored, stale));
  TableRecovery recovery = StartRecovery(stale);
  recovery.RecordStoredTable(stored);
  const RoutingTable table = GetRecoveredTable(recovery);
  EXPECT_EQ(table.controller().command_count(), 6);
  EXPECT_EQ(table.controller().blocklist_sequence(), 3);
  EXPECT_GT(table.number(), stale.number());
}

TEST(TableRecoveryTest, KeepsTheDrainsOfBothHistories) {
  const auto add_drain = [](RoutingTable table, int node) {
    table.mutable_nodes(node)->set_draining(true);
    table.mutable_controller()->add_command_hashes(node + 1);
    cluster::RecordDrainCommand(table.nodes(node).name(), true, node, *table.mutable_controller());
    return table;
  };
  for (const uint64_t lost_epoch : {1, 2, 3}) {
    TableRecovery recovery = StartRecovery(add_drain(MakeTable(2, 6, 10), 1));
    recovery.RecordPeerTable("a", add_drain(MakeTable(lost_epoch, 6, 50), 0));
    const RoutingTable table = GetRecoveredTable(recovery);
    ASSERT_EQ(table.nodes_size(), 3);
    EXPECT_TRUE(table.nodes(0).draining() && table.nodes(1).draining());
    EXPECT_EQ(table.controller().command_count(), 7);
  }
}

TEST(TableRecoveryTest, WaitsABoundedTimeForTheListedNodesAfterALoss) {
  const auto report = std::make_shared<internal::NodeReport>();
  report->set_cluster_id("cluster");
  report->set_grpc_address("a");
  const Reports reports{.nodes = {{"a", report}}};
  TableRecovery recovery = StartRecovery({});
  recovery.RecordPeerTable("a", MakeTable(2, 5, 10));
  recovery.RecordStoredTable(MakeStoredTable(MakeTable(1, 1, 0)));
  EXPECT_THAT(recovery.ChoosePeers(reports, kStartTime, 0), testing::IsSupersetOf({"b", "c"}));
  EXPECT_THAT(recovery.DescribeWait(reports, kStartTime), HasSubstr("nodes b, c"));
  EXPECT_EQ(recovery.DescribeWait(reports, kOverdueTime), "");
  recovery.RecordPeerTable("b", MakeTable(2, 7, 12));
  recovery.RecordPeerTable("c", {});
  EXPECT_EQ(recovery.DescribeWait(reports, kStartTime), "");
  EXPECT_EQ(GetRecoveredTable(recovery).controller().command_count(), 7);
}

TEST(TableRecoveryTest, NeedsHalfOfTheNodesWhileTheStoreFails) {
  TableRecovery recovery = StartRecovery(MakeTable(2, 5, 10));
  recovery.RecordStoredTable({.cluster_id = "cluster", .status = absl::AbortedError("outage")});
  recovery.RecordPeerTable("a", MakeTable(2, 5, 10));
  EXPECT_THAT(recovery.DescribeWait({}, kOverdueTime), HasSubstr("outage"));
  recovery.RecordPeerTable("b", MakeTable(2, 5, 10));
  EXPECT_EQ(recovery.DescribeWait({}, kOverdueTime), "");
}

TEST(TableRecoveryTest, SkipsTheEpochOfACorruptRecord) {
  TableRecovery recovery = StartRecovery(MakeTable(2, 5, 10));
  recovery.RecordStoredTable({.cluster_id = "cluster",
                              .status = absl::DataLossError("corrupt"),
                              .min_table_number = 4 * kTableNumbersPerEpoch});
  EXPECT_EQ(GetRecoveredTable(recovery).epoch(), 5);
}

TEST(TableRecoveryTest, SkipsEpochsOnlyIfNoProcessHasTheStoredOne) {
  TableRecovery recovery = StartRecovery(MakeTable(1, 1, 10));
  recovery.RecordStoredTable(MakeStoredTable(MakeTable(2, 5, 10)));
  recovery.RecordPeerTable("a", {});
  recovery.RecordPeerTable("b", MakeTable(1, 1, 10));
  EXPECT_EQ(GetRecoveredTable(recovery).epoch(), 2 + TableRecovery::kSkippedEpochCount);
  recovery.RecordPeerTable("c", {});
  EXPECT_EQ(GetRecoveredTable(recovery).epoch(), 2 + TableRecovery::kSkippedEpochCount);
  recovery.RecordPeerTable("router", MakeTable(2, 4, 5));
  EXPECT_EQ(GetRecoveredTable(recovery).epoch(), 2);
}

TEST(TableRecoveryTest, SkipsEpochsIfEmptyNodesHaveNotReadTheRestoredEtcd) {
  for (const RoutingTable& peer_table : {RoutingTable(), MakeTable(0, 0, 3, "temporary")}) {
    const RoutingTable table = MakeTable(2, 5, 10);
    TableRecovery recovery = StartRecovery(table);
    recovery.RecordStoredTable(MakeStoredTable(table));
    recovery.RecordPeerTable("a", peer_table);
    EXPECT_THAT(recovery.DescribeWait({}, kStartTime), HasSubstr("nodes b, c"));
    EXPECT_EQ(GetRecoveredTable(recovery).epoch(), 2 + TableRecovery::kSkippedEpochCount);
    recovery.RecordPeerTable("b", table);
    EXPECT_FALSE(recovery.MakeRecoveredTable());
  }
}

TEST(TableRecoveryTest, ATableWithASkippedEpochWinsUntilTheNextActivation) {
  constexpr uint64_t kSkip = TableRecovery::kSkippedEpochCount;
  for (const uint64_t activation_epoch : {uint64_t{2}, 2 + kSkip}) {
    RoutingTable table = MakeTable(2 + kSkip, 5, 10);
    table.mutable_controller()->add_history()->set_epoch(activation_epoch);
    TableRecovery recovery = StartRecovery(table);
    recovery.RecordStoredTable(MakeStoredTable(table));
    recovery.RecordPeerTable("a", table);
    recovery.RecordPeerTable("b", MakeTable(3, 6, 10));
    EXPECT_EQ(GetRecoveredTable(recovery).epoch(), activation_epoch == 2 ? 3 + kSkip : 0);
  }
}

TEST(TableRecoveryTest, TheClusterOfMostProcessesReplacesOneWithoutAnEpoch) {
  RoutingTable temporary = MakeTable(0, 9, 9, "temporary");
  temporary.mutable_nodes(1)->set_draining(true);
  TableRecovery recovery = StartRecovery(temporary);
  recovery.RecordPeerTable("a", MakeTable(9, 9, 9, "earlier"));
  recovery.RecordPeerTable("b", MakeTable(1, 1, 1));
  recovery.RecordPeerTable("c", MakeTable(1, 1, 1));
  const RoutingTable table = GetRecoveredTable(recovery);
  EXPECT_EQ(table.cluster_id(), "cluster");
  EXPECT_THAT(table.controller().replaced_cluster_ids(), testing::ElementsAre("temporary"));
  EXPECT_TRUE(cluster::FindNode(table, "b")->draining());
}

TEST(TableRecoveryTest, NoOtherClusterReplacesOneWithAnEpoch) {
  TableRecovery recovery = StartRecovery(MakeTable(1, 1, 1));
  recovery.RecordPeerTable("a", MakeTable(9, 9, 9, "other"));
  EXPECT_FALSE(recovery.MakeRecoveredTable());
}

}  // namespace
}  // namespace lockstep::controller
