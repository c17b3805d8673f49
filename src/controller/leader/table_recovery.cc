#include "controller/leader/table_recovery.h"

#include <algorithm>
#include <random>
#include <ranges>
#include <tuple>

#include "cluster/blocklist/blocklist.h"
#include "cluster/blocklist/lost_takedowns.h"
#include "cluster/cluster_identity.h"
#include "cluster/lost_commands.h"
#include "controller/core/core.h"
#include "controller/core/membership.h"
#include "controller/core/versions.h"
#include "controller/leader/peer_tables.h"

namespace lockstep::controller {
namespace {

using cluster::GetClusterIdentity;

// Each one is a thread and a whole table.
constexpr size_t kMaxConcurrentFetchCount = 32;

// Returns `table`, or a copy with the same skips if `other` has skipped its epoch.
cluster::TablePointer AlignEpoch(const cluster::TablePointer& table,
                                 const internal::RoutingTable& other) {
  const uint64_t offset = cluster::GetEpochOffset(other, table->epoch());
  if (offset == 0) return table;
  auto aligned = std::make_shared<internal::RoutingTable>(*table);
  aligned->set_epoch(table->epoch() + offset);
  aligned->set_number(table->number() + (offset * kTableNumbersPerEpoch));
  aligned->mutable_controller()->set_activation_table_number(aligned->number());
  return aligned;
}

auto RankTable(const internal::RoutingTable& table) {
  return std::tuple(table.epoch(), table.controller().command_count(), table.number());
}

// Returns the better table, with the drain commands of the other.
cluster::TablePointer MergeTables(const cluster::TablePointer& known,
                                  const cluster::TablePointer& found) {
  const cluster::TablePointer merged_known = cluster::ReplayDrainCommands(known, *found);
  const cluster::TablePointer merged_found = cluster::ReplayDrainCommands(found, *known);
  const auto rank_merged = [](const auto& merged, const auto& original) {
    return std::tuple(merged->epoch(), merged->controller().command_count(), RankTable(*original));
  };
  return rank_merged(merged_found, found) > rank_merged(merged_known, known) ? merged_found
                                                                             : merged_known;
}

// Returns the live nodes. A backup that was taken while all were stopped lists none, although they
// may have later tables; then all count, except those that a recovery has detached.
std::vector<const internal::NodeEntry*> ListAwaitedNodes(const internal::RoutingTable& table) {
  const bool awaits_all =
      table.epoch() > 0 && std::ranges::all_of(table.nodes(), &internal::NodeEntry::suspect);
  std::vector<const internal::NodeEntry*> nodes;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (!node.suspect() || (awaits_all && !node.grpc_address().empty())) nodes.push_back(&node);
  }
  return nodes;
}

void SampleAddresses(const std::map<std::string, std::string>& addresses_by_name, uint64_t seed,
                     std::vector<std::string>& sample) {
  std::ranges::sample(addresses_by_name | std::views::values, std::back_inserter(sample),
                      kMaxConcurrentFetchCount, std::mt19937_64(seed));
}

}  // namespace

bool IsStoreAhead(const StoredTable& stored, const internal::RoutingTable& table) {
  return stored.is_successor || IsAheadOfTable(table, stored.cluster_id, stored.min_table_number) ||
         (stored.cluster_id == GetClusterIdentity(table) &&
          RankTable(stored.table) > RankTable(table));
}

TableRecovery::TableRecovery(cluster::TablePointer etcd_table, TimePoint start_time)
    : etcd_table_(std::move(etcd_table)), start_time_(start_time) {
  RecordTable(etcd_table_);
}

void TableRecovery::RecordPeerTable(const std::string& address, internal::RoutingTable table) {
  answered_addresses_.insert(address);
  if (table.epoch() == 0 && GetClusterIdentity(table) != GetClusterIdentity(*etcd_table_)) {
    clusters_[GetClusterIdentity(*etcd_table_)].has_initial_table = true;
  }
  if (table.number() == 0) return;
  const std::string conflicting_id = std::exchange(*table.mutable_conflicting_cluster_id(), "");
  const bool is_initial = table.is_initial();
  table.clear_is_initial();
  const internal::RoutingTable& known = *clusters_[GetClusterIdentity(table)].table;
  const cluster::TablePointer aligned =
      AlignEpoch(std::make_shared<const internal::RoutingTable>(std::move(table)), known);
  Evidence& evidence = RecordTable(aligned);
  evidence.has_initial_table |= is_initial;
  if (!is_initial) evidence.peer_epoch = std::max(evidence.peer_epoch, aligned->epoch());
  evidence.holder_addresses.insert(address);
  if (!conflicting_id.empty()) evidence.conflicting_cluster_ids[address] = conflicting_id;
}

