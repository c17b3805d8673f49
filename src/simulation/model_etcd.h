#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "controller/leader/etcd_mirror.h"
#include "simulation/scheduler.h"

namespace lockstep::simulation {

using ViewPointer = std::shared_ptr<const controller::EtcdView>;

// A linearizable store with leases. Callers add the delay of their requests; watch events are
// delayed and reordered here.
class ModelEtcd {
 public:
  using CommitHandler = std::function<void(const internal::RoutingTable& before,
                                           const internal::RoutingTable& after)>;

  ModelEtcd(Scheduler& scheduler, CommitHandler on_commit);

  // The true state, whatever a process can see of it.
  const controller::EtcdView& GetView() const { return view_; }
  bool IsReachable(const Process& process) const { return available_ && !process.is_cut_off; }
  bool HasLease(const Process& process) const {
    return lease_deadlines_.contains(process.GetName());
  }

  // `on_view` runs in `process` after changes of the table, or of any key if `watches_reports`.
  void AddWatcher(Process& process, bool watches_reports, std::function<void(ViewPointer)> on_view);

  // Grants or renews the process's lease.
  void RenewLease(const Process& process);
  void RevokeLease(const std::string& name);
  // These require a lease.
  void PutReport(const Process& process, const internal::NodeReport& report);
  void PutReport(const Process& process, const internal::RouterReport& report);
  void ClaimLeadership(const Process& process);

  // Returns whether the leader key and the table still had the revisions of `base`.
  bool CommitTable(const controller::EtcdView& base, cluster::TablePointer table);

  // Every lease has expired when an outage ends.
  void SetAvailable(bool available);
  // The backup's reports return with their leases, which expire unless they are renewed.
  void RestoreBackup(const controller::EtcdView& backup);

 private:
  struct Watcher {
    Process* process;
    bool watches_reports;
    std::function<void(ViewPointer)> on_view;
  };

  void ExpireLeases();
  void RevokeAllLeases();
  void RecordChange();
  void NotifyWatchers();

  Scheduler& scheduler_;
  const CommitHandler on_commit_;
  controller::EtcdView view_;
  bool available_ = true;
  std::map<std::string, TimePoint> lease_deadlines_;
  std::vector<Watcher> watchers_;
  int64_t notified_revision_ = 0;
};

}  // namespace lockstep::simulation
