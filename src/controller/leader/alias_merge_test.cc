#include "controller/leader/alias_merge.h"

#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::controller {
namespace {

// Returns a table whose version was activated at `position`, in a term that began at `time_ms`.
internal::RoutingTable MakeTable(const std::string& name, uint64_t position, int64_t time_ms) {
  internal::Origin origin;
  origin.set_order_time_ms(time_ms);
  origin.set_position(position);
  internal::RoutingTable table;
  internal::VersionEntry& version = *table.add_active_versions();
  version.set_name(name);
  version.mutable_manifest()->set_digest(name);
  EXPECT_TRUE(RecordRolloutPositions({}, origin, /*is_command=*/true, table));
  return table;
}

// After an interrupted restore, the base may be the end of the log.
TEST(AliasMergeTest, LaterRolloutStaysAlthoughALostOneHasAHigherPosition) {
  const store::TestStore store;
  const internal::LogState log;
  const std::vector<cluster::TablePointer> lost_tables = {
      std::make_shared<internal::RoutingTable>(MakeTable("lost", 50, /*time_ms=*/1000))};
  v1::RestoreResponse response;
  const auto table =
      MergeAliases(MakeTable("current", 5, /*time_ms=*/2000),
                   {lost_tables, /*base_position=*/60, log.history(), log, *store}, response);
  ASSERT_OK(table);
  EXPECT_EQ(table->active_versions(0).name(), "current");
  EXPECT_THAT(response.warnings(), testing::IsEmpty());
}

// Release 0.4.0 recorded one position for all aliases, and no time.
TEST(AliasMergeTest, ResumedRolloutOfAnEarlierReleaseReplacesNoLostRollback) {
  const store::TestStore store;
  const auto add_version = [&](const std::string& name, auto& versions) {
    internal::VersionEntry& version = *versions.Add();
    version.set_name(name);
    version.mutable_manifest()->set_digest(name);
  };
  internal::RoutingTable staged;
  add_version("v1", *staged.mutable_active_versions());
  internal::RoutingTable rolled_back = staged;
  rolled_back.set_rollout_position(8);
  add_version("v2", *staged.mutable_staged_versions());
  staged.set_rollout_position(5);
  internal::RoutingTable resumed;
  add_version("v2", *resumed.mutable_active_versions());
  internal::Origin origin;
  origin.set_order_time_ms(2000);
  origin.set_position(7);
  ASSERT_TRUE(RecordRolloutPositions(staged, origin, /*is_command=*/false, resumed));

  const internal::LogState log;
  const std::vector<cluster::TablePointer> lost_tables = {
      std::make_shared<internal::RoutingTable>(rolled_back)};
  v1::RestoreResponse response;
  ASSERT_OK(MergeAliases(resumed, {lost_tables, /*base_position=*/5, log.history(), log, *store},
                         response));
  // The lost table is chosen, and only then found to name a version that this store lacks.
  EXPECT_THAT(response.warnings(),
              testing::ElementsAre(testing::HasSubstr(R"(to version "v1" is not restored)")));
  EXPECT_THAT(response.omissions(), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::controller
