#include "router/query_monitor.h"

#include <algorithm>

#include "common/testing/assertions.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(QueryMonitorTest, RemovesTheSeriesOfASpaceWithoutQueries) {
  QueryMonitor monitor;
  const auto observe_space = [&](const std::string& name, Duration time) {
    QueryObservations observations;
    observations.versions.emplace_back().space = name;
    monitor.AddObservations(observations, TimePoint() + time);
  };
  observe_space("replaced", 0min);
  observe_space("active", 4min);
  EXPECT_THAT(SerializeMetrics(), HasSubstr("space=\"replaced\""));
  observe_space("active", 5min);
  EXPECT_THAT(SerializeMetrics(), testing::Not(HasSubstr("space=\"replaced\"")));
  EXPECT_THAT(SerializeMetrics(), HasSubstr("space=\"active\""));
}

TEST(QueryMonitorTest, RefreshAddsNoSeries) {
  QueryMonitor monitor;
  const auto count_lines_after_query = [&](const std::string& name) {
    QueryObservations observations;
    internal::VersionEntry version;
    version.set_name(name);
    observations.RecordAnswer(version, {}, {}, /*latency_seconds=*/0.01);
    monitor.AddObservations(observations, TimePoint());
    return std::ranges::count(SerializeMetrics(), '\n');
  };
  const auto line_count = count_lines_after_query("monday-01");
  EXPECT_EQ(count_lines_after_query("monday-02"), line_count);
}

}  // namespace
}  // namespace lockstep::router
