#include "node/fault_injector.h"

#include "common/process.h"
#include "common/testing/assertions.h"
#include "net/json/json.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime = TimePoint() + 1h;

absl::Status ApplyJson(FaultInjector& faults, std::string_view json) {
  internal::FaultSettings settings;
  LOCKSTEP_RETURN_IF_ERROR(ParseJson(json, settings));
  return faults.ApplySettings(settings, kStartTime);
}

TEST(FaultInjectorTest, ColdSlowdownHoldsAndThenFadesWithTime) {
  FaultInjector faults;
  ASSERT_OK(ApplyJson(faults, R"({"cold_slowdown": 5, "cold_duration_ms": 100000})"));
  const Replica replica{.load_time = kStartTime + 10s};
  EXPECT_DOUBLE_EQ(faults.ChargeReplica(replica, 1, kStartTime + 110s), 5);
  EXPECT_NEAR(faults.ChargeReplica(replica, 1, kStartTime + 115s), 3, 1e-9);
  EXPECT_DOUBLE_EQ(faults.ChargeReplica(replica, 1, kStartTime + 121s), 1);
  EXPECT_DOUBLE_EQ(faults.ChargeReplica({.load_time = kStartTime - 1s}, 1, kStartTime), 1);
}

TEST(FaultInjectorTest, ColdSlowdownFadesWithWork) {
  FaultInjector faults;
  ASSERT_OK(ApplyJson(faults, R"({"cold_slowdown": 5, "cold_query_count": 100})"));
  const Replica replica{.load_time = kStartTime};
  EXPECT_DOUBLE_EQ(faults.ChargeReplica(replica, 120, kStartTime + 1h), 5);
  EXPECT_DOUBLE_EQ(faults.ChargeReplica(replica, 1, kStartTime + 1h), 1);
}

TEST(FaultInjectorTest, EmptySettingsClearAndBadSettingsChangeNothing) {
  FaultInjector faults;
  ASSERT_OK(ApplyJson(faults, R"({"delay_probability": 1, "delay_ms": 100, "slowdown": 5})"));
  EXPECT_THAT(ApplyJson(faults, R"({"delay_probability": 2})"),
              HasError(absl::StatusCode::kInvalidArgument, "delay_probability is 2"));
  EXPECT_EQ(faults.DrawReplyDelay(), 100ms);
  EXPECT_EQ(faults.GetNodeSlowdown(), 5);
  ASSERT_OK(ApplyJson(faults, "{}"));
  EXPECT_FALSE(faults.HasFaults());
}

TEST(FaultInjectorTest, SlowdownMultipliesCpuTime) {
  const Duration start_time = GetThreadCpuTime();
  {
    const SlowdownScope scope(5);
    while (GetThreadCpuTime() < start_time + 2ms) {
    }
  }
  EXPECT_GE(GetThreadCpuTime() - start_time, 9ms);
}

}  // namespace
}  // namespace lockstep::node