void TableRecovery::RecordStoredTable(StoredTable stored) {
  Evidence& evidence = clusters_[stored.cluster_id];
  evidence.store_status = stored.status;
  evidence.is_successor |= stored.is_successor;
  // The store has no table yet under the identity of a continued cluster.
  evidence.has_stored_table |= stored.table.number() > 0;
  evidence.highest_number = std::max(evidence.highest_number, stored.min_table_number);
  if (stored.table.number() > 0) {
    RecordTable(std::make_shared<const internal::RoutingTable>(std::move(stored.table)));
  }
}

bool TableRecovery::DiscardPeerTable(const std::string& name, const Reports& reports) {
  Evidence& evidence = clusters_.at(GetClusterIdentity(*GetBestTable()));
  const uint64_t known_number = evidence.highest_number;
  const auto skip_number = [&](const auto& reports_by_name) {
    const auto report = reports_by_name.find(name);
    if (report == reports_by_name.end()) return;
    if (report->second->cluster_id() != GetClusterIdentity(*evidence.table)) return;
    const uint64_t number = report->second->table_number();
    const uint64_t offset =
        cluster::GetEpochOffset(*evidence.table, number / kTableNumbersPerEpoch);
    evidence.highest_number =
        std::max(evidence.highest_number, number + (offset * kTableNumbersPerEpoch));
  };
  skip_number(reports.nodes);
  skip_number(reports.routers);
  return evidence.highest_number > known_number;
}

std::vector<std::string> TableRecovery::ChoosePeers(const Reports& reports, TimePoint now,
                                                    uint64_t seed) {
  std::vector<std::string> addresses;
  if ((IsRunningElsewhere(reports) || IsBestClusterSuperseded()) &&
      ListPeersAhead(*etcd_table_, reports).empty()) {
    clusters_.erase(GetClusterIdentity(*GetBestTable()));
  }
  if (has_sampled_peers_ && reports.nodes.empty() && !HasNodeAnswered(reports) &&
      GetBestTable()->epoch() > 0) {
    restart_deadline_ = now + kPeerTimeout;
  }
  if (!std::exchange(has_sampled_peers_, true) || !HasNodeAnswered(reports)) {
    addresses = SamplePeers(*GetBestTable(), reports, seed);
  }
  SampleAddresses(
      IsBestClusterSuperseded() ? ListPeersAhead(*etcd_table_, reports) : FindPeersAhead(reports),
      seed, addresses);
  if (NeedsAllNodes(reports, now)) SampleAddresses(FindSilentNodes(reports), seed, addresses);
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  return addresses;
}

