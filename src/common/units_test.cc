#include "common/units.h"

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(*ParseDuration("250ms"), 250ms);
  EXPECT_EQ(*ParseDuration("1m30s"), 90s);
  EXPECT_EQ(*ParseDuration("0"), 0s);
  for (const char* text : {"", "5", "-1s", "inf", "2 minutes", "9999999999h"}) {
    EXPECT_THAT(ParseDuration(text), HasError(absl::StatusCode::kInvalidArgument, text));
  }
}

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(*ParseSize("12345678901"), 12345678901U);
  EXPECT_EQ(*ParseSize("4GiB"), uint64_t{4} << 30);
  EXPECT_EQ(*ParseSize("1.5 mib"), 1572864U);
  EXPECT_EQ(*ParseSize("2GB"), 2'000'000'000U);
  for (const char* text : {"", "GiB", "-1", "4G", "nan", "1e30"}) {
    EXPECT_THAT(ParseSize(text), HasError(absl::StatusCode::kInvalidArgument, text));
  }
}

TEST(UnitsTest, FormatsValues) {
  EXPECT_EQ(FormatSize(1023), "1023 B");
  EXPECT_EQ(FormatSize(uint64_t{3} << 29), "1.5 GiB");
  EXPECT_EQ(FormatDuration(120s), "2m");
}

}  // namespace
}  // namespace lockstep
