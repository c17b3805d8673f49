#include "change_log/writer/memory_admission.h"

#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

using absl::StatusCode;

constexpr uint64_t kMiB = 1 << 20;

class MemoryAdmissionTest : public testing::Test {
 protected:
  absl::Status CheckChanges(const v1::Change& change, size_t count) const {
    CostEstimator estimator(memory_);
    for (size_t i = 0; i < count; ++i) estimator.AddChange(change);
    return MemoryLedger().CheckCosts(estimator.ListCosts(), memory_, false);
  }

  ClusterMemory memory_ = {.versions = {VersionLayout(internal::VersionEntry())},
                           .nodes = {{"node-1", {.free_bytes = kMiB, .shards = {{0}}}}}};
};

TEST_F(MemoryAdmissionTest, TagChangeCostsOnlyTheTagsThatItCanAffect) {
  memory_.tag_sizes = {.row_bytes = 1500, .field_bytes = {{"ships_to", 1480}, {"color", 20}}};
  v1::Change change;
  v1::UpdateItem& update = *change.mutable_update();
  update.set_id("1");
  update.add_add_tags("sale");
  update.add_clear_tag_fields("color");
  update.add_clear_tag_fields("absent");
  EXPECT_OK(CheckChanges(change, 1000));
  update.add_clear_tag_fields("ships_to");
  EXPECT_THAT(CheckChanges(change, 1000), HasError(StatusCode::kResourceExhausted, "node-1"));
  update.clear_clear_tag_fields();
  update.set_clear_tags(true);
  EXPECT_THAT(CheckChanges(change, 1000), HasError(StatusCode::kResourceExhausted, "node-1"));
  update.set_clear_tags(false);
  update.add_vectors();
  EXPECT_THAT(CheckChanges(change, 1000), HasError(StatusCode::kResourceExhausted, "node-1"));
}

TEST_F(MemoryAdmissionTest, PutCostsTheCopyOfABlockOfTags) {
  memory_.nodes["node-1"].free_bytes = 32'000;
  v1::Change change;
  change.mutable_put()->set_id("1");
  EXPECT_OK(CheckChanges(change, 1));
  for (int i = 0; i < 40; ++i) change.mutable_put()->add_tags(fmt::format("region={:026}", i));
  EXPECT_THAT(CheckChanges(change, 1), HasError(StatusCode::kResourceExhausted, "node-1"));
}

TEST_F(MemoryAdmissionTest, OnlyDeletionsUseTheMargin) {
  memory_.nodes["node-1"].free_bytes = 0;
  memory_.nodes["node-1"].deletion_bytes = kMiB;
  v1::Change change;
  change.mutable_delete_()->set_id("1");
  EXPECT_OK(CheckChanges(change, 1000));
  change.mutable_update()->set_id("1");
  change.mutable_update()->add_add_tags("sale");
  EXPECT_THAT(CheckChanges(change, 1), HasError(StatusCode::kResourceExhausted, "node-1"));
}

TEST_F(MemoryAdmissionTest, WriteNeedsMemoryForAuxiliaryReplicasOnlyUntilTheyAreUnloaded) {
  memory_.versions[0].shard_count = 2;
  CostEstimator estimator(memory_);
  for (int id = 0; id < 100; ++id) {
    v1::Change change;
    change.mutable_delete_()->set_id(std::to_string(id));
    estimator.AddChange(change);
  }
  NodeMemory& node = memory_.nodes["node-1"];
  const NodeCost regular_cost = estimator.ListCosts().at(0);
  const NodeMemory regular_node = {.free_bytes = regular_cost.size_bytes + regular_cost.setup_bytes,
                                   .shards = {{0}}};
  node = {.free_bytes = regular_node.free_bytes, .shards = {{0, 1}}, .regular_shards = {{0}}};
  const std::vector<NodeCost> costs = estimator.ListCosts();
  EXPECT_OK(MemoryLedger().CheckCosts(costs, memory_, /*counts_pending_costs=*/false));
  EXPECT_THAT(MemoryLedger().CheckCosts(costs, memory_, /*counts_pending_costs=*/true),
              HasError(StatusCode::kResourceExhausted, "node-1"));
  node = regular_node;
  EXPECT_OK(MemoryLedger().CheckCosts(costs, memory_, /*counts_pending_costs=*/true));
}

TEST_F(MemoryAdmissionTest, LargeEntryNeedsMemoryInProcessesWithoutItsShards) {
  v1::Change change;
  change.mutable_delete_()->set_id(std::string(kMiB, 'x'));
  memory_.headroom_bytes = {{"node-1", 1000 * kMiB}, {"router-1", 50 * kMiB}};
  EXPECT_THAT(CheckChanges(change, 60), HasError(StatusCode::kResourceExhausted, "router-1"));
  memory_.headroom_bytes["router-1"] = 1000 * kMiB;
  EXPECT_OK(CheckChanges(change, 60));
  memory_.headroom_bytes["router-1"] = 0;
  EXPECT_OK(CheckChanges(change, 1));
}

}  // namespace
}  // namespace lockstep::change_log
