#include "node/serving/scheduling/search_scheduler.h"

#include <oneapi/tbb/task_arena.h>
#include <sched.h>
#include <unistd.h>

#include <numeric>

#include "common/testing/assertions.h"
#include "index/testing/test_ivf_version.h"
#include "node/serving/search/search_steps.h"
#include "node/testing/test_version.h"

namespace lockstep::node {
namespace {

class SearchSchedulerTest : public testing::Test {
 protected:
  void CollectTasks(std::vector<TaskPointer> tasks) {
    const absl::MutexLock lock(&mutex_);
    new_cohorts_.push_back(std::move(tasks));
  }

  CircularScan::Callback MakeCallback() {
    return [this](std::vector<TaskPointer> tasks) { CollectTasks(std::move(tasks)); };
  }

  bool WaitForTasks(size_t task_count) {
    return WaitUntil([&] {
      const absl::MutexLock lock(&mutex_);
      for (std::vector<TaskPointer>& tasks : std::exchange(new_cohorts_, {})) {
        cohort_sizes_.push_back(tasks.size());
        std::ranges::move(tasks, std::back_inserter(finished_tasks_));
      }
      return finished_tasks_.size() == task_count;
    });
  }

  std::vector<TaskPointer> MakeTasks(size_t task_count) const {
    std::vector<TaskPointer> tasks(task_count);
    for (TaskPointer& task : tasks)
      task = version_.MakeTask(replica_snapshot_, version_.MakeQuery(1, {0}));
    return tasks;
  }

  void SubmitTasks(SearchScheduler& scheduler, size_t task_count, bool is_bulk = false) const {
    std::vector<TaskPointer> tasks = MakeTasks(task_count);
    for (const TaskPointer& task : tasks) task->query.set_is_bulk(is_bulk);
    scheduler.SubmitTasks(tasks, Clock::now());
    EXPECT_TRUE(tasks.empty());
  }

