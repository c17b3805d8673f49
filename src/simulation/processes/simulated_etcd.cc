#include "simulation/processes/simulated_etcd.h"

#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"
#include "simulation/processes/simulated_member.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kExpiryInterval = 500ms;
constexpr Duration kCallTimeout = 1s;
// Such a write reaches etcd after its timeout, possibly in another leader's term.
constexpr double kLateWriteProbability = 0.01;

}  // namespace

SimulatedEtcd::SimulatedEtcd(Scheduler& scheduler, CommitHandler on_commit)
    : scheduler_(scheduler) {
  keys_.AddListener(cluster::kTableKey,
                    [this, on_commit = std::move(on_commit)](const cluster::EtcdEntry* entry) {
                      if (entry == nullptr) return;
                      internal::RoutingTable table = cluster::DecodeTable(entry->value).value();
                      on_commit(table_, table);
                      table_ = std::move(table);
                    });
  ExpireLeases();
}

void SimulatedEtcd::SetAvailable(bool is_available) {
  if (std::exchange(is_available_, is_available) == is_available) return;
  keys_.BreakStreams();
  if (is_available) keys_.ExpireLeases(TimePoint::max());
}

void SimulatedEtcd::RestoreBackup(const cluster::MemoryEtcd::State& backup) {
  ++restore_count_;
  keys_.RestoreBackup(backup, scheduler_.GetTime());
  table_.Clear();
  if (const auto entry = backup.entries.find(cluster::kTableKey); entry != backup.entries.end()) {
    table_ = cluster::DecodeTable(entry->second.value).value();
  }
}

void SimulatedEtcd::ExpireLeases() {
  if (is_available_) keys_.ExpireLeases(scheduler_.GetTime());
  scheduler_.ScheduleEvent(kExpiryInterval, [this] { ExpireLeases(); });
}

bool SimulatedCoordinator::HoldsKey(const std::string& key) const {
  return std::ranges::any_of(
      etcd_.GetKeys().ListPrefix(key).entries,
      [&](const cluster::EtcdEntry& entry) { return lease_ids_.contains(entry.lease_id); });
}

absl::StatusOr<int64_t> SimulatedCoordinator::GrantLease(std::chrono::seconds time_to_live) {
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t lease_id, MemoryCoordinator::GrantLease(time_to_live));
  lease_ids_.insert(lease_id);
  return lease_id;
}

absl::StatusOr<internal::RoutingTable> SimulatedCoordinator::FetchPeerTable(
    const std::string& peer_address) {
  LOCKSTEP_ASSIGN_OR_RETURN(const SimulatedMember* peer, ReachPeer(peer_address));
  return *peer->GetTable();
}

absl::Status SimulatedCoordinator::SendRequest(const std::function<void()>& apply, bool is_write) {
  Scheduler& scheduler = process_.GetScheduler();
  incarnation_.SleepFor(scheduler.DrawDuration(200us, 20ms), {});
  if (!CanReachEtcd()) return WaitForTimeout();
  if (is_write && scheduler.DrawChance(kLateWriteProbability)) {
    scheduler.ScheduleEvent(scheduler.DrawDuration(1ms, 8s),
                            [&etcd = etcd_, restore_count = etcd_.GetRestoreCount(), apply] {
                              if (etcd.IsAvailable() && etcd.GetRestoreCount() == restore_count)
                                apply();
                            });
    return WaitForTimeout();
  }
  apply();
  incarnation_.SleepFor(scheduler.DrawDuration(200us, 5ms), {});
  return absl::OkStatus();
}

bool SimulatedCoordinator::ReceiveEvent(TimePoint event_time, const std::stop_token& stop_token) {
  const Duration delay = process_.watch_lag + process_.GetScheduler().DrawDuration(1ms, 80ms);
  return incarnation_.SleepFor(event_time + delay - incarnation_.GetTime(), stop_token) &&
         CanReachEtcd();
}

bool SimulatedCoordinator::CanReachEtcd() const {
  return incarnation_.IsAlive() && etcd_.IsAvailable() && !process_.is_cut_off;
}

absl::StatusOr<const SimulatedMember*> SimulatedCoordinator::ReachPeer(
    const std::string& peer_address) {
  incarnation_.SleepFor(process_.GetScheduler().DrawDuration(1ms, 10ms), {});
  const SimulatedMember* peer = members_.at(peer_address);
  if (!peer->IsAlive()) return absl::UnavailableError("the connection was refused");
  if (!peer->IsRunning()) return WaitForTimeout();
  return peer;
}

absl::Status SimulatedCoordinator::WaitForTimeout() {
  incarnation_.SleepFor(kCallTimeout, {});
  return absl::UnavailableError("the call timed out");
}

}  // namespace lockstep::simulation
