#include "node/core/segment_sources.h"

#include <gmock/gmock.h>

#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class SegmentSourcesTest : public testing::Test {
 protected:
  SegmentSourcesTest() {
    for (const char* name : {"a", "b", "c"}) {
      AssignSegments(table_, {"segment"}, name).set_grpc_address(name);
    }
    AssignSegments(table_, {"other"}, "d").set_grpc_address("d");
  }

  std::vector<Duration> ListStoreDelays(uint32_t shard) const {
    return {ChooseSegmentSources(table_, "a", "segment", shard).store_delay,
            ChooseSegmentSources(table_, "b", "segment", shard).store_delay,
            ChooseSegmentSources(table_, "c", "segment", shard).store_delay};
  }

  internal::RoutingTable table_;
};

TEST_F(SegmentSourcesTest, OneNodeOfAWaveReadsTheStoreAtOnce) {
  EXPECT_THAT(ListStoreDelays(0), ElementsAre(0ms, 500ms, 1000ms));
  EXPECT_THAT(ListStoreDelays(1), ElementsAre(1000ms, 0ms, 500ms));
  EXPECT_THAT(ChooseSegmentSources(table_, "a", "segment", 1).peer_addresses,
              ElementsAre("b", "c"));
}

TEST_F(SegmentSourcesTest, NobodyWaitsForASuspectNode) {
  table_.mutable_nodes(0)->set_suspect(true);
  const SegmentSources sources = ChooseSegmentSources(table_, "b", "segment", 0);
  EXPECT_EQ(sources.store_delay, 0ms);
  EXPECT_THAT(sources.peer_addresses, ElementsAre("c"));
}

TEST_F(SegmentSourcesTest, AServingPeerComesFirst) {
  table_.mutable_nodes(2)->mutable_assignments(0)->set_routable(true);
  const SegmentSources sources = ChooseSegmentSources(table_, "b", "segment", 0);
  EXPECT_EQ(sources.store_delay, 0ms);
  EXPECT_THAT(sources.peer_addresses, ElementsAre("c", "a"));
}

TEST_F(SegmentSourcesTest, HoldersOfARollbackTargetComeLast) {
  AssignSegments(table_, {}, "e").set_grpc_address("e");
  AssignSegments(table_, {}, "suspect").set_suspect(true);
  internal::CachedVersion& target = *table_.mutable_controller()->add_rollback_targets();
  target.mutable_version()->add_segments()->set_digest("segment");
  target.mutable_version()->add_segments()->set_digest("retired");
  for (const std::string name : {"a", "b", "d", "e", "removed", "suspect"}) {
    internal::NodeShards& holder = *target.add_nodes();
    holder.set_node(name);
    holder.add_shards(name == "e" ? 1 : 0);
  }
  EXPECT_THAT(ChooseSegmentSources(table_, "a", "segment", 0).peer_addresses,
              ElementsAre("b", "c", "d"));
  EXPECT_THAT(ChooseSegmentSources(table_, "a", "retired", 1).peer_addresses, ElementsAre("e"));
  for (const uint32_t shard : {0, 2}) {
    EXPECT_THAT(ChooseSegmentSources(table_, "a", "other", shard).peer_addresses, ElementsAre("d"));
  }
}

}  // namespace
}  // namespace lockstep::node
