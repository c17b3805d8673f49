#include "simulation/fault_injector.h"

#include <algorithm>

#include "change_log/log_keys.h"
#include "cluster/testing/default_alias.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryDelay = 3s;
constexpr Duration kRestoreRetryInterval = 10s;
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

FaultInjector::FaultInjector(SimulatedCluster& cluster, FaultMode mode)
    : cluster_(cluster),
      mode_(mode),
      etcd_backup_(cluster.etcd.GetKeys().SaveBackup()),
      store_backup_(cluster.bucket) {
  ScheduleFault();
}

void FaultInjector::HealCluster() {
  mode_ = FaultMode::kNone;
  cluster_.etcd.SetAvailable(true);
  cluster_.bucket.is_available = true;
  for (const auto& [name, process] : cluster_.processes) HealProcess(*process);
}

void FaultInjector::ScheduleFault() {
  cluster_.scheduler.ScheduleEvent(cluster_.scheduler.DrawDuration(200ms, 10s), [this] {
    if (mode_ == FaultMode::kNone) return;
    // Until the restore has ended, the processes hold the only copies of some entries.
    if (!is_restoring_ && (mode_ == FaultMode::kOverlapping || HasRecovered())) InjectFault();
    ScheduleFault();
  });
}

void FaultInjector::InjectFault() {
  Scheduler& scheduler = cluster_.scheduler;
  const Duration duration = scheduler.DrawDuration(100ms, 25s);
  ++fault_count_;
  if (scheduler.DrawChance(0.1)) etcd_backup_ = cluster_.etcd.GetKeys().SaveBackup();
  if (scheduler.DrawChance(0.1)) store_backup_ = cluster_.bucket;
  if (scheduler.DrawChance(0.15) && HasRecovered()) {
    RestoreEtcd();
  } else if (scheduler.DrawChance(0.07) && HasRecovered()) {
    RestoreStore();
  } else if (scheduler.DrawChance(0.05)) {
    scheduler.TraceEvent("the store is down for {:.1f} s", ToSeconds(duration));
    cluster_.bucket.is_available = false;
    scheduler.ScheduleEvent(duration, [this] { cluster_.bucket.is_available = true; });
  } else if (scheduler.DrawChance(0.1)) {
    scheduler.TraceEvent("etcd is down for {:.1f} s", ToSeconds(duration));
    cluster_.etcd.SetAvailable(false);
    scheduler.ScheduleEvent(duration, [this] { cluster_.etcd.SetAvailable(true); });
  } else {
    InjectProcessFault(DrawTargets(), duration);
  }
  recovery_time_ = std::max(recovery_time_, scheduler.GetTime() + duration + kRecoveryDelay);
}

std::vector<Process*> FaultInjector::DrawTargets() {
  Scheduler& scheduler = cluster_.scheduler;
  if (scheduler.DrawChance(0.25)) return {cluster_.routers[scheduler.DrawIndex(2)].get()};
  if (scheduler.DrawChance(0.25)) return {cluster_.controllers[scheduler.DrawIndex(2)].get()};
  const ClusterShape& shape = cluster_.shape;
  const bool whole_zone = shape.zone_count > 1 && scheduler.DrawChance(0.2);
  std::vector<Process*> targets;
  for (size_t index = scheduler.DrawIndex(whole_zone ? shape.zone_count : shape.node_count);
       index < shape.node_count; index += whole_zone ? shape.zone_count : shape.node_count) {
    targets.push_back(cluster_.nodes.at(fmt::format("node-{}", index)).get());
  }
  return targets;
}

