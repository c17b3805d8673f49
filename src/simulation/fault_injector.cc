#include "simulation/fault_injector.h"

#include <algorithm>

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryDelay = 3s;
// Longer than the confirmation timeout and shorter than the drain timeout.
constexpr Duration kMaxWatchLag = 8s;

enum class ProcessFault : uint8_t { kCrash, kCrashAndLoseDisk, kPause, kCutOff, kLagWatch, kCount };

void HealProcess(Process& process) {
  process.is_cut_off = false;
  process.watch_lag = {};
  process.SetPaused(false);
  process.StartProcess();
}

}  // namespace

FaultInjector::FaultInjector(World& world, FaultMode mode)
    : world_(world), mode_(mode), backup_(world.etcd.GetView()) {
  ScheduleFault();
}

void FaultInjector::HealWorld() {
  mode_ = FaultMode::kNone;
  world_.etcd.SetAvailable(true);
  for (Process* process : world_.ListProcesses()) HealProcess(*process);
}

void FaultInjector::ScheduleFault() {
  world_.scheduler.ScheduleEvent(world_.scheduler.DrawDuration(200ms, 10s), [this] {
    if (mode_ == FaultMode::kNone) return;
    if (mode_ == FaultMode::kOverlapping || HasRecovered()) InjectFault();
    ScheduleFault();
  });
}

void FaultInjector::InjectFault() {
  Scheduler& scheduler = world_.scheduler;
  const Duration duration = scheduler.DrawDuration(100ms, 25s);
  ++fault_count_;
  if (scheduler.DrawChance(0.1)) backup_ = world_.etcd.GetView();
  if (scheduler.DrawChance(0.15) && HasRecovered()) {
    RestoreEtcd();
  } else if (scheduler.DrawChance(0.1)) {
    scheduler.TraceEvent("etcd is down for {:.1f} s", ToSeconds(duration));
    world_.etcd.SetAvailable(false);
    scheduler.ScheduleEvent(duration, [this] { world_.etcd.SetAvailable(true); });
  } else {
    InjectProcessFault(DrawTargets(), duration);
  }
  recovery_time_ = std::max(recovery_time_, scheduler.GetTime() + duration + kRecoveryDelay);
}

std::vector<Process*> FaultInjector::DrawTargets() {
  Scheduler& scheduler = world_.scheduler;
  if (scheduler.DrawChance(0.25)) return {world_.routers[scheduler.DrawIndex(2)].get()};
  if (scheduler.DrawChance(0.25)) return {world_.controllers[scheduler.DrawIndex(2)].get()};
  const ClusterShape& shape = world_.shape;
  const bool whole_zone = shape.zone_count > 1 && scheduler.DrawChance(0.2);
  std::vector<Process*> targets;
  for (size_t index = scheduler.DrawIndex(whole_zone ? shape.zone_count : shape.node_count);
       index < shape.node_count; index += whole_zone ? shape.zone_count : shape.node_count) {
    targets.push_back(world_.nodes.at(fmt::format("node-{}", index)).get());
  }
  return targets;
}

void FaultInjector::InjectProcessFault(const std::vector<Process*>& targets, Duration duration) {
  Scheduler& scheduler = world_.scheduler;
  const size_t fault = scheduler.DrawIndex(static_cast<size_t>(ProcessFault::kCount));
  for (Process* process : targets) {
    scheduler.TraceEvent("{} has ProcessFault {} for {:.1f} s", process->GetName(), fault,
                         ToSeconds(duration));
    switch (static_cast<ProcessFault>(fault)) {
      case ProcessFault::kPause:
        process->SetPaused(true);
        break;
      case ProcessFault::kCutOff:
        process->is_cut_off = true;
        break;
      case ProcessFault::kLagWatch:
        process->watch_lag = std::min(duration, kMaxWatchLag);
        break;
      default:
        process->CrashProcess(static_cast<ProcessFault>(fault) == ProcessFault::kCrashAndLoseDisk);
    }
    scheduler.ScheduleEvent(duration, [process] { HealProcess(*process); });
  }
}

// A write that no process has received cannot be recovered, so the restore waits for none.
void FaultInjector::RestoreEtcd() {
  const bool all_current = std::ranges::all_of(world_.members, [&](const auto& entry) {
    return entry.second->GetTable()->number() == world_.GetTable().number();
  });
  if (!all_current) return;
  const bool has_backup = world_.scheduler.DrawChance(0.5);
  world_.scheduler.TraceEvent("etcd is restored to table {}",
                              has_backup ? backup_.table->number() : 0);
  world_.checker.RecordRestore();
  world_.etcd.RestoreBackup(has_backup ? backup_ : controller::EtcdView());
}

bool FaultInjector::HasRecovered() const {
  const internal::RoutingTable& table = world_.GetTable();
  const auto has_floor = [&](const internal::VersionEntry& version) {
    return world_.checker.CountAnsweringReplicas(table, version) >=
           world_.shape.core.placement.min_replicas;
  };
  const auto is_warm = [&](const internal::NodeEntry& node) {
    return !node.suspect() &&
           std::ranges::none_of(node.assignments(), &internal::Assignment::repair);
  };
  return world_.scheduler.GetTime() >= recovery_time_ && table.has_active() &&
         has_floor(table.active()) && has_floor(table.previous()) &&
         std::ranges::all_of(table.nodes(), is_warm);
}

}  // namespace lockstep::simulation
