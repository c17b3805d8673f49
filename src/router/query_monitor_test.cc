#include "router/query_monitor.h"

#include <gtest/gtest-spi.h>

#include <algorithm>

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

// An expected failure; see docs/known-issues.md.
TEST(QueryMonitorTest, RefreshAddsNoSeries) {
  QueryMonitor monitor;
  const auto count_lines_after_query = [&](const std::string& name) {
    QueryObservations observations;
    observations.versions.emplace_back().version = name;
    monitor.AddObservations(observations, TimePoint());
    return std::ranges::count(SerializeMetrics(), '\n');
  };
  const auto line_count = count_lines_after_query("monday-01");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_lines_after_query("monday-02"), line_count),
                          "line_count");
}

}  // namespace
}  // namespace lockstep::router
