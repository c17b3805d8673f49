#include "cluster/membership/rejoin_gate.h"

#include <spdlog/spdlog.h>

#include <future>

#include "absl/random/random.h"
#include "change_log/follower/log_tree.h"
#include "change_log/storage/log_store.h"
#include "cluster/etcd/keys.h"
#include "cluster/membership/process_identity.h"
#include "cluster/membership/rejoin_service.h"
#include "common/file.h"
#include "common/process.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 10ms;
// Also the time that the registration in etcd gets before the first announcement.
constexpr Duration kAnnouncementInterval = 500ms;
// Outlasts the lease of a leader that has died.
constexpr Duration kExitTimeout = 5s;
constexpr Duration kControllerCheckInterval = 200ms;

// Returns null unless `table` lists the node as stopped.
const internal::NodeEntry* FindStoppedNode(const internal::RoutingTable& table,
                                           const std::string& name) {
  const internal::NodeEntry* node = FindNode(table, name);
  return node != nullptr && node->has_stopped() ? node : nullptr;
}

// Returns the position that the catch-up must reach.
std::optional<uint64_t> AnnounceToLeaderOrPeer(const internal::RoutingTable& table,
                                               const Security& security,
                                               const internal::RestartedNode& node,
                                               const std::stop_token& stop_token) {
  std::vector<std::string> addresses =
      change_log::ChooseSources(table, node.name(), /*router_seed=*/0,
                                absl::Uniform<uint64_t>(absl::BitGen()))
          .nodes;
  addresses.insert(addresses.begin(), table.leader_address());
  for (const std::string& address : addresses) {
    if (address.empty() || stop_token.stop_requested()) continue;
    if (const auto position = AnnounceRestart(address, security, node); position.ok()) {
      return *position;
    }
  }
  return std::nullopt;
}

}  // namespace

RejoinGate::RejoinGate(const ServerOptions& server, bool has_node, store::Store& store,
                       TableHandler follow_table)
    : server_(server),
      store_(store),
      state_path_(server.data_directory / "restarts"),
      follow_table_(std::move(follow_table)),
      disk_id_(has_node ? LoadOrCreateDiskId(server.data_directory) : 0),
      network_id_(ReadNetworkId()),
      is_open_(!has_node) {
  if (!state_.ParseFromString(ReadFile(state_path_).value_or(""))) state_.Clear();
}

void RejoinGate::OfferTable(TablePointer table) {
  const absl::MutexLock lock(&mutex_);
  table_ = std::move(table);
  AdoptStop(*table_);
  // Without a table of the log's epoch, the follower does not become caught up.
  if (is_open_ || (table_->number() == 0 && !state_.stopping())) {
    follow_table_(table_, required_position_);
  }
}

void RejoinGate::AdoptStop(const internal::RoutingTable& table) {
  const internal::NodeEntry* node = FindStoppedNode(table, server_.name);
  if (is_open_ || node == nullptr) return;
  // This disk has recorded that stop, or has rejoined since, and the table may predate that.
  if (node->stopped_incarnation() == state_.incarnation()) return;
  state_.set_stopping(true);
  state_.set_incarnation(node->stopped_incarnation());
}

bool RejoinGate::CheckLoggedTable() {
  const absl::StatusOr<change_log::StoredLog> log =
      change_log::LogStore(GetThreadScheduler(), store_, server_.cluster_name).LoadLog();
  internal::RoutingTable table;
  if (!log.ok() || !table.ParseFromString(log->fold.GetState().table())) return false;
  const absl::MutexLock lock(&mutex_);
  // The log does not record restarts, so this disk may be newer than a stop in it.
  if (table.number() > table_->number()) AdoptStop(table);
  return !state_.stopping();
}

void RejoinGate::Start(const Member& member, std::string peer_address) {
  thread_ = std::jthread(
      std::bind_front(&RejoinGate::Rejoin, this, std::cref(member), std::move(peer_address)));
}

absl::Status RejoinGate::CheckOpen() const {
  const absl::MutexLock lock(&mutex_);
  if (is_open_ || !state_.stopping()) return absl::OkStatus();
  return absl::UnavailableError(
      "the node has stopped in order, and reads the change log once a controller or another node "
      "knows of its restart");
}

bool RejoinGate::PrepareDeregistration(const Member& member, uint64_t incarnation) {
  Stop();
  if (!member.IsRegistered() || !member.HasController().ok()) return false;
  const absl::MutexLock lock(&mutex_);
  // No report would name a later announcement.
  accepts_restarts_ = false;
  internal::NodeReport state = state_;
  state.set_stopping(true);
  state.set_incarnation(incarnation);
  const absl::Status status = SaveState(state);
  if (!status.ok()) spdlog::warn("takedowns will wait for this node until it returns: {}", status);
  return status.ok();
}

