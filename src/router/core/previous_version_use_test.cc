// What keeps the previous version from being retired while a client asks for it.

#include "common/testing/assertions.h"
#include "router/core/reporting/report_builder.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

TEST(PreviousVersionUseTest, FailedQueryCountsAsAUse) {
  FakeCluster cluster;
  cluster.ActivateVersion(cluster.AddVersion("v2", "b"));
  for (NodeIndex node = 0; node < cluster.nodes.size(); ++node) cluster.KillNode(node);
  const TimePoint start;
  ReportBuilder builder(1, start);
  builder.BuildReport(cluster.table, {}, start);
  const auto measure_idle_seconds = [&](const std::string& space, TimePoint time) {
    EXPECT_FALSE(cluster.RunSearch(MakeRequest(10, space)).ok());
    builder.AddStatistics(cluster.engine.TakeStatistics(), time);
    return builder.BuildReport(cluster.table, {}, time + 1s).previous_versions(0).idle_seconds();
  };
  EXPECT_EQ(measure_idle_seconds("b", start + 20s), 21);
  EXPECT_EQ(measure_idle_seconds("a", start + 40s), 1);
}

TEST(PreviousVersionUseTest, ServerThatAnswersLocallyTellsItsPeers) {
  FakeCluster cluster({.nodes_per_zone = 1, .is_server = true}, {});
  cluster.ActivateVersion(cluster.AddVersion("v2", "b"));
  ASSERT_OK(cluster.RunSearch(MakeRequest(10, "b")));
  cluster.AdvanceTime(1s);
  EXPECT_THAT(cluster.nodes[1].requested_manifest_digests, testing::IsEmpty());
  ASSERT_OK(cluster.RunSearch(MakeRequest(10, "a")));
  cluster.AdvanceTime(1s);
  EXPECT_THAT(cluster.nodes[1].requested_manifest_digests, testing::ElementsAre("v1"));
}

}  // namespace
}  // namespace lockstep::router
