#include "controller/leader/table_refill.h"

#include "common/testing/assertions.h"

namespace lockstep::controller {
namespace {

// Has one node, which holds the segment `digest`.
internal::RoutingTable MakeTable(uint64_t number, uint64_t log_position, const char* digest) {
  internal::RoutingTable table;
  table.set_cluster_id("cluster");
  table.set_number(number);
  table.mutable_log_point()->set_position(log_position);
  internal::NodeEntry& node = *table.add_nodes();
  node.set_name("node");
  node.add_assignments()->set_segment_digest(digest);
  return table;
}

class TableRefillTest : public testing::Test {
 protected:
  // Entry 5 has table 20, which drains the node and follows entry 3.
  TableRefillTest() : logged_{MakeTable(20, 5, "logged")} {
    logged_.table.set_base_number(19);
    logged_.base_point.set_position(3);
    logged_.table.mutable_nodes(0)->set_draining(true);
    logged_.table.mutable_controller()->set_abort_table_number(20);
  }

  internal::RoutingTable RefillFrom(const std::vector<internal::RoutingTable>& tables) const {
    std::vector<cluster::TablePointer> copies;
    copies.reserve(tables.size());
    for (const auto& table : tables)
      copies.push_back(std::make_shared<internal::RoutingTable>(table));
    return MakeRefillTable(logged_, copies, /*highest_number=*/50'000);
  }

  LoggedTable logged_;
};

TEST_F(TableRefillTest, PrefersTheNewestCopyThatIncludesTheLoggedTable) {
  const internal::RoutingTable table =
      RefillFrom({MakeTable(22, 5, "old"), MakeTable(23, 5, "new"), MakeTable(99, 3, "behind")});
  EXPECT_EQ(table.nodes(0).assignments(0).segment_digest(), "new");
  EXPECT_GT(table.number(), 50'000U);
}

TEST_F(TableRefillTest, KeepsTheRepairsThatWereMadeDuringAPendingAppend) {
  const internal::RoutingTable table = RefillFrom({MakeTable(25, 3, "repaired")});
  EXPECT_EQ(table.nodes(0).assignments(0).segment_digest(), "repaired");
  EXPECT_TRUE(table.nodes(0).draining());
  EXPECT_TRUE(IncludesLoggedTable(table, logged_));
  // A router with table 25 has not seen the abort.
  EXPECT_EQ(table.controller().abort_table_number(), table.number());
}

TEST_F(TableRefillTest, IgnoresOlderCopiesAndThoseOfOtherClusters) {
  logged_.table.set_epoch(1);
  internal::RoutingTable foreign = MakeTable(9'000'000'000, 5, "foreign");
  foreign.set_cluster_id("other");
  const internal::RoutingTable table = RefillFrom({MakeTable(18, 3, "backup"), foreign});
  EXPECT_EQ(table.nodes(0).assignments(0).segment_digest(), "logged");
  EXPECT_LT(table.number(), foreign.number());
}

}  // namespace
}  // namespace lockstep::controller
