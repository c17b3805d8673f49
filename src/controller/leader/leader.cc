#include "controller/leader/leader.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"
#include "common/digest.h"
#include "common/metrics.h"
#include "controller/leader/peer_tables.h"
#include "controller/telemetry.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

// The resolution of the core's timers.
constexpr Duration kTickInterval = 100ms;
// Below the time after which a node asks a router for a newer table.
constexpr Duration kMaxCopyDelay = 150ms;
constexpr Duration kMirrorTimeout = 3s;
constexpr Duration kRegistrationTimeout = 5s;

// etcd serves its watchers in no particular order, and an activation waits only for the routers. In
// a large cluster the nodes therefore get it with the next table, which follows the confirmation.
bool ShouldReachRoutersFirst(const EtcdView& view, const internal::RoutingTable& table) {
  const auto is_server = [&](const auto& router) {
    return cluster::FindNode(table, router.first) != nullptr;
  };
  return table.epoch() != view.table->epoch() && cluster::GetSpreadPeriod(table) > Duration() &&
         !view.router_lease_ids.empty() && std::ranges::none_of(view.router_lease_ids, is_server);
}

}  // namespace

absl::Status CheckClusterExists(const internal::RoutingTable& table) {
  if (!table.cluster_id().empty()) return absl::OkStatus();
  return absl::UnavailableError("no node has joined the cluster yet");
}

Leader::Leader(cluster::Coordinator& coordinator, std::string name, const CoreOptions& options,
               Duration step_timeout)
    : coordinator_(coordinator),
      scheduler_(coordinator.GetScheduler()),
      name_(std::move(name)),
      options_(options),
      mirror_(coordinator),
      election_(coordinator, mirror_, name_, step_timeout),
      task_(scheduler_.StartTask("leader", std::bind_front(&Leader::RunLoop, this))) {}

absl::StatusOr<LeaderStatePointer> Leader::GetState() const {
  return WaitForState(0s, [](const LeaderState&) { return true; });
}

absl::StatusOr<LeaderStatePointer> Leader::WaitForState(
    Duration timeout, const std::function<bool(const LeaderState&)>& predicate) const {
  const absl::MutexLock lock(&state_mutex_);
  state_changed_->WaitUntil(state_mutex_, scheduler_.GetTime() + timeout, {},
                            [&]() ABSL_SHARED_LOCKS_REQUIRED(state_mutex_) {
                              return state_ == nullptr || !state_->recovery_wait.empty() ||
                                     predicate(*state_);
                            });
  if (state_ == nullptr || !election_.IsElected(mirror_.GetLeader())) return MakeStandbyError();
  if (!state_->recovery_wait.empty()) return absl::UnavailableError(state_->recovery_wait);
  return state_;
}

absl::StatusOr<LeaderStatePointer> Leader::GetUnverifiedState() const {
  return WaitForUnverifiedState(0s, [](const LeaderState&) { return true; });
}

absl::StatusOr<LeaderStatePointer> Leader::WaitForUnverifiedState(
    Duration timeout, const std::function<bool(const LeaderState&)>& predicate) const {
  const absl::MutexLock lock(&state_mutex_);
  state_changed_->WaitUntil(state_mutex_, scheduler_.GetTime() + timeout, {},
                            [&]() ABSL_SHARED_LOCKS_REQUIRED(state_mutex_) {
                              return state_ != nullptr && predicate(*state_);
                            });
  if (state_ == nullptr || !election_.IsElected(mirror_.GetLeader())) return MakeStandbyError();
  return state_;
}

absl::Status Leader::CheckTerm(int64_t term) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, GetState());
  return state->term == term ? absl::OkStatus() : absl::UnavailableError("the leader has changed");
}

absl::StatusOr<uint64_t> Leader::RunCommand(const v1::CommandHeader& header,
                                            const CommandFunction& command) {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(Step step, BeginStep());
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*step.snapshot.table));
  LOCKSTEP_ASSIGN_OR_RETURN(Decision decision,
                            term_->core.ApplyCommand(step.snapshot, header, command));
  const uint64_t rollout_id = decision.rollout_id;
  LOCKSTEP_RETURN_IF_ERROR(FinishStep(std::move(step), std::move(decision)));
  return rollout_id;
}

