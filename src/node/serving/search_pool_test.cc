#include "node/serving/search_pool.h"

#include "common/testing/assertions.h"
#include "node/testing/test_version.h"

namespace lockstep::node {
namespace {

class SearchPoolTest : public testing::Test {
 protected:
  void CollectTasks(std::vector<TaskPointer> tasks) {
    const absl::MutexLock lock(&mutex_);
    new_batches_.push_back(std::move(tasks));
  }

  SearchPool::Callback MakeCallback() {
    return [this](std::vector<TaskPointer> tasks) { CollectTasks(std::move(tasks)); };
  }

  bool WaitForTasks(size_t task_count) {
    return WaitUntil([&] {
      const absl::MutexLock lock(&mutex_);
      for (std::vector<TaskPointer>& tasks : std::exchange(new_batches_, {})) {
        batch_sizes_.push_back(tasks.size());
        std::ranges::move(tasks, std::back_inserter(finished_tasks_));
      }
      return finished_tasks_.size() == task_count;
    });
  }

  std::vector<TaskPointer> MakeTasks(size_t task_count) const {
    std::vector<TaskPointer> tasks(task_count);
    for (TaskPointer& task : tasks) task = version_.MakeTask(catalog_, version_.MakeQuery(1, {0}));
    return tasks;
  }

  const TestVersion version_{"a"};
  const std::shared_ptr<const Catalog> catalog_ = version_.MakeCatalog({0, 1, 2});
  const FaultInjector faults_;
  // What the pool had finished when WaitForTasks last returned.
  std::vector<TaskPointer> finished_tasks_;
  std::vector<size_t> batch_sizes_;
  absl::Mutex mutex_;
  std::vector<std::vector<TaskPointer>> new_batches_ ABSL_GUARDED_BY(mutex_);
};

TEST_F(SearchPoolTest, SplitBatchesOfTwoVersionsMatchBruteForce) {
  const std::vector<size_t> row_counts = {1500, 40, 0, 900, 700};
  const std::array versions = {TestVersion("b", row_counts, 256, 2),
                               TestVersion("c", row_counts, 192, 3)};
  const std::array catalogs = {versions[0].MakeCatalog({0, 1, 2, 3, 4}),
                               versions[1].MakeCatalog({0, 1, 2, 3, 4})};
  const std::vector<std::vector<uint32_t>> shard_lists = {
      {0, 1, 2, 3, 4}, {4, 1}, {2}, {1, 2}, {0, 3}};
  const std::vector<uint32_t> limits = {1, 40, 5000};
  SearchPool pool(4, faults_, MakeCallback());
  uint64_t request_id = 0;
  for (const size_t task_count : {1, 29, 30}) {
    std::vector<TaskPointer> tasks;
    for (size_t i = 0; i < task_count; ++i, ++request_id) {
      const TestVersion& version = versions[request_id % 2];
      tasks.push_back(version.MakeTask(
          catalogs[request_id % 2],
          version.MakeQuery(request_id, shard_lists[request_id % 5], limits[request_id % 3])));
    }
    pool.SubmitTasks(tasks, Clock::now());
    ASSERT_TRUE(tasks.empty());
  }
  ASSERT_TRUE(WaitForTasks(request_id));
  for (const TaskPointer& task : finished_tasks_) {
    internal::SubReply reply;
    FillReply(*task, reply);
    versions[reply.request_id() % 2].ExpectCorrectReply(task->query, reply);
  }
}

TEST_F(SearchPoolTest, AccumulatedExactTasksFormFullBatches) {
  SearchPool pool(1, faults_, MakeCallback());
  std::vector<TaskPointer> tasks = MakeTasks(300);
  pool.SubmitTasks(tasks, Clock::now());
  ASSERT_TRUE(WaitForTasks(300));
  EXPECT_THAT(batch_sizes_, testing::ElementsAre(128, 128, 44));
}

TEST_F(SearchPoolTest, OrdinaryTaskFinishesWhileEveryBulkThreadIsBusy) {
  std::atomic<bool> is_bulk_blocked = true;
  SearchPool pool(1, faults_, [&](std::vector<TaskPointer> tasks) {
    if (tasks.front()->query.is_bulk()) is_bulk_blocked.wait(true);
    CollectTasks(std::move(tasks));
  });
  std::vector<TaskPointer> tasks = MakeTasks(301);
  for (size_t i = 0; i < 300; ++i) tasks[i]->query.set_is_bulk(true);
  EXPECT_FALSE(IsShortSearch(*tasks.front()));
  pool.SubmitTasks(tasks, Clock::now());
  EXPECT_TRUE(WaitForTasks(1));
  EXPECT_EQ(pool.GetQueueDelay(), Duration::zero());
  is_bulk_blocked = false;
  is_bulk_blocked.notify_all();
  ASSERT_TRUE(WaitForTasks(301));
  EXPECT_THAT(batch_sizes_, testing::ElementsAre(1, 128, 128, 44));
}

TEST_F(SearchPoolTest, BulkWorkTakesHalfOfTheThreadsBesideOrdinaryWork) {
  std::atomic<int> running_count = 0;
  std::atomic<bool> has_overlap = false;
  SearchPool pool(2, faults_, [&](std::vector<TaskPointer> tasks) {
    if (++running_count > 1) has_overlap = true;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    --running_count;
    CollectTasks(std::move(tasks));
  });
  const TimePoint now = Clock::now();
  // Preparing them as ordinary tasks records an ordinary use of the version.
  std::vector<TaskPointer> tasks = MakeTasks(1000);
  for (const TaskPointer& task : tasks) task->query.set_is_bulk(true);
  pool.SubmitTasks(tasks, now);
  ASSERT_TRUE(WaitForTasks(1000));
  EXPECT_FALSE(has_overlap);
}

TEST_F(SearchPoolTest, CancelledAndExpiredTasksAreNotSearched) {
  SearchPool pool(1, faults_, MakeCallback());
  std::vector<TaskPointer> tasks = MakeTasks(3);
  tasks[0]->cancelled = true;
  tasks[1]->deadline = Clock::now() - std::chrono::seconds(1);
  pool.SubmitTasks(tasks, Clock::now());
  ASSERT_TRUE(WaitForTasks(3));
  for (size_t i = 0; i < 2; ++i) {
    EXPECT_EQ(finished_tasks_[i]->code, internal::SUB_REPLY_CODE_DEADLINE_EXCEEDED);
    EXPECT_TRUE(finished_tasks_[i]->result.hits.empty());
  }
  EXPECT_EQ(finished_tasks_[2]->code, internal::SUB_REPLY_CODE_OK);
}

TEST_F(SearchPoolTest, FullQueueRefusesAtOnce) {
  SearchPool pool(1, faults_, MakeCallback());
  std::vector<TaskPointer> tasks = MakeTasks(AdmissionControl::kMaxQueuedCount + 2);
  pool.SubmitTasks(tasks, Clock::now());
  ASSERT_EQ(tasks.size(), 2);
  EXPECT_EQ(tasks[0]->code, internal::SUB_REPLY_CODE_OVERLOADED);
}

}  // namespace
}  // namespace lockstep::node
