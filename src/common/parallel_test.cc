#include "common/parallel.h"

#include <atomic>

#include "common/testing/assertions.h"

namespace lockstep {
namespace {

TEST(RunInParallelTest, ReturnsTheErrorOfTheLowestIndex) {
  const auto fail_from_5 = [](size_t index) {
    if (index == 5) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return index < 5 ? absl::OkStatus() : absl::UnknownError(std::to_string(index));
  };
  EXPECT_EQ(RunInParallel(100, fail_from_5), absl::UnknownError("5"));
}

TEST(RunInParallelTest, LimitsConcurrencyAlsoWithNestedLoops) {
  std::atomic<int> running_count = 0;
  std::atomic<int> inner_task_count = 0;
  const auto run_nested_loop = [&](size_t) {
    EXPECT_LE(++running_count, 2);
    absl::Status status = RunInParallel(50, [&](size_t) {
      ++inner_task_count;
      return absl::OkStatus();
    });
    --running_count;
    return status;
  };
  EXPECT_OK(RunInParallel(40, run_nested_loop, /*max_concurrency=*/2));
  EXPECT_EQ(inner_task_count, 2000);
}

}  // namespace
}  // namespace lockstep
