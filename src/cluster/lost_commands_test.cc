#include "cluster/lost_commands.h"

#include "common/testing/assertions.h"

namespace lockstep::cluster {
namespace {

using internal::RoutingTable;

TablePointer MakeBackup() {
  auto table = std::make_shared<RoutingTable>();
  table->set_cluster_id("cluster");
  table->set_epoch(1);
  for (const char* name : {"a", "b"}) table->add_nodes()->set_name(name);
  return table;
}

// `time_ms` is also the command's hash, and marks the table in `abort_table_number`.
std::shared_ptr<RoutingTable> AddCommand(const TablePointer& table, uint32_t time_ms) {
  auto next = std::make_shared<RoutingTable>(*table);
  internal::ControllerState& state = *next->mutable_controller();
  state.set_command_count(state.command_count() + 1);
  state.add_command_hashes(time_ms);
  state.set_abort_table_number(time_ms);
  return next;
}

TablePointer AddDrain(const TablePointer& table, uint32_t time_ms, const std::string& node,
                      bool draining = true) {
  const std::shared_ptr<RoutingTable> next = AddCommand(table, time_ms);
  next->mutable_controller()->set_abort_table_number(table->controller().abort_table_number());
  next->mutable_nodes(FindNodeIndex(*next, node))->set_draining(draining);
  RecordDrainCommand(node, draining, time_ms, *next->mutable_controller());
  return next;
}

TEST(LostCommandsTest, AnEarlierTableHasLostNothing) {
  std::vector<TablePointer> tables = {MakeBackup()};
  for (uint32_t time_ms = 1; time_ms < 200; ++time_ms) {
    tables.push_back(time_ms % 5 == 0 ? AddCommand(tables.back(), time_ms)
                                      : AddDrain(tables.back(), time_ms, "a", time_ms % 2 == 0));
    for (const TablePointer& earlier : tables) {
      ASSERT_EQ(MergeLostCommands(earlier, tables.back()), nullptr) << time_ms;
    }
  }
}

TEST(LostCommandsTest, ALostDrainSurvivesALaterActivation) {
  const TablePointer lost = AddDrain(MakeBackup(), 1, "a");
  const auto restored = AddCommand(MakeBackup(), 2);
  restored->set_epoch(2);
  const TablePointer merged = MergeLostCommands(lost, restored);
  ASSERT_NE(merged, nullptr);
  EXPECT_EQ(merged->epoch(), 2);
  EXPECT_TRUE(merged->nodes(0).draining());
  EXPECT_EQ(MergeLostCommands(lost, merged), nullptr);
}

TEST(LostCommandsTest, ALostCommandSurvivesLaterDrains) {
  const TablePointer lost = AddCommand(MakeBackup(), 1);
  const TablePointer restored = AddDrain(AddDrain(MakeBackup(), 2, "a"), 3, "b");
  const TablePointer merged = MergeLostCommands(lost, restored);
  ASSERT_NE(merged, nullptr);
  EXPECT_EQ(merged->controller().abort_table_number(), 1);
  EXPECT_TRUE(merged->nodes(0).draining() && merged->nodes(1).draining());
  EXPECT_EQ(MergeLostCommands(restored, merged), nullptr);
}

TEST(LostCommandsTest, TheLatestDrainCommandOfANodeDecides) {
  const TablePointer lost = AddDrain(MakeBackup(), 1, "a");
  const TablePointer restored = AddDrain(MakeBackup(), 2, "a", false);
  EXPECT_FALSE(ReplayDrainCommands(lost, *restored)->nodes(0).draining());
  EXPECT_FALSE(ReplayDrainCommands(restored, *lost)->nodes(0).draining());
}

TEST(LostCommandsTest, LostCommandsDoNotUndoALaterOne) {
  const TablePointer lost = AddCommand(AddCommand(MakeBackup(), 1), 2);
  EXPECT_EQ(MergeLostCommands(lost, AddDrain(AddCommand(MakeBackup(), 3), 4, "a")), nullptr);
}

}  // namespace
}  // namespace lockstep::cluster
