#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/etcd/coordinator.h"
#include "cluster/table.h"
#include "common/status.h"
#include "net/server_options.h"

namespace lockstep::cluster {

struct MemberOptions {
  ServerOptions server;
  // Selects the etcd member with ServerOptions::reserves_etcd_member.
  bool is_router = false;
  // Called with the first table, if there is one, before Start returns, and then with each table
  // that supersedes it or changes its conflicting_cluster_id. Calls do not overlap and come in
  // order. It must return promptly.
  //
  // A router's key appears only after this callback has returned for etcd's current table.
  std::function<void(TablePointer)> on_table;
  // If set, a router's key appears only after this has returned true for each value of
  // kVisiblePointKey whose write did not wait for the router. It must return within a fraction of a
  // second.
  std::function<bool(const internal::LogPoint&)> adopt_visible_point;
  // The router is a node too, and follows the table as nodes do.
  bool is_server = false;
  // If set, a peer's table is adopted only if this returns true.
  std::function<bool(const internal::RoutingTable&)> accepts_peer_table;
  // If set, replaces DecodeTable, so that the members of a simulation decode each table once.
  std::function<TablePointer(const std::string&)> decode_shared_table;
};

// Fails with UNAVAILABLE if the member that holds `table` has found another cluster in its etcd. No
// takedown or activation reaches such a process, so it must not answer queries.
absl::Status CheckClusterConflict(const internal::RoutingTable& table);

// Where a member keeps the table between restarts. The errors are those of
// cluster/membership/table_file.h.
struct TableStorage {
  std::function<absl::StatusOr<internal::RoutingTable>()> load_table;
  std::function<absl::Status(const internal::RoutingTable&)> save_table;
};

// The membership of a process: it follows the routing table, saves it in the data
// directory, and publishes reports under a lease. It works from the saved table while etcd is
// unreachable. Destruction revokes the lease. Thread-safe.
class Member {
 public:
  // Asks each etcd member once, for at most 1 s, before it falls back to the saved table.
  static absl::StatusOr<std::unique_ptr<Member>> Start(MemberOptions options);
  // Like Start, with `coordinator` and `storage` in place of those that `options.server` names.
  static std::unique_ptr<Member> StartOn(std::shared_ptr<Coordinator> coordinator,
                                         TableStorage storage, MemberOptions options);
  virtual ~Member() = default;

  // Never null. The table's number is 0 until one is known.
  virtual TablePointer GetTable() const = 0;
  // Returns whether the member has a table or has read etcd at least once.
  virtual bool IsInitialized() const = 0;

  // Replaces the serialized report under `key_prefix`, a prefix of cluster/etcd/keys.h,
  // without blocking. Only changes are written, and reports that arrive during a write are
  // coalesced. All reports share one lease, which is not taken before the first.
  virtual void PublishReport(const std::string& key_prefix, std::string report) = 0;
  // Returns whether etcd has had all reports under one lease since `time`, as shown by a renewal
  // within the last 2 s.
  virtual bool HasHeldLeaseSince(TimePoint time) const = 0;

  // Returns whether all reports were written under a lease that is not known to have ended.
  virtual bool IsRegistered() const = 0;
  // Returns whether `on_table` has had the result of a read of etcd.
  virtual bool HasReadEtcd() const = 0;
  // Returns whether etcd lists a leader or a standby. Blocks for two reads of etcd.
  virtual absl::StatusOr<bool> HasController() const = 0;

  // Asks, without blocking, the PeerService at `peer_address` for its table, and adopts that if it
  // is newer. Requests that arrive during a fetch are coalesced.
  virtual void CatchUpFromPeer(const std::string& peer_address) = 0;
};

}  // namespace lockstep::cluster
