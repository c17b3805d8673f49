#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "absl/synchronization/mutex.h"
#include "cluster/membership/member.h"
#include "lockstep/internal/reports.pb.h"
#include "store/store.h"

namespace lockstep::cluster {

// Takedowns do not wait for a node that has stopped in order. Its next process must therefore catch
// up with the log only once they wait for it again, so this gate withholds the routing table from
// its log follower until then. The process makes itself known through etcd, to the leader, or to
// another node, whose reports then name it.
//
// A disk that records no stop may be older than one, so the gate then opens once etcd, the leader,
// another node or the store has been asked. Thread-safe.
class RejoinGate {
 public:
  // Gets the tables that pass, one at a time, with a position that the catch-up must reach.
  using TableHandler = std::function<void(const TablePointer&, uint64_t required_position)>;

  // Without `has_node` the gate is always open. The references must outlive the gate.
  RejoinGate(const ServerOptions& server, bool has_node, store::Store& store,
             TableHandler follow_table);

  void OfferTable(TablePointer table);
  // Starts to rejoin the cluster, if necessary. `member` must outlive Stop.
  void Start(const Member& member, std::string peer_address);
  void Stop() { thread_ = {}; }
  // Fails with UNAVAILABLE while tables are withheld because of a stop.
  absl::Status CheckOpen() const;

  // Returns whether the node may report that it stops. It may not while etcd is unreachable, so
  // that it can restart during that outage. RecordRestart fails from now on. Blocks.
  bool PrepareDeregistration(const Member& member, uint64_t incarnation);

  // Saves the announcement of another node.
  absl::Status RecordRestart(internal::RestartedNode node);
  // Adds the announcements and the ids of process_identity.h. Call it after `report.log` is set.
  void CompleteReport(internal::NodeReport& report) const;

 private:
  void Rejoin(const Member& member, const std::string& peer_address,
              const std::stop_token& stop_token);
  void Open(uint64_t required_position);
  // Takes over the stop of this node that `table` lists, if any.
  void AdoptStop(const internal::RoutingTable& table) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Adopts the stop in the store's log. Returns whether that is readable and no stop is known.
  bool CheckLoggedTable();
  absl::Status SaveState(const internal::NodeReport& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ServerOptions& server_;
  store::Store& store_;
  const std::filesystem::path state_path_;
  const TableHandler follow_table_;
  const uint64_t disk_id_;
  const uint64_t network_id_;
  mutable absl::Mutex mutex_;
  // Has `restarted_nodes`, the `incarnation` of the last known stop, and `stopping` from that stop
  // until the next process has rejoined.
  internal::NodeReport state_ ABSL_GUARDED_BY(mutex_);
  bool is_open_ ABSL_GUARDED_BY(mutex_);
  bool accepts_restarts_ ABSL_GUARDED_BY(mutex_) = true;
  uint64_t required_position_ ABSL_GUARDED_BY(mutex_) = 0;
  TablePointer table_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

// Publishes `last_report` with `has_exited`, and waits for a bounded time until the table lists the
// stop, because the end of the lease deletes the report. Call it once no query can start.
void ReportExit(Member& member, internal::NodeReport last_report);

}  // namespace lockstep::cluster