std::string TableRecovery::DescribeWait(const Reports& reports, TimePoint now) const {
  if (const auto peers = FindPeersAhead(reports); !peers.empty()) {
    return fmt::format(
        "process {0} at {1} has a newer table than etcd, and does not answer; reconnect or stop "
        "it, or discard that table with `remove-node {0}`",
        peers.begin()->first, peers.begin()->second);
  }
  if (IsBestClusterSuperseded()) {
    const auto& [address, cluster_id] = *GetBestCluster().conflicting_cluster_ids.begin();
    return fmt::format(
        "the data directory of the process at {0} belongs to cluster {1}, but etcd last held "
        "cluster {2}; start a process of {2}, or stop those of {1} and delete their directories",
        address, GetClusterIdentity(*GetBestTable()), cluster_id);
  }
  if (IsRunningElsewhere(reports)) {
    std::vector<std::string> names;
    std::ranges::copy(ListPeersAhead(*etcd_table_, reports) | std::views::keys,
                      std::back_inserter(names));
    return fmt::format(
        "the data directories of {} belong to cluster {}, which runs, but has no node in this "
        "etcd; "
        "reconnect its nodes, or stop those processes and delete their directories",
        FormatNames(names), GetClusterIdentity(*GetBestTable()));
  }
  if (IsWaitingForStore(now)) return "the leader is comparing its table with the store's";
  if (!NeedsAllNodes(reports, now)) return "";
  std::vector<std::string> names;
  std::ranges::copy(FindSilentNodes(reports) | std::views::keys, std::back_inserter(names));
  const Evidence& best = GetBestCluster();
  const bool has_read_store = best.store_status && best.store_status->ok();
  const size_t awaited_count = ListAwaitedNodes(*best.table).size();
  if (names.empty()) return "";
  // The leases of a restored etcd have expired by kPeerTimeout, so a report then counts as an
  // answer.
  const bool has_peer = HasNodeAnswered(reports) || !reports.nodes.empty();
  const bool has_enough_answers =
      has_read_store ? has_peer || best.table->epoch() == 0 : 2 * names.size() <= awaited_count;
  if (IsOverdue(now) && has_enough_answers && now >= restart_deadline_) return "";
  return fmt::format(
      "etcd may lack writes{}; waiting for the tables of nodes {}",
      has_read_store ? ""
                     : fmt::format(", and the table in the store cannot be read ({})",
                                   best.store_status.value_or(absl::UnavailableError("timeout"))),
      FormatNames(names));
}

std::optional<internal::RoutingTable> TableRecovery::MakeRecoveredTable() const {
  const Evidence& best = GetBestCluster();
  if (!HasEtcdLostWrites() && !MayEtcdHaveLostEpoch()) return std::nullopt;
  internal::RoutingTable table = *best.table;
  internal::ControllerState& state = *table.mutable_controller();
  cluster::SetBlocklistRecord(cluster::GetBlocklistRecord(*best.blocklist_table), table);
  table.set_blocklist_content(best.blocklist_table->blocklist_content());
  if (etcd_table_->number() > 0 && etcd_table_->cluster_id() != table.cluster_id()) {
    state.add_replaced_cluster_ids(etcd_table_->cluster_id());
    for (internal::NodeEntry& node : *table.mutable_nodes()) {
      const internal::NodeEntry* replaced = cluster::FindNode(*etcd_table_, node.name());
      if (replaced != nullptr && replaced->draining()) node.set_draining(true);
    }
  }
  table.set_number(std::max(best.highest_number, etcd_table_->number() + 1));
  // The epoch of a discarded or corrupt table must not be used for another version.
  const uint64_t lost_epoch = table.number() / kTableNumbersPerEpoch;
  uint64_t epoch = lost_epoch > table.epoch() ? lost_epoch + 1 : table.epoch();
  // Nor must one that only lost disks had.
  if (best.IsEpochUnconfirmed()) epoch += kSkippedEpochCount;
  if (epoch > table.epoch()) {
    table.set_epoch(epoch);
    table.set_number(table.epoch() * kTableNumbersPerEpoch);
    state.set_activation_table_number(table.number());
  }
  return AdoptTable(best.is_successor ? internal::RoutingTable() : *etcd_table_, std::move(table));
}

TableRecovery::Evidence& TableRecovery::RecordTable(const cluster::TablePointer& table) {
  Evidence& evidence = clusters_[GetClusterIdentity(*table)];
  const internal::ControllerState& state = table->controller();
  const cluster::TablePointer aligned = AlignEpoch(table, *evidence.table);
  evidence.table = AlignEpoch(evidence.table, *table);
  evidence.table = MergeTables(evidence.table, aligned);
  // A process reports the takedowns of a history that a restore has lost, and the leader merges
  // them.
  const internal::ControllerState& known = evidence.blocklist_table->controller();
  if (state.blocklist_sequence() > known.blocklist_sequence() &&
      !cluster::LacksLatestChange(state.blocklist_history(), known.blocklist_history())) {
    evidence.blocklist_table = table;
  }
  evidence.highest_number =
      std::max({evidence.highest_number, aligned->number(), evidence.table->number()});
  return evidence;
}

