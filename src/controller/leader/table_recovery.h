#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/skipped_epochs.h"
#include "common/status.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// The result of reading a cluster's latest table from the store.
struct StoredTable {
  // As cluster::GetClusterIdentity returns it.
  std::string cluster_id;
  // An error if the store may hold a table that cannot be used.
  absl::Status status;
  // Empty if there is none.
  internal::RoutingTable table;
  // The cluster's table number must be at least this for its next record to be the latest.
  uint64_t min_table_number = 0;
  // The table continues etcd's cluster, and its nodes are in this etcd, which is thus a backup.
  bool is_successor = false;
};

// Returns whether `stored` proves that etcd, which holds `table`, has lost writes.
bool IsStoreAhead(const StoredTable& stored, const internal::RoutingTable& table);

// Decides with which table a term starts, because etcd may have been emptied or restored. Among the
// tables of etcd, the store, the nodes and the routers, the highest epoch wins, then the most
// commands, then the highest number. It gets the drain commands of all. No I/O. Not thread-safe.
//
// The store has every acknowledged command, unless it was restored too. So if it shows no loss, one
// node must answer. Otherwise the nodes get kPeerTimeout. While the store fails, half of them
// must answer.
class TableRecovery {
 public:
  static constexpr Duration kStoreTimeout = std::chrono::seconds(5);
  static constexpr Duration kPeerTimeout = std::chrono::seconds(10);
  static constexpr uint64_t kSkippedEpochCount = cluster::kSkippedEpochCount;

  TableRecovery(cluster::TablePointer etcd_table, TimePoint start_time);

  void RecordPeerTable(const std::string& address, internal::RoutingTable table);
  void RecordStoredTable(StoredTable stored);
  // Abandons the newer table that the process `name` reports. Returns false if it reports none.
  bool DiscardPeerTable(const std::string& name, const Reports& reports);

  // Returns the PeerService addresses to ask now.
  std::vector<std::string> ChoosePeers(const Reports& reports, TimePoint now, uint64_t seed);
  // Returns nothing once the recovery may end.
  std::string DescribeWait(const Reports& reports, TimePoint now) const;
  // Returns whether the timeouts have passed, so that a wait needs an operator.
  bool IsOverdue(TimePoint now) const { return now >= start_time_ + kPeerTimeout; }

  const cluster::TablePointer& GetBestTable() const { return GetBestCluster().table; }
  // Returns the table to commit, or nothing if etcd has lost no write.
  std::optional<internal::RoutingTable> MakeRecoveredTable() const;

 private:
  // What is known of one cluster identity.
  struct Evidence {
    cluster::TablePointer table = std::make_shared<const internal::RoutingTable>();
    // The table with the latest blocklist.
    cluster::TablePointer blocklist_table = table;
    // The highest epoch in a table of a node or a router, without the initial ones.
    uint64_t peer_epoch = 0;
    // A process has answered with RoutingTable.is_initial, or will once it has read etcd.
    bool has_initial_table = false;
    uint64_t highest_number = 0;
    std::set<std::string> holder_addresses;
    // By address, for the holders that have found another cluster in their etcd.
    std::map<std::string, std::string> conflicting_cluster_ids;
    // Unset until a read of the store has ended.
    std::optional<absl::Status> store_status;
    bool has_stored_table = false;
    bool is_successor = false;

    // The processes that have answered may have lost a later epoch with their disks.
    bool IsEpochUnconfirmed() const { return has_stored_table && peer_epoch < table->epoch(); }
    bool IsSuperseded() const {
      return !holder_addresses.empty() && conflicting_cluster_ids.size() == holder_addresses.size();
    }
  };

  Evidence& RecordTable(const cluster::TablePointer& table);
  const Evidence& GetBestCluster() const;
  bool HasEtcdLostWrites() const;
  // Returns whether etcd may be a backup, although it agrees with the store and the processes.
  bool MayEtcdHaveLostEpoch() const;
  // Returns whether the best cluster answers from processes that have not registered in this etcd,
  // and lists no node that has. The data directory of a former member may have led to it.
  bool IsRunningElsewhere(const Reports& reports) const;
  // Returns whether the best cluster would replace etcd's, although all its known processes saw
  // another one there before etcd lost its data.
  bool IsBestClusterSuperseded() const;
  bool IsWaitingForStore(TimePoint now) const;
  bool HasNodeAnswered(const Reports& reports) const;
  bool NeedsAllNodes(const Reports& reports, TimePoint now) const;
  std::map<std::string, std::string> FindPeersAhead(const Reports& reports) const;
  // Returns the addresses, by name, of the awaited nodes of the best table that have not answered.
  std::map<std::string, std::string> FindSilentNodes(const Reports& reports) const;

  cluster::TablePointer etcd_table_;
  TimePoint start_time_;
  // kPeerTimeout after all nodes were last down. The first to start may have the oldest disk.
  TimePoint restart_deadline_;
  std::map<std::string, Evidence> clusters_;
  std::set<std::string> answered_addresses_;
  bool has_sampled_peers_ = false;
};

}  // namespace lockstep::controller