absl::Status RejoinGate::RecordRestart(internal::RestartedNode node) {
  const absl::MutexLock lock(&mutex_);
  if (!is_open_ || !accepts_restarts_ || node.cluster_id() != table_->cluster_id()) {
    return absl::UnavailableError("this node is starting, is stopping or has another cluster id");
  }
  if (node.stopped_incarnation() == 0) {
    const internal::NodeEntry* stopped_node = FindStoppedNode(*table_, node.name());
    if (stopped_node == nullptr) return absl::OkStatus();
    node.set_stopped_incarnation(stopped_node->stopped_incarnation());
  }
  if (FindNode(*table_, node.name()) == nullptr) {
    return absl::UnavailableError(fmt::format("this node does not know node {:?}", node.name()));
  }
  internal::NodeReport state = state_;
  state.clear_restarted_nodes();
  for (const internal::RestartedNode& other : state_.restarted_nodes()) {
    if (other.name() != node.name() && FindNode(*table_, other.name()) != nullptr) {
      *state.add_restarted_nodes() = other;
    }
  }
  *state.add_restarted_nodes() = node;
  return SaveState(state);
}

void RejoinGate::CompleteReport(internal::NodeReport& report) const {
  report.set_disk_id(disk_id_);
  report.set_network_id(network_id_);
  const absl::MutexLock lock(&mutex_);
  *report.mutable_restarted_nodes() = state_.restarted_nodes();
}

absl::Status RejoinGate::SaveState(const internal::NodeReport& state) {
  LOCKSTEP_RETURN_IF_ERROR(WriteFileAtomically(state_path_, state.SerializeAsString()));
  state_ = state;
  return absl::OkStatus();
}

void RejoinGate::Rejoin(const Member& member, const std::string& peer_address,
                        const std::stop_token& stop_token) {
  SetThreadName("rejoin");
  internal::RestartedNode node;
  node.set_name(server_.name);
  node.set_grpc_address(peer_address);
  node.set_disk_id(disk_id_);
  node.set_network_id(network_id_);
  // Has its own thread, so that a store that hangs delays no announcement.
  std::future<bool> store_check;
  TimePoint announcement_time = Clock::now() + kAnnouncementInterval;
  do {
    // Read first, so that `table` is at least as new as etcd's was.
    const bool has_read_etcd = member.HasReadEtcd();
    const bool has_read_store = store_check.valid() &&
                                store_check.wait_for(0s) == std::future_status::ready &&
                                store_check.get();
    absl::ReleasableMutexLock lock(&mutex_);
    if (is_open_) return;
    const TablePointer table = table_;
    const bool has_stopped = state_.stopping();
    node.set_cluster_id(table->cluster_id());
    node.set_stopped_incarnation(has_stopped ? state_.incarnation() : 0);
    lock.Release();
    if (!has_stopped && table->number() == 0) continue;
    const bool is_awaited = FindStoppedNode(*table, server_.name) == nullptr;
    if (has_stopped ? member.IsRegistered() && is_awaited
                    : (has_read_etcd && is_awaited) || has_read_store) {
      return Open(/*required_position=*/0);
    }
    if (Clock::now() < announcement_time) continue;
    if (const auto position = AnnounceToLeaderOrPeer(*table, server_.security, node, stop_token)) {
      return Open(*position);
    }
    announcement_time = Clock::now() + kAnnouncementInterval;
    if (!has_stopped && !store_check.valid() && !stop_token.stop_requested()) {
      store_check = std::async(std::launch::async, &RejoinGate::CheckLoggedTable, this);
    }
  } while (SleepFor(kPollInterval, stop_token));
}

void RejoinGate::Open(uint64_t required_position) {
  const absl::MutexLock lock(&mutex_);
  is_open_ = true;
  required_position_ = required_position;
  follow_table_(table_, required_position_);
  if (!state_.stopping()) return;
  state_.set_stopping(false);
  // After a failure, the next process rejoins too.
  SaveState(state_).IgnoreError();
}

void ReportExit(Member& member, internal::NodeReport last_report) {
  last_report.set_has_exited(true);
  const TimePoint deadline = Clock::now() + kExitTimeout;
  TimePoint check_time = Clock::now() + kControllerCheckInterval;
  for (; Clock::now() < deadline; SleepFor(kPollInterval, {})) {
    const TablePointer table = member.GetTable();
    const internal::NodeEntry* node = FindNode(*table, last_report.name());
    if (node == nullptr) return;
    if (node->has_stopped() && node->stopped_incarnation() == last_report.incarnation()) return;
    // The leader ignores a report from before this table.
    last_report.set_table_number(
        std::max(last_report.table_number(), table->controller().adoption_table_number()));
    member.PublishReport(kNodeKeyPrefix, last_report.SerializeAsString());
    if (Clock::now() < check_time) continue;
    if (!member.HasController().value_or(false)) break;
    check_time = Clock::now() + kControllerCheckInterval;
  }
  spdlog::warn("no controller has recorded the stop, so takedowns may wait for this node");
}

}  // namespace lockstep::cluster