// Only a cluster with an epoch replaces another one, and only one without an epoch.
const TableRecovery::Evidence& TableRecovery::GetBestCluster() const {
  const auto rank_cluster = [&](const auto& entry) {
    const internal::RoutingTable& table = *entry.second.table;
    return std::tuple(entry.second.is_successor, table.epoch() > 0, table.number() > 0,
                      entry.first == GetClusterIdentity(*etcd_table_), !entry.second.IsSuperseded(),
                      entry.second.holder_addresses.size(), table.number());
  };
  return std::ranges::max_element(clusters_, {}, rank_cluster)->second;
}

bool TableRecovery::HasEtcdLostWrites() const {
  const Evidence& best = GetBestCluster();
  return best.table->number() > 0 &&
         (best.table != etcd_table_ || best.highest_number > etcd_table_->number());
}

bool TableRecovery::MayEtcdHaveLostEpoch() const {
  const Evidence& best = GetBestCluster();
  return best.has_initial_table && best.IsEpochUnconfirmed();
}

bool TableRecovery::IsRunningElsewhere(const Reports& reports) const {
  const Evidence& best = GetBestCluster();
  if (GetClusterIdentity(*best.table) == GetClusterIdentity(*etcd_table_)) return false;
  std::set<std::string> unregistered_addresses = best.holder_addresses;
  for (const auto& [name, report] : reports.nodes) {
    if (cluster::FindNode(*best.table, name) != nullptr &&
        report->cluster_id() == GetClusterIdentity(*best.table)) {
      return false;
    }
    unregistered_addresses.erase(report->grpc_address());
  }
  for (const auto& [name, report] : reports.routers) {
    unregistered_addresses.erase(report->peer_address());
  }
  return !unregistered_addresses.empty();
}

bool TableRecovery::IsBestClusterSuperseded() const {
  const Evidence& best = GetBestCluster();
  // Between the recoveries of one cluster, the store decides.
  const auto is_same_cluster = [&](const auto& entry) {
    return entry.second.starts_with(best.table->cluster_id());
  };
  if (best.has_stored_table && std::ranges::all_of(best.conflicting_cluster_ids, is_same_cluster)) {
    return false;
  }
  return best.IsSuperseded() && GetClusterIdentity(*best.table) != GetClusterIdentity(*etcd_table_);
}

bool TableRecovery::IsWaitingForStore(TimePoint now) const {
  const Evidence& best = GetBestCluster();
  return best.table->number() > 0 && !best.store_status && now < start_time_ + kStoreTimeout;
}

// A router need not have a disk, so it may only repeat the table that it has read from etcd.
bool TableRecovery::HasNodeAnswered(const Reports& reports) const {
  const auto has_answered = [&](const auto& node) {
    return answered_addresses_.contains(node.grpc_address());
  };
  return std::ranges::any_of(GetBestTable()->nodes(), has_answered) ||
         std::ranges::any_of(reports.nodes,
                             [&](const auto& entry) { return has_answered(*entry.second); });
}

bool TableRecovery::NeedsAllNodes(const Reports& reports, TimePoint now) const {
  return HasEtcdLostWrites() || MayEtcdHaveLostEpoch() || now < restart_deadline_ ||
         (!HasNodeAnswered(reports) && GetBestTable()->epoch() > 0) ||
         (!IsWaitingForStore(now) && !GetBestCluster().has_stored_table);
}

std::map<std::string, std::string> TableRecovery::FindPeersAhead(const Reports& reports) const {
  const Evidence& best = GetBestCluster();
  internal::RoutingTable known;
  known.set_cluster_id(GetClusterIdentity(*best.table));
  known.set_epoch(std::max(best.table->epoch(), best.highest_number / kTableNumbersPerEpoch));
  known.set_number(best.highest_number);
  // For cluster::IsSkippedEpoch.
  *known.mutable_controller()->mutable_history() = best.table->controller().history();
  return ListPeersAhead(known, reports);
}

std::map<std::string, std::string> TableRecovery::FindSilentNodes(const Reports& reports) const {
  std::map<std::string, std::string> addresses;
  for (const internal::NodeEntry* node : ListAwaitedNodes(*GetBestTable())) {
    const auto report = reports.nodes.find(node->name());
    const std::string& address =
        report == reports.nodes.end() ? node->grpc_address() : report->second->grpc_address();
    if (address.empty() || answered_addresses_.contains(address)) continue;
    addresses[node->name()] = address;
  }
  return addresses;
}

}  // namespace lockstep::controller
