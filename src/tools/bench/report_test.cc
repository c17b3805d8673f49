#include "tools/bench/report.h"

#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"

namespace lockstep::bench {
namespace {

// Returns a run of 10 s with 100 answers per second, all of which take `latency_ms`.
RunResult MakeResult(int latency_ms) {
  RunResult result{.start_time = 1000.25, .duration_seconds = 10, .offered_qps = 100};
  result.intervals.resize(10);
  for (int answer = 0; answer < 1000; ++answer) {
    result.intervals[answer / 100].latency.AddLatency(std::chrono::milliseconds(latency_ms));
  }
  return result;
}

TEST(ReportTest, MergesResultFilesByWindow) {
  RunResult other = MakeResult(4);
  for (int answer = 0; answer < 15; ++answer) {
    other.intervals[7].latency.AddLatency(std::chrono::milliseconds(100));
  }
  other.intervals[7].errors_by_code["UNAVAILABLE"] = 2;
  other.checks.AddViolation(Violation::kMixed, "stale shard");
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "result.json";
  ASSERT_OK(WriteRunResult(path, other));

  RunResult total = MakeResult(2);
  ASSERT_OK(total.MergeFrom(*ReadRunResult(path)));
  const auto report = nlohmann::json::parse(FormatJsonReport(total));
  EXPECT_EQ(report["offered_qps"], 200);
  EXPECT_EQ(report["completed_count"], 2015);
  EXPECT_EQ(report["error_count"], 2);
  EXPECT_EQ(report["mixed_count"], 1);
  EXPECT_NEAR(report["p99_ms"], 4, 0.05);
  EXPECT_NEAR(report["worst_window_p99_ms"], 100, 1);
  EXPECT_NEAR(report["windows"][0]["p99_ms"], 4, 0.05);
  EXPECT_EQ(report["windows"][1]["start_time"], 1005.25);
}

TEST(ReportTest, RefusesToMergeRunsWithDifferentStartTimes) {
  RunResult other = MakeResult(1);
  other.start_time += 1;
  EXPECT_THAT(MakeResult(1).MergeFrom(other),
              HasError(absl::StatusCode::kInvalidArgument, "--start-time"));
}

TEST(ReportTest, OneBadShardFailsTheRecallGate) {
  RunResult result = MakeResult(1);
  result.checks.recall_by_version["v1"] = {{0.98}, {290, 10}, {290, 4}};
  const auto recall = nlohmann::json::parse(FormatJsonReport(result))["recall"];
  EXPECT_EQ(recall["worst_shard"], 0.4);
  EXPECT_EQ(recall["at_recall"], false);
}

}  // namespace
}  // namespace lockstep::bench
