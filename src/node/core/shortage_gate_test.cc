#include "node/core/shortage_gate.h"

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

class ShortageGateTest : public testing::Test {
 protected:
  ShortageGateTest() {
    EditActive(table_) = MakeVersionEntry("a", {100, 100});
    AssignSegments(table_, {"a0", "a1"});
    ServeSegments("peer-1", {"a0", "a1"});
    gate_.RecordShortage(table_);
    AssignSegments(table_, {"a0"});
  }

  void ServeSegments(const std::string& node_name, const std::vector<std::string>& digests) {
    for (auto& assignment : *AssignSegments(table_, digests, node_name).mutable_assignments())
      assignment.set_routable(true);
  }

  internal::RoutingTable table_;
  ShortageGate gate_{kTestNodeName};
};

TEST_F(ShortageGateTest, ReplicaIsLostUntilAnotherNodeServesItsReplacement) {
  EXPECT_TRUE(gate_.HasLostReplica(table_));
  AssignSegments(table_, {"a1"}, "peer-2");
  EXPECT_TRUE(gate_.HasLostReplica(table_));
  ServeSegments("peer-2", {"a1"});
  EXPECT_FALSE(gate_.HasLostReplica(table_));
}

TEST_F(ShortageGateTest, OpensWhenTheReplicaIsAssignedAgain) {
  AssignSegments(table_, {"a0", "a1"});
  EXPECT_FALSE(gate_.HasLostReplica(table_));
}

TEST_F(ShortageGateTest, OpensWhenNoNodeServesTheSegment) {
  ServeSegments("peer-1", {"a0"});
  EXPECT_FALSE(gate_.HasLostReplica(table_));
}

TEST_F(ShortageGateTest, OpensWhenAnotherVersionIsActive) {
  EditActive(table_) = MakeVersionEntry("b", {100, 100});
  EXPECT_FALSE(gate_.HasLostReplica(table_));
}

}  // namespace
}  // namespace lockstep::node
