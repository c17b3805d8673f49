// Writers that all act as the elected leader compete for one log, with pauses, beside gc.

#include "change_log/storage/log_garbage.h"
#include "change_log/writer/log_writer.h"
#include "common/testing/assertions.h"
#include "simulation/processes/simulated_store.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr const char* kClusterName = "default";

class FencingSimulation {
 public:
  explicit FencingSimulation(uint64_t seed) : scheduler_(seed, /*traces=*/false) {}

  // Returns the committed takedowns that the log lacks at the end.
  std::vector<uint64_t> FindLostIds() {
    std::vector<std::shared_ptr<Incarnation>> processes = {
        StartProcess(&FencingSimulation::RunCollector)};
    for (int index = 0; index < 3; ++index) {
      SchedulePause(*processes.emplace_back(StartProcess(&FencingSimulation::RunWriters)));
    }
    scheduler_.RunUntil([] { return false; }, 10min);
    for (const auto& process : processes) process->Crash();
    scheduler_.FinishTasks();
    SimulatedStore store(bucket_, scheduler_, absl::OkStatus);
    const change_log::LogStore log_store(GetThreadScheduler(), store, kClusterName);
    const change_log::StoredLog log = log_store.LoadLog().value();
    EXPECT_OK(log.damage);
    const change_log::BlockedIds blocked = log_store.MakeReader(log).ReadBlockedIds().value();
    EXPECT_GT(committed_ids_.size(), 100);
    EXPECT_GT(collected_count_, 100);
    std::erase_if(committed_ids_, [&](uint64_t id) { return blocked.ids.contains(id); });
    return committed_ids_;
  }

 private:
  using ProcessFunction = void (FencingSimulation::*)(Incarnation&);

  std::shared_ptr<Incarnation> StartProcess(ProcessFunction function) {
    auto process = std::make_shared<Incarnation>(scheduler_);
    process->StartMainTask([this, function, &incarnation = *process](const std::stop_token&) {
      while (incarnation.IsAlive()) (this->*function)(incarnation);
    });
    return process;
  }

  void SchedulePause(Incarnation& process) {
    scheduler_.ScheduleEvent(scheduler_.DrawDuration(1s, 20s), [this, &process] {
      process.SetPaused(true);
      scheduler_.ScheduleEvent(scheduler_.DrawDuration(5s, 30s), [this, &process] {
        process.SetPaused(false);
        SchedulePause(process);
      });
    });
  }

  void RunWriters(Incarnation& process) {
    SimulatedStore store(bucket_, scheduler_, process);
    process.SleepFor(scheduler_.DrawDuration(100ms, 5s), {});
    const auto writer = change_log::LogWriter::Open({.scheduler = process,
                                                     .store = store,
                                                     .cluster_name = kClusterName,
                                                     .checkpoint_entry_count = 3});
    while (writer.ok() && process.IsAlive() && (*writer)->GetHealth().ok()) {
      internal::LogCommands commands;
      const uint64_t id = ++id_count_;
      commands.add_takedowns()->add_added_ids(id);
      const uint64_t position = (*writer)->GetState()->history().takedown_position();
      // A call can time out during a pause, and followers still get its entry.
      if (!(*writer)->AppendCommands(std::move(commands)).ok()) process.SleepFor(5s, {});
      if ((*writer)->GetState()->history().takedown_position() == position) return;
      committed_ids_.push_back(id);
    }
  }

  void RunCollector(Incarnation& process) {
    process.SleepFor(scheduler_.DrawDuration(100ms, 2s), {});
    SimulatedStore store(bucket_, scheduler_, absl::OkStatus);
    const auto garbage = change_log::ListLogGarbage(
        store, kClusterName, std::chrono::system_clock::time_point::max(), process);
    ASSERT_OK(garbage);
    for (const change_log::ReplacedObject& object : *garbage) {
      process.SleepFor(scheduler_.DrawDuration(1ms, 50ms), {});
      EXPECT_OK(change_log::RemoveLogObject(store, object.key, object.starts_term));
      ++collected_count_;
    }
  }

  Scheduler scheduler_;
  Bucket bucket_;
  uint64_t id_count_ = 0;
  uint64_t collected_count_ = 0;
  std::vector<uint64_t> committed_ids_;
};

TEST(LogFencingTest, NoCommittedEntryIsLost) {
  for (uint64_t seed = 1; seed <= 10; ++seed)
    EXPECT_THAT(FencingSimulation(seed).FindLostIds(), testing::IsEmpty()) << "seed " << seed;
}

}  // namespace
}  // namespace lockstep::simulation
