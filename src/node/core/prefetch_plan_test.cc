#include "node/core/prefetch_plan.h"

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "node/core/disk_retention.h"
#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Three mirrors hold three of six shards, of 100 bytes each.
class PrefetchPlanTest : public testing::Test {
 protected:
  PrefetchPlanTest() {
    table_.set_replica_count(3);
    EditActive(table_) = MakeVersionEntry("a", std::vector<uint64_t>(6, 100));
    EditStaged(table_) = MakeVersionEntry("b", std::vector<uint64_t>(6, 100));
    for (const char* name : {"x", "y", "z"}) ServeSegments(name, {"a0", "a2", "a4"});
    for (const char* name : {"u", "v"}) ServeSegments(name, {"a1", "a3", "a5"});
    ServeSegments("w", {"a1", "a3", "a5", "b1"});
  }

  internal::NodeEntry& ServeSegments(const std::string& name,
                                     const std::vector<std::string>& digests) {
    internal::NodeEntry& node = AssignSegments(table_, digests, name);
    node.set_grpc_address(name);
    for (auto& assignment : *node.mutable_assignments()) assignment.set_routable(true);
    return node;
  }

  std::vector<std::string> ListDigests(const std::string& name, uint64_t limit_bytes = 420) const {
    std::vector<std::string> digests;
    for (const Prefetch& prefetch : ListPrefetches(table_, name, limit_bytes))
      digests.push_back(prefetch.load.segment.digest());
    return digests;
  }

  internal::RoutingTable table_;
};

TEST_F(PrefetchPlanTest, OneMirrorReadsEachSegmentFromTheStore) {
  std::vector<std::string> store_digests;
  for (const char* name : {"x", "y", "z"}) {
    EXPECT_THAT(ListDigests(name), UnorderedElementsAre("b0", "b2", "b4"));
    const std::vector<Prefetch> prefetches = ListPrefetches(table_, name, 420);
    EXPECT_EQ(std::ranges::count(prefetches, true, &Prefetch::reads_store), 1);
    EXPECT_TRUE(prefetches.front().reads_store);
    store_digests.push_back(prefetches.front().load.segment.digest());
  }
  EXPECT_THAT(store_digests, UnorderedElementsAre("b0", "b2", "b4"));
  ServeSegments("z", {"a0", "a2", "a4"}).set_suspect(true);
  EXPECT_THAT(ListPrefetches(table_, "x", 420).front().peer_addresses, ElementsAre("y"));
  EXPECT_THAT(ListDigests("w"), UnorderedElementsAre("b3", "b5"));
}

TEST_F(PrefetchPlanTest, ListsNothingWithAmpleMemoryWithoutAMirrorOrBeforeTheCanaryIsWarm) {
  EXPECT_THAT(ListDigests("x", /*limit_bytes=*/600), IsEmpty());
  ServeSegments("x", {"a0", "a1", "a2"});
  EXPECT_THAT(ListDigests("x"), IsEmpty());
  ServeSegments("w", {"a1", "a3", "a5", "b1"}).mutable_assignments(3)->set_routable(false);
  EXPECT_THAT(ListDigests("y"), IsEmpty());
}

TEST_F(PrefetchPlanTest, ListsTheRestorationWhileThePreviousVersionIsResident) {
  EditPrevious(table_) = GetActive(table_);
  EditActive(table_) = GetStaged(table_);
  table_.clear_staged_versions();
  ServeSegments("x", {"a0", "a2", "a4", "b0"});
  EXPECT_THAT(ListDigests("x"), UnorderedElementsAre("b2", "b4"));
  table_.clear_previous_versions();
  EXPECT_THAT(ListDigests("x"), IsEmpty());
}

TEST_F(PrefetchPlanTest, DiskCacheKeepsUnassignedSegmentsUntilTheReplicaCountIsRestored) {
  table_.clear_staged_versions();
  ServeSegments("x", {"a0", "a2"});
  DiskRetention retention("x");
  EXPECT_TRUE(retention.ListRetainedBlobs(table_).value().digests.contains("a4"));
  ServeSegments("u", {"a1", "a3", "a4", "a5"});
  EXPECT_FALSE(retention.ListRetainedBlobs(table_).value().digests.contains("a4"));
}

TEST_F(PrefetchPlanTest, CapacityIsShortOnlyBelowTheReplicaCountAndUnderRecentLoad) {
  table_.mutable_controller()->add_hourly_peaks()->set_busy_thread_count(12);
  EXPECT_FALSE(IsShortOfCapacity(table_, /*thread_count=*/4));
  ServeSegments("z", {"a0", "a2"});
  EXPECT_TRUE(IsShortOfCapacity(table_, /*thread_count=*/4));
  EXPECT_FALSE(IsShortOfCapacity(table_, /*thread_count=*/8));
  for (int hour = 0; hour < 2; ++hour) table_.mutable_controller()->add_hourly_peaks();
  EXPECT_FALSE(IsShortOfCapacity(table_, /*thread_count=*/4));
}

TEST_F(PrefetchPlanTest, OnlyAWithdrawnReplicaLowersTheReplicaCount) {
  EXPECT_FALSE(IsBelowReplicaCount(table_));
  internal::NodeEntry& node = ServeSegments("z", {"a0", "a2", "a4"});
  node.set_suspect(true);
  EXPECT_FALSE(IsBelowReplicaCount(table_));
  node.mutable_assignments(0)->set_draining(true);
  EXPECT_TRUE(IsBelowReplicaCount(table_));
  table_.clear_replica_count();
  EXPECT_FALSE(IsBelowReplicaCount(table_));
}

}  // namespace
}  // namespace lockstep::node
