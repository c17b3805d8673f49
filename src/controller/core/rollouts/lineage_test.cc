#include "controller/core/rollouts/lineage.h"

#include "cluster/table.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

class LineageTest : public TwoVersionFixture {
 protected:
  // Looks `name` up in the table as a release without `is_only_base` wrote it.
  bool HasEarlierVersion(const std::string& name, bool keeps_history = true) {
    internal::RoutingTable table = GetTable();
    internal::ControllerState& state = *table.mutable_controller();
    for (auto& record : *state.mutable_activated_versions()) record.clear_is_only_base();
    if (!keeps_history) state.clear_history();
    return FindEarlierVersion(cluster::GetDefaultAlias(table), name).has_value();
  }
};

TEST_F(LineageTest, UnmarkedBaseThatWasNeverActiveIsNoRollbackTarget) {
  RunRollout(MakeRefresh("r1", third_, {0}), MakeForceOptions());
  ASSERT_EQ(GetActiveName(), "r1");
  EXPECT_FALSE(HasEarlierVersion("v3"));
  EXPECT_TRUE(HasEarlierVersion("v1"));
}

TEST_F(LineageTest, BaseThatWasActiveIsARollbackTarget) {
  RunRollout(third_);
  RunCommand(MakeRollbackToCommand("v2"));
  RunRollout(MakeRefresh("r1", third_, {0}), MakeForceOptions());
  ASSERT_EQ(GetActiveName(), "r1");
  EXPECT_TRUE(HasEarlierVersion("v3"));
  EXPECT_TRUE(HasEarlierVersion("v1", /*keeps_history=*/false));
}

}  // namespace
}  // namespace lockstep::controller
