#include "router/query_monitor.h"

#include "common/testing/assertions.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(QueryMonitorTest, RemovesTheSeriesOfAVersionWithoutQueries) {
  QueryMonitor monitor;
  const auto observe_version = [&](const std::string& name, Duration time) {
    QueryObservations observations;
    observations.versions.emplace_back().version = name;
    monitor.AddObservations(observations, TimePoint() + time);
  };
  observe_version("replaced", 0min);
  observe_version("active", 4min);
  EXPECT_THAT(SerializeMetrics(), HasSubstr("version=\"replaced\""));
  observe_version("active", 5min);
  EXPECT_THAT(SerializeMetrics(), testing::Not(HasSubstr("version=\"replaced\"")));
  EXPECT_THAT(SerializeMetrics(), HasSubstr("version=\"active\""));
}

}  // namespace
}  // namespace lockstep::router
