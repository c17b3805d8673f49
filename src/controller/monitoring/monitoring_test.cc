#include <gmock/gmock.h>

#include "common/recall.h"
#include "controller/core/status/status.h"
#include "controller/monitoring/command_log.h"
#include "controller/monitoring/recall_window.h"

namespace lockstep::controller {
namespace {

using ::testing::EndsWith;
using ::testing::StartsWith;

// Adds `count` queries whose recall alternates between the two values.
v1::ClusterStatus AddQueries(RecallWindow& window, size_t count, double first, double second) {
  for (size_t index = 0; index < count; ++index)
    window.AddQuery("plain", index % 2 ? second : first);
  v1::ClusterStatus status;
  v1::AliasStatus& alias = *status.add_aliases();
  alias.mutable_active()->mutable_recall()->set_target(0.95);
  window.AddToStatus(alias, status);
  CopyDefaultAlias(status);
  return status;
}

TEST(RecallWindowTest, ReportsAShortfallOnlyIfSamplingCannotExplainIt) {
  RecallWindow window;
  EXPECT_TRUE(AddQueries(window, 20, 0.86, 1).problems().empty());
  const v1::ClusterStatus status = AddQueries(window, 180, 0.86, 1);
  EXPECT_NEAR(status.live_recall(0).mean(), 0.93, 1e-9);
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_EQ(status.problems(0).name(), "recall_low");
  EXPECT_TRUE(AddQueries(window, RecallWindow::kMaxQueryCount, 0.95, 0.96).problems().empty());
}

TEST(RecallWindowTest, NeedsAMinimumNumberOfQueries) {
  RecallWindow window;
  EXPECT_TRUE(AddQueries(window, RecallWindow::kMinQueryCount - 1, 0.1, 0.1).problems().empty());
  EXPECT_EQ(AddQueries(window, 1, 0.1, 0.1).problems_size(), 1);
}

TEST(RecallTest, CountsTiesAndShortAnswers) {
  using Scores = std::vector<float>;
  EXPECT_EQ(ComputeRecallFromScores(Scores{4, 2, 2, 1}, Scores{4, 3, 2, 2}), 0.75);
  EXPECT_EQ(ComputeRecallFromScores(Scores{4}, Scores{4, 3}), 0.5);
}

TEST(CommandLogTest, CutsLongLists) {
  v1::UpdateBlocklistRequest request;
  request.mutable_header()->set_request_id("a\nb");
  for (int id = 0; id < 1000; ++id) request.add_added_ids(id);
  EXPECT_THAT(FormatArguments(request),
              StartsWith(R"(header={request_id: "a\nb"} added_ids=0,1,)"));
  EXPECT_THAT(FormatArguments(request), EndsWith(",99,... (1000 in all)"));
}

}  // namespace
}  // namespace lockstep::controller
