#include "node/core/idle_time.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

TEST(IdleTimeTest, ActiveVersionIsIdleOnlyBesideOneThatGetsQueries) {
  internal::RoutingTable table;
  table.add_active_versions()->mutable_manifest()->set_digest("active");
  table.add_previous_versions()->mutable_manifest()->set_digest("previous");
  table.add_staged_versions()->mutable_manifest()->set_digest("staged");
  const TimePoint use_time;
  const TimePoint now = use_time + 60500ms;
  EXPECT_EQ(ComputeIdleSeconds(table, "active", use_time, use_time + 2s, now), 0);
  EXPECT_EQ(ComputeIdleSeconds(table, "active", use_time, now, now), 3);
  EXPECT_EQ(ComputeIdleSeconds(table, "previous", use_time, use_time, now), 60);
  EXPECT_EQ(ComputeIdleSeconds(table, "previous", use_time, use_time, now + 2h), 3600);
  EXPECT_EQ(ComputeIdleSeconds(table, "staged", use_time, now, now), 0);
}

}  // namespace
}  // namespace lockstep::node