absl::Status Leader::RunInternalCommand(std::string_view purpose, const CommandFunction& command) {
  v1::CommandHeader header;
  header.set_request_id(fmt::format("{}-{:016x}", purpose, scheduler_.DrawRandomBits()));
  return RunCommand(header, command).status();
}

absl::Status Leader::InspectUpdate(const std::function<absl::Status(TableUpdate&)>& inspect) {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const Step step, BeginStep());
  TableUpdate update = term_->core.BeginUpdate(step.snapshot);
  return inspect(update);
}

absl::Status Leader::OfferStoredTable(int64_t term, StoredTable stored) {
  bool is_recovering = false;
  {
    const TaskMutexLock lock(&step_mutex_);
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdView view, ReadLeaderView());
    if (term_->id != term) return absl::UnavailableError("the leader has changed");
    if (!term_->recovery && IsStoreAhead(stored, *view.table)) BeginTerm(view);
    is_recovering = term_->recovery.has_value();
    if (is_recovering) term_->recovery->RecordStoredTable(std::move(stored));
    if (term_->id != term) return absl::UnavailableError("the store has a newer table than etcd");
  }
  // Saves a tick. The leader's loop repeats a step that fails.
  if (is_recovering) RunStep().IgnoreError();
  return absl::OkStatus();
}

absl::StatusOr<bool> Leader::DiscardPeerTable(const std::string& name) {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const EtcdView view, ReadLeaderView());
  return term_->recovery && term_->recovery->IsOverdue(scheduler_.GetTime()) &&
         term_->recovery->DiscardPeerTable(name, view.reports);
}