void FaultInjector::InjectProcessFault(const std::vector<Process*>& targets, Duration duration) {
  Scheduler& scheduler = cluster_.scheduler;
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

void FaultInjector::RestoreEtcd() {
  // The checks of placements assume that the processes supply the one that etcd has lost.
  const bool all_current = std::ranges::all_of(cluster_.members, [&](const auto& entry) {
    return entry.second->GetTable()->number() == cluster_.GetTable().number();
  });
  if (!all_current) return;
  const bool has_backup = cluster_.scheduler.DrawChance(0.5);
  cluster_.checker.RecordRestore();
  cluster_.etcd.RestoreBackup(has_backup ? etcd_backup_ : cluster::MemoryEtcd::State());
  cluster_.scheduler.TraceEvent("etcd is restored to table {}", cluster_.GetTable().number());
}

// An entry that no process has received cannot be recovered.
bool FaultInjector::HasMemberLastEntry() const {
  const std::string prefix = change_log::GetClusterPrefix(ServerOptions().cluster_name);
  return std::ranges::any_of(cluster_.members, [&](const auto& entry) {
    const uint64_t position = entry.second->GetLogStatus()->history.end().position();
    const auto next =
        cluster_.bucket.objects.upper_bound(prefix + change_log::GetEntryKey(position));
    return next == cluster_.bucket.objects.end() ||
           !next->first.starts_with(prefix + std::string(change_log::kEntryPrefix));
  });
}

// Only the log is restored; versions cannot be recovered.
void FaultInjector::RestoreStore() {
  if (!HasMemberLastEntry()) return;
  cluster_.scheduler.TraceEvent("the store is restored");
  auto& objects = cluster_.bucket.objects;
  const auto is_log = [](const auto& entry) {
    return entry.first.starts_with(change_log::kClustersPrefix);
  };
  std::erase_if(objects, is_log);
  std::ranges::copy_if(store_backup_.objects, std::inserter(objects, objects.end()), is_log);
  is_restoring_ = true;
  cluster_.scheduler.ScheduleEvent(cluster_.scheduler.DrawDuration(100ms, 10s),
                                   [this] { SendRestore(restore_count_); });
  // A new leader has nothing of the log in its memory.
  if (cluster_.scheduler.DrawChance(0.5)) return;
  for (const auto& controller : cluster_.controllers) {
    controller->CrashProcess(/*loses_disk=*/false);
    controller->StartProcess();
  }
}

void FaultInjector::SendRestore(uint64_t restore_number) {
  if (restore_number != restore_count_) return;
  cluster_.scheduler.ScheduleEvent(kRestoreRetryInterval,
                                   [=, this] { SendRestore(restore_number); });
  if (*running_restore_count_ > 0) return;
  v1::RestoreRequest request;
  request.mutable_header()->set_request_id(fmt::format("restore-{}", restore_number));
  const auto handler = [request, running_count = running_restore_count_](
                           controller::Leader& leader,
                           controller::TakedownLog&) -> absl::StatusOr<uint64_t> {
    ++*running_count;
    const absl::StatusOr<v1::RestoreResponse> response = leader.RestoreLog(request);
    --*running_count;
    LOCKSTEP_RETURN_IF_ERROR(response.status());
    return response->recovered_entry_count();
  };
  const auto on_response = [this, restore_number](const absl::StatusOr<uint64_t>& entry_count) {
    cluster_.scheduler.TraceEvent("restore: {}", entry_count.status().ToString());
    if (!entry_count.ok() || restore_number != restore_count_) return;
    ++restore_count_;
    is_restoring_ = false;
    recovery_time_ = std::max(recovery_time_, cluster_.scheduler.GetTime() + kRecoveryDelay);
  };
  for (const auto& controller : cluster_.controllers) controller->SubmitCall(handler, on_response);
}

bool FaultInjector::HasRecovered() const {
  const internal::RoutingTable& table = cluster_.GetTable();
  const auto has_min_replicas = [&](const internal::VersionEntry* version) {
    return cluster_.checker.CountAnsweringReplicas(table, *version) >=
           cluster_.shape.core.placement.min_replicas;
  };
  const auto is_warm = [&](const internal::NodeEntry& node) {
    return !node.suspect() &&
           std::ranges::none_of(node.assignments(), &internal::Assignment::repair);
  };
  return cluster_.scheduler.GetTime() >= recovery_time_ && HasActive(table) &&
         std::ranges::all_of(cluster::ListVersionsInUse(table), has_min_replicas) &&
         std::ranges::all_of(table.nodes(), is_warm);
}

}  // namespace lockstep::simulation