  const TestVersion version_{"a"};
  const std::shared_ptr<const ReplicaSnapshot> replica_snapshot_ = version_.MakeSnapshot({0, 1, 2});
  const FaultInjector faults_;
  // What the scheduler had finished when WaitForTasks last returned.
  std::vector<TaskPointer> finished_tasks_;
  std::vector<size_t> cohort_sizes_;
  absl::Mutex mutex_;
  std::vector<std::vector<TaskPointer>> new_cohorts_ ABSL_GUARDED_BY(mutex_);
};

TEST_F(SearchSchedulerTest, CohortsOfTwoVersionsMatchBruteForce) {
  const std::vector<size_t> row_counts = {1500, 40, 0, 900, 700};
  const std::array versions = {TestVersion("b", row_counts, 256, 2),
                               TestVersion("c", row_counts, 192, 3)};
  const std::array catalogs = {versions[0].MakeSnapshot({0, 1, 2, 3, 4}),
                               versions[1].MakeSnapshot({0, 1, 2, 3, 4})};
  const std::vector<std::vector<uint32_t>> shard_lists = {
      {0, 1, 2, 3, 4}, {4, 1}, {2}, {1, 2}, {0, 3}};
  const std::vector<uint32_t> limits = {1, 40, 5000};
  SearchScheduler scheduler(4, faults_, MakeCallback());
  uint64_t request_id = 0;
  for (const size_t task_count : {1, 29, 30}) {
    std::vector<TaskPointer> tasks;
    for (size_t i = 0; i < task_count; ++i, ++request_id) {
      const TestVersion& version = versions[request_id % 2];
      tasks.push_back(version.MakeTask(
          catalogs[request_id % 2],
          version.MakeQuery(request_id, shard_lists[request_id % 5], limits[request_id % 3])));
    }
    scheduler.SubmitTasks(tasks, Clock::now());
    ASSERT_TRUE(tasks.empty());
  }
  ASSERT_TRUE(WaitForTasks(request_id));
  for (const TaskPointer& task : finished_tasks_) {
    internal::SubReply reply;
    FillReply(*task, reply);
    versions[task->target->replica_snapshot == catalogs[0] ? 0 : 1].ExpectCorrectReply(task->query,
                                                                                       reply);
  }
}

TEST_F(SearchSchedulerTest, CohortsThatJoinDuringARevolutionScanEachPartitionOnce) {
  const TestVersion version("b", std::vector<size_t>(70, 30));
  std::vector<uint32_t> shards(70);
  std::iota(shards.begin(), shards.end(), 0);
  const auto replica_snapshot = version.MakeSnapshot(shards);
  SearchScheduler scheduler(4, faults_, MakeCallback());
  constexpr size_t kFrameCount = 60;
  const auto submit_frames = [&] {
    for (size_t frame = 0; frame < kFrameCount; ++frame) {
      std::vector<TaskPointer> tasks;
      for (size_t i = 0; i < 3; ++i) {
        const std::vector<uint32_t> part(shards.begin() + frame * i / 2, shards.end());
        tasks.push_back(
            version.MakeTask(replica_snapshot, version.MakeQuery(frame, part, 1 + 20 * i)));
      }
      scheduler.SubmitTasks(tasks, Clock::now());
    }
  };
  const std::array submitters = {std::jthread(submit_frames), std::jthread(submit_frames)};
  ASSERT_TRUE(WaitForTasks(submitters.size() * kFrameCount * 3));
  EXPECT_THAT(cohort_sizes_, testing::Each(3));
  for (const TaskPointer& task : finished_tasks_) {
    internal::SubReply reply;
    FillReply(*task, reply);
    version.ExpectCorrectReply(task->query, reply);
  }
}

TEST_F(SearchSchedulerTest, IvfSearchesOfAnyPassCountEqualThoseThatRunAlone) {
  constexpr uint32_t kDimension = 16;
  const auto queries = index::MakeClusteredItems(100, kDimension, 2);
  // One thread, because ThreadSanitizer cannot see the synchronization of oneTBB.
  const index::TestIvfVersion ivf = tbb::task_arena(1).execute([&] {
    return index::BuildTestIvfVersion(index::Metric::kDot,
                                      index::MakeClusteredItems(30'000, kDimension, 1), queries, 2,
                                      0.95, 16);
  });
  const auto loaded = std::make_shared<LoadedVersion>();
  loaded->schema = ivf.schema;
  loaded->quantizer = ivf.quantizer;
  loaded->calibration = std::make_shared<index::CalibratedParameters>(ivf.parameters);
  const ServedVersion version = {.loaded = loaded, .merged_lists = ivf.merged_lists};
  const auto target =
      std::make_shared<const SearchTarget>(SearchTarget{.shards = {0, 1},
                                                        .replica_snapshot = replica_snapshot_,
                                                        .version = &version,
                                                        .segments = ivf.segments});
  const auto make_task = [&](size_t row) {
    auto task = std::make_unique<SearchTask>();
    task->query = version_.MakeQuery(row, {}, row % 3 == 0 ? 2000 : 30);
    // The other vectors are Gaussian, which the model does not predict.
    if (row % 2 == 0) std::ranges::copy(queries[row].vector, task->query.mutable_vector()->begin());
    task->request_id = row;
    PrepareTask(*task, target, Clock::now());
    return task;
  };
  CircularScan scan({.thread_count = 4, .on_finished = MakeCallback()}, faults_);
  for (size_t row = 0; row < queries.size();) {
    std::array<TaskPointer, 10> tasks;
    for (TaskPointer& task : tasks) task = make_task(row++);
    scan.SubmitTasks(tasks, Clock::now());
  }
  ASSERT_TRUE(WaitForTasks(queries.size()));
  index::SearchScratch scratch;
  for (const TaskPointer& task : finished_tasks_) {
    const TaskPointer lone_task = make_task(task->request_id);
    SearchTasks({&lone_task, 1}, faults_, scratch);
    EXPECT_EQ(task->result.hits.size(), task->query.limit());
    EXPECT_EQ(task->result.hits, lone_task->result.hits);
  }
  // A search with a further pass is delivered after the rest of its cohort.
  EXPECT_GT(cohort_sizes_.size(), queries.size() / 10);
}

TEST_F(SearchSchedulerTest, LargeFrameFormsFullCohorts) {
  SearchScheduler scheduler(1, faults_, MakeCallback());
  SubmitTasks(scheduler, CircularScan::kMaxCohortSize + 44);
  ASSERT_TRUE(WaitForTasks(CircularScan::kMaxCohortSize + 44));
  EXPECT_THAT(cohort_sizes_, testing::ElementsAre(CircularScan::kMaxCohortSize, 44));
}

// An invalid task ends in the step that starts it, and gives no estimate of the search time, so all
// threads contend for the scan's mutex.
TEST_F(SearchSchedulerTest, NoTaskEndsBeforeItsStart) {
  SearchScheduler scheduler(8, faults_, MakeCallback());
  constexpr size_t kCohortSize = 16;
  constexpr size_t kCohortCount = 128;
  for (int round = 0; round < 20; ++round) {
    std::vector<TaskPointer> tasks = MakeTasks(kCohortSize * kCohortCount);
    for (const TaskPointer& task : tasks) task->query.add_vector(0);
    for (auto first = tasks.begin(); first != tasks.end(); first += kCohortSize) {
      std::vector<TaskPointer> cohort(std::move_iterator(first),
                                      std::move_iterator(first + kCohortSize));
      scheduler.SubmitTasks(cohort, Clock::now());
    }
    ASSERT_TRUE(WaitForTasks(tasks.size()));
    for (const TaskPointer& task : std::exchange(finished_tasks_, {})) {
      ASSERT_EQ(task->code, internal::SUB_REPLY_CODE_INVALID);
      ASSERT_GE(task->end_time, task->start_time);
    }
  }
}

TEST_F(SearchSchedulerTest, StalledThreadDelaysNoLaterCohort) {
  std::atomic<bool> is_stalled = false;
  SearchScheduler scheduler(2, faults_, [&](std::vector<TaskPointer> tasks) {
    if (tasks.size() == 2) {
      is_stalled = true;
      is_stalled.wait(true);
    }
    CollectTasks(std::move(tasks));
  });
  // After this measurement, one thread suffices for a few tasks.
  SubmitTasks(scheduler, 300);
  ASSERT_TRUE(WaitForTasks(300));
  SubmitTasks(scheduler, 2);
  ASSERT_TRUE(WaitUntil([&] { return is_stalled.load(); }));
  SubmitTasks(scheduler, 1);
  EXPECT_TRUE(WaitForTasks(301));
  is_stalled = false;
  is_stalled.notify_all();
  EXPECT_TRUE(WaitForTasks(303));
}

TEST_F(SearchSchedulerTest, TaskBeyondItsCostLeavesItsCohortAndContinuesElsewhere) {
  CircularScan first_scan({.thread_count = 2, .on_finished = MakeCallback()}, faults_);
  CircularScan second_scan({.thread_count = 2, .on_finished = MakeCallback()}, faults_);
  std::vector<TaskPointer> tasks = MakeTasks(3);
  SearchTask& costly_task = *tasks[1];
  costly_task.max_cost = 0;
  first_scan.SubmitTasks(tasks, Clock::now());
  ASSERT_TRUE(WaitForTasks(3));
  ASSERT_FALSE(costly_task.IsFinished());
  EXPECT_THAT(cohort_sizes_, testing::UnorderedElementsAre(1, 2));
  costly_task.max_cost = UINT64_MAX;
  const auto position = std::ranges::find(finished_tasks_, &costly_task, &TaskPointer::get);
  second_scan.SubmitTasks({position, 1}, Clock::now());
  finished_tasks_.erase(position);
  ASSERT_TRUE(WaitForTasks(3));
  internal::SubReply reply;
  FillReply(costly_task, reply);
  version_.ExpectCorrectReply(costly_task.query, reply);
}

TEST_F(SearchSchedulerTest, ElevatedTasksBeyondTheBudgetLeaveAndFinishedOnesFreeIt) {
  // The hits dominate the cost of a task, which is two thirds of its maximum.
  constexpr size_t kTaskCount = 30;
  CircularScan scan({.thread_count = 2, .on_finished = MakeCallback()}, faults_);
  std::vector<size_t> answered_counts;
  for (int round = 0; round < 3; ++round) {
    std::vector<TaskPointer> tasks;
    for (size_t i = 0; i < kTaskCount; ++i) {
      tasks.push_back(version_.MakeTask(replica_snapshot_, version_.MakeQuery(i, {0}, 5000)));
      tasks.back()->max_cost = tasks.back()->GetHitCost() * 3 / 2;
    }
    scan.SubmitTasks(tasks, Clock::now());
    ASSERT_TRUE(WaitForTasks(kTaskCount));
    answered_counts.push_back(
        std::ranges::count_if(std::exchange(finished_tasks_, {}), &SearchTask::IsFinished));
  }
  EXPECT_THAT(answered_counts, testing::ElementsAre(3, 3, 3));
}

cpu_set_t GetThreadCores(pid_t thread_id) {
  cpu_set_t cores{};
  sched_getaffinity(thread_id, sizeof(cores), &cores);
  return cores;
}

TEST_F(SearchSchedulerTest, StalledThreadGetsTheCoresOfAnother) {
  const cpu_set_t allowed_cores = GetThreadCores(0);
  if (CPU_COUNT(&allowed_cores) < 2) GTEST_SKIP() << "the process has one core";
  std::atomic<pid_t> stalled_id = 0;
  cpu_set_t first_cores{};
  SearchScheduler scheduler(2, faults_, [&](std::vector<TaskPointer> tasks) {
    if (tasks.size() == 2) {
      first_cores = GetThreadCores(0);
      stalled_id = gettid();
      stalled_id.wait(gettid());
    }
    CollectTasks(std::move(tasks));
  });
  SubmitTasks(scheduler, 2);
  ASSERT_TRUE(WaitUntil([&] { return stalled_id != 0; }));
  EXPECT_LT(CPU_COUNT(&first_cores), CPU_COUNT(&allowed_cores));
  size_t task_count = 2;
  EXPECT_TRUE(WaitUntil([&] {
    SubmitTasks(scheduler, 1);
    ++task_count;
    const cpu_set_t cores = GetThreadCores(stalled_id);
    return !CPU_EQUAL(&cores, &first_cores);
  }));
  stalled_id = 0;
  stalled_id.notify_all();
  EXPECT_TRUE(WaitForTasks(task_count));
}

TEST_F(SearchSchedulerTest, ThreadFollowsAChangeOfTheAllowedCores) {
  const cpu_set_t allowed_cores = GetThreadCores(0);
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  std::atomic<int> core_count = 0;
  SearchScheduler scheduler(1, faults_, [&](std::vector<TaskPointer> tasks) {
    const cpu_set_t cores = GetThreadCores(0);
    core_count = CPU_COUNT(&cores);
    CollectTasks(std::move(tasks));
  });
  for (const cpu_set_t& cores : {allowed_cores, one_core, allowed_cores}) {
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    EXPECT_TRUE(WaitUntil([&] {
      SubmitTasks(scheduler, 1);
      return WaitForTasks(finished_tasks_.size() + 1) && core_count == CPU_COUNT(&cores);
    }));
  }
}

TEST_F(SearchSchedulerTest, OrdinaryTaskFinishesWhileEveryBulkThreadIsBusy) {
  std::atomic<bool> is_bulk_blocked = true;
  SearchScheduler scheduler(1, faults_, [&](std::vector<TaskPointer> tasks) {
    if (tasks.front()->query.is_bulk()) is_bulk_blocked.wait(true);
    CollectTasks(std::move(tasks));
  });
  std::vector<TaskPointer> tasks = MakeTasks(301);
  for (size_t i = 0; i < 300; ++i) tasks[i]->query.set_is_bulk(true);
  scheduler.SubmitTasks(tasks, Clock::now());
  EXPECT_TRUE(WaitForTasks(1));
  EXPECT_EQ(scheduler.GetQueueDelay(), Duration::zero());
  is_bulk_blocked = false;
  is_bulk_blocked.notify_all();
  ASSERT_TRUE(WaitForTasks(301));
  EXPECT_THAT(cohort_sizes_, testing::ElementsAre(1, 300));
}

TEST_F(SearchSchedulerTest, BulkWorkTakesHalfOfTheThreadsBesideOrdinaryWork) {
  std::atomic<int> running_count = 0;
  std::atomic<bool> has_overlap = false;
  SearchScheduler scheduler(2, faults_, [&](std::vector<TaskPointer> tasks) {
    if (tasks.front()->query.is_bulk()) {
      if (++running_count > 1) has_overlap = true;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      --running_count;
    }
    CollectTasks(std::move(tasks));
  });
  for (int frame = 0; frame < 10; ++frame) {
    SubmitTasks(scheduler, 1);
    SubmitTasks(scheduler, 100, /*is_bulk=*/true);
  }
  ASSERT_TRUE(WaitForTasks(1010));
  EXPECT_FALSE(has_overlap);
}

TEST_F(SearchSchedulerTest, CancelledAndExpiredTasksAreNotSearched) {
  SearchScheduler scheduler(1, faults_, MakeCallback());
  std::vector<TaskPointer> tasks = MakeTasks(3);
  tasks[0]->cancelled = true;
  tasks[1]->deadline = Clock::now() - std::chrono::seconds(1);
  scheduler.SubmitTasks(tasks, Clock::now());
  ASSERT_TRUE(WaitForTasks(3));
  for (size_t i = 0; i < 2; ++i) {
    EXPECT_EQ(finished_tasks_[i]->code, internal::SUB_REPLY_CODE_DEADLINE_EXCEEDED);
    EXPECT_TRUE(finished_tasks_[i]->result.hits.empty());
  }
  EXPECT_EQ(finished_tasks_[2]->code, internal::SUB_REPLY_CODE_OK);
}

TEST_F(SearchSchedulerTest, FullQueueRefusesAtOnce) {
  SearchScheduler scheduler(1, faults_, MakeCallback());
  std::vector<TaskPointer> tasks = MakeTasks(AdmissionControl::kMaxQueuedCount + 2);
  scheduler.SubmitTasks(tasks, Clock::now());
  ASSERT_EQ(tasks.size(), 2);
  EXPECT_EQ(tasks[0]->code, internal::SUB_REPLY_CODE_OVERLOADED);
}

}  // namespace
}  // namespace lockstep::node
