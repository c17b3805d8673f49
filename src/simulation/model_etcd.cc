#include "simulation/model_etcd.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeaseTimeToLive = 4s;
constexpr Duration kExpiryInterval = 500ms;
// Changes within this time share one watch event.
constexpr Duration kNotificationDelay = 5ms;

}  // namespace

ModelEtcd::ModelEtcd(Scheduler& scheduler, CommitHandler on_commit)
    : scheduler_(scheduler), on_commit_(std::move(on_commit)) {
  ExpireLeases();
}

void ModelEtcd::AddWatcher(Process& process, bool watches_reports,
                           std::function<void(ViewPointer)> on_view) {
  watchers_.push_back({&process, watches_reports, std::move(on_view)});
}

void ModelEtcd::RenewLease(const Process& process) {
  lease_deadlines_[process.GetName()] = scheduler_.GetTime() + kLeaseTimeToLive;
}

void ModelEtcd::RevokeLease(const std::string& name) {
  if (lease_deadlines_.erase(name) == 0) return;
  scheduler_.TraceEvent("{} has lost its lease", name);
  view_.reports.nodes.erase(name);
  view_.reports.routers.erase(name);
  if (view_.leader.value == name) view_.leader = {};
  RecordChange();
}

void ModelEtcd::PutReport(const Process& process, const internal::NodeReport& report) {
  view_.reports.nodes[process.GetName()] = std::make_shared<internal::NodeReport>(report);
  RecordChange();
}

void ModelEtcd::PutReport(const Process& process, const internal::RouterReport& report) {
  view_.reports.routers[process.GetName()] = std::make_shared<internal::RouterReport>(report);
  RecordChange();
}

void ModelEtcd::ClaimLeadership(const Process& process) {
  if (view_.leader.revision != 0) return;
  scheduler_.TraceEvent("{} is elected", process.GetName());
  RecordChange();
  view_.leader = {.value = process.GetName(), .revision = view_.revision};
}

bool ModelEtcd::CommitTable(const controller::EtcdView& base, cluster::TablePointer table) {
  if (!available_ || base.leader.revision != view_.leader.revision ||
      base.table_revision != view_.table_revision) {
    return false;
  }
  on_commit_(*view_.table, *table);
  RecordChange();
  view_.table = std::move(table);
  view_.table_revision = view_.revision;
  return true;
}

void ModelEtcd::SetAvailable(bool available) {
  if (!std::exchange(available_, available) && available) RevokeAllLeases();
}

void ModelEtcd::RestoreBackup(const controller::EtcdView& backup) {
  RevokeAllLeases();
  RecordChange();
  const TimePoint deadline = scheduler_.GetTime() + kLeaseTimeToLive;
  for (const auto& [name, report] : backup.reports.nodes) lease_deadlines_[name] = deadline;
  for (const auto& [name, report] : backup.reports.routers) lease_deadlines_[name] = deadline;
  view_.reports = backup.reports;
  view_.table = backup.table;
  view_.table_revision = view_.revision;
}

void ModelEtcd::ExpireLeases() {
  for (const auto& [name, deadline] : std::map(lease_deadlines_)) {
    if (available_ && deadline < scheduler_.GetTime()) RevokeLease(name);
  }
  scheduler_.ScheduleEvent(kExpiryInterval, [this] { ExpireLeases(); });
}

void ModelEtcd::RevokeAllLeases() {
  for (const auto& [name, deadline] : std::map(lease_deadlines_)) RevokeLease(name);
}

void ModelEtcd::RecordChange() {
  if (view_.revision++ != notified_revision_) return;
  scheduler_.ScheduleEvent(kNotificationDelay, [this] { NotifyWatchers(); });
}

void ModelEtcd::NotifyWatchers() {
  const bool table_changed =
      view_.table_revision > std::exchange(notified_revision_, view_.revision);
  const auto view = std::make_shared<const controller::EtcdView>(view_);
  for (const Watcher& watcher : watchers_) {
    if (!IsReachable(*watcher.process) || !(table_changed || watcher.watches_reports)) continue;
    watcher.process->PostEvent(watcher.process->watch_lag + scheduler_.DrawDuration(1ms, 80ms),
                               [on_view = watcher.on_view, view] { on_view(view); });
  }
}

}  // namespace lockstep::simulation
