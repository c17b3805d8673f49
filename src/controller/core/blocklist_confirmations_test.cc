#include "controller/core/blocklist_confirmations.h"

#include "common/testing/assertions.h"
#include "controller/core/commands.h"
#include "controller/core/core.h"
#include "controller/core/format_check.h"
#include "controller/core/known_routers.h"

namespace lockstep::controller {
namespace {

using ::testing::HasSubstr;

// The table has list 3, and a version with string ids.
class BlocklistConfirmationsTest : public testing::Test {
 protected:
  BlocklistConfirmationsTest() {
    auto table = std::make_shared<internal::RoutingTable>();
    table->set_number(10);
    table->mutable_controller()->set_blocklist_sequence(3);
    table->mutable_blocklist()->set_digest("current");
    table->mutable_active()->mutable_columns()->set_id_type(v1::ID_TYPE_STRING);
    snapshot_.table = table;
    request_.add_added_string_ids("sku-1");
  }

  internal::RouterReport& AddRouter(const std::string& name, const std::string& address) {
    auto report = std::make_shared<internal::RouterReport>();
    report->set_name(name.substr(0, name.find('@')));
    report->set_max_format_version(2);
    report->set_grpc_address(address);
    report->set_blocklist_sequence(3);
    report->set_blocklist_digest("current");
    snapshot_.reports.routers[name] = report;
    return *report;
  }

  internal::NodeReport& AddNode(const std::string& name, const std::string& address) {
    auto report = std::make_shared<internal::NodeReport>();
    report->set_query_address(address);
    report->set_blocklist_sequence(3);
    report->set_blocklist_digest("current");
    snapshot_.reports.nodes[name] = report;
    return *report;
  }

  void UpdateTable() {
    snapshot_.wall_time_ms += 1000;
    snapshot_.table = std::make_shared<internal::RoutingTable>(core_.BeginUpdate(snapshot_).table);
  }

  // Returns an empty string for a confirmed change.
  std::string DescribeUnconfirmed() {
    UpdateTable();
    const BlocklistConfirmations confirmations(snapshot_, request_);
    return confirmations.IsComplete() ? "" : confirmations.DescribeUnconfirmed();
  }

  Core core_{CoreOptions()};
  Snapshot snapshot_;
  v1::UpdateBlocklistRequest request_;
};

TEST_F(BlocklistConfirmationsTest, NeedsBothTheSequenceAndTheDigest) {
  internal::RouterReport& router = AddRouter("r", "r:1");
  router.set_table_number(1000);
  router.set_drained_table_number(1000);
  EXPECT_EQ(DescribeUnconfirmed(), "");
  // It may still load list 2, which lacks the id.
  router.set_blocklist_sequence(1);
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("have not applied it: r;"));
  // A list from before a restore.
  router.set_blocklist_sequence(9);
  router.set_blocklist_digest("other");
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("have not applied it: r;"));
}

TEST_F(BlocklistConfirmationsTest, RouterThatOnlyANodeNamesNeedsEveryNode) {
  AddRouter("r", "r:1").set_peer_address("r:2");
  internal::NodeReport& node = AddNode("n", "n:1");
  node.add_router_addresses("r:2");
  AddNode("m", "m:1").set_blocklist_sequence(2);
  EXPECT_EQ(DescribeUnconfirmed(), "");
  EXPECT_FALSE(BlocklistConfirmations(snapshot_, request_).ReliesOnNodes());
  node.add_router_addresses("unknown:2");
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("peer address unknown:2 and nodes m have not"));
  AddNode("m", "m:1");
  EXPECT_EQ(DescribeUnconfirmed(), "");
  EXPECT_TRUE(BlocklistConfirmations(snapshot_, request_).ReliesOnNodes());
}

TEST_F(BlocklistConfirmationsTest, AbsentRouterNeedsEveryNodeHoweverItLeft) {
  for (const bool is_stopping : {false, true}) {
    AddRouter("r", "r:1").set_stopping(is_stopping);
    AddNode("n", "n:1");
    UpdateTable();
    snapshot_.reports.routers.clear();
    EXPECT_EQ(DescribeUnconfirmed(), "");
    snapshot_.reports.nodes.clear();
    snapshot_.wall_time_ms += int64_t{1000} * 3'600'000;
    EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("routers r and nodes n have not"));
    AddRouter("r", "r:1");
    EXPECT_EQ(DescribeUnconfirmed(), "");
  }
}

TEST_F(BlocklistConfirmationsTest, ReplacementUnderTheSameNameConfirmsNothing) {
  AddRouter("s", "old:1").set_instance_id("old");
  AddNode("s", "old:2");
  UpdateTable();
  AddRouter("s", "new:1").set_instance_id("new");
  AddNode("s", "new:2");
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("routers s@old:1 have not"));
  TableUpdate update = core_.BeginUpdate(snapshot_);
  ASSERT_TRUE(RemoveKnownRouter(update, "s@old:1"));
  snapshot_.table = std::make_shared<internal::RoutingTable>(update.table);
  EXPECT_EQ(DescribeUnconfirmed(), "");

  // One data directory has one process.
  AddRouter("s", "moved:1").set_instance_id("new");
  AddNode("s", "moved:2");
  EXPECT_EQ(DescribeUnconfirmed(), "");
}

