#include "router/core/reporting/report_builder.h"

#include <gmock/gmock.h>

namespace lockstep::router {
namespace {

// Returns RouterReport.catch_up_qps for consecutive seconds with these numbers of answers.
std::vector<double> ListCatchUpRates(const std::vector<uint64_t>& query_counts) {
  TimePoint now;
  ReportBuilder builder(1, now);
  std::vector<double> rates;
  for (const uint64_t query_count : query_counts) {
    Statistics statistics;
    statistics.all_stages.query_count = query_count;
    statistics.latency_seconds.resize(query_count);
    now += std::chrono::seconds(1);
    builder.AddStatistics(statistics, now);
    rates.push_back(builder.BuildReport({}, {}, now).catch_up_qps());
  }
  return rates;
}

TEST(ReportBuilderTest, OnlyTheBacklogOfAStallIsCatchUp) {
  EXPECT_THAT(ListCatchUpRates({100, 80, 120, 100}), testing::ElementsAre(0, 0, 20, 0));
  EXPECT_THAT(ListCatchUpRates({100, 80, 500}), testing::ElementsAre(0, 0, 20));
  EXPECT_THAT(ListCatchUpRates({0, 100, 0, 100, 300}), testing::Each(0));
}

}  // namespace
}  // namespace lockstep::router
