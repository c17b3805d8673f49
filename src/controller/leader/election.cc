#include "controller/leader/election.h"

#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"
#include "common/backoff.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds kLeaseTimeToLive = 3s;
constexpr Duration kRenewalInterval = 500ms;

}  // namespace

Election::Election(cluster::Coordinator& coordinator, const EtcdMirror& mirror, std::string name,
                   std::string cluster_name, Duration progress_timeout)
    : coordinator_(coordinator),
      scheduler_(coordinator.GetScheduler()),
      mirror_(mirror),
      name_(std::move(name)),
      cluster_name_(std::move(cluster_name)),
      progress_timeout_(progress_timeout),
      task_(scheduler_.StartTask("election", std::bind_front(&Election::RunLoop, this))) {}

bool Election::IsElected(const cluster::EtcdEntry& leader) const {
  return leader.revision != 0 && leader.lease_id == lease_id_ && HasLease();
}

bool Election::HasLease() const { return scheduler_.GetTime() < lease_deadline_.load(); }

void Election::RunLoop(const std::stop_token& stop_token) {
  Backoff backoff(25ms, 100ms);
  while (!stop_token.stop_requested()) {
    if (!mirror_.WaitForRevision(1, kRenewalInterval, stop_token)) continue;
    absl::Status status = MaintainLease();
    const cluster::EtcdEntry leader = mirror_.GetLeader();
    if (status.ok()) status = ClaimLeadership(leader);
    if (status.ok()) backoff.Reset();
    mirror_.WaitForLeaderChange(leader.revision,
                                status.ok() ? kRenewalInterval : backoff.TakeDelay(), stop_token);
  }
  // An unrevoked lease expires by itself.
  if (lease_id_ != 0) coordinator_.RevokeLease(lease_id_).IgnoreError();
}

absl::Status Election::MaintainLease() {
  if (IsStalled()) return absl::UnavailableError("the leader's loop is stalled");
  const TimePoint start_time = scheduler_.GetTime();
  if (lease_id_ == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(lease_id_, coordinator_.GrantLease(kLeaseTimeToLive));
  } else if (const absl::Status status = coordinator_.RenewLease(lease_id_); !status.ok()) {
    if (absl::IsNotFound(status)) lease_id_ = 0;
    return status;
  }
  lease_deadline_ = start_time + kLeaseTimeToLive;
  return absl::OkStatus();
}

absl::Status Election::ClaimLeadership(const cluster::EtcdEntry& leader) {
  const EtcdView view = mirror_.GetView();
  if (!cluster::CheckClusterName(*view.table, cluster_name_).ok()) return absl::OkStatus();
  // At start, a key with this controller's name belongs to the process that it replaces.
  if (!std::exchange(has_seen_leader_key_, true) && leader.value == name_) {
    return coordinator_.RevokeLease(leader.lease_id);
  }
  if (leader.revision != 0) return absl::OkStatus();
  // Members trust a copy that is as new as the leader key, so it comes first (WatchTableCopy).
  const std::vector<cluster::EtcdEntry> entries = {
      {.key = cluster::kTableCopyKey, .value = cluster::EncodeTable(*view.table).copy},
      {.key = cluster::kLeaderKey, .value = name_, .lease_id = lease_id_}};
  return coordinator_
      .PutAllIf({{cluster::kLeaderKey, 0}, {cluster::kTableKey, view.table_revision}}, entries)
      .status();
}

}  // namespace lockstep::controller
