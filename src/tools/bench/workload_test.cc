#include "tools/bench/workload.h"

#include <set>

#include "common/testing/assertions.h"

namespace lockstep::bench {
namespace {

TEST(ArrivalProcessTest, KeepsTheMeanRateWithBursts) {
  std::mt19937_64 random(1);
  const BurstOptions bursts{.factor = 3};
  ArrivalProcess arrivals(1000, bursts);
  int total_count = 0;
  int burst_count = 0;
  for (Duration time{}; time < std::chrono::seconds(100); time = arrivals.DrawArrival(random)) {
    ++total_count;
    burst_count += time % bursts.period < bursts.duration;
  }
  EXPECT_NEAR(total_count, 100'000, 1500);
  EXPECT_NEAR(burst_count, 25'000, 750);
}

TEST(QuerySetTest, DrawsZipfRowsAndMakesHalfOfThemUnique) {
  std::mt19937_64 random(1);
  SpaceQueries space{"a", 2, std::vector<float>(2 * 1010)};
  for (float& value : space.values) value = std::normal_distribution<float>()(random);
  const QuerySet queries = *QuerySet::Create({space}, {.first_row = 10});
  std::vector<int> row_counts(1010);
  std::set<std::vector<float>> vectors;
  for (int draw = 0; draw < 100'000; ++draw) {
    const QueryKey key = queries.DrawQuery(random);
    ASSERT_GE(std::min(key.row, key.other_row), 10);
    ++row_counts[key.row];
    vectors.insert(space.GetVector(key));
  }
  // The 1,000th harmonic number is 7.485.
  EXPECT_NEAR(row_counts[10], 100'000 / 7.485, 400);
  EXPECT_NEAR(row_counts[19], 10'000 / 7.485, 150);
  EXPECT_NEAR(vectors.size(), 51'000, 600);
}

TEST(QuerySetTest, RefusesInconsistentInput) {
  EXPECT_THAT(QuerySet::Create({{"a", 1, {1, 2}}, {"b", 1, {1}}}, {}),
              HasError(absl::StatusCode::kInvalidArgument, "space b has 1 queries"));
  EXPECT_THAT(QuerySet::Create({{"a", 1, {1, 2}}}, {.first_row = 2}),
              HasError(absl::StatusCode::kInvalidArgument, "skipping 2 of 2 rows"));
}

}  // namespace
}  // namespace lockstep::bench
