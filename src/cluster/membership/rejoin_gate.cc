#include "cluster/membership/rejoin_gate.h"

#include <spdlog/spdlog.h>

#include "cluster/blobs/loaded_manifest.h"
#include "cluster/membership/rejoin_service.h"
#include "common/file.h"
#include "common/process.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 10ms;
// Also the time that the registration in etcd gets before the first announcement.
constexpr Duration kAnnouncementInterval = 500ms;

// Returns null unless `table` lists the node as stopped.
const internal::NodeEntry* FindStoppedNode(const internal::RoutingTable& table,
                                           const std::string& name) {
  const internal::NodeEntry* node = FindNode(table, name);
  return node != nullptr && node->has_stopped() ? node : nullptr;
}

// Returns the position that the catch-up must reach.
std::optional<uint64_t> AnnounceToLeaderOrPeer(const internal::RoutingTable& table,
                                               const Security& security,
                                               const internal::RestartedNode& node) {
  std::vector<std::string> addresses = ChoosePeers(table, node.name());
  addresses.insert(addresses.begin(), table.leader_address());
  for (const std::string& address : addresses) {
    if (address.empty()) continue;
    if (const auto position = AnnounceRestart(address, security, node); position.ok()) {
      return *position;
    }
  }
  return std::nullopt;
}

}  // namespace

RejoinGate::RejoinGate(const ServerOptions& server, TableHandler follow_table)
    : server_(server),
      state_path_(server.data_directory / "restarts"),
      follow_table_(std::move(follow_table)) {
  if (!state_.ParseFromString(ReadFile(state_path_).value_or(""))) state_.Clear();
}

void RejoinGate::OfferTable(TablePointer table) {
  const absl::MutexLock lock(&mutex_);
  table_ = std::move(table);
  if (!is_open_ && !state_.stopping()) {
    // The disk may be empty, or older than the stop.
    if (const internal::NodeEntry* node = FindStoppedNode(*table_, server_.name)) {
      state_.set_stopping(true);
      state_.set_incarnation(node->stopped_incarnation());
    }
    is_open_ = !state_.stopping() && table_->number() > 0;
  }
  if (is_open_ || !state_.stopping()) follow_table_(table_, required_position_);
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
  if (!member.IsRegistered() || !member.CanReachEtcd()) return false;
  const absl::MutexLock lock(&mutex_);
  internal::NodeReport state = state_;
  state.set_stopping(true);
  state.set_incarnation(incarnation);
  const absl::Status status = SaveState(state);
  if (!status.ok()) spdlog::warn("takedowns will wait for this node until it returns: {}", status);
  return status.ok();
}

absl::Status RejoinGate::RecordRestart(const internal::RestartedNode& node) {
  const absl::MutexLock lock(&mutex_);
  if (!is_open_ || node.cluster_id() != table_->cluster_id() ||
      FindNode(*table_, node.name()) == nullptr) {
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

void RejoinGate::AddRestartedNodes(internal::NodeReport& report) const {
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
  std::optional<uint64_t> position;
  for (TimePoint announcement_time = Clock::now() + kAnnouncementInterval; !position;) {
    if (!SleepFor(kPollInterval, stop_token)) return;
    absl::ReleasableMutexLock lock(&mutex_);
    if (is_open_) return;
    if (!state_.stopping()) continue;
    const TablePointer table = table_;
    node.set_cluster_id(table->cluster_id());
    node.set_stopped_incarnation(state_.incarnation());
    lock.Release();
    if (member.IsRegistered() && FindStoppedNode(*table, server_.name) == nullptr) {
      position = 0;
    } else if (Clock::now() >= announcement_time) {
      position = AnnounceToLeaderOrPeer(*table, server_.security, node);
      announcement_time = Clock::now() + kAnnouncementInterval;
    }
  }
  const absl::MutexLock lock(&mutex_);
  is_open_ = true;
  required_position_ = *position;
  follow_table_(table_, required_position_);
  state_.set_stopping(false);
  // After a failure, the next process rejoins too.
  SaveState(state_).IgnoreError();
}

}  // namespace lockstep::cluster
