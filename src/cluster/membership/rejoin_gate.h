#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "absl/synchronization/mutex.h"
#include "cluster/membership/member.h"
#include "lockstep/internal/reports.pb.h"

namespace lockstep::cluster {

// Takedowns do not wait for a node that has stopped in order. Its next process must therefore catch
// up with the log only once they wait for it again, so this gate withholds the routing table from
// its log follower until then. The process makes itself known through etcd, to the leader, or to
// another node, whose reports then name it. Thread-safe.
class RejoinGate {
 public:
  // Gets the tables that pass, one at a time, with a position that the catch-up must reach.
  using TableHandler = std::function<void(const TablePointer&, uint64_t required_position)>;

  RejoinGate(const ServerOptions& server, TableHandler follow_table);

  void OfferTable(TablePointer table);
  // Starts to rejoin the cluster, if necessary. `member` must outlive Stop.
  void Start(const Member& member, std::string peer_address);
  void Stop() { thread_ = {}; }
  // Fails with UNAVAILABLE while tables are withheld.
  absl::Status CheckOpen() const;

  // Returns whether the node may report that it stops. It may not while etcd is unreachable, so
  // that it can restart during that outage. Blocks.
  bool PrepareDeregistration(const Member& member, uint64_t incarnation);

  // Saves the announcement of another node.
  absl::Status RecordRestart(const internal::RestartedNode& node);
  // Call it after `report.log` has been set.
  void AddRestartedNodes(internal::NodeReport& report) const;

 private:
  void Rejoin(const Member& member, const std::string& peer_address,
              const std::stop_token& stop_token);
  absl::Status SaveState(const internal::NodeReport& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ServerOptions& server_;
  const std::filesystem::path state_path_;
  const TableHandler follow_table_;
  mutable absl::Mutex mutex_;
  // Has `restarted_nodes`, and from a deregistration until the next process has rejoined,
  // `stopping` and `incarnation`.
  internal::NodeReport state_ ABSL_GUARDED_BY(mutex_);
  bool is_open_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t required_position_ ABSL_GUARDED_BY(mutex_) = 0;
  TablePointer table_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace lockstep::cluster
