#include "node/core/report_throttle.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/table.h"
#include "node/testing/test_table.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

class ReportThrottleTest : public testing::Test {
 protected:
  ReportThrottleTest() {
    for (int index = 0; index < 143; ++index) AssignSegments(table_, {}, fmt::to_string(index));
    AssignSegments(table_, {"a0"});
    report_.set_name(kTestNodeName);
    report_.set_resident_set_bytes(1000);
    report_.add_manifests()->set_idle_seconds(5);
    EXPECT_TRUE(AdmitNextTable());
  }

  bool AdmitReport() { return throttle_.AdmitReport(report_, table_, now_); }
  bool AdmitNextTable() {
    table_.set_number(table_.number() + 1);
    report_.set_table_number(table_.number());
    return AdmitReport();
  }

  internal::RoutingTable table_;
  internal::NodeReport report_;
  ReportThrottle throttle_{0.5};
  TimePoint now_;
};

TEST_F(ReportThrottleTest, ATableThatDoesNotConcernTheNodeIsReportedLater) {
  EXPECT_FALSE(AdmitNextTable());
  now_ += (cluster::GetSpreadPeriod(table_) / 2) - 1ms;
  EXPECT_FALSE(AdmitNextTable());
  now_ += 1ms;
  EXPECT_TRUE(AdmitReport());
  now_ += 1h;
  report_.set_resident_set_bytes(1050);
  EXPECT_FALSE(AdmitReport());
}

TEST_F(ReportThrottleTest, ASmallClusterReportsEveryTableAtOnce) {
  table_.mutable_nodes()->DeleteSubrange(0, 132);
  EXPECT_TRUE(AdmitNextTable());
}

TEST_F(ReportThrottleTest, WhatTheControllerWaitsForIsReportedAtOnce) {
  table_.mutable_nodes(143)->mutable_assignments(0)->set_table_number(table_.number() + 1);
  EXPECT_TRUE(AdmitNextTable());
  table_.mutable_controller()->set_adoption_table_number(table_.number() + 1);
  EXPECT_TRUE(AdmitNextTable());
  report_.add_replicas()->set_state(internal::REPLICA_STATE_WARM);
  EXPECT_TRUE(AdmitReport());
}

TEST_F(ReportThrottleTest, WritesAreReportedPeriodicallyAndTakedownsAtOnce) {
  table_.mutable_nodes()->DeleteSubrange(0, 132);
  report_.mutable_log()->mutable_end()->set_position(1);
  EXPECT_TRUE(AdmitReport());
  report_.mutable_log()->mutable_end()->set_position(2);
  report_.set_index_bytes(50);
  report_.set_live_bytes(50);
  report_.mutable_manifests(0)->add_missing_vectors()->set_count(1);
  EXPECT_FALSE(AdmitReport());
  now_ += ReportThrottle::kProgressInterval;
  EXPECT_TRUE(AdmitReport());
  report_.mutable_log()->set_takedown_position(2);
  EXPECT_TRUE(AdmitReport());
  report_.set_is_memory_full(true);
  EXPECT_TRUE(AdmitReport());
}

TEST_F(ReportThrottleTest, OnlyTheEndOfAnIdlePeriodIsUrgent) {
  report_.mutable_manifests(0)->set_idle_seconds(6);
  EXPECT_FALSE(AdmitReport());
  report_.mutable_manifests(0)->set_idle_seconds(0);
  EXPECT_TRUE(AdmitReport());
}

}  // namespace
}  // namespace lockstep::node
