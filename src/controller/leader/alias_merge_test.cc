#include "controller/leader/alias_merge.h"

#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::controller {
namespace {

// Returns a table whose version was activated at `position`, in a term that began at `time_ms`.
internal::RoutingTable MakeTable(const std::string& name, uint64_t position, int64_t time_ms) {
  internal::LogState log;
  log.set_time_ms(time_ms);
  log.mutable_history()->mutable_end()->set_position(position);
  internal::RoutingTable table;
  internal::VersionEntry& version = *table.add_active_versions();
  version.set_name(name);
  version.mutable_manifest()->set_digest(name);
  EXPECT_TRUE(RecordRolloutPositions({}, log, /*is_command=*/true, table));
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

}  // namespace
}  // namespace lockstep::controller