std::optional<std::string> Leader::FetchPeerBlob(const Snapshot& snapshot,
                                                 const internal::BlobReference& blob) const {
  for (const std::string& address :
       SamplePeers(*snapshot.table, snapshot.reports, scheduler_.DrawRandomBits())) {
    absl::StatusOr<std::string> content = coordinator_.FetchPeerBlob(address, blob);
    if (content.ok() && ComputeDigest(*content) == blob.digest()) return *std::move(content);
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<internal::RoutingTable>> Leader::ReadLostTakedowns() const {
  const auto listing = coordinator_.ListPrefix(cluster::kLostTakedownsKeyPrefix);
  if (!listing.ok()) return absl::UnavailableError(listing.status().message());
  std::vector<internal::RoutingTable> reports;
  for (const cluster::EtcdEntry& entry : listing->entries) {
    if (!reports.emplace_back().ParseFromString(entry.value)) reports.pop_back();
  }
  return reports;
}

void Leader::RunLoop(const std::stop_token& stop_token) {
  absl::Status last_status;
  while (!stop_token.stop_requested()) {
    const int64_t revision = mirror_.GetRevision();
    const Duration start_cpu_time = scheduler_.GetTaskCpuTime();
    const absl::Status status = RunStep();
    if (!status.ok() && status != last_status) spdlog::info("{}", status);
    last_status = status;
    // Reports of a large cluster arrive continuously. The pause batches them and admits commands.
    scheduler_.SleepFor(std::min(scheduler_.GetTaskCpuTime() - start_cpu_time, kTickInterval),
                        stop_token);
    scheduler_.SleepFor(write_pacer_.GetDelay(scheduler_.GetTime()), stop_token);
    mirror_.WaitForRevision(revision + 1, kTickInterval, stop_token);
  }
}

absl::Status Leader::RunStep() {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(Step step, BeginStep());
  const TimePoint start_time = scheduler_.GetTime();
  Decision decision = term_->core.ComputeDecision(step.snapshot);
  static prometheus::Histogram& duration = GetLatencyHistogram(
      "lockstep_controller_decision_seconds", "Time to compute one decision, planning included.");
  duration.Observe(ToSeconds(scheduler_.GetTime() - start_time));
  return FinishStep(std::move(step), std::move(decision));
}

absl::Status Leader::MakeStandbyError() const {
  if (election_.IsStalled()) {
    return absl::UnavailableError(fmt::format("controller {} hangs in a step; restart it", name_));
  }
  // Without a quorum, the mirror keeps the last leader although that may be dead.
  if (!election_.HasLease()) {
    return absl::UnavailableError(fmt::format(
        "controller {} knows no leader: it cannot renew a lease, so etcd may have no quorum",
        name_));
  }
  const std::string leader = mirror_.GetLeader().value;
  return absl::UnavailableError(
      leader.empty() || leader == name_
          ? fmt::format("controller {} knows no leader; etcd may be unavailable", name_)
          : fmt::format("controller {} is a standby; the leader is {}", name_, leader));
}

absl::StatusOr<Leader::Step> Leader::BeginStep() {
  election_.RecordProgress();
  LOCKSTEP_ASSIGN_OR_RETURN(EtcdView view, ReadLeaderView());
  if (!term_->recovery && !ListPeersAhead(*view.table, view.reports).empty()) BeginTerm(view);
  if (term_->recovery) {
    LOCKSTEP_RETURN_IF_ERROR(AdvanceRecovery(view));
    return BeginStep();
  }
  cluster::TablePointer table = view.table;
  if (table->number() == 0) {
    if (view.reports.nodes.empty() &&
        scheduler_.GetTime() - term_->start_time < kRegistrationTimeout) {
      return absl::UnavailableError("etcd has no table; waiting for nodes, which may hold one");
    }
    // The first write, if this step makes one, creates the cluster id.
    auto first = std::make_shared<internal::RoutingTable>();
    if (!view.reports.nodes.empty()) {
      first->set_cluster_id(fmt::format("{:016x}", scheduler_.DrawRandomBits()));
    }
    table = std::move(first);
  }
  Reports reports = SelectValidReports(std::move(view.reports), *table);
  return Step{
      std::move(view),
      {std::move(table), std::move(reports), scheduler_.GetTime(), scheduler_.GetWallTimeMs()}};
}

absl::StatusOr<EtcdView> Leader::ReadLeaderView() {
  const bool caught_up =
      !term_ || mirror_.WaitForRevision(term_->written_revision, kMirrorTimeout, {});
  EtcdView view = mirror_.GetView();
  if (!caught_up || !election_.IsElected(view.leader)) {
    term_.reset();
    PublishState(nullptr);
    return MakeStandbyError();
  }
  const bool is_elected_again = !term_ || term_->leader_revision != view.leader.revision;
  if (is_elected_again) spdlog::info("elected leader at table {}", view.table->number());
  // A backup of etcd includes the leader's key and its lease.
  if (is_elected_again || view.table->number() < term_->table_number ||
      (term_->recovery && view.table->number() != term_->table_number)) {
    BeginTerm(view);
  }
  term_->table_number = view.table->number();
  return view;
}

void Leader::BeginTerm(const EtcdView& view) {
  const TimePoint now = scheduler_.GetTime();
  // A copy of the table that the same leader has deferred is still due.
  const std::optional<TimePoint> copy_time = term_ ? term_->copy_time : std::nullopt;
  term_.emplace(Term{.id = ++term_count_,
                     .leader_revision = view.leader.revision,
                     .start_time = now,
                     .core = Core(options_),
                     .recovery = TableRecovery(view.table, now),
                     .table_number = view.table->number(),
                     .copy_time = copy_time});
  PublishRecovery(view, "the leader is checking that etcd has the newest table");
}

absl::Status Leader::AdvanceRecovery(const EtcdView& view) {
  TableRecovery& recovery = *term_->recovery;
  const std::vector<std::string> peers =
      recovery.ChoosePeers(view.reports, scheduler_.GetTime(), scheduler_.DrawRandomBits());
  for (auto& [address, table] : FetchPeerTables(peers, coordinator_)) {
    recovery.RecordPeerTable(address, std::move(table));
  }
  if (const std::string wait = recovery.DescribeWait(view.reports, scheduler_.GetTime());
      !wait.empty()) {
    PublishRecovery(view, wait);
    return absl::UnavailableError(wait);
  }
  if (const std::optional<internal::RoutingTable> table = recovery.MakeRecoveredTable()) {
    LOCKSTEP_RETURN_IF_ERROR(CommitTable(view, *table));
    spdlog::warn("etcd was behind: adopted epoch {} of cluster {} in place of epoch {}",
                 table->epoch(), table->cluster_id(), view.table->epoch());
    GetCounter("lockstep_controller_adopted_tables_total", "Tables recovered after etcd lost them.")
        .Increment();
  }
  term_->recovery.reset();
  return absl::OkStatus();
}

void Leader::PublishRecovery(const EtcdView& view, std::string wait) {
  const cluster::TablePointer& table = term_->recovery->GetBestTable();
  const TimePoint now = scheduler_.GetTime();
  PublishState(std::make_shared<LeaderState>(
      LeaderState{.term = term_->id,
                  .snapshot = {table, SelectValidReports(view.reports, *table), now,
                               scheduler_.GetWallTimeMs()},
                  .recovery_wait = std::move(wait),
                  .is_recovery_overdue = term_->recovery->IsOverdue(now)}));
}

absl::Status Leader::FinishStep(Step step, Decision decision) {
  if (decision.table && !decision.table->cluster_id().empty()) {
    LOCKSTEP_RETURN_IF_ERROR(CommitTable(step.view, *decision.table));
    RecordTableChange(*step.snapshot.table, *decision.table);
    step.snapshot.table = std::make_shared<internal::RoutingTable>(*std::move(decision.table));
  } else if (term_->copy_time && scheduler_.GetTime() >= *term_->copy_time) {
    LOCKSTEP_RETURN_IF_ERROR(WriteEntries(
        step.view, {{cluster::kTableCopyKey, cluster::EncodeTable(*step.view.table).copy}}));
    term_->copy_time.reset();
  }
  const auto has_departed = [&nodes = step.snapshot.reports.nodes](const auto& entry) {
    const auto node = nodes.find(entry.first);
    return node == nodes.end() || node->second->incarnation() != entry.second->incarnation();
  };
  if (std::ranges::any_of(term_->node_reports, has_departed)) {
    term_->node_departure_time = step.snapshot.now;
  }
  term_->node_reports = step.snapshot.reports.nodes;
  PublishState(std::make_shared<LeaderState>(term_->id, std::move(step.snapshot),
                                             std::move(decision.progress), term_->start_time,
                                             term_->node_departure_time));
  for (const std::string& router : decision.expired_routers) {
    spdlog::warn("router {} has not confirmed the epoch; revoking its lease", router);
    GetCounter("lockstep_controller_revoked_leases_total", "Router leases revoked.").Increment();
    LOCKSTEP_RETURN_IF_ERROR(coordinator_.RevokeLease(step.view.router_lease_ids.at(router)));
  }
  return absl::OkStatus();
}

absl::Status Leader::CommitTable(const EtcdView& view, const internal::RoutingTable& table) {
  cluster::EncodedTable encoded = cluster::EncodeTable(table);
  // A mirror takes the revision from the first entry, so that must be the table.
  std::vector<cluster::EtcdEntry> entries = {{cluster::kTableKey, std::move(encoded.value)},
                                             {cluster::kTableCopyKey, std::move(encoded.copy)}};
  const bool defers_copy = ShouldReachRoutersFirst(view, table);
  if (defers_copy) {
    entries.pop_back();
    // Set before the write, because that may be applied even if it returns an error.
    term_->copy_time = scheduler_.GetTime() + kMaxCopyDelay;
  }
  LOCKSTEP_RETURN_IF_ERROR(WriteEntries(view, entries));
  if (!defers_copy) term_->copy_time.reset();
  write_pacer_.RecordWrite(table.ByteSizeLong(),
                           (defers_copy ? 0 : table.nodes_size()) + view.router_lease_ids.size(),
                           scheduler_.GetTime());
  return absl::OkStatus();
}

absl::Status Leader::WriteEntries(const EtcdView& view,
                                  const std::vector<cluster::EtcdEntry>& entries) {
  const absl::StatusOr<int64_t> revision = coordinator_.PutAllIf(
      {{cluster::kLeaderKey, view.leader.revision}, {cluster::kTableKey, view.table_revision}},
      entries);
  if (!revision.ok()) {
    return absl::UnavailableError(fmt::format("cannot write the table: {}", revision.status()));
  }
  // The mirror would pass for current although it lacks this write.
  if (*revision <= view.revision) {
    return absl::UnavailableError(fmt::format("etcd was restored: its revision fell from {} to {}",
                                              view.revision, *revision));
  }
  term_->written_revision = *revision;
  return absl::OkStatus();
}

void Leader::PublishState(LeaderStatePointer state) {
  const absl::MutexLock lock(&state_mutex_);
  state_ = std::move(state);
  state_changed_->NotifyAll();
}

}  // namespace lockstep::controller