TEST_F(BlocklistConfirmationsTest, NodeThatIsReplacedBeforeTheRoutersLeaseEndsConfirmsNothing) {
  for (const bool has_current_table : {false, true}) {
    AddRouter("r", "r:1");
    AddNode("n", "old:2");
    UpdateTable();
    AddNode("n", "new:2");
    UpdateTable();
    if (has_current_table) AddRouter("r", "r:1").set_table_number(snapshot_.table->number());
    UpdateTable();
    snapshot_.reports.routers.clear();
    EXPECT_EQ(DescribeUnconfirmed().empty(), has_current_table);
  }
}

TEST_F(BlocklistConfirmationsTest, ManyStoppedRoutersTakeBoundedSpaceAndStillCount) {
  AddNode("n", "n:1");
  for (int index = 0; index < 300; ++index) {
    internal::RouterReport& router = AddRouter(fmt::to_string(index), fmt::to_string(index));
    router.set_stopping(true);
    if (index == 0) router.clear_blocklist_sequence();
    UpdateTable();
    snapshot_.reports.routers.clear();
  }
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("routers older-routers have not"));
  EXPECT_EQ(snapshot_.table->controller().routers_size(), 100);
}

TEST_F(BlocklistConfirmationsTest, RouterOfThePreviousReleaseConfirmsOnlyWhatItApplies) {
  internal::RouterReport& router = AddRouter("r", "r:1");
  router.clear_blocklist_sequence();
  router.set_table_number(1000);
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("have not applied it: r;"));
  router.set_drained_table_number(1000);
  EXPECT_EQ(DescribeUnconfirmed(), "");
  // It does not match this integer with the string "-5".
  request_.add_added_ids(-5);
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("have not applied it: r;"));
  request_.add_added_string_ids("-5");
  EXPECT_EQ(DescribeUnconfirmed(), "");
}

TEST_F(BlocklistConfirmationsTest, NodeOfThePreviousReleaseCoversNoRouter) {
  AddRouter("r", "r:1");
  AddNode("n", "n:1").clear_blocklist_sequence();
  EXPECT_EQ(DescribeUnconfirmed(), "");
  snapshot_.reports.routers.clear();
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("routers r and nodes n have not"));
}

TEST_F(BlocklistConfirmationsTest, StoppedServerMayHaveRestartedBesideItsReplacement) {
  AddRouter("s", "old:1").set_stopping(true);
  AddNode("s", "old:2");
  UpdateTable();
  AddRouter("s", "new:1");
  EXPECT_EQ(DescribeUnconfirmed(), "");
  AddNode("s", "new:2");
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("routers s@old:1 have not"));
}

TEST_F(BlocklistConfirmationsTest, RouterThatIsReplacedWithinItsLeaseIsListedWithItsAddress) {
  AddRouter("s", "old:1");
  AddNode("s", "old:2");
  AddRouter("s@new:1", "new:1");
  UpdateTable();
  snapshot_.reports.routers.erase("s");
  AddNode("s", "new:2");
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("routers s@old:1 have not"));
}

TEST_F(BlocklistConfirmationsTest, AbsentRouterWithTheNameOfALiveNodeCanBeRemoved) {
  AddRouter("host", "host:1");
  AddNode("host", "host:2");
  UpdateTable();
  snapshot_.reports.routers.clear();
  TableUpdate update = core_.BeginUpdate(snapshot_);
  ASSERT_OK(RemoveNode(update, "host").status());
  EXPECT_EQ(update.GetState().routers_size(), 0);
  EXPECT_EQ(update.table.nodes_size(), 1);
  EXPECT_FALSE(RemoveNode(update, "host").ok());
}

TEST_F(BlocklistConfirmationsTest, UpgradeOrRebootWithANewPortLeavesOneRouter) {
  internal::RouterReport& previous = AddRouter("s", "host:1");
  previous.clear_blocklist_sequence();
  previous.set_stopping(true);
  UpdateTable();
  AddRouter("s", "host:2").set_instance_id("boot-1/lock-1");
  EXPECT_EQ(DescribeUnconfirmed(), "");
  AddRouter("s", "host:3").set_instance_id("boot-2/lock-1");
  UpdateTable();
  EXPECT_EQ(snapshot_.table->controller().routers_size(), 1);
  // Copies of the data directory, on the same host and on another.
  AddRouter("s", "host:4").set_instance_id("boot-2/lock-2");
  UpdateTable();
  AddRouter("s", "other:4").set_instance_id("boot-3/lock-2");
  UpdateTable();
  EXPECT_EQ(snapshot_.table->controller().routers_size(), 3);
}

TEST_F(BlocklistConfirmationsTest, FirstReleaseConfirmsNoTakedownAndGetsNoVersion) {
  internal::RouterReport& router = AddRouter("r", "r:1");
  router.clear_blocklist_sequence();
  router.clear_max_format_version();
  router.set_drained_table_number(1000);
  EXPECT_THAT(DescribeUnconfirmed(), HasSubstr("have not applied it: r;"));
  // The entries that release 0.1.0 wrote have no format_version.
  EXPECT_FALSE(CanReadVersions(AddNode("n", "n:1"), *snapshot_.table));
  EXPECT_THAT(CheckFormatSupport(snapshot_.reports, snapshot_.table->active()).ToString(),
              HasSubstr("run release 0.1.0; upgrade them to 0.2.0 first: node n, router r"));
}

}  // namespace
}  // namespace lockstep::controller
